package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Hosts join a data service to the programs that read it. The controllers only refuse the files and orders that would leave a program
// without its data.

// dataFrom is the version of the state from which every controller knows data services.
const dataFrom = 4

const stopReading = "roll it out without that entry of run.reads, until no pin and no fallback has that entry either"

// checkData refuses a service file that does not fit the data services, or their readers.
func (s *State) checkData(spec *api.Service) error {
	isData, old := fleet.IsDataService(spec.Run), s.services[spec.Name]
	exists := old != nil && !old.Deleted
	switch {
	case s.IsDryRun(): // It must find the permits that the file would revoke.
		return nil
	case (isData || len(spec.Run.Reads) > 0) && s.Version() < dataFrom:
		return rejection.Conflictf("data services can be used once every controller has been upgraded")
	case exists && isData != fleet.IsDataService(old.Spec.Run):
		return rejection.Conflictf("%s cannot change between being a program and being data: delete it first, or choose another name", spec.Name)
	case exists && isData:
		for _, reader := range s.Readers(old) {
			if !slices.Contains(spec.Run.Readers, reader.Name()) {
				return rejection.Conflictf("%s still reads %s: first %s", reader.Name(), spec.Name, stopReading)
			} else if err := s.checkKeepsHostsOf(reader, old, spec.Hosts); err != nil {
				return err
			}
		}
	}
	for _, name := range fleet.ReadNames(spec.Run) {
		if err := s.checkRead(spec.Name, name, spec.Run.Reads[name]); err != nil {
			return err
		}
	}
	return nil
}

// checkKeepsHostsOf refuses new hosts for a data service that would take it from a host of its reader.
func (s *State) checkKeepsHostsOf(reader, data *Service, hosts *api.Selector) error {
	if !data.hasShipped() {
		return nil
	}
	left := roaring.New()
	for host := range roaring.Values(roaring.And(reader.Members(), data.Members())) {
		if !fleet.Selects(hosts, s.Host(host)) {
			left.Add(host)
		}
	}
	if left.IsEmpty() {
		return nil
	}
	return rejection.Conflictf("%s reads %s on %s, and could not start there again without it: keep those hosts, or take them from %[1]s too",
		reader.Name(), data.Name(), fleet.FirstNames(s.HostNames(left)))
}

func (svc *Service) hasShipped() bool { return svc.Stable() != nil || svc.Running() != nil }

// dataOn returns the data service that gives a host what a program reads, or nil.
func (s *State) dataOn(host *api.Node, read *api.Read) *Service {
	data := s.services[fleet.DataServiceOn(read, host)]
	if data == nil || data.Deleted || !fleet.IsDataService(data.Spec.Run) || !fleet.Selects(data.Spec.Hosts, host) {
		return nil
	}
	return data
}

// checkLabelsKeepData refuses labels with which a host would stay with a program, and lose some of its data.
func (s *State) checkLabelsKeepData(reader *Service, host *api.Node) error {
	if reader.Deleted || !reader.hasShipped() || !reader.Members().Contains(host.Number) || !fleet.Selects(reader.Spec.Hosts, host) {
		return nil
	}
	for _, run := range reader.runsInUse() {
		for _, name := range fleet.ReadNames(run) {
			switch had, next := s.dataOn(s.Host(host.Number), run.Reads[name]), s.dataOn(host, run.Reads[name]); {
			case had == nil:
			case next != nil && next.Stable() == nil && had.Stable() != nil && !reader.Drained().Contains(host.Number):
				return rejection.Conflictf("with those labels %s would lose %s, and %s could not start there again, since %s has no version yet: "+
					"first ship one with `fleetwave ship %[4]s`, which needs no hosts", host.Name, had.Name(), reader.Name(), next.Name())
			case next == nil:
				return rejection.Conflictf("with those labels %s would lose %s, and %s could not start there again: "+
					"first give %s hosts with such labels, or choose labels that take the host from %[3]s too", host.Name, had.Name(), reader.Name(), run.Reads[name].Service)
			}
		}
	}
	return nil
}

// CheckDataToReturnTo looks at the data that only the earlier settings read. Nothing has kept that from being deleted or moved.
func (s nodeEffects) CheckDataToReturnTo(service string, earlier, present *api.Run) error {
	for _, name := range fleet.ReadNames(earlier) {
		read := earlier.Reads[name]
		isSame := func(other string) bool {
			return present.Reads[other].GetService() == read.Service && present.Reads[other].GetBy() == read.By
		}
		if slices.ContainsFunc(fleet.ReadNames(present), isSame) {
			continue
		}
		sources := []*Service{s.services[read.Service]}
		if read.By != "" {
			sources = s.family(read.Service)
		}
		lacking := s.services[service].Members().Clone()
		for _, data := range sources {
			if data == nil || data.Deleted || !fleet.IsDataService(data.Spec.Run) || data.Stable() == nil {
				continue
			} else if !slices.Contains(data.Spec.Run.Readers, service) && lacking.Intersects(data.Members()) {
				return fmt.Errorf("reads %s, whose readers no longer include %s", data.Name(), service)
			}
			lacking.AndNot(data.Members())
		}
		if !lacking.IsEmpty() {
			return fmt.Errorf("reads %s, which %s no longer has", read.Service, s.Host(lacking.Minimum()).Name)
		}
	}
	return nil
}

func (s *State) checkRead(reader, name string, read *api.Read) error {
	var candidates []*api.Service
	for _, svc := range append(s.family(read.Service), s.services[read.Service]) {
		if svc != nil && !svc.Deleted {
			candidates = append(candidates, svc.Spec)
		}
	}
	switch err := fleet.CheckSourceOfRead(reader, name, read, candidates); {
	case err == nil:
		return nil
	case errors.Is(err, fleet.ErrDataNotApplied):
		return rejection.NotFoundf("%v", err)
	case errors.Is(err, fleet.ErrNoReader):
		return rejection.Conflictf("%v", err)
	default:
		return rejection.Invalidf("%v", err)
	}
}

// family returns the data services that were declared under a name with for_each.
func (s *State) family(name string) (members []*Service) {
	all := s.servicesInOrder()
	first, _ := slices.BinarySearchFunc(all, fleet.MemberName(name, ""), func(svc *Service, prefix string) int { return strings.Compare(svc.Name(), prefix) })
	for _, svc := range all[first:] {
		if !strings.HasPrefix(svc.Name(), fleet.MemberName(name, "")) {
			break
		} else if !svc.Deleted && svc.Spec.GetFamily().GetName() == name {
			members = append(members, svc)
		}
	}
	return members
}

// Readers returns the services that read a data service on some host, or may come to: by a rollout, a rollback or a pin.
func (s *State) Readers(data *Service) (readers []*Service) {
	for _, name := range data.Spec.GetRun().GetReaders() {
		reader := s.services[name]
		if reader == nil || reader.Deleted || !reader.Members().Intersects(data.Members()) {
			continue
		}
		if reader.Reads(data) {
			readers = append(readers, reader)
		}
	}
	return readers
}

// Reads reports whether any settings with which the service runs, or may come to, name a data service.
func (svc *Service) Reads(data *Service) bool {
	return slices.ContainsFunc(svc.runsInUse(), func(run *api.Run) bool { return len(fleet.ReadsOf(run, data.Spec)) > 0 })
}

// runsInUse returns the settings with which some host runs the service, or may come to.
func (svc *Service) runsInUse() []*api.Run {
	runs := []*api.Run{svc.Spec.Run, svc.Stable().GetRun(), svc.Running().GetRelease().GetRun()}
	for _, r := range fleet.Releases(svc.Goal) {
		runs = append(runs, r.Run)
	}
	return runs
}

// checkUnread refuses to delete data without which a program could not be started again.
func (s *State) checkUnread(svc *Service) error {
	if readers := s.Readers(svc); len(readers) > 0 {
		return rejection.Conflictf("%s reads %s, and could not start without it: first delete that service, or %s",
			readers[0].Name(), svc.Name(), stopReading)
	}
	return nil
}

// RestartsFor reports whether a data service's rollouts must reckon with replacing a service's programs. A change in place ends in a restart
// if the program confirms neither the new data nor the old, so it counts where such restarts could empty a shard.
func (svc *Service) RestartsFor(data *Service) bool {
	restarts := func(run *api.Run) bool {
		mayEmptyShard := run.GetReplace() == api.Run_REPLACE_STOP_FIRST && fleet.KeepsReplicas(svc.TurnPolicy())
		return slices.ContainsFunc(fleet.ReadsOf(run, data.Spec), func(read *api.Read) bool { return mayEmptyShard || !fleet.ChangesInPlace(read) })
	}
	return restarts(svc.Stable().GetRun()) || restarts(svc.Running().GetRelease().GetRun())
}

// BoundedReaders returns the services that a data service's rollouts restart, and whose hosts take turns.
func (s *State) BoundedReaders(data *Service) []*Service {
	return slices.DeleteFunc(s.Readers(data), func(reader *Service) bool {
		return !fleet.BoundsSwitching(reader.TurnPolicy()) || !reader.RestartsFor(data)
	})
}

// ReplicasOf returns the hosts of a data service that count as replicas: those on which it restarts a program whose shards keep some.
func (s *State) ReplicasOf(data *Service) *roaring.Bitmap {
	return replicasAmong(data, s.BoundedReaders(data))
}

func replicasAmong(data *Service, readers []*Service) *roaring.Bitmap {
	replicas := roaring.New()
	for _, reader := range readers {
		if fleet.KeepsReplicas(reader.TurnPolicy()) {
			replicas.Or(roaring.AndNot(reader.Members(), reader.Canaries()))
		}
	}
	if replicas.IsEmpty() {
		return data.Members()
	}
	return roaring.And(replicas, data.Members())
}

// eachHostAlone stands in for shards that only the reader can count. It limits nothing, since a lone replica may switch. But as under any
// bound that keeps replicas, hosts that fall silent lose their turns, and those that a success has missed wait for one.
var eachHostAlone = fleet.LabelBound{Label: "name", Keep: 1, Implied: true}

// ReadersBounds has at least one entry if a data service has bounded readers. A shard's replicas are kept only if the data has all of them,
// and no others.
func (s nodeEffects) ReadersBounds(name string) (bounds []fleet.LabelBound) {
	data := s.services[name]
	if data == nil {
		return nil
	}
	readers := s.BoundedReaders(data)
	replicas := replicasAmong(data, readers)
	for _, reader := range readers {
		bounds = append(bounds, fleet.LabelBound{})
		own := roaring.AndNot(reader.Members(), reader.Canaries())
		for _, bound := range fleet.LabelBounds(reader.TurnPolicy()) {
			isOneShard := bound.Label != fleet.WholeService && bound.Label == data.Spec.GetFamily().GetLabel()
			if isOneShard {
				bound.Keep, bound.Implied = bound.KeptOf(int(own.AndCardinality(data.Members()))), false
			}
			if isOneShard || own.Equals(replicas) {
				bounds = append(bounds, bound)
			} else if bound.Keep > 0 {
				bounds = append(bounds, eachHostAlone)
			}
		}
	}
	return bounds
}
