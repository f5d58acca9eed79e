package reconcile

import (
	"time"
)

// A step collects what one call of Machine.Step decides.
type step struct {
	startedAt time.Duration // of the agent
	now, wake time.Duration
	actions   []Action
}

func (s *step) act(a Action) { s.actions = append(s.actions, a) }

// reached reports whether the moment has come, and if not, has the driver step again then.
func (s *step) reached(moment time.Duration) bool {
	if s.now >= moment {
		return true
	}
	if s.wake == 0 || moment < s.wake {
		s.wake = moment
	}
	return false
}
