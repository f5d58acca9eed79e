package train

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file chooses the commit that the train takes.
//
// Any commit may break the program and any may fix it, so a failure proves nothing about the commits on either side.
// The rule is therefore that every waiting commit is tried, unless a later one has shipped. That rule alone makes the newest
// sound commit ship, whatever the pattern of faults. The rest of this file only decides the order of the tries.

// A gap is a failed commit, with the untried commits that come directly before it. There may be none.
type gap struct {
	untried []*api.Commit
	failed  *api.Commit
}

// chooseCommit returns the commit to take next, or nil if none is worth a try.
//
// While nothing has failed, that is the newest ready commit. After a failure there are two aims. New commits should go out
// at once, since any of them may be the fix. And the gaps should be bisected, to ship the sound commits in them and to find
// the culprit. The two take turns. Bisecting goes first, because once a later commit has shipped the culprit cannot be found.
func chooseCommit(svc *state.Service, waiting []*api.Commit) *api.Pick {
	if len(waiting) == 0 {
		return nil
	}
	gaps, beyond := splitAtFailures(svc, waiting)
	// If older commits had every fresh baseline, a fix would always be judged by figures that they have just spoilt.
	stalled := rollout.LackedBaseline(svc, 0).GetEnding().GetWorseWithoutControl()
	if c := newestReady(gaps, beyond); c != nil && mayTry(svc, c) && stalled {
		return &api.Pick{Seq: c.Seq, Because: "the newest ready commit, which goes first after the stable build has run alone"}
	}
	older := cmp.Or(bisect(gaps, waiting[len(waiting)-1].Seq), retryTimedOut(svc, gaps))
	if len(beyond) == 0 {
		return older
	}
	newest := &api.Pick{Seq: beyond[len(beyond)-1].Seq, Because: "the newest ready commit"}
	if len(gaps) == 0 {
		return newest
	}
	lastFailed, lastTried := gaps[len(gaps)-1].failed, svc.Latest().GetToSeq()
	lastWasOlder := lastTried != 0 && lastTried < lastFailed.Seq
	// A commit that has just run out of time may do so every time, so it does not go again while a new one waits.
	// Nor does a new one wait for any retry that must first pause.
	if older != nil && !lastWasOlder && older.Seq != lastTried && !mustPauseForStall(svc, svc.Commit(older.Seq).Build) {
		return older
	}
	newest.Because += ", which may fix " + fleet.Short(lastFailed.Id)
	return newest
}

func newestReady(gaps []gap, beyond []*api.Commit) *api.Commit {
	switch {
	case len(beyond) > 0:
		return beyond[len(beyond)-1]
	case len(gaps) > 0:
		return gaps[len(gaps)-1].failed
	}
	return nil
}

// splitAtFailures splits the waiting commits at those that have failed on hosts, whose build is barred or has run out of
// time. It returns the gaps, oldest first, and the untried commits after the last. A commit that is not ready is left out.
func splitAtFailures(svc *state.Service, waiting []*api.Commit) (gaps []gap, beyond []*api.Commit) {
	timedOut, first := rollout.Timeouts(svc), svc.Floor()
	for _, c := range waiting {
		switch {
		case svc.Line().Entry(c).Bar != nil || (timedOut[c.Build] != 0 || rollout.AwaitsPerson(svc, c.Build) != nil) && c.Seq >= first:
			gaps, beyond = append(gaps, gap{beyond, c}), nil
		case svc.Shippable(c):
			beyond = append(beyond, c)
		}
	}
	return gaps, beyond
}

// bisect picks the middle commit of a gap. The first gap has priority: it follows a sound commit, so it surely holds the
// start of a fault, and bisecting it to the end names the culprit. Among the others it takes the gap whose commits have the
// greatest total age, counted in commits merged since. So wide gaps go early, and a stream of new gaps cannot starve an old one.
func bisect(gaps []gap, head uint64) *api.Pick {
	if len(gaps) == 0 {
		return nil
	}
	if g := gaps[0]; len(g.untried) > 0 {
		return g.halve(fmt.Sprintf("halves the %d commits that may have broken %s", len(g.untried)+1, fleet.Short(g.failed.Id)))
	}
	waited := func(g gap) (sum uint64) {
		for _, c := range g.untried {
			sum += head + 1 - c.Seq
		}
		return sum
	}
	if g := slices.MaxFunc(gaps, func(a, b gap) int { return cmp.Compare(waited(a), waited(b)) }); len(g.untried) > 0 {
		return g.halve(fmt.Sprintf("may fix %s, and comes before %s, which may have a fault of its own",
			fleet.Short(gaps[0].failed.Id), fleet.Short(g.failed.Id)))
	}
	return nil
}

func (g gap) halve(because string) *api.Pick {
	return &api.Pick{Seq: g.untried[len(g.untried)/2].Seq, Because: because}
}

// retryTimedOut picks the commit that ran out of time longest ago. A timeout says little about a build, so it is tried again.
func retryTimedOut(svc *state.Service, gaps []gap) *api.Pick {
	timedOut := rollout.Timeouts(svc)
	var oldest *api.Commit
	for _, g := range gaps {
		if c := g.failed; mayTry(svc, c) && (oldest == nil || timedOut[c.Build] <= timedOut[oldest.Build]) {
			oldest = c
		}
	}
	if oldest == nil {
		return nil
	}
	return &api.Pick{Seq: oldest.Seq, Because: "its last rollout ended without a verdict"}
}

func mayTry(svc *state.Service, c *api.Commit) bool {
	return svc.Shippable(c) && rollout.AwaitsPerson(svc, c.Build) == nil
}
