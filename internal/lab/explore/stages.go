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
	// succeededAt is when a release first succeeded in a stage, and approved has those that people have approved for one.
	succeededAt map[releaseInStage]time.Duration
	approved    map[releaseInStage]bool
	succeeded   []*api.Release
	// joined has the ids of the fallbacks, and of the releases that a rollback has left in some stage.
	joined map[string]bool
	// swapped has, for the secrets that `rollback --secret` has left in a release, those that it had before. secrets has the last that
	// each release was seen with, by its rollout.
	swapped map[string][]string
	secrets map[releaseInStage]string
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
		joined: map[string]bool{}, swapped: map[string][]string{}, secrets: map[releaseInStage]string{},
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
	c.noteJoined(cmd)
	switch cmd.Kind.(type) {
	case *api.Command_Succeed:
		r := svc.Latest()
		key := releaseInStage{r.Release.Id, int(r.StageIndex)}
		if _, again := o.succeededAt[key]; !again {
			o.succeededAt[key], o.succeeded = w.now(), append(o.succeeded, r.Release)
		}
	case *api.Command_Approve:
		_, r, _ := w.Log.Truth.FindRollout(rollout)
		o.approved[releaseInStage{r.Release.Id, int(r.StageIndex) + 1}] = true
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
	if bad.Ending.Cause == api.Cause_CAUSE_VERDICT && bad.Release.Id == svc.Goal.Stable.GetId() {
		return // A verdict never bars what the whole fleet has run.
	}
	for _, release := range fleet.Releases(svc.Goal) {
		ranBefore := slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
			return r.Release.Build == release.Build && r.Release.Sequence < bad.Release.Sequence
		})
		if release.Id == bad.Release.Id || release.Sequence > bad.Release.Sequence && !ranBefore {
			c.w.violate("P5", "the goal keeps build %s, although build %s was rejected in stage %s",
				fleet.Short(release.Build), fleet.Short(bad.Release.Build), bad.Stage)
		}
	}
}

// checkStageOrder requires that a host activates only what has passed every stage and gate before its own. A withdrawal and a fallback
// keep the newest secrets, so the code and the secrets of such a release may have passed in different releases.
func (c *checker) checkStageOrder(h *host, release *api.Release) {
	for stage := 1; stage <= h.stage() && !h.isCanary(); stage++ {
		if why := c.whyNotPassed(stage, release); why != "" && !c.passedInParts(stage, release) {
			c.w.violate("P4", "%s activated build %s%s", h.Name, fleet.Short(release.Build), why)
		}
	}
}

func (c *checker) passedInParts(stage int, release *api.Release) bool {
	passedWith := func(part func(*api.Release) string, values ...string) bool {
		return slices.ContainsFunc(c.order.succeeded, func(r *api.Release) bool { return slices.Contains(values, part(r)) && c.whyNotPassed(stage, r) == "" })
	}
	// Secrets that an operator has put in the place of others need no gate that those had passed.
	secrets := []string{secretsOf(release)}
	for i := 0; i < len(secrets); i++ {
		for _, former := range c.order.swapped[secrets[i]] {
			if !slices.Contains(secrets, former) {
				secrets = append(secrets, former)
			}
		}
	}
	joined := c.order.joined[fleet.ReleaseID(release.Build, release.Run)]
	return joined && passedWith(codeOf, codeOf(release)) && passedWith(secretsOf, secrets...)
}

// noteJoined notes the releases in which an entry may have put code together with other secrets than it came with.
func (c *checker) noteJoined(cmd *api.Command) {
	svc, o := c.w.service(), &c.order
	o.joined[svc.Goal.GetFallback().GetId()] = true
	for _, a := range svc.Goal.GetAssignments() {
		o.joined[a.Good.GetFallback().GetId()] = true
	}
	rollsBack := cmd.GetRollback() != nil || cmd.GetFail().GetCause() == api.Cause_CAUSE_VERDICT
	for i, stage := range svc.Stages {
		left := slices.Clone(stage.Good)
		for _, waiting := range stage.Waiting {
			left = append(left, waiting.Release)
		}
		for _, r := range left {
			key, now := releaseInStage{r.Rollout, i}, secretsOf(r)
			if former := o.secrets[key]; cmd.GetRollback().GetSecret() != "" && former != "" && former != now {
				o.swapped[now] = append(o.swapped[now], former)
			}
			o.secrets[key], o.joined[r.Id] = now, o.joined[r.Id] || rollsBack
		}
	}
}

func codeOf(r *api.Release) string {
	run := proto.CloneOf(r.Run)
	for _, ref := range fleet.SecretRefs(run) {
		ref.Version, ref.Id = 0, ""
	}
	return fleet.ReleaseID(r.Build, run)
}

func secretsOf(r *api.Release) (ids string) {
	for _, ref := range fleet.SecretRefs(r.GetRun()) {
		ids += ref.Id + " "
	}
	return ids
}

// whyNotPassed ends a sentence about a release that has not passed a stage's gate, or is empty.
func (c *checker) whyNotPassed(stage int, release *api.Release) string {
	id := fleet.ReleaseID(release.Build, release.Run) // A borrowed host runs its stage's release under the id of a canary run.
	spec := c.order.stages[stage]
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
