package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Some faults pass every canary, and show only in a wave. The train's search then ends with a round of its own kind: the parent's rollout
// succeeds, and the commit's fails beside it. That has the commit held. Nothing was built anew, so it never has it reverted.
//
// Canaries cannot show that such a fault has gone. Only another rollout can, which puts hosts at risk and holds up the train. So the
// commit's next round, which would free it for one, waits for a possible fix or for WavePause. See journal/held-by-waves.md.

// WavePause is how long a commit stays out after a wave has rejected it.
const WavePause = 20 * time.Minute

// HeldByWaves reports whether a rollout has had the commit held, so that a pass on canaries does not show it to be fixed.
func (e *Entry) HeldByWaves() bool { return e.Trial.GetHeld() != nil && e.Trial.LostInWaves }

// LoseInWaves returns a commit's trial after a wave has rejected an entry's tree, which has the commit. The control is the stable release.
func LoseInWaves(trial *api.Trial, rejected *Entry, stable *api.Release, now *api.Stamp) *api.Trial {
	t, bar := copyOf(trial), rejected.Bar
	t.Open = &api.Round{
		Number: nextNumber(t), Settings: bar.Settings, Began: bar.Made, Reach: rejected.Seq, OnHosts: true,
		Suspect: &api.Round_Side{Tree: rejected.Tree(), Build: bar.Build, Result: api.CanaryRun_RESULT_FAILED, Failure: bar.Reason},
		Control: &api.Round_Side{
			Tree: &api.Tree{Commit: stable.Commit, Without: stable.Without}, Build: stable.Build, StandsFor: stable.Commit, Result: api.CanaryRun_RESULT_PASSED,
		},
		Dependants: union(t.LastLost.GetDependants(), t.Last.GetDependants()), // They are not its fix.
	}
	t.OnHosts, t.Began, t.LostInWaves = true, cmp.Or(t.Began, bar.Made), true
	t, _ = End(t, t.Open.Number, api.Round_OUTCOME_LOST, 0, now)
	t.LostInARow = 0 // Only rounds that were built anew count towards a revert.
	return t
}

// ReturnedInVain returns the entry whose rollout has been rejected since a commit that waves had held came back in it, or nil.
func (l Line) ReturnedInVain(e *Entry) *Entry {
	if t := e.Trial; !t.GetLostInWaves() || t.Held != nil || !e.MayBeLeftOut {
		return nil
	}
	i := slices.IndexFunc(l, func(other *Entry) bool {
		return other.Seq >= e.Seq && other.hasRejectedTreeWith(e) && other.Bar.Made.FleetMs > e.Trial.Freed.GetFleetMs()
	})
	if i < 0 {
		return nil
	}
	return l[i]
}

// FixesFailedToo reports whether the train has also tried later commits as the fix of a rejected one: the newest since, or the newest of all.
func (l Line) FixesFailedToo(e *Entry) bool {
	head := l.Head()
	return slices.ContainsFunc(l[l.index(e.Seq+1):], func(later *Entry) bool {
		return later.hasRejectedTreeWith(e) && (later == head || later.Bar.Made.FleetMs > e.Bar.Made.FleetMs)
	})
}

func (e *Entry) hasRejectedTreeWith(other *Entry) bool {
	return !e.Out && e.Waits && e.isBarredByVerdict() && !e.Bar.Inherited && e.Bar.Stage == 0 && !slices.Contains(e.Lacks, other.Id)
}

// putOffAfterWaves delays the next round of a commit that waves have had held, unless that has what may be its fix, or the bar was lifted.
func (w *walk) putOffAfterWaves(e *Entry) {
	if e.Next != nil && e.HeldByWaves() && e.Trial.PassedInARow == 0 && !e.Next.Round.MayBeFixed && w.IsBarred(e.Trial.LastLost.Suspect.Build) {
		e.Next.Due = max(e.Next.Due, fleet.Millis(e.Trial.LastLost.Ended.FleetMs)+WavePause)
	}
}
