package judge

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file says how a commit's trial follows from its rounds. Each function returns a new record, and leaves the old one as it was.

const (
	// passesToFree is how many rounds in a row a commit must pass once it has lost one. A fault may show only now and then.
	passesToFree = 2
	// maxLostOn bounds the hosts or builders that a trial names.
	maxLostOn = 20
)

// Begin returns an entry's trial with its next round open.
func Begin(e *Entry, coin uint64, now *api.Stamp) *api.Trial {
	t := copyOf(e.Trial)
	if t.Held == nil {
		t.OnHosts, t.Regions, t.LastFailedOn = e.OnHosts(), e.FailedIn(), e.failure.Canaries.FailedOn()
		t.LongBakeMs = max(t.LongBakeMs, e.failure.Canaries.LongBakeMs())
		if t.Began == nil || t.Began.FleetMs <= t.Freed.GetFleetMs() {
			t.Began, t.TriedWith = cmp.Or(e.failure.FirstFailure(), now), nil
		}
		if e.HoldReason() == api.Hold_REASON_LOST {
			t.Held, t.PassedInARow = now, 0 // It has lost before, and has failed again on its return.
		}
	}
	t.Open = proto.CloneOf(e.Next.Round)
	if e.Outrun {
		t.Overtaken = roundsToCatchUp + 1 // A revert that has been proposed stays so, even if the branch goes quiet.
	} else if e.AwaitsFix && t.Open.Companion == "" && !t.Open.Whole {
		t.Overtaken++
	}
	t.Open.Coin, t.Open.Began = coin, now
	return t
}

// Outcome returns what a round's results amount to, or OUTCOME_UNSPECIFIED while one that matters is missing.
func Outcome(round *api.Round) api.Round_Outcome {
	switch suspect, control := round.Suspect.Result, round.Control.Result; {
	case suspect == api.CanaryRun_RESULT_PASSED:
		return api.Round_OUTCOME_PASSED
	case round.Whole && suspect == api.CanaryRun_RESULT_UNSPECIFIED: // The branch may well pass where a part of it cannot be built.
	case suspect == api.CanaryRun_RESULT_CANCELLED, control == api.CanaryRun_RESULT_CANCELLED, control == api.CanaryRun_RESULT_FAILED:
		return api.Round_OUTCOME_VOID
	case suspect == api.CanaryRun_RESULT_FAILED && control == api.CanaryRun_RESULT_PASSED:
		return api.Round_OUTCOME_LOST
	}
	return api.Round_OUTCOME_UNSPECIFIED
}

// End returns a trial whose open round has ended, and whether that frees the commit and those that joined it. returnsAt is as
// for Free.
func End(trial *api.Trial, outcome api.Round_Outcome, returnsAt uint64, now *api.Stamp) (t *api.Trial, freed bool) {
	t = copyOf(trial)
	round := t.Open
	round.Outcome, round.Ended, t.Last, t.Open = outcome, now, round, nil
	switch {
	case outcome == api.Round_OUTCOME_LOST && round.Whole:
		t.TriedWhole = fleet.TreeID(round.Suspect.Tree)
	case outcome == api.Round_OUTCOME_LOST && round.Companion != "":
		t.TriedWith = append(t.TriedWith, round.Companion)
	case outcome == api.Round_OUTCOME_PASSED:
		t.Passes, t.PassedInARow, t.LostInARow = t.Passes+1, t.PassedInARow+1, 0
		if t.Held == nil || t.PassedInARow >= passesToFree || round.MayBeFixed {
			return Free(t, t.Held != nil, "", returnsAt, now), true
		}
	case outcome == api.Round_OUTCOME_LOST:
		if round.OnLoneCanary != t.LastLost.GetOnLoneCanary() && len(t.LostOn) < 2 {
			t.LostOn = nil // Otherwise a second host would count although it had never run the control.
		}
		t.LostTwiceUpTo = min(t.LastLost.GetReach(), round.Reach)
		t.Losses, t.LostInARow, t.PassedInARow = t.Losses+1, t.LostInARow+1, 0
		t.Held, t.LastLost, t.LastFailedOn = cmp.Or(t.Held, now), round, round.Suspect.FailedOn
		if !t.OnHosts && round.Suspect.Build != "" {
			t.OnHosts, t.LostOn = true, nil // It builds by now.
		}
		t.LostOn = distinct(slices.Concat(t.LostOn, round.Suspect.FailedOn))
		t.LostOn = t.LostOn[:min(len(t.LostOn), maxLostOn)]
	}
	return t, false
}

// Withdraw returns a trial as it was before its open round, which has shown nothing and is to be begun again on other trees.
func Withdraw(trial *api.Trial) *api.Trial {
	t := copyOf(trial)
	t.Open = nil
	return t
}

// Free returns the trial of a commit that has been freed, by an operator unless by is empty. If trees have been allowed to overtake
// it, it returns at returnsAt, which is the head or just after it, so that none of those has to be built again.
func Free(trial *api.Trial, overtaken bool, by string, returnsAt uint64, now *api.Stamp) *api.Trial {
	t := copyOf(trial)
	t.Held, t.Open, t.LostInARow, t.Freed, t.FreedBy = nil, nil, 0, now, by
	if t.Overtaken = 0; overtaken {
		t.ReturnsAt = returnsAt
	}
	return t
}

func copyOf(t *api.Trial) *api.Trial { return proto.CloneOf(cmp.Or(t, &api.Trial{})) }

// Joined reports whether another commit's own trial was at stake in a round.
func Joined(round *api.Round, other *Entry) bool {
	inWhole := round.Whole && other.Seq <= round.Reach && !slices.Contains(round.Suspect.Tree.Without, other.Id)
	return other.OnTrial && (inWhole || round.Companion == other.Id)
}
