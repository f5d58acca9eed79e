package track

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A restart waits on record until no rollout is running. It then has a rollout in each stage that it has hosts in, one after another, and
// ends with the first that does not succeed. Neither a gate nor a freeze holds it up, since it brings nothing new.
//
// Its ending changes nothing but the history: no release becomes good or bad, and no host has anything to go back to. So that the rules
// about releases pass over it, the release in its record has no sequence. Hosts are given the stable release's.

// restartsFrom is the version of the state from which programs may be restarted. An older leader would take a restart for a release.
const restartsFrom = 4

// HostsToRestart returns the hosts that an order would restart, those of them that it would wait for, and its selector in words.
func (tr *Track) HostsToRestart(selector *api.Selector) (hosts, counted *roaring.Bitmap, words string, err error) {
	hosts = tr.restartable()
	if selector != nil {
		selected, _, err := tr.registry.SelectHosts(selector)
		if err != nil {
			return nil, nil, "", err
		}
		hosts.And(selected)
		words = fleet.DescribeSelector(selector)
	}
	if counted = roaring.And(hosts, tr.Counted()); counted.IsEmpty() {
		counted = hosts
	}
	return hosts, counted, words, nil
}

// restartable returns the members that follow a stage which has a stable release, other than canaries and drained hosts.
func (tr *Track) restartable() *roaring.Bitmap {
	hosts := roaring.New()
	for stage := range tr.Stages {
		if tr.StableIn(stage) != nil {
			hosts.Or(tr.HostsIn(stage))
		}
	}
	hosts.AndNot(roaring.Or(tr.outOfCountAsCanaries(), tr.Drained()))
	return hosts
}

// orderRestart carries out an operator's order.
func (tr Editor) orderRestart(cmd *api.Command, req *api.RestartRequest) error {
	if req.Cancel {
		return tr.cancelRestart(cmd.By, req)
	}
	hosts, counted, words, err := tr.HostsToRestart(req.Hosts)
	switch {
	case err != nil:
		return err
	case tr.registry.Version() < restartsFrom:
		return rejection.Conflictf("programs can be restarted once every controller has been upgraded")
	case tr.Name() == fleet.AgentService:
		return rejection.Invalidf("agents are restarted by the service manager of their hosts, which leaves the programs running")
	case fleet.IsDataService(tr.Spec.Run):
		return rejection.Invalidf("%s is data, and has no program: restart its readers, %s", tr.Name(), fleet.FirstNames(tr.Spec.Run.Readers))
	case tr.Stable() == nil:
		return rejection.Conflictf("no release of %s has succeeded, so there is nothing to restart", tr.Name())
	case hosts.IsEmpty():
		return rejection.NotFoundf("%s has no host to restart%s: canaries, pinned and drained hosts are left out, and so are hosts that do not run it",
			tr.Name(), fleet.Suffix(" with ", words))
	case !tr.namedBut(req.Hosts, hosts).IsEmpty():
		return rejection.Conflictf("%s cannot be restarted on %s: name no canary, no pinned or drained host, and none that does not run it",
			tr.Name(), fleet.FirstNames(tr.registry.HostNames(tr.namedBut(req.Hosts, hosts))))
	case tr.Restart != nil:
		return rejection.Conflictf("%[2]s has ordered a restart of %[1]s, which has not ended: see `fleetwave status %[1]s`", tr.Name(), tr.Restart.By)
	}
	if err := tr.checkReplace(tr.Stable()); err != nil {
		return err
	}
	tr.Restart = &api.Restart{
		Id: fleet.RestartID(tr.Name(), cmd.Key), By: cmd.By, Reason: fleet.Line(req.Reason, rejection.MaxSentenceBytes), Ordered: tr.registry.Now(),
		Selector: fleet.Line(words, rejection.MaxSentenceBytes), Hosts: fleet.EncodeHosts(hosts), CountsAll: !counted.Intersects(tr.Counted()),
	}
	tr.registry.Record(cmd.By, "ordered a restart of %s%s%s", tr.Name(), fleet.Suffix(" on the hosts with ", words), fleet.Suffix(": ", req.Reason))
	return nil
}

// namedBut returns the hosts that a valid selector chooses by name, except for some.
func (tr *Track) namedBut(selector *api.Selector, except *roaring.Bitmap) *roaring.Bitmap {
	if selector.GetLabels()["name"] == nil {
		return roaring.New()
	}
	named, _, _ := tr.registry.SelectHosts(selector)
	return roaring.AndNot(named, except)
}

func (tr Editor) cancelRestart(by string, req *api.RestartRequest) error {
	switch {
	case req.Hosts != nil:
		return rejection.Invalidf("a restart is cancelled as a whole, so name no hosts")
	case tr.Restart == nil:
		return rejection.NotFoundf("no restart of %s is waiting", tr.Name())
	case fleet.IsRestart(tr.Running()):
		return rejection.Conflictf("the restart of %s has begun: to end it, run `fleetwave abort %s`", tr.Name(), tr.Running().Id)
	}
	tr.registry.Record(by, "cancelled the restart of %s that %s had ordered%s", tr.Name(), tr.Restart.By, fleet.Suffix(": ", req.Reason))
	tr.Restart = nil
	return nil
}

// restartingIn returns the hosts of a stage that the restart is for.
func (tr *Track) restartingIn(stage int) *roaring.Bitmap {
	return roaring.FastAnd(fleet.Hosts(tr.Restart.GetHosts()), tr.HostsIn(stage), tr.restartable())
}

// nextToRestart returns the first stage in which the restart has hosts to count, and those. They are nil if there is none.
func (tr *Track) nextToRestart() (stage int, counted *roaring.Bitmap) {
	for stage := range tr.Stages {
		if counted = tr.restartingIn(stage); !tr.Restart.CountsAll {
			counted.And(tr.CountedIn(stage))
		}
		if !counted.IsEmpty() {
			return stage, counted
		}
	}
	return 0, nil
}

// beginRestart starts the restart's next rollout, or drops the restart if it can have none.
func (tr Editor) beginRestart(begin *api.BeginRestart) (*api.Rollout, error) {
	if begin.LateHosts != nil {
		if err := tr.resumeRestart(begin); err != nil {
			return nil, err
		}
	}
	restart := tr.Restart
	if restart.GetId() != begin.Restart || restart == nil || tr.Running() != nil {
		return nil, rejection.Conflictf("restart %s of %s cannot begin now", begin.Restart, tr.Name())
	} else if err := tr.checkGrouped(); err != nil {
		return nil, err
	}
	stage, counted := tr.nextToRestart()
	if counted == nil {
		tr.dropRestart("none of its hosts is left")
		return nil, nil
	}
	r, err := tr.newRollout(restart.By, Step{Stage: stage, To: fleet.ShallowCopy(tr.StableIn(stage)), DespiteFreeze: true})
	if err != nil {
		tr.dropRestart(err.Error())
		return nil, nil
	}
	r.Release = fleet.CopyForRestart(tr.StableIn(stage), r.Id)
	r.Release.Sequence = 0
	r.SettingsOnly, r.Restart, r.RestartSelector, r.Reason = true, restart.Id, restart.Selector, restart.Reason
	r.CountedHosts, r.HostCount = fleet.EncodeHosts(counted), uint32(counted.GetCardinality())
	for _, uncounted := range []*[]byte{&r.CanaryHosts, &r.IgnoredHosts, &r.ExcludedHosts} {
		*uncounted = fleet.EncodeIfAny(roaring.AndNot(roaring.And(fleet.Hosts(*uncounted), fleet.Hosts(restart.Hosts)), counted))
	}
	if r.Policy = policyOfRestart(r); restart.CatchesUp {
		r.Policy.DeadlineMs = min(r.Policy.DeadlineMs, timeToCatchUp(r).Milliseconds())
	}
	tr.AddRollout(r)
	return r, nil
}

func (tr Editor) dropRestart(why string) {
	tr.registry.Record(tr.Restart.By, "had the restart of %s dropped: %s", tr.Name(), why)
	tr.Restart = nil
}

// policyOfRestart leaves out the waves that would add no host, and the comparisons, which tell builds apart.
func policyOfRestart(r *api.Rollout) *api.Policy {
	policy := fleet.ShallowCopy(r.Policy)
	policy.WavesPercent, policy.Comparisons = nil, nil
	for wave, percent := range r.Policy.WavesPercent {
		if wave == len(r.Policy.WavesPercent)-1 || WaveSize(r, wave) < WaveSize(r, wave+1) {
			policy.WavesPercent = append(policy.WavesPercent, percent)
		}
	}
	return policy
}

// restartAssignment is waveAssignment for a restart, whose last wave has only the hosts that it is for.
func (tr *Track) restartAssignment(r *api.Rollout) *api.Assignment {
	a := tr.waveAssignment(r)
	a.Release = fleet.ShallowCopy(r.Release)
	a.Release.Sequence = r.Previous.GetSequence()
	a.OlderGood = tr.olderGoodIn(int(r.StageIndex), a.Fallback, a.Fallback)
	if InLastWave(r) {
		a.Hosts, a.AllHosts = fleet.EncodeHosts(roaring.Or(tr.restartingIn(int(r.StageIndex)), fleet.Hosts(r.CountedHosts))), false
	}
	return a
}

// narrowTurns follows beginTurns. Only the hosts of a restart have a turn to wait for.
func (tr Editor) narrowTurns(r *api.Rollout) {
	if fleet.IsRestart(r) && tr.Turns != nil {
		tr.Turns.Waiting = fleet.EncodeIfAny(roaring.And(fleet.Hosts(tr.Turns.Waiting), fleet.Hosts(tr.Restart.GetHosts())))
	}
}

// followRestart follows the ending of any rollout. A restart goes on only after a success, and only if a later stage has hosts for it.
func (tr Editor) followRestart(ended *api.Rollout) {
	if tr.Restart == nil || ended.Restart != tr.Restart.Id {
		return
	}
	left := roaring.AndNot(fleet.Hosts(tr.Restart.Hosts), tr.HostsPlacedIn(int(ended.StageIndex)))
	tr.Restart.Hosts = fleet.EncodeHosts(left)
	if _, counted := tr.nextToRestart(); counted == nil || isUndone(ended) {
		tr.Restart = nil
	}
}

// DescribeRestart returns the restart that has not ended as the API shows it, or nil.
func (tr *Track) DescribeRestart() *api.Restart {
	if tr.Restart == nil {
		return nil
	}
	described := fleet.ShallowCopy(tr.Restart)
	described.Hosts, described.HostCount = nil, uint32(fleet.Count(fleet.Hosts(tr.Restart.Hosts)))
	return described
}

// runningRelease returns the running rollout unless that is a restart, or nil.
func (tr *Track) runningRelease() *api.Rollout {
	if r := tr.Running(); !fleet.IsRestart(r) {
		return r
	}
	return nil
}

// checkIsNoRestart refuses a rollback that names a restart.
func (tr *Track) checkIsNoRestart(id string) error {
	if named, _ := FindRollout(id, tr.Rollouts); id != "" && fleet.IsRestart(named) {
		return rejection.Conflictf("rollout %[1]s is a restart, and has brought nothing to undo: `fleetwave abort %[1]s` ends it if it is running, "+
			"and `fleetwave rollback %[2]s` undoes the release", named.Id, tr.Name())
	}
	return nil
}
