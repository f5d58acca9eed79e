package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// newCourt returns a farm on which a revert is due after the time of three builds.
func newCourt(t *testing.T) *farm {
	f := newFarm(t, 30)
	f.revertAfter(3 * slowBuild)
	return f
}

// stayBusyUntil merges a sound commit every two seconds.
func (f *farm) stayBusyUntil(what string, within time.Duration, done func() bool) {
	f.T.Helper()
	for end := f.Time + within; !done(); f.runFor(2 * time.Second) {
		if f.Time > end {
			f.T.Fatalf("after %v there is no %s. %v were reverted, and %v is live", within, what, f.reverted, f.live())
		}
		f.merge(fmt.Sprint("c", len(f.merged)))
	}
}

func (f *farm) openInHearing(id string) []*api.Round {
	return f.Svc().CommitByID(id).GetTrial().GetHearing().GetOpen()
}

// One after another, the first culprit alone would take a dozen rounds.
func TestTheRoundsThatARevertWaitsForAreMadeSideBySide(t *testing.T) {
	f := newCourt(t)
	tried := map[string][]*api.Round{}
	f.watch = func() {
		for _, round := range f.openInHearing("bad1") {
			with := strings.Join(judge.Companions(round), " ")
			if !slices.ContainsFunc(tried[with], func(other *api.Round) bool { return other.Number == round.Number }) {
				tried[with] = append(tried[with], round)
			}
		}
	}
	f.rush(16, map[int]string{8: "bad1", 10: "bad2", 12: "bad3", 14: "bad4"})
	f.stayBusyUntil("revert of all four", 10*slowBuild, func() bool { return len(f.reverted) == 4 })

	for _, with := range []string{"", "bad2", "bad3", "bad4", "bad2 bad3", "bad2 bad4", "bad3 bad4", "bad2 bad3 bad4"} {
		if len(tried[with]) == 0 {
			t.Errorf("it was not tried with %q", with)
		}
	}
	own := tried[""]
	if len(own) != 2 || own[1].Began.FleetMs < own[0].Began.FleetMs+1000 {
		t.Fatalf("its own rounds are %v", own)
	}
	due := f.Svc().CommitByID("bad1").Trial.Began.FleetMs + 3*slowBuild.Milliseconds()
	if reached := f.Svc().Commit(min(own[0].Reach, own[1].Reach) - 2); reached.Seen.FleetMs <= due {
		t.Errorf("they did not both try the first three commits after %d ms: %v", due, own)
	}
}

// Git knows of nothing that links these commits. "needs" and "lone-fix" do not build without "broken".
func TestAHearingFindsAFixThatFailsAlone(t *testing.T) {
	for _, merged := range []string{"broken bad lone-fix", "broken lone-fix bad1 bad2", "broken needs bad fix", "x bad y z"} {
		t.Run(merged, func(t *testing.T) {
			f := newCourt(t)
			f.failsToBuild = func(t tree) bool { return (t.has("needs") || t.has("lone-fix")) && !t.has("broken") }
			f.failsWhen(func(t tree) bool {
				return t.hasBad() || t.isEntangled() || t.has("broken") && !t.has("lone-fix") && !(t.has("fix") && t.has("needs"))
			})
			heard := false
			f.watch = func() { heard = heard || len(f.openInHearing(strings.Fields(merged)[0])) > 0 }
			f.rush(6, nil)
			f.merge(merged)
			isBad := func(id string) bool { return tree{id}.hasBad() }
			f.stayBusyUntil("release with the sound commits", 30*slowBuild, func() bool {
				return !slices.ContainsFunc(strings.Fields(merged), func(id string) bool { return !isBad(id) && !f.live().has(id) })
			})
			if !heard || slices.ContainsFunc(f.reverted, func(id string) bool { return !isBad(id) }) {
				t.Errorf("%v were reverted. There was a hearing: %t", f.reverted, heard)
			}
		})
	}
}

func TestAShortOutageDoesNotHideTheLastPossibleFixFromAHearing(t *testing.T) {
	f := newCourt(t)
	var outage func() bool
	f.failsWhen(func(t tree) bool {
		if t.has("broken") && t.has("fix") && outage == nil {
			outage = f.until(canaryBake)
		}
		return t.has("broken") && (!t.has("fix") || outage())
	})
	f.rush(8, map[int]string{7: "broken"})
	f.stayBusyUntil("due revert", 6*slowBuild, func() bool {
		began := f.Svc().CommitByID("broken").GetTrial().GetBegan()
		return began != nil && f.Time > fleet.Millis(began.FleetMs)+3*slowBuild
	})
	f.merge("fix")
	f.stayBusyUntil("release with it", 15*slowBuild, func() bool { return f.live().has("broken") })
}

// The hearing's trees lack the commit that an operator has held. It is the fix, and returns only at the head.
func TestAHearingDoesNotCountWithoutACommitThatHasBeenFreedSince(t *testing.T) {
	f := newCourt(t)
	f.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
	f.rush(8, map[int]string{7: "broken"})
	f.merge("fix")
	f.hold("fix")
	f.stayBusyUntil("hearing", 8*slowBuild, func() bool { return len(f.openInHearing("broken")) == 2 })
	f.free("fix")
	f.stayBusyUntil("release with it", 15*slowBuild, func() bool { return f.live().has("broken") })
	if rounds := f.Svc().CommitByID("broken").Trial.Hearing.LastNumber; rounds > 8 {
		t.Errorf("it has had %d rounds", rounds)
	}
}

func TestOneBuilderDoesNotMakeBothOwnRoundsOfAHearing(t *testing.T) {
	f := newCourt(t)
	f.afterStep = func() { // The builders do not say how many builds they can run, and always ask in the same order.
		f.running = slices.DeleteFunc(f.running, func(j *farmJob) bool {
			if f.leader.ExtendClaim(f.Stamp(), j.builder, service, j.Job) && f.Time < j.ends {
				return false
			}
			f.finish(j.builder, j.ClaimCommitResponse)
			return true
		})
		for i := range 10 {
			builder := fmt.Sprint("builder-", i)
			if job := f.leader.Claim(f.Stamp(), builder); job != nil {
				f.running = append(f.running, &farmJob{job, builder, f.Time + slowBuild})
			}
		}
	}
	f.merge("bad")
	var builders []string
	f.runUntil("both rounds", func() bool {
		builders = nil
		for _, j := range f.running {
			if _, ofRound := judge.CommitOf(j.Job); ofRound && len(f.openInHearing("bad")) == 2 {
				builders = append(builders, j.builder)
			}
		}
		return len(builders) == 2
	})
	if builders[0] == builders[1] {
		t.Errorf("%s makes both", builders[0])
	}
}

func TestAQuietBranchIsTriedToItsTipAfterAHearing(t *testing.T) {
	f := newCourt(t)
	f.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
	f.merge("broken")
	f.runFor(3 * slowBuild)
	f.runUntil("a hearing", func() bool { return len(f.openInHearing("broken")) == 2 })
	f.merge("a b c d fix")
	f.wantLive("broken a b c d fix", 15*slowBuild)
}

// Every other commit is bad, so the builds that find them leave nothing of the budget.
func TestRoundsThatNoTrainWaitsForGoOneAtATimeOnceTheBudgetIsSpent(t *testing.T) {
	f := newFarm(t, 12)
	f.revertAfter(3 * slowBuild)
	f.merge("a bad1 b bad2 c bad3 d bad4")
	live, busy, next := "a b c d", true, f.Time
	f.watch = func() { // Commits keep coming, but too few to refill the budget.
		if id := fmt.Sprint("e", len(f.merged)); busy && f.Time >= next {
			f.merge(id)
			live, next = live+" "+id, f.Time+slowBuild*9/10
		}
	}
	f.runUntil("a hearing", func() bool { return len(f.openInHearing("bad1")) > 2 })
	begun, first, keepBusy := len(f.begun), f.until(3*slowBuild), f.watch
	f.watch = func() {
		busy = first()
		keepBusy()
		isNewRound := func(j *farmJob) bool {
			return j.Control != "" && slices.Contains(f.begun[begun:], j.ClaimCommitResponse)
		}
		if i := slices.IndexFunc(f.running, isNewRound); first() && i >= 0 && slices.ContainsFunc(f.running[i+1:], isNewRound) {
			t.Fatalf("two rounds are being built, after %d jobs for %d commits", len(f.begun), len(f.merged))
		}
	}
	f.runUntil("the revert of all four", func() bool { return len(f.reverted) == 4 })
	f.wantLive(live, 3*slowBuild)
}

func TestOnAnIdleBranchNoRevertWaitsForTheBudget(t *testing.T) {
	f := newFarm(t, 12)
	f.revertAfter(3 * slowBuild)
	f.merge("a bad1 b bad2 c bad3 d bad4")
	merged := f.Time
	f.runUntil("the revert of all four", func() bool { return len(f.reverted) == 4 })
	if took := f.Time - merged; took > 15*slowBuild {
		t.Errorf("that took %v, with builds of %v", took, slowBuild)
	}
}
