package consensus

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A mark in any one store makes an entry durable, so a booting controller must hear from them all. A store that has long been
// silent is therefore excused, in two steps. First the log says that it gets no marks, which binds every later leader too.
// Once that is durable, the leader's marks say that nobody need ask it.
//
// Such a mark is believed only if it is of the same term as the newest log. So the store gets marks again once one controller
// more than a majority has an entry of a later term. To overwrite the marks would not do: a store's old disk could bring one back.
// Nor would an operator's word, of which the silent stores know nothing. A single controller never has one to spare, so it takes
// every store back at once, and believes no excuse.

const (
	// excuseAfter is long, because a bare majority can decide nothing while only excused stores answer.
	excuseAfter = 5 * time.Minute
	// A store that has answered within heardWithin is taken to be up.
	heardWithin = 4 * remarkEvery
)

// excuses is a term's record of the stores that are excused. Term.mu guards it.
type excuses struct {
	unmarked []string             // the stores that get no marks, by the log
	excused  []string             // those of them that this term's marks excuse
	heardAt  map[string]time.Time // by store: when it last answered
}

// keepExcuses excuses the stores that have long been silent, and takes them back.
func (t *Term) keepExcuses() {
	began, listedAt := time.Now(), map[string]time.Time{}
	for wait.Sleep(t.ctx, remarkEvery) {
		voters, _ := t.r.members()
		t.mu.Lock()
		was, excused, waived, settled := t.unmarked, t.excused, t.waived, t.durable >= t.Start
		spare := t.onExtraController() >= t.Start
		var up, silent []string
		for _, store := range names(t.majorityList, api.Role_ROLE_STORE) {
			if listedAt[store].IsZero() {
				listedAt[store] = time.Now()
			}
			if quiet := time.Since(t.heardAt[store]); quiet < heardWithin {
				up = append(up, store)
			} else if min(quiet, time.Since(listedAt[store])) >= t.r.excuseAfter {
				silent = append(silent, store)
			}
		}
		t.mu.Unlock()

		switch stillMarked := without(up, was); {
		case len(was) > 0 && len(excused) == 0 && (spare || len(voters) == 1):
			t.leaveUnmarked(nil)
		case waived || !settled || len(voters) == 1 || time.Since(began) < notDurableAfter:
		case len(stillMarked) < len(up) && spare && t.r.hearsASpare(voters) && time.Since(began) >= t.r.excuseAfter/5:
			t.r.log.Info("a store that had long been silent is back, and it takes a new term for it to be a witness again")
			_ = t.r.raiseTerm(t.ctx, t.Number+1)
		case len(stillMarked) > 0 && len(without(silent, was)) > 0:
			t.r.log.Warn("these stores have long been silent, and are no longer witnesses", "stores", silent)
			if now := slices.Concat(was, without(silent, was)); t.leaveUnmarked(now) {
				t.excuse(now)
			}
		default:
			t.excuse(was)
		}
	}
}

// hearsASpare reports whether one controller more than a majority answers this leader now.
func (r *replica) hearsASpare(voters []string) bool {
	heard := 0
	for _, name := range voters {
		if at, ok := r.lastAck.Load(raft.ServerID(name)); name == r.name || ok && time.Since(at.(time.Time)) < heardWithin {
			heard++
		}
	}
	return heard >= min(len(voters)/2+2, len(voters))
}

// leaveUnmarked commits an entry that names all the stores which get no marks, and reports whether it has become durable.
func (t *Term) leaveUnmarked(stores []string) bool {
	names, _ := json.Marshal(stores)
	barrier, err := t.propose(t.ctx, names, true)
	return err == nil && t.MakeDurable(t.ctx, barrier.index) == nil
}

func (t *Term) excuse(stores []string) { t.update(func() { t.excused = stores }) }

func (t *Term) noteHeard(store string) { t.update(func() { t.heardAt[store] = time.Now() }) }

// excusedStores returns the stores that a booting controller need not hear from.
func (e evidence) excusedStores() []string {
	newest, _ := e.newest()
	if mark := e.highestMark(); mark.GetTerm() == newest.GetLastTerm() && len(newest.GetVoters()) > 1 {
		return mark.GetExcused()
	}
	return nil
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}
