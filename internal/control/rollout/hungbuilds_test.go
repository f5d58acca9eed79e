package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const usualBuild, buildTimeout = 20 * time.Second, 20 * time.Minute

// newSlowWorld is newYoungWorld after five builds of the usual length.
func newSlowWorld(t *testing.T, takes func(tree) time.Duration) *world {
	w := newYoungWorld(t, takes)
	sound := w.Svc().CommitByID("sound")
	sound.Results = slices.Repeat(sound.Results, 5)
	return w
}

// newYoungWorld returns a world whose builders have four jobs between them. A build takes as long as takes says, up to the timeout.
func newYoungWorld(t *testing.T, takes func(tree) time.Duration) *world {
	type running struct {
		*api.ClaimCommitResponse
		began time.Duration
	}
	w, jobs := newWorld(t), make([]running, 4)
	w.failsToBuild = func(t tree) bool { return takes(t) >= buildTimeout }
	w.failsWhen(func(tree) bool { return false })
	w.afterStep = func() {
		for i := range jobs {
			job, builder := &jobs[i], fmt.Sprint("builder-", i)
			if job.ClaimCommitResponse == nil {
				*job = running{w.leader.Claim(w.Stamp(), builder), w.Time}
			} else if !w.leader.ExtendClaim(w.Stamp(), builder, service, job.Job) {
				*job = running{}
			} else if took := w.Time - job.began; w.conflicts(job.ClaimCommitResponse) || took >= min(takes(w.treeAt(job.Tree.Commit, job.LeaveOut)), buildTimeout) {
				w.buildTookMs = took.Milliseconds()
				w.finish(builder, job.ClaimCommitResponse)
				*job = running{}
			}
		}
	}
	w.merge("sound")
	w.wantLive("sound", time.Minute)
	return w
}

func hangsUntilFixed(t tree) time.Duration {
	if t.hasBad() && !t.has("fix") {
		return time.Hour
	}
	return usualBuild
}

func (w *world) mergeEvery(gap time.Duration, ids string) {
	for id := range strings.FieldsSeq(ids) {
		w.merge(id)
		w.runFor(gap)
	}
}

func TestNoBuildIsStoppedBecauseTheFirstWasQuick(t *testing.T) {
	w := newYoungWorld(t, func(t tree) time.Duration {
		if t.has("real") {
			return 70 * time.Second
		}
		return time.Second
	})
	w.merge("real")
	if w.wantLive("sound real", 100*time.Second); w.Entry("real").WasOverdue() {
		t.Error("its build was stopped")
	}
}

func TestBuildsThatHangGiveWayToTheirFix(t *testing.T) {
	w := newSlowWorld(t, hangsUntilFixed)
	w.applyChange(func(s *api.Service) { s.Source.OnCulprit, s.Source.Hold = api.Source_ON_CULPRIT_WAIT, false })
	w.mergeEvery(5*time.Second, "bad a b c d e fix")
	w.wantLive("sound bad a b c d e fix", 3*time.Minute)
}

func TestBuildsThatHangGiveWayToTheirFixInAYoungService(t *testing.T) {
	w := newYoungWorld(t, hangsUntilFixed)
	w.applyChange(func(s *api.Service) { s.Source.OnCulprit, s.Source.Hold = api.Source_ON_CULPRIT_WAIT, false })
	w.mergeEvery(5*time.Second, "bad a b c d e fix")
	w.wantLive("sound bad a b c d e fix", 3*time.Minute)
}

func TestABuildThatHangsInAYoungServiceIsStoppedLongBeforeItsTimeout(t *testing.T) {
	w := newYoungWorld(t, hangsUntilFixed)
	w.merge("bad")
	if w.runFor(buildTimeout / 3); !w.Entry("bad").WasOverdue() {
		t.Error("it has not been stopped")
	}
}

func TestARoundThatHangsGivesWayToOneWithTheFix(t *testing.T) {
	w := newSlowWorld(t, hangsUntilFixed)
	w.needs = map[string]string{"fix": "bad"}
	w.mergeEvery(3*time.Minute, "bad a")
	w.merge("fix")
	w.wantLive("sound bad a fix", 4*time.Minute)
}

func TestACommitWhoseBuildHangsIsHeldOnlyAfterAWholeTimeout(t *testing.T) {
	w := newSlowWorld(t, hangsUntilFixed)
	w.mergeEvery(5*time.Second, "bad a b c d e")
	if w.runFor(time.Minute); !w.Entry("bad").Suspect() {
		t.Fatalf("it is no suspect: %v", w.Entry("bad").Commit)
	}
	if w.runFor(buildTimeout - time.Minute); !w.Entry("bad").Suspect() || len(w.live()) != 2 {
		t.Fatalf("before its round has ended, %v is live", w.live())
	}
	w.wantLive("sound a b c d e", 2*time.Minute)
}

func TestACommitThatMakesEveryBuildSlowIsNeverHeld(t *testing.T) {
	for _, hold := range []bool{false, true} {
		t.Run(fmt.Sprint("hold: ", hold), func(t *testing.T) {
			w := newSlowWorld(t, func(t tree) time.Duration {
				if t.has("slow") {
					return 6 * time.Minute
				}
				return usualBuild
			})
			w.applyChange(func(s *api.Service) { s.Source.OnCulprit, s.Source.Hold = api.Source_ON_CULPRIT_WAIT, hold })
			w.merge("slow")
			for i := 0; !w.live().has("slow"); i++ {
				if w.mergeEvery(30*time.Second, fmt.Sprint("m", i)); i == 40 {
					t.Fatalf("after 20 minutes %v is live. The train waits for: %s", w.live(), w.waitingFor())
				}
			}
			if slices.ContainsFunc(w.Svc().Commits, func(c *api.Commit) bool { return c.Trial.GetLosses() > 0 || c.BuildFailure != "" }) {
				t.Errorf("the commits are %v", w.Svc().Commits)
			}
		})
	}
}
