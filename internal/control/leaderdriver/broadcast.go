package leaderdriver

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Every relay plans the swarm again when the set of absent hosts changes. That costs more in a larger fleet, so there
// the set is published less often.
const (
	minAbsentGap     = 250 * time.Millisecond
	absentGapPerHost = 40 * time.Microsecond
)

// The broadcast state is the latest value of everything that the leader tells relays and stores. Each item records the
// version in which it last changed, and each link records the version that it has been sent. Nothing queues up for a
// slow link, which simply skips the values that it was too slow for.
type broadcast struct {
	// version is zero until the term has begun, and rises with every change.
	version uint64

	goals      byService[*api.Signed]
	dismissals byService[*api.Signed]
	statuses   byService[*api.ServiceStatus]
	absent     item[[]byte]
	catalogue  item[*api.Catalogue]

	// statusesMissing is sent with every message.
	statusesMissing bool
	// dismissedBy has, by service, the goal of which its dismissal was made.
	dismissedBy map[string]*api.Goal
	// deletions has the published goals of deleted services, which are signed again when oldestTrusted, a generation of keys, changes.
	// A rotation gives every other goal a new epoch.
	deletions     map[string]*api.Goal
	oldestTrusted uint32
	// These are the replicated state's serials at the last step, and when the catalogue was last compared with it.
	serial, catalogueSerial uint64
	// absentAt is when the absent hosts were last looked up, on the fleet's clock.
	absentAt time.Duration
}

type item[T any] struct {
	value   T
	version uint64
}

// byService has one item for each service, in the order in which they were first set.
type byService[T any] struct {
	items []item[T]
	index map[string]int
}

func (s *byService[T]) set(service string, value T, version uint64) {
	if s.index == nil {
		s.index = map[string]int{}
	}
	if _, ok := s.index[service]; !ok {
		s.index[service] = len(s.items)
		s.items = append(s.items, item[T]{})
	}
	s.items[s.index[service]] = item[T]{value, version}
}

// A feed is how far one link has got with the items of a byService.
type feed[T proto.Message] struct {
	version uint64 // every item that had changed by then has been sent, or is in unsent
	unsent  []int  // by index, so that what is sent is the latest value
}

// next returns the items for one message. Those that have waited longest go first.
func (f *feed[T]) next(from *byService[T], version uint64) (values []T) {
	waiting := f.unsent
	for i, item := range from.items {
		if item.version > f.version && !slices.Contains(waiting, i) {
			f.unsent = append(f.unsent, i)
		}
	}
	f.version = version
	for size := 0; len(f.unsent) > 0; f.unsent = f.unsent[1:] {
		value := from.items[f.unsent[0]].value
		if size += proto.Size(value); size > maxServicesBytes && len(values) > 0 {
			break
		}
		values = append(values, value)
	}
	return values
}

func (b *broadcast) nextVersion() uint64 {
	b.version++
	return b.version
}

func (t *Term) updateBroadcast(goals []*api.Goal) {
	b := &t.broadcast
	for _, goal := range goals {
		if svc, err := t.state.Service(goal.Service); err == nil && svc.MayRunUnrecorded {
			continue // The goal is empty, so all that it could do is stop programs.
		}
		b.goals.set(goal.Service, t.env.Sign(goal), b.nextVersion())
		t.updateDismissal(goal)
		if delete(b.deletions, goal.Service); goal.Deleted {
			b.deletions[goal.Service] = goal
		}
	}
	if oldest := t.state.MemberList().GetKeys().GetOldestTrusted(); oldest != b.oldestTrusted {
		b.oldestTrusted = oldest
		for _, service := range slices.Sorted(maps.Keys(b.deletions)) {
			b.goals.set(service, t.env.Sign(b.deletions[service]), b.nextVersion())
			b.dismissals.set(service, t.env.Sign(fleet.Dismissal(b.dismissedBy[service])), b.nextVersion())
		}
	}

	if serial := t.state.Serial(); serial != b.serial {
		b.serial = serial
		b.nextVersion() // Relays may have new hosts to hear of.
	}
	if b.catalogueSerial != b.serial && !t.deletionMayBeLost() {
		b.catalogueSerial = b.serial
		version, catalogue := b.nextVersion(), t.state.Catalogue()
		catalogue.Hosts = t.hostsOfServices()
		if b.catalogue.value == nil || !sameCatalogue(catalogue, b.catalogue.value) {
			b.catalogue = item[*api.Catalogue]{proto.CloneOf(catalogue), version}
		}
	}

	now := fleet.Millis(t.env.Now().FleetMs)
	if now-b.absentAt < max(minAbsentGap, absentGapPerHost*time.Duration(t.state.AllHosts().GetCardinality())) {
		return
	}
	b.absentAt = now
	if absent := t.Leader.Absent(); absent != nil {
		if encoded := fleet.EncodeHosts(absent); !bytes.Equal(encoded, b.absent.value) {
			b.absent = item[[]byte]{encoded, b.nextVersion()}
		}
	}
}

// deletionMayBeLost reports whether a service's deletion is not durable yet. Stores remove the builds that the catalogue no longer has.
func (t *Term) deletionMayBeLost() bool {
	durable := max(t.durable, t.state.DurableIndex())
	return slices.ContainsFunc(t.state.Services(), func(svc *state.Service) bool { return svc.Deleted && svc.ChangedIndex > durable })
}

// updateDismissal signs a new dismissal if the service's members or its drain have changed, or the fleet's keys may have.
func (t *Term) updateDismissal(goal *api.Goal) {
	b := &t.broadcast
	if b.dismissedBy == nil {
		b.dismissedBy = map[string]*api.Goal{}
	}
	if last := b.dismissedBy[goal.Service]; last == nil || !fleet.SameDismissal(last, goal) || last.Reissued != goal.Reissued {
		b.dismissedBy[goal.Service] = goal
		b.dismissals.set(goal.Service, t.env.Sign(fleet.Dismissal(goal)), b.nextVersion())
	}
}

// hostsOfServices leaves out the services that are for every host.
func (t *Term) hostsOfServices() map[string]*api.Selector {
	hosts := map[string]*api.Selector{}
	for _, svc := range t.state.Services() {
		if svc.Spec.Hosts != nil {
			hosts[svc.Name()] = svc.Spec.Hosts
		}
	}
	return hosts
}

// sameCatalogue ignores the version.
func sameCatalogue(a, b *api.Catalogue) bool {
	return slices.EqualFunc(a.Builds, b.Builds, func(a, b *api.CatalogueEntry) bool { return proto.Equal(a, b) }) &&
		maps.EqualFunc(a.Hosts, b.Hosts, func(a, b *api.Selector) bool { return proto.Equal(a, b) })
}

// PublishStatus sends a service's status to the relays, which serve it to operators.
func (t *Term) PublishStatus(status *api.ServiceStatus) {
	t.broadcast.statuses.set(status.Service, status, t.broadcast.nextVersion())
	for _, l := range t.links {
		l.wakeIfBehind()
	}
}

// SetStatusesMissing says whether some service has had no status in this term. Relays then count an earlier leader's as old.
func (t *Term) SetStatusesMissing(missing bool) { t.broadcast.statusesMissing = missing }
