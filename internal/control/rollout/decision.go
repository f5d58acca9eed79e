package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// StepEvery is the longest that a leader may go without a step.
const StepEvery = 20 * time.Millisecond

// Never is later than any fleet time.
const Never = time.Duration(1<<63 - 1)

// These are the usual values of Decision.AgainWithin. A leader with time to spare decides more often, up to every step.
const (
	// Urgently is for a service whose hosts are trying a release, or leaving one.
	Urgently = time.Second
	// Leisurely is for one that has work ahead of it.
	Leisurely = 10 * time.Second
)

// Sooner returns the sooner of two values of Decision.AgainWithin.
func Sooner(a, b time.Duration) time.Duration { return cmp.Or(min(a, b), max(a, b)) }

// A Decision is a command, or else the reason why there is none yet. Either may come with work for the driver.
type Decision struct {
	Command    *api.Command
	Wait       Wait
	Challenges []*api.Challenge
	Analyses   []*Analysis
	// AgainWithin is how soon the decision must be made again, even if the service's record and reports stay as they are. It is zero if only
	// a change to those can alter it. A decision that waits is made again when its wait ends, and no later than Leisurely.
	AgainWithin time.Duration
}

// With returns a decision that also asks for the work of another, and to be made again when that must be.
func (d Decision) With(other Decision) Decision {
	d.Challenges, d.Analyses = append(d.Challenges, other.Challenges...), append(d.Analyses, other.Analyses...)
	d.AgainWithin = Sooner(d.AgainWithin, other.AgainWithin)
	return d
}

// A Wait says what a service is waiting for.
type Wait struct {
	What string        // completes the sentence "Waiting for ..."
	Ends time.Duration // the fleet time by which it will be over, or zero if that is unknown
	// NeedsFix means that it will not end until somebody merges a fix.
	NeedsFix bool
}

// Waitf returns a wait whose end is not known.
func Waitf(format string, args ...any) Wait { return Wait{What: fmt.Sprintf(format, args...)} }

// Until returns the same wait, which will be over by a fleet time.
func (w Wait) Until(at time.Duration) Wait { return Wait{w.What, at, w.NeedsFix} }
