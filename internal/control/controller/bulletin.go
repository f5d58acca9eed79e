package controller

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay/statusapi"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// A status costs time and bytes in proportion to the fleet, so a larger fleet's counts are refreshed less often.
	// Decisions are shown at once.
	statusGapPerHost = 8 * time.Microsecond
	minStatusGap     = 20 * time.Millisecond
	// One host's going makes every service's counts stale. A step spends only so long on them, since permits wait meanwhile.
	recountFor = 2 * time.Millisecond
	// Every relay lays the swarm out again when the absent change.
	absentGapPerHost = 40 * time.Microsecond
	absentGap        = 250 * time.Millisecond
	// Counts go to every relay, on the links that permits take, so they go less often still: 10 kB/s for each.
	relayGapPerByte = 100 * time.Microsecond
	maxRelayGap     = time.Second
)

// A bulletin is the latest of all that the leader has to tell. Each item bears the edition in which it last changed,
// and each link remembers the edition that it has reached. So nothing queues up for a slow link: it skips.
type bulletin struct {
	id      *identity.Identity
	board   *statusapi.Board
	edition uint64

	goals     map[string]item[*api.Signed]
	statuses  map[string]*status
	absent    item[[]byte]
	catalogue item[*api.Catalogue]

	serial   uint64
	absentAt time.Time
}

type item[T any] struct {
	value   T
	edition uint64
}

type status struct {
	item[*api.ServiceStatus]
	mark    rollout.StatusMark
	changed uint64
	at      time.Time
	// Relays are behind while heldBack is set, which is until relayAt.
	heldBack bool
	relayAt  time.Time
}

func newBulletin(id *identity.Identity) *bulletin {
	return &bulletin{
		id: id, board: statusapi.New(),
		goals: map[string]item[*api.Signed]{}, statuses: map[string]*status{},
	}
}

// update takes in what may be shown now, and reports whether there is news.
func (b *bulletin) update(current *state.State, leader *rollout.Leader, goals []*api.Goal) bool {
	next, news := b.edition+1, len(goals) > 0
	for _, goal := range goals {
		b.goals[goal.Service] = item[*api.Signed]{b.id.Authority().Sign(goal), next}
	}

	if current.Serial() != b.serial {
		b.serial, news = current.Serial(), true
		catalogue := current.Catalogue()
		same := func(a, b *api.CatalogueEntry) bool { return proto.Equal(a, b) }
		if b.catalogue.value == nil || !slices.EqualFunc(catalogue.Builds, b.catalogue.value.Builds, same) {
			b.catalogue = item[*api.Catalogue]{catalogue, next}
		}
	}

	if time.Since(b.absentAt) >= max(absentGap, absentGapPerHost*time.Duration(current.AllHosts().GetCardinality())) {
		b.absentAt = time.Now()
		if absent := leader.Absent(); absent != nil {
			if encoded := fleet.EncodeHosts(absent); !bytes.Equal(encoded, b.absent.value) {
				b.absent, news = item[[]byte]{encoded, next}, true
			}
		}
	}

	changed := b.refresh(current, leader)
	for _, s := range b.statuses {
		if s.heldBack && time.Now().After(s.relayAt) {
			s.edition, s.heldBack, news = next, false, true
			s.relayAt = time.Now().Add(min(relayGapPerByte*time.Duration(proto.Size(s.value)), maxRelayGap))
		}
	}
	if len(changed) > 0 {
		b.board.Put(changed)
	}
	if b.complete(current) {
		b.board.Heard()
	}

	if news {
		b.edition = next
	}
	return news
}

// refresh works out the statuses that are due, and returns those that have changed.
func (b *bulletin) refresh(current *state.State, leader *rollout.Leader) (changed []*api.ServiceStatus) {
	redo := func(svc *state.Service) {
		old := b.statuses[svc.Name()]
		s := cmp.Or(old, new(status))
		if fresh := leader.Status(svc); old == nil || !sameButForTime(s.value, fresh) {
			s.value, s.heldBack, changed = fresh, true, append(changed, fresh)
		}
		if s.changed != svc.ChangedIndex {
			s.relayAt = time.Time{}
		}
		s.mark, s.changed, s.at, b.statuses[svc.Name()] = leader.Mark(svc), svc.ChangedIndex, time.Now(), s
	}

	var stale []*state.Service
	gap := max(minStatusGap, statusGapPerHost*time.Duration(leader.Present().GetCardinality()))
	for _, svc := range current.Services() {
		switch s := b.statuses[svc.Name()]; {
		case !leader.MayShow(svc):
		case s == nil || s.changed != svc.ChangedIndex:
			redo(svc)
		case time.Since(s.at) >= gap && s.mark != leader.Mark(svc):
			stale = append(stale, svc)
		}
	}
	slices.SortFunc(stale, func(x, y *state.Service) int { return b.statuses[x.Name()].at.Compare(b.statuses[y.Name()].at) })
	for began := time.Now(); len(stale) > 0 && time.Since(began) < recountFor; stale = stale[1:] {
		redo(stale[0])
	}
	return changed
}

// sameButForTime is true of most services when one host comes or goes.
func sameButForTime(old, fresh *api.ServiceStatus) bool {
	at := fresh.At
	defer func() { fresh.At = at }()
	fresh.At = old.At
	return proto.Equal(old, fresh)
}

// complete reports whether every service has been shown in this term.
func (b *bulletin) complete(current *state.State) bool {
	return len(b.statuses) == len(current.Services())
}

// forRelay adds to a message what has changed since an edition.
func (b *bulletin) forRelay(m *api.FromLeader, since uint64) {
	for _, goal := range b.goals {
		if goal.edition > since {
			m.Goals = append(m.Goals, goal.value)
		}
	}
	for _, s := range b.statuses {
		if s.edition > since {
			m.Statuses = append(m.Statuses, s.value)
		}
	}
	if b.absent.edition > since {
		m.AbsentHosts = b.absent.value
	}
}

func (b *bulletin) forStore(m *api.FromLeader, since uint64) {
	if b.catalogue.edition > since {
		m.Catalogue = b.catalogue.value
	}
}
