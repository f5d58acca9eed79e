package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program starts on the data that the host offers, and not before. When other data is offered, the program is either told to load that, or
// is outdated: it goes on serving, and another of the same release is started to replace it. Missing data never counts against a release.

var (
	errUnprovenData  = errors.New("its first rollout has yet to succeed")
	errDamagedData   = errors.New("its files are being repaired")
	errOldSupervisor = errors.New("waiting for the supervisor to be upgraded: this one cannot give a program data")
)

// offer returns what the host has for one of a release's reads.
func (rs *releases) offer(r *api.Release, name string) Offer {
	read := r.GetRun().GetReads()[name]
	service := fleet.DataServiceOn(read, rs.Host)
	switch {
	case service == "":
		return Offer{Trouble: fmt.Errorf("this host has no label %s", read.GetBy())}
	case rs.Offered == nil:
		return Offer{Trouble: ErrNoData}
	}
	return rs.Offered(service)
}

// dataTrouble says why the release's program cannot be given its data now.
func (s *situation) dataTrouble(r *api.Release) error {
	for _, name := range fleet.ReadNames(r.GetRun()) {
		if s.supervisor.GetVersion() != 0 && !s.supervisor.GivesData {
			return errOldSupervisor
		}
		o := s.offer(r, name)
		trouble := o.Trouble
		if trouble == nil && s.awaitsFirstSuccess(r, o.Data) {
			trouble = errUnprovenData
		} else if trouble == nil && !s.Holding(o.Version.Release.Build).Whole {
			trouble = errDamagedData
		}
		if read := r.Run.Reads[name]; trouble != nil {
			service := fleet.DataServiceOn(read, s.Host)
			if service == "" {
				service = read.GetService()
			}
			return fmt.Errorf("waiting for the data of %s: %w", service, trouble)
		}
	}
	return nil
}

// awaitsFirstSuccess reports whether both the release and its data are new. A failure could then not be put down to either.
func (s *situation) awaitsFirstSuccess(r *api.Release, data *Machine) bool {
	return len(data.good()) == 0 && !includes(s.good(), r)
}

// WantsData reports whether the host is trying to run a program that reads a data service, and nothing of that service's own keeps it from doing so.
func (m *Machine) WantsData(service string, data *Machine) bool {
	for _, read := range m.want.GetRun().GetReads() {
		if fleet.DataServiceOn(read, m.Host) == service {
			return !m.awaitsFirstSuccess(m.want, data)
		}
	}
	return false
}

// dataToStart returns the data for a program that has no dataTrouble, and until when it may be given that.
func (m *Machine) dataToStart(r *api.Release, permitEnds time.Duration) (versions []*api.DataVersion, ends time.Duration, permitted bool) {
	permitted = true
	for _, name := range fleet.ReadNames(r.Run) {
		o := m.offer(r, name)
		dataEnds, ok := o.Data.permitForReader(m.now, o.Version.Release)
		versions, permitEnds, permitted = append(versions, named(o.Version, name)), min(permitEnds, dataEnds), permitted && ok
	}
	return versions, permitEnds, permitted
}

func named(v *api.DataVersion, name string) *api.DataVersion {
	v = proto.CloneOf(v)
	v.Name = name
	return v
}

// reviewData finds the programs that are outdated. That stands until the supervisor has carried out the orders that follow from it.
func (m *Machine) reviewData() {
	m.outdated = m.outdated[:0]
	for _, p := range m.supervisor.Programs {
		if m.mustReplaceForVariables(p) || m.mustReplaceToMoveHome(p) || slices.ContainsFunc(p.Data, func(v *api.DataVersion) bool { return m.mustReplaceFor(p, v) }) {
			m.outdated = append(m.outdated, p.Id)
		}
	}
}

func (ps *programs) isOutdated(p *api.Program) bool { return slices.Contains(ps.outdated, p.GetId()) }

func (m *Machine) mustReplaceFor(p *api.Program, v *api.DataVersion) bool {
	o := m.offer(p.Release, v.Name)
	inPlace := fleet.ChangesInPlace(p.Release.Run.Reads[v.Name])
	switch {
	case o.Version == nil:
		return false
	case o.hasNothingFor(v):
		return true
	case o.IsIn(p, v):
		// Only a good program's failure to load new data is held against that data. Otherwise a fresh start has to tell, unless that is an outage.
		mayTell := m.OnTrial(p.Release) && (p.Phase != api.Program_PHASE_SERVING || !m.exclusive(p.Release, p.Release))
		return v.Failure != "" && (v.HostFault || !o.Data.OnTrial(v.Release) || mayTell)
	case p.Phase != api.Program_PHASE_SERVING:
		// A program that is starting on good data goes on. With data that changes often it would never get ready otherwise.
		return v.Release.GetBuild() != o.Version.Release.Build && o.Data.OnTrial(v.Release)
	}
	return !inPlace && (o.Data.OnTrial(v.Release) || v.Service != o.Version.Service || !m.isBaking(p))
}

// hasNothingFor reports whether a version has been rolled back, with no earlier one to return to.
func (o Offer) hasNothingFor(v *api.DataVersion) bool {
	return o.Data != nil && v.Service == o.Data.goal.GetService() && o.Data.assigned.Release == nil && o.Data.stable() == nil && o.Data.OnTrial(v.Release)
}

// isBaking reports whether a restart would make a candidate's bake begin again. Data that changes often would keep it from ever ending.
func (m *Machine) isBaking(p *api.Program) bool {
	hasBake := m.assigned.BakeMs > 0 && m.record(m.assigned.Release).GetServedBakeMs() == 0 || fleet.IsCanaryGroup(m.assigned.Group)
	return m.isCandidate(p) && p.Healthy && !faulty(p) && hasBake
}

// passOnData orders the changes in place that are due, and stops a program whose only data has been rolled back.
func (m *Machine) passOnData() {
	for _, p := range m.supervisor.Programs {
		if p.Phase != api.Program_PHASE_SERVING && (p.Phase != api.Program_PHASE_READY || m.isOutdated(p)) {
			continue
		}
		for _, v := range p.Data {
			o := m.offer(p.Release, v.Name)
			if o.hasNothingFor(v) && !m.uncounted(p) {
				m.stop(p, "its data of "+v.Service+" has been rolled back, and there is none before that")
				break
			}
			if !isDue(p, v, o) || v.Next != nil {
				continue
			}
			ends, permitted := o.Data.permitForReader(m.now, o.Version.Release)
			if m.Holding(o.Version.Release.Build).Whole && m.offersAreVerified([]Offer{o}, m.now, permitted) && permitted {
				m.order(fmt.Sprintf("give %s %s of %s", name(p.Release), name(o.Version.Release), o.Version.Service), &api.SupervisorOrder{
					Order: &api.SupervisorOrder_ChangeData{ChangeData: &api.ChangeData{Program: p.Id, To: named(o.Version, v.Name), ByNs: int64(ends)}},
				})
			}
		}
	}
}

// isDue reports whether the program is to be given the offer in place.
func isDue(p *api.Program, v *api.DataVersion, o Offer) bool {
	return o.Trouble == nil && fleet.ChangesInPlace(p.Release.Run.Reads[v.Name]) && !o.IsIn(p, v)
}

// isCatchingUp reports whether a ready program has yet to load data that came while it was starting. Clients would see the data go back.
func (m *Machine) isCatchingUp(p *api.Program) bool {
	return m.served() && slices.ContainsFunc(p.Data, func(v *api.DataVersion) bool {
		return v.Loading || v.Next != nil || v.Failure != "" || isDue(p, v, m.offer(p.Release, v.Name))
	})
}

// dataDamagedAt is damagedAt for the data that a program had.
func (v *verifier) dataDamagedAt(p *api.Program) (damaged, known bool) {
	known = true
	for _, data := range p.Data {
		isDamaged, isKnown := v.damagedAt(data.Release.GetBuild(), time.Duration(p.FaultNs))
		damaged, known = damaged || isDamaged, known && isKnown
	}
	return damaged, known
}

// prefersFallbackForData reports whether the candidate waits for data that its fallback does not need, while clients wait too.
func (f *failures) prefersFallbackForData(candidate, fallback *api.Release) bool {
	return f.dataTrouble(candidate) != nil && f.liveProgram(candidate) == nil && f.dataTrouble(fallback) == nil &&
		(!f.served() || f.isOutdated(f.serving()))
}

// waitsForData says what keeps the wanted release's program from being started, if that is its data.
func (m *Machine) waitsForData() error {
	if m.liveProgram(m.assigned.Release) != nil {
		return nil
	}
	return m.dataTrouble(m.assigned.Release)
}
