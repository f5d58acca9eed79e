package explore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// What a chain counts besides.
const (
	InheritedHolds    = "holds inherited from an earlier service"
	ProbesInOrder     = "probes that ran after an earlier service"
	FollowedRollbacks = "rollbacks that followed an earlier service's"
)

// A chainChecker is a chain's Observer. It goes by the changes that each build really has, and by the programs that really start.
// Its violations are of "order", and of the promises that must hold for each service.
type chainChecker struct {
	*checker
	c *chain
	// admitted has the rollouts and canary runs that have been checked, and goals those that have been published.
	admitted map[string]bool
	goals    map[publication]*api.Goal
	// liveAtSomeTime has the changes that have reached every stage of each service.
	liveAtSomeTime   map[string][]*commit
	inherited        map[string]bool
	demandsOrderBack bool
	runs             *runChecker
}

type publication struct {
	service string
	epoch   uint64
}

func newChainChecker(c *chain) *chainChecker {
	return &chainChecker{
		checker: c.checker, c: c, admitted: map[string]bool{}, goals: map[publication]*api.Goal{}, liveAtSomeTime: map[string][]*commit{},
		inherited: map[string]bool{}, runs: newRunChecker(c),
	}
}

func (k *chainChecker) changesOf(release *api.Release) []*commit {
	if release == nil {
		return nil
	}
	return k.w.source.buildOf[release.Build].changes
}

func (k *chainChecker) live(service string) []*commit {
	svc := k.c.record(service)
	return k.changesOf(svc.StableIn(len(svc.Stages) - 1))
}

func earlierInChain(service string) []string {
	return chainServices[:slices.Index(chainServices, service)]
}

func (k *chainChecker) Committed(cmd *api.Command, result state.Result) {
	svc := k.c.record(cmd.Service)
	if svc == nil {
		return
	}
	k.w.note("%s: commit %T; epoch %d; rollout %q; error %v", cmd.Service, cmd.Kind, svc.Goal.Epoch, result.Rollout, result.Err)
	if result.Err != nil {
		return
	}
	if r := svc.Running(); r != nil && r.StageIndex == 0 {
		k.checkRevertOrder(svc, r.Release)
		k.checkAdmission(svc, r.Release, true)
	}
	for _, round := range svc.CanaryRounds {
		for _, side := range round.Sides {
			if side.Run.Probe && !k.admitted[side.Release.Rollout] {
				k.w.counts[ProbesInOrder]++
			}
			k.checkAdmission(svc, side.Release, false)
		}
	}
	for _, e := range svc.Line() {
		if e.HoldOrder.GetInherited() && !k.inherited[svc.Name()+e.Id] {
			k.inherited[svc.Name()+e.Id] = true
			k.w.counts[InheritedHolds]++
		}
	}
	if svc.RunsOnce() {
		k.runs.committed(svc, cmd)
	}
	switch cmd.Kind.(type) {
	case *api.Command_Succeed:
		k.liveAtSomeTime[svc.Name()] = append(k.liveAtSomeTime[svc.Name()], without(k.live(svc.Name()), k.liveAtSomeTime[svc.Name()])...)
	case *api.Command_FollowRollback:
		k.w.counts[FollowedRollbacks]++
	}
}

// checkAdmission demands that a new rollout or canary run brings no change that an earlier service lacks. A rollout's tree may have one that
// concerns only the earlier services, if they leave it out or have reverted it.
func (k *chainChecker) checkAdmission(svc *state.Service, release *api.Release, isRollout bool) {
	if k.admitted[release.Rollout] {
		return
	}
	k.admitted[release.Rollout] = true
	brings := without(k.changesOf(release), k.changesOf(svc.Stable()))
	k.w.note("%s of %s is from %s without %v, and brings %v", release.Rollout, svc.Name(), release.Commit, release.Without, idsOf(brings))
	var beside []*commit
	if isRollout && svc.Stable() != nil {
		tree, _ := k.w.source.buildWithout(k.w.source.commits[release.Commit], k.w.source.lookUp(release.Without))
		beside = without(tree.changes, slices.Concat(k.changesOf(release), k.w.source.commits[svc.Stable().Commit].build.changes))
	}
	for _, earlier := range earlierInChain(svc.Name()) {
		for _, change := range without(slices.Concat(brings, beside), k.live(earlier)) {
			there := k.c.record(earlier).CommitByID(change.id)
			leftOut := slices.Contains(beside, change) && fleet.HoldsCommits(svc.Spec.Source) && (there.GetHold() != nil || there.GetRevertedWith() != "")
			gone := slices.Contains(beside, change) && there.GetRevertedBy() != ""
			if k.c.concerns(earlier, change) && !leftOut && !gone && release.Commit != "" {
				k.w.violate("order", "%s of %s has %s, which is not live in %s", release.Rollout, svc.Name(), change.id, earlier)
			}
		}
	}
}

func (k *chainChecker) GoalPublished(goal *api.Goal) {
	key := publication{goal.Service, goal.Epoch}
	if earlier := k.goals[key]; earlier != nil && !proto.Equal(earlier, goal) {
		k.w.violate("P10", "two different goals of %s have the epoch %d", goal.Service, goal.Epoch)
	}
	k.goals[key] = goal
}

func (k *chainChecker) Shown(_ *world.Term, svc *state.Service) {
	if r := svc.Latest(); r.GetEnding() != nil {
		k.EndingShown(r)
	}
}

func (k *chainChecker) Ordered(*world.Supervisor, *api.SupervisorOrder) {}

func (k *chainChecker) ProgramChanging(e world.ProgramEvent) {
	release := e.Program.Release
	k.w.note("%s: build %s of %s %v %s", e.Host.Name, fleet.Short(release.Build), e.Service, e.Change, e.Cause)
	if e.Service == migration {
		k.runs.programChanging(e)
	}
	switch e.Change {
	case world.Starts:
		k.checkStart(e.Host, e.Service, release)
	case world.TakesTraffic:
		head := k.w.source.head
		goesBack := k.demandsOrderBack && e.Service == backend && !slices.Contains(k.changesOf(release), head)
		if ahead := k.hostServing(head); goesBack && ahead != nil && ahead.Labels["tier"] == frontend {
			k.w.violate("order", "%s of %s has gone back while %s of %s still serves %s", e.Host.Name, backend, ahead.Name, frontend, head.id)
		}
	}
}

func (k *chainChecker) checkStart(h *world.Host, service string, release *api.Release) {
	for _, earlier := range earlierInChain(service) {
		for _, change := range without(k.changesOf(release), k.liveAtSomeTime[earlier]) {
			if k.c.concerns(earlier, change) {
				k.w.violate("order", "%s of %s starts %s, which has never been live in %s", h.Name, service, change.id, earlier)
			}
		}
	}
	// Only a release that has succeeded may be started without the goal's word, and never a migration.
	svc := k.c.record(service)
	succeeded := svc.Rollout(release.Rollout).GetEnding().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
	if fleet.Assign(svc.Goal, h.Node).Release.GetId() != release.Id && (!succeeded || service == migration) {
		k.w.violate("P4", "%s starts build %s, which the goal of %s does not assign to it", h.Name, fleet.Short(release.Build), service)
	}
}

// hostServing returns a host that serves a change, of the latest service that has one, or nil.
func (k *chainChecker) hostServing(change *commit) *host {
	for _, h := range slices.Backward(k.w.hosts) {
		if slices.Contains(k.changesOf(h.Serving(h.Labels["tier"]).GetRelease()), change) {
			return h
		}
	}
	return nil
}
