package explore

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// stageOrder is what the checker has seen of a service's stages. It is empty for a service that has none.
type stageOrder struct {
	stages []*api.RolloutStage
	// succeededAt is when some code first succeeded in a stage, and approved has that which people have approved for one.
	succeededAt map[releaseInStage]time.Duration
	approved    map[releaseInStage]bool
	// given has the secrets that a stage has been given: by a rollout of their own, with the first code, or in place of a version that
	// was taken back. provenIn has those that have succeeded there.
	given, provenIn map[releaseInStage]bool
}

type releaseInStage struct {
	release string
	stage   int
}

// stagesByRegion makes a stage of each region. The second follows a soak, and the third an approval.
func stagesByRegion(soakMs int64) []*api.RolloutStage {
	region := func(i int) *api.Selector {
		return &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{fmt.Sprint("region-", i)}}}}
	}
	return []*api.RolloutStage{{Name: "first", Hosts: region(0)}, {Name: "second", Hosts: region(1), SoakMs: soakMs}, {Name: "third", Approval: true}}
}

func (w *run) drawStages() []*api.RolloutStage {
	w.checker.order = stageOrder{
		stages:      stagesByRegion(pick(w, []int64{0, 2000, 10_000})),
		succeededAt: map[releaseInStage]time.Duration{}, approved: map[releaseInStage]bool{},
		given: map[releaseInStage]bool{}, provenIn: map[releaseInStage]bool{},
	}
	w.every(4*time.Second, w.tendGates)
	return w.checker.order.stages
}

func (h *host) stage() int {
	if len(h.w.checker.order.stages) == 0 {
		return 0
	}
	return int(h.Region[len(h.Region)-1] - '0')
}

// tendGates is the operator who approves releases. During a storm that operator is often away, and sometimes rolls a stage
// back. Afterwards a late verdict can still freeze the train, so that operator also thaws it and merges a fix.
func (w *run) tendGates() {
	svc, p := w.service(), w.people
	switch {
	case w.storming && w.chance(0.03):
		stage := pick(w, w.checker.order.stages).Name
		p.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Stage: stage}}})
	case w.storming && w.chance(0.4):
	case len(svc.Stages[2].Waiting) > 0:
		p.order(&api.Command{Kind: &api.Command_Approve{Approve: &api.ApproveRequest{}}})
	}
	if w.converging && svc.FrozenBecause != "" {
		p.repairSettings()
		p.mergeFix()
		p.thaw()
	}
}

// checkStages follows each command that has been committed.
func (c *checker) checkStages(cmd *api.Command, rollout string) {
	w, svc, o := c.w, c.w.service(), &c.order
	if len(o.stages) == 0 {
		return
	}
	c.followSecretsOfStages(cmd)
	switch cmd.Kind.(type) {
	case *api.Command_Succeed:
		r := svc.Latest()
		key := releaseInStage{codeOf(r.Release), int(r.StageIndex)}
		if _, again := o.succeededAt[key]; !again {
			o.succeededAt[key] = w.now()
		}
	case *api.Command_Approve:
		_, r, _ := w.Log.Truth.FindRollout(rollout)
		o.approved[releaseInStage{codeOf(r.Release), int(r.StageIndex) + 1}] = true
	case *api.Command_EnterStage:
		w.counts[StageEntries]++
		if r := svc.Running(); r.Release.Sequence <= r.Previous.GetSequence() {
			w.violate("P4", "build %s entered stage %s after a newer one", fleet.Short(r.Release.Build), r.Stage)
		}
	case *api.Command_Fail:
		if r := svc.Latest(); r.StageIndex > 0 && r.Ending.Cause == api.Cause_CAUSE_VERDICT {
			w.counts[LateVerdicts]++
			c.checkWithdrawnEverywhere(r)
		}
	case *api.Command_Rollback:
		if cmd.GetRollback().Secret != "" {
			return // It rejects no build.
		}
		if _, r, _ := w.Log.Truth.FindRollout(rollout); svc.ChangedIndex == w.Log.Truth.Index() && (r.StageIndex > 0 || r.Withdrawal != nil) {
			c.checkWithdrawnEverywhere(r)
		}
	}
}

// checkWithdrawnEverywhere requires that the entry which rejects a build leaves no host with it, or with a later build
// that the fleet had not run before it.
func (c *checker) checkWithdrawnEverywhere(bad *api.Rollout) {
	svc := c.w.service()
	if bringsSecret(bad) {
		for _, release := range fleet.Releases(svc.Goal) {
			if secretsOf(release) == secretsOf(bad.Release) {
				c.w.violate("P5", "the goal keeps the secret %s, although it was rejected in stage %s", secretsOf(release), bad.Stage)
			}
		}
		return
	}
	if bad.Ending.Cause == api.Cause_CAUSE_VERDICT && codeOf(bad.Release) == codeOf(svc.Goal.Stable) {
		return // A verdict never bars what the whole fleet has run.
	}
	for _, release := range fleet.Releases(svc.Goal) {
		ranBefore := slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
			return !fleet.IsRestart(r) && r.Release.Build == release.Build && r.Release.Sequence < bad.Release.Sequence
		})
		if codeOf(release) == codeOf(bad.Release) || release.Sequence > bad.Release.Sequence && !ranBefore {
			c.w.violate("P5", "the goal keeps build %s, although build %s was rejected in stage %s",
				fleet.Short(release.Build), fleet.Short(bad.Release.Build), bad.Stage)
		}
	}
}

// checkStageOrder requires that a host activates only code that has passed every stage and gate before its own, and only with secrets that
// its stage has been given.
func (c *checker) checkStageOrder(h *host, release *api.Release) {
	for stage := 1; stage <= h.stage() && !h.isCanary(); stage++ {
		if why := c.whyNotPassed(stage, release); why != "" {
			c.w.violate("P4", "%s activated build %s%s", h.Name, fleet.Short(release.Build), why)
		}
	}
	if h.stage() > 0 && !h.isCanary() && !c.order.given[releaseInStage{secretsOf(release), h.stage()}] {
		c.w.violate("P4", "%s activated the secret %s, which no rollout has brought to its stage", h.Name, secretsOf(release))
	}
}

// followSecretsOfStages requires that a secret enters a stage only after its success in all before, and that whatever waits at a gate has the
// secret of that gate's stage.
func (c *checker) followSecretsOfStages(cmd *api.Command) {
	svc, o := c.w.service(), &c.order
	if r := svc.Latest(); r != nil && (cmd.GetRotate() != nil || r.Previous == nil) {
		stage, secret := int(r.StageIndex), secretsOf(r.Release)
		if o.given[releaseInStage{secret, stage}] = true; stage > 0 && !o.provenIn[releaseInStage{secret, stage - 1}] {
			c.w.violate("P4", "the secret %s entered stage %s before it had succeeded in the one before", secret, r.Stage)
		}
	}
	takesBack := cmd.GetRollback().GetSecret() != "" || cmd.GetFail() != nil && bringsSecret(svc.Latest())
	for stage, gate := range svc.Stages {
		stable := svc.StableIn(stage)
		if stable == nil {
			continue
		}
		key := releaseInStage{secretsOf(stable), stage}
		if takesBack && o.provenIn[releaseInStage{key.release, 0}] {
			o.given[key] = true
		}
		if o.provenIn[key] = true; !o.given[key] {
			c.w.violate("P4", "stage %d has the secret %s, which no rollout has brought there", stage, key.release)
		}
		for _, waiting := range gate.Waiting {
			if secretsOf(waiting.Release) != key.release {
				c.w.violate("P4", "stage %d has the secret %s, and a release at its gate has %s", stage, key.release, secretsOf(waiting.Release))
			}
		}
	}
}

// bringsSecret reports whether a rollout gives hosts another secret than they have.
func bringsSecret(r *api.Rollout) bool {
	return r.GetPrevious() != nil && secretsOf(r.Release) != secretsOf(r.Previous)
}

func codeOf(r *api.Release) string {
	run := proto.CloneOf(r.GetRun())
	for _, ref := range fleet.SecretRefs(run) {
		ref.Version, ref.Id = 0, ""
	}
	return fleet.ReleaseID(r.GetBuild(), run)
}

func secretsOf(r *api.Release) (ids string) {
	for _, ref := range fleet.SecretRefs(r.GetRun()) {
		ids += ref.Id + " "
	}
	return ids
}

// whyNotPassed ends a sentence about a release that has not passed a stage's gate, or is empty.
func (c *checker) whyNotPassed(stage int, release *api.Release) string {
	id, spec := codeOf(release), c.order.stages[stage]
	switch since, succeeded := c.order.succeededAt[releaseInStage{id, stage - 1}]; {
	case !succeeded:
		return ", which has not succeeded in the stage before " + spec.Name
	case c.w.now()-since < fleet.Millis(spec.SoakMs)*9/10:
		return fmt.Sprintf(" after a soak of %v", c.w.now()-since)
	case spec.Approval && !c.order.approved[releaseInStage{id, stage}]:
		return ", which nobody has approved for stage " + spec.Name
	}
	return ""
}
