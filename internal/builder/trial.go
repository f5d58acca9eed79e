package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/tail"
)

// controlLogBytes is how much of the end of a control's output goes into the build log.
const controlLogBytes = 256 << 10

var errCutShort = errors.New("the build has taken far longer than its control")

// slots limits how many builds run at once. A trial's job has two builds, so the number of jobs does not.
type slots chan struct{}

func (s slots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) giveBack() { <-s }

// An outcome is a build's output, or else the failure of its commit.
type outcome struct {
	output  *artifact.Source
	failure string
}

// record takes what an attempt has returned, and passes on an error that is this builder's own.
func (o *outcome) record(output *artifact.Source, err error) (own error) {
	o.output = output
	o.failure, own = commitFailure(err)
	return own
}

// makeOutputBeside is makeOutput for a trial. It builds a control at the same time, or just before if there is only one slot, so
// that whatever is wrong outside the two commits is wrong for both. If this builder fails at either, it stops the other.
func (a attempt) makeOutputBeside(ctx context.Context, control attempt, repeatedElsewhere bool) (*artifact.Source, outcome, error) {
	controlLog := &tail.Buffer{MaxBytes: controlLogBytes}
	control.log = controlLog
	if err := a.slots.take(ctx); err != nil {
		return nil, outcome{}, err
	}
	var own, other outcome
	both, together := errgroup.WithContext(ctx)
	beside, cutShort := context.WithCancelCause(together)
	defer cutShort(nil)
	began := time.Now()
	both.Go(func() error {
		err := other.record(control.makeOutputInSlot(together))
		if other.failure == "" && cap(a.slots) > 1 {
			// A build that hangs here would be repeated alone in any case, so that need not wait for a whole timeout.
			grace := time.AfterFunc(max(2*time.Since(began), a.timeout()/10), func() { cutShort(errCutShort) })
			context.AfterFunc(beside, func() { grace.Stop() })
		}
		return err
	})
	hungTwice := false
	both.Go(func() error {
		output, err := a.makeOutput(beside)
		if err != nil && context.Cause(beside) == errCutShort {
			fmt.Fprintln(a.log, "\nfleetwave: it has taken far longer than the build beside it, and is built again alone")
			alone := time.Now()
			output, err = a.makeOutput(together)
			hungTwice = time.Since(alone) >= a.timeout()
		}
		return own.record(output, err)
	})
	err := both.Wait()

	// Two builds can get in each other's way, as when their tests open the same port. So one that fails beside a success is repeated alone.
	switch {
	case err != nil || cap(a.slots) == 1 || hungTwice:
	case own.failure != "" && other.failure == "" && repeatedElsewhere:
		fmt.Fprintln(a.log, "\nfleetwave: it has failed beside another build, which counts only if it also fails alone on another builder")
	case own.failure != "" && other.failure == "":
		fmt.Fprintln(a.log, "\nfleetwave: it has failed beside another build, and is built again alone")
		err = own.record(a.makeOutput(ctx))
	case own.failure == "" && other.failure != "":
		err = other.record(control.makeOutput(ctx))
	}

	fmt.Fprintf(a.log, "\nfleetwave: for comparison, commit %s was built too, and printed:\n%s\n", fleet.Short(control.commit), controlLog)
	if err != nil {
		return nil, outcome{}, err
	}
	headline, _, _ := strings.Cut(cmp.Or(other.failure, "it succeeded"), "\n")
	fmt.Fprintf(a.log, "fleetwave: the result of commit %s: %s\n", fleet.Short(control.commit), headline)
	if own.failure != "" {
		return nil, other, badCommit("%s", own.failure)
	}
	return own.output, other, nil
}
