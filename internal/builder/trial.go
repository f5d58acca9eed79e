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

// An outcome is a build's output, or else the failure of its commit.
type outcome struct {
	output  *artifact.Source
	failure string
	unclear bool
}

// record takes what an attempt has returned, and passes on an error that is this builder's own.
func (o *outcome) record(output *artifact.Source, err error) (own error) {
	o.output, o.unclear = output, isUnclear(err)
	o.failure, own = commitFailure(err)
	return own
}

// recordBeside is record for an attempt that has run beside another. That one may have filled the disk, so any error is an unclear failure.
func (o *outcome) recordBeside(ctx context.Context, output *artifact.Source, err error) (own error) {
	if own = o.record(output, err); own != nil && ctx.Err() == nil {
		return o.record(nil, unclearFailure("%v", own))
	}
	return own
}

// makeOutputBeside is makeOutput for a trial. It builds a control at the same time, or just before if there is only one slot, so
// that whatever is wrong outside the two commits is wrong for both. If this builder fails at either even alone, it reports neither.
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
		output, err := control.makeOutputInSlot(together)
		err = other.recordBeside(together, output, err)
		if other.failure == "" && a.slots.count > 1 {
			// A build that hangs here would be repeated alone in any case, so that need not wait for a whole timeout.
			grace := time.AfterFunc(max(2*time.Since(began), a.timeout()/10), func() { cutShort(errCutShort) })
			context.AfterFunc(beside, func() { grace.Stop() })
		}
		return err
	})
	wasAlone := a.slots.count == 1
	both.Go(func() error {
		output, err := a.makeOutput(beside)
		if err != nil && context.Cause(beside) == errCutShort {
			fmt.Fprintln(a.log, "\nfleetwave: it has taken far longer than the build beside it, and is built again alone")
			output, err = a.makeOutputAlone(together)
			wasAlone = true
		}
		return own.recordBeside(together, output, err)
	})
	err := both.Wait()

	// Two builds can get in each other's way, as when their tests open the same port. So one that fails beside a success is repeated alone.
	switch {
	case err != nil:
	case own.unclear || own.failure != "" && other.unclear:
		// Either may have taken the room that the other lacked. The control comes last, to show that the builder is sound after the failure.
		fmt.Fprintln(a.log, "\nfleetwave: this builder may be at fault, so each of the two commits is built again alone")
		control.place.close()
		if err = own.record(a.makeOutputAlone(ctx)); err == nil {
			err = other.record(control.makeOutputAlone(ctx))
		}
	case wasAlone && !other.unclear:
	case own.failure != "" && other.failure == "" && repeatedElsewhere:
		fmt.Fprintln(a.log, "\nfleetwave: it has failed beside another build, which counts only if it also fails alone on another builder")
	case own.failure != "" && other.failure == "":
		fmt.Fprintln(a.log, "\nfleetwave: it has failed beside another build, and is built again alone")
		err = own.record(a.makeOutputAlone(ctx))
	case own.failure == "" && other.failure != "":
		err = other.record(control.makeOutputAlone(ctx))
	}

	fmt.Fprintf(a.log, "\nfleetwave: for comparison, commit %s was built too, and printed:\n%s\n", fleet.Short(control.commit), controlLog)
	if err != nil {
		return nil, outcome{}, err
	}
	headline, _, _ := strings.Cut(cmp.Or(other.failure, "it succeeded"), "\n")
	fmt.Fprintf(a.log, "fleetwave: the result of commit %s: %s\n", fleet.Short(control.commit), headline)
	if own.failure != "" {
		return nil, other, commitError{errors.New(own.failure), own.unclear}
	}
	return own.output, other, nil
}

// makeOutputAlone is makeOutput for a failure that is to count against a commit, so no other build may be its cause. A build that seems
// to hang lets others in again, since the fix may be among them. If it then fails before its timeout, it is built once more.
func (a attempt) makeOutputAlone(ctx context.Context) (*artifact.Source, error) {
	patience := gitTimeout + 2*a.timeout()
	if usual := time.Duration(a.space.lastBuildTook.Load()); usual > 0 {
		patience = max(2*usual, a.timeout()/10)
	}
	for ; ; patience = gitTimeout + 2*a.timeout() {
		share, err := a.slots.takeAlone(ctx)
		if err != nil {
			return nil, err
		}
		a.builder.trash.awaitAtMost(ctx, 0)
		began, taken, sharing := time.Now(), a.slots.taken.Load(), time.AfterFunc(patience, share)
		output, err := a.makeOutputInSlot(ctx)
		disturbed := !sharing.Stop() && a.slots.taken.Load() != taken
		share()
		if failure, _ := commitFailure(err); failure == "" || !disturbed || time.Since(began) >= a.timeout() {
			return output, err
		}
		fmt.Fprintln(a.log, "\nfleetwave: another build has begun meanwhile, so it is built again alone")
	}
}
