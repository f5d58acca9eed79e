package rollout

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// StepEvery is the longest that a leader may go without a step.
const StepEvery = 20 * time.Millisecond

// Never is later than any fleet time.
const Never = time.Duration(1<<63 - 1)

// A Decision is a command, or else the reason why there is none yet. Either may come with work for the driver.
type Decision struct {
	Command    *api.Command
	Wait       Wait
	Challenges []*api.Challenge
	Analyses   []*Analysis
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
