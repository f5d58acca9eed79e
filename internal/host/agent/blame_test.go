package agent

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestDamageExcusesOnlyTwoCrashes(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	r.assign(v1, v2)
	data := filepath.Join(r.data, buildsDir, v2.Build, "tree", "data")

	for crashes := uint32(1); crashes <= 3; crashes++ {
		r.await(api.Fact_KIND_HEALTHY, v2.Id)
		check(os.Chmod(data, 0o644))
		check(os.Truncate(data, 0))
		check(syscall.Kill(r.programPID(), syscall.SIGKILL))
		supervisortest.Eventually(t, "the failure is counted", func() bool {
			return slices.ContainsFunc(r.report().GetFacts(), func(f *api.Fact) bool {
				return f.Kind == api.Fact_KIND_FAILURES && f.Subject == v2.Rollout && f.Count == crashes
			})
		})
		if blamed := r.says(api.Fact_KIND_FAILED, v2.Rollout); blamed != (crashes == 3) {
			t.Fatalf("after %d crashes the report is %v", crashes, r.report())
		}
	}
}

func TestAHostThatGoesDownUnderACandidateCountsThatUnlessItWasDrained(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	r.stopAgent(syscall.SIGTERM)
	check(StopPrograms(r.data))
	r.startAgent()
	if r.await(api.Fact_KIND_HEALTHY, v2.Id); r.says(api.Fact_KIND_FAILURES, v2.Rollout) {
		t.Fatalf("after an orderly reboot the report is %v", r.report())
	}

	r.powerCut()
	r.startAgent()
	if r.await(api.Fact_KIND_FAILURES, v2.Rollout); r.says(api.Fact_KIND_FAILED, v2.Rollout) {
		t.Fatalf("after one power cut the report is %v", r.report())
	}
}
