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
	round := proto.CloneOf(e.Next.Round)
	if round.Coin, round.Began = coin, now; round.InHearing {
		beginInHearing(t, round, e.hearing.upTo)
		return t
	}
	if t.Open = round; e.Outrun {
		t.Overtaken = roundsToCatchUp + 1 // A revert that has been proposed stays so, even if the branch goes quiet.
	} else if e.AwaitsFix && t.Open.Companion == "" && !t.Open.Whole {
		t.Overtaken++
	}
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
	case round.Repeat != nil && round.Repeat.Result == api.CanaryRun_RESULT_UNSPECIFIED:
	case suspect == api.CanaryRun_RESULT_FAILED && control == api.CanaryRun_RESULT_PASSED:
		return api.Round_OUTCOME_LOST
	}
	return api.Round_OUTCOME_UNSPECIFIED
}

// End returns a trial whose round with a number has ended, and whether that frees the commit and those that joined it. returnsAt is as
// for Free.
func End(trial *api.Trial, number uint32, outcome api.Round_Outcome, returnsAt uint64, now *api.Stamp) (t *api.Trial, freed bool) {
	t = copyOf(trial)
	round := takeOpen(t, number)
	if round.Outcome, round.Ended = outcome, now; round.InHearing {
		noteInHearing(t.Hearing, round)
	}
	// The choice of a single round goes by the last one, and by those of a hearing only if they count for the commit or against it.
	overtaken := outcome == api.Round_OUTCOME_LOST && round.Began.GetFleetMs() < t.LastLost.GetBegan().GetFleetMs() && t.LastLost.InHearing
	if !overtaken && (!round.InHearing || outcome == api.Round_OUTCOME_PASSED || outcome == api.Round_OUTCOME_LOST && round.Companion == "") {
		t.Last = round
	}
	switch {
	case outcome == api.Round_OUTCOME_LOST && len(round.MoreCompanions) > 0:
	case outcome == api.Round_OUTCOME_LOST && round.Whole:
		t.TriedWhole = fleet.TreeID(round.Suspect.Tree)
	case outcome == api.Round_OUTCOME_LOST && round.Companion != "":
		t.TriedWith = union(t.TriedWith, []string{round.Companion})
	case outcome == api.Round_OUTCOME_PASSED:
		t.Passes, t.PassedInARow, t.LostInARow = t.Passes+1, t.PassedInARow+1, 0
		if t.Held == nil || t.PassedInARow >= passesToFree || round.MayBeFixed {
			return Free(t, t.Held != nil, "", returnsAt, now), true
		}
	case outcome == api.Round_OUTCOME_LOST:
		if round.OnLoneCanary != t.LastLost.GetOnLoneCanary() && len(t.LostOn) < 2 {
			t.LostOn = nil // Otherwise a second host would count although it had never run the control.
		}
		if twice := min(t.LastLost.GetReach(), round.Reach); overtaken {
			t.LostTwiceUpTo = max(t.LostTwiceUpTo, twice)
		} else {
			t.LostTwiceUpTo = twice
		}
		t.Losses, t.LostInARow, t.PassedInARow = t.Losses+1, t.LostInARow+1, 0
		if t.Held, t.LastFailedOn = cmp.Or(t.Held, now), round.Suspect.FailedOn; !overtaken {
			t.LastLost = round
		}
		if !t.OnHosts && round.Suspect.Build != "" {
			t.OnHosts, t.LostOn = true, nil // It builds by now.
		}
		t.LostOn = distinct(slices.Concat(t.LostOn, round.Suspect.FailedOn))
		t.LostOn = t.LostOn[:min(len(t.LostOn), maxLostOn)]
	}
	return t, false
}

// Withdraw returns a trial without an open round, which has shown nothing and is to be begun again on other trees.
func Withdraw(trial *api.Trial, number uint32) *api.Trial {
	t := copyOf(trial)
	takeOpen(t, number)
	return t
}

// Free returns the trial of a commit that has been freed, by an operator unless by is empty. If trees have been allowed to overtake
// it, it returns at returnsAt, which is the head or just after it, so that none of those has to be built again.
func Free(trial *api.Trial, overtaken bool, by string, returnsAt uint64, now *api.Stamp) *api.Trial {
	t := copyOf(trial)
	t.Held, t.Open, t.LostInARow, t.Freed, t.FreedBy = nil, nil, 0, now, by
	if t.Hearing != nil {
		t.Hearing = &api.Hearing{LastNumber: t.Hearing.LastNumber}
	}
	if t.Overtaken = 0; overtaken {
		t.ReturnsAt = returnsAt
	}
	return t
}

func nextNumber(t *api.Trial) uint32 {
	return max(t.GetLast().GetNumber(), t.GetOpen().GetNumber(), t.GetHearing().GetLastNumber()) + 1
}

func copyOf(t *api.Trial) *api.Trial { return proto.CloneOf(cmp.Or(t, &api.Trial{})) }

// Joined reports whether another commit's own trial was at stake in a round.
func Joined(round *api.Round, other *Entry) bool {
	inWhole := round.Whole && other.Seq <= round.Reach && !slices.Contains(round.Suspect.Tree.Without, other.Id)
	return other.OnTrial && (inWhole || slices.Contains(Companions(round), other.Id))
}
