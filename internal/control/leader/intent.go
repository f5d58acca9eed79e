package leader

import (
	"maps"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/state"
)

// keepIntent is how long an intent stays open for a success that is no longer due. It often is again a moment later, when the
// hosts have answered a new challenge.
const keepIntent = 3 * time.Second

// An intent tracks the log's notice that an ending may follow. A success is proposed, and a rollback's ending confirmed, only while
// this leader's intent is open and durable. Until it is closed, a bare majority cannot restart on the stores' word. So such an ending that
// has been committed is never lost, and one that only its leader has never takes the place of a rollback that the others have shown.
//
// One intent serves all the services.
type intent struct {
	*term
	phase intentPhase
	// wantedUntil has the services whose endings are due, and proposed counts those on their way to the log.
	wantedUntil map[string]time.Duration
	proposed    int
	// lastEnding is the index of the last ending under this intent, which must be durable before it is closed.
	lastEnding uint64
}

type intentPhase int

const (
	intentClosed   intentPhase = iota
	intentChanging             // the driver is opening or closing it
	intentOpen                 // and durable
	intentInDoubt              // it may be open, but is not known to be durable
)

// want notes that a service's ending is due, and reports whether it may be proposed yet.
func (i *intent) want(service string) bool {
	i.wantedUntil[service] = i.Now() + keepIntent
	return i.phase == intentOpen
}

func (i *intent) endingProposed(service string) {
	delete(i.wantedUntil, service)
	i.proposed++
}

func (i *intent) endingResolved() {
	i.proposed--
	i.lastEnding = i.State.Index()
}

// step opens the intent if an ending is due, and closes it as soon as none needs it.
func (i *intent) step(out *Effects) {
	maps.DeleteFunc(i.wantedUntil, func(_ string, until time.Duration) bool { return i.Now() >= until })
	switch {
	case i.phase == intentChanging:
	case len(i.wantedUntil) > 0:
		if i.phase != intentOpen {
			i.phase, out.OpenIntent = intentChanging, true
		}
	case i.phase != intentClosed && i.proposed == 0 && i.lastEnding <= i.durability.durableIndex:
		i.phase, out.CloseIntent = intentChanging, true
	}
}

// delaysShowing reports whether a durable ending is to wait for the intent to be closed. Then somebody who has seen it, and
// restarts a controller straight away, does not find that waiting. Another service's ending is not waited for.
func (i *intent) delaysShowing(svc *state.Service) bool {
	return i.lastEnding > 0 && svc.EndedIndex == i.lastEnding && len(i.wantedUntil) == 0 && i.proposed == 0
}

// IntentOpened answers Effects.OpenIntent, and says whether the intent has become durable.
func (i *intent) IntentOpened(durable bool) {
	if i.phase = intentInDoubt; durable {
		i.phase = intentOpen
	}
}

// IntentClosed answers Effects.CloseIntent.
func (i *intent) IntentClosed() { i.phase, i.lastEnding = intentClosed, 0 }
