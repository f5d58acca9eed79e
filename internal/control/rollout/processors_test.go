package rollout_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (r *rig) mixProcessors(arm64 ...string) {
	r.MixProcessors(arm64...)
	for _, h := range r.hosts {
		h.Node = r.Host(h.Number)
	}
}

// landBundle merges a commit, and builds it for both processors.
func (r *rig) landBundle(id string) {
	r.Merge(id)
	for processor, word := range map[string]string{"amd64": id, "arm64": id + "-arm"} {
		job := r.Svc().BuildJob(r.Entry(id).Job())
		job.Job = fleet.PartOfJob(job.Job, processor)
		r.FinishJob("", job, &api.FinishCommitRequest{Build: r.Publish(word)})
	}
}

// badOnArm is true of the bundle "bad" on arm64 hosts.
func badOnArm(h *host, build string) bool {
	return h.Processor == "arm64" && build == statetest.Bundle("bad", "bad-arm").Id
}

func TestAFaultOfOneProcessorIsStoppedInTheFirstWave(t *testing.T) {
	for _, firstWave := range []float64{1, 80} {
		r := newRig(t, 60, &api.Policy{WavesPercent: []float64{firstWave, 100}, BakeMs: 2000})
		r.mixProcessors("h7", "h29")
		r.Must(r.PublishBundle("good", "good-arm"))
		r.ending(r.Svc().Running())

		r.crashes = badOnArm
		r.Must(r.PublishBundle("bad", "bad-arm"))
		if bad := r.Svc().Running(); r.ending(bad).Cause != api.Cause_CAUSE_VERDICT || len(bad.Waves) != 1 {
			t.Errorf("with a first wave of %v%%, the rollout ended in wave %d: %v", firstWave, len(bad.Waves), bad.Ending)
		}
	}
}

func TestEveryRunTriesEachProcessor(t *testing.T) {
	r := newCanaryRig(t, 8, 2)
	r.mixProcessors("h1", "h5")
	r.runFor(fleet.ReportLife)
	for _, g := range r.Svc().CanaryGroups {
		if shares := r.ByProcessor(state.Hosts(g.Hosts)); len(shares) != 2 {
			t.Fatalf("a group has only %v", shares)
		}
	}
	r.ownBuilder, r.crashes = true, badOnArm
	// The group that would be chosen first loses its only arm64 host.
	first := state.Hosts(r.Svc().CanaryGroups[0].Hosts)
	r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.Processor == "arm64" && first.Contains(h.Number) })].dead = true
	r.runFor(time.Second)
	r.landBundle("bad")
	r.runUntil("a result", func() bool { return r.Svc().CommitByID("bad").Canary.GetEnded() != nil })
	if run := r.Svc().CommitByID("bad").Canary; run.Result != api.CanaryRun_RESULT_FAILED {
		t.Errorf("the run is %v", run)
	}
}

func TestARunDoesNotPassIfItsOnlyHostOfAProcessorFallsSilent(t *testing.T) {
	r := newCanaryRig(t, 4, 4)
	r.mixProcessors("h1")
	r.kills = badOnArm
	r.landBundle("bad")
	before := len(r.Svc().CanaryRuns)
	r.runUntil("a result", func() bool { return len(r.Svc().CanaryRuns) > before })
	if run := r.Svc().CanaryRuns[before]; run.Result != api.CanaryRun_RESULT_CANCELLED {
		t.Errorf("the run is %v", run)
	}
	r.runFor(20 * canaryBake)
	if r.Svc().Latest().Release.Commit == "bad" {
		t.Error("the commit went to all hosts at once, although nothing had tried it on arm64")
	}
	r.hosts[0].dead, r.hosts[0].serving = false, nil
	r.landBundle("fix")
	r.untilShipped("fix")
}

func TestCanariesThatKeepTheirBuildsLeaveTwoOfEachProcessor(t *testing.T) {
	r := newCanaryRig(t, 6, 2)
	r.mixProcessors("h1", "h2")
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Policy.Canary.KeepMs, spec.Policy.Canary.KeepHosts = []int64{time.Hour.Milliseconds()}, 2
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.runUntil("kept canaries", func() bool { return len(r.Svc().Pins) > 0 })
	if trying := r.HostNames(r.TryingCanaries(r.Svc())); !slices.Equal(trying, []string{"h1", "h2", "h3", "h4"}) {
		t.Errorf("%v are left to try commits", trying)
	}
}
