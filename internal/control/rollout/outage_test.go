package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// In each case the stable build cannot be seen to do well. The outage lasts for as long as the function says.
func TestNoOutageBarsABuildForLastingLong(t *testing.T) {
	failsEveryBuild := func(outage func() bool) func(*rollout.Analysis) rollout.Finding {
		return func(*rollout.Analysis) rollout.Finding {
			if outage() {
				return rollout.Finding{Result: rollout.Bad}
			}
			return rollout.Finding{Result: rollout.Good}
		}
	}
	failsTrafficOfTheNew := func(r *rig, outage func() bool) *rig {
		r.serveTraffic(func(h *host) bool { return outage() && h.serving.GetCommit() == "sound" })
		return r
	}
	for name, setUp := range map[string]func(*testing.T, func() bool) *rig{
		"no first build can start": func(t *testing.T, outage func() bool) *rig {
			r := newRig(t, 4, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 5000})
			r.crashes = func(*host, string) bool { return outage() }
			return r
		},
		"a first build breaks a limit": func(t *testing.T, outage func() bool) *rig {
			r := newRig(t, 8, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 20_000, Comparisons: []*api.Comparison{byLimit}})
			r.compare = failsEveryBuild(outage)
			return r
		},
		"a new command fails": func(t *testing.T, outage func() bool) *rig {
			r := newGaugeRig(t, byRatio, 20*time.Second, func(*rig, *host) bool { return false })
			policy := fleet.ShallowCopy(r.Svc().Spec.Policy)
			policy.Comparisons = []*api.Comparison{byCommand}
			r.Svc().Spec.Policy, r.compare = policy, failsEveryBuild(outage)
			return r
		},
		"queries about the stable build time out": func(t *testing.T, outage func() bool) *rig {
			r := newGaugeRig(t, byLimit, 20*time.Second, func(*rig, *host) bool { return false })
			r.compare = func(q *rollout.Analysis) rollout.Finding {
				if outage() && q.New.Build == q.Old.Build {
					return rollout.Finding{Unanswered: true}
				}
				return failsEveryBuild(outage)(q)
			}
			return r
		},
		"one wave fills the deadline": func(t *testing.T, outage func() bool) *rig {
			r := newTrafficRig(t, 100)
			r.Svc().Spec.Policy.DeadlineMs = 60_000
			return failsTrafficOfTheNew(r, outage)
		},
		"no request reaches the stable build": func(t *testing.T, outage func() bool) *rig {
			r := newTrafficRig(t, 25, 100)
			r.requestsEvery = time.Hour
			return failsTrafficOfTheNew(r, func() bool {
				return outage() && r.allHave(func(release *api.Release) bool { return release.Commit == "sound" })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outage := false
			r := setUp(t, func() bool { return outage })
			outage = true
			r.land("sound")
			if r.runFor(15 * time.Minute); len(r.Svc().Bars) > 0 || len(r.Culprits()) > 0 || r.stageOf("sound") == "live" {
				t.Fatalf("the commit is %s, the bars are %v, and the culprits %v", r.stageOf("sound"), r.Svc().Bars, r.Culprits())
			}
			// There the stable build can never be watched alone, so the outage looks like a build that harms its control.
			if outage = false; name == "one wave fills the deadline" {
				if !r.awaitsPerson("sound") || !strings.Contains(r.waitingFor(), "--commit sound` if there was an outage") {
					t.Fatalf("nobody is asked, and the commit is waiting for %s", r.waitingFor())
				}
				r.Must(statetest.Start("sound"))
			}
			if r.runFor(15 * time.Minute); r.stageOf("sound") != "live" {
				t.Errorf("the commit is waiting for %s", r.waitingFor())
			}
		})
	}
}

// The build harms its control too, and the waves leave no time to watch the stable build alone.
func TestABuildThatCannotBeJudgedIsTriedLessAndLessOften(t *testing.T) {
	t.Parallel()
	r := newTrafficRig(t, 25, 100)
	r.Svc().Spec.Policy.DeadlineMs = 70_000
	overloadsTheDatabase := func(h *host) bool { return h.serving.GetCommit() == "bad" }
	r.serveTraffic(func(*host) bool { return slices.ContainsFunc(r.hosts, overloadsTheDatabase) })
	r.land("bad")
	r.runFor(40 * time.Minute)
	before := len(r.Svc().Rollouts)
	if r.runFor(20 * time.Minute); len(r.Svc().Rollouts) > before+1 {
		t.Errorf("it had %d rollouts in 20 minutes", len(r.Svc().Rollouts)-before)
	}
	r.land("fix")
	if r.runFor(3 * time.Minute); r.stageOf("fix") != "live" {
		t.Errorf("its fix is waiting for %s", r.waitingFor())
	}
}
