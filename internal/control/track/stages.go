package track

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file moves releases through a service's stages. Each stage has its own hosts and its own good releases, and each
// rollout is for one stage. Commits, ships, settings and canaries all lead into the first. A service whose file names no
// stages has one.

// maxWaiting limits the releases at one gate, because every member keeps their builds on its disk. If all are approved there is room
// for one more, so that no approval is lost to a release that has none.
const maxWaiting = 3

// GoodIn returns the releases that succeeded in a stage and were not withdrawn, newest first. A success is known by its sequence.
// Two of them have the same id if the same build and settings went out twice, and a later stage still has the first.
func (tr *Track) GoodIn(stage int) []*api.Release { return tr.Stages[stage].Good }

// Good returns the first stage's good releases, which include those of all the others.
func (tr *Track) Good() []*api.Release { return tr.GoodIn(0) }

// StableIn returns the release that a stage runs between rollouts, or nil.
func (tr *Track) StableIn(stage int) *api.Release { return lists.At(tr.GoodIn(stage), 0) }

// LastStage is the position of the last stage, which is zero for a service without stages.
func (tr *Track) LastStage() int { return len(tr.Stages) - 1 }

// stageNamed returns the position of a stage.
func (tr *Track) stageNamed(name string) (int, error) {
	i := slices.IndexFunc(tr.Spec.Stages, func(stage *api.RolloutStage) bool { return stage.Name == name })
	if i < 0 {
		return 0, rejection.NotFoundf("%[1]s has no stage called %[2]q: see `fleetwave status %[1]s`", tr.Name(), name)
	}
	return i, nil
}

// StageGroup names the permit group of a stage's hosts.
func (tr *Track) StageGroup(stage int) string {
	if stage == tr.LastStage() {
		return ""
	}
	return fleet.StageGroupPrefix + tr.Spec.Stages[stage].Name
}

// HostsIn returns the members that follow a stage: those that are placed in it, and not pinned.
func (tr *Track) HostsIn(stage int) *roaring.Bitmap {
	hosts := tr.HostsPlacedIn(stage)
	hosts.AndNot(tr.Pinned())
	return hosts
}

// HostsPlacedIn returns the members that belong to a stage. A new host belongs to the last one until the stages are regrouped.
func (tr *Track) HostsPlacedIn(stage int) *roaring.Bitmap {
	if stage < tr.LastStage() {
		return roaring.And(tr.Members(), fleet.Hosts(tr.Stages[stage].Hosts))
	}
	hosts := tr.Members().Clone()
	for _, earlier := range tr.Stages[:stage] {
		hosts.AndNot(fleet.Hosts(earlier.Hosts))
	}
	return hosts
}

// CountedIn returns the hosts that a rollout in a stage would count.
func (tr *Track) CountedIn(stage int) *roaring.Bitmap {
	countable := tr.countableIn(stage)
	return roaring.AndNot(countable, tr.ignoredAmong(countable))
}

func (tr *Track) countableIn(stage int) *roaring.Bitmap {
	return roaring.And(tr.Countable(), tr.HostsIn(stage))
}

// placedIn returns the hosts that a stage should have now, for any stage but the last. They are those that its selector
// matches, except that a host which the given rollout counts, or will when it reports again, may neither join nor leave.
func (tr *Track) placedIn(stage int, counting *api.Rollout) *roaring.Bitmap {
	tr.Members()
	moving := roaring.Xor(fleet.Hosts(tr.Stages[stage].Hosts), tr.selected[stage])
	if !moving.IsEmpty() {
		moving.And(roaring.Or(CountableIn(counting), tr.registry.OffRecord(moving)))
	}
	return roaring.Xor(tr.selected[stage], moving)
}

// checkStaysInStage refuses labels that put a host in a later stage than that of a rollout which counts it. It would get that release
// without the gate.
func (tr *Track) checkStaysInStage(host *api.Node) error {
	r := tr.Running()
	if r == nil || int(r.StageIndex) == tr.LastStage() || !fleet.Selects(tr.Spec.Hosts, host) {
		return nil
	}
	counted := CountableIn(r).Contains(host.Number)
	inAWave := fleet.Hosts(tr.WaveHosts).Contains(host.Number) // It stays there if it is excluded or retired.
	if (counted || inAWave) && fleet.StageOf(tr.Spec.Stages, host) > int(r.StageIndex) {
		return rejection.Conflictf("%s cannot leave stage %s of %s while rollout %s is counting it, or has reached it: freeze the service, and wait for it or abort it",
			host.Name, r.Stage, tr.Name(), r.Id)
	}
	return nil
}

// NeedsRegrouping reports whether some host follows another stage than the one that its labels call for, and may move now, or is due to
// enter or leave a pin.
func (tr *Track) NeedsRegrouping() bool {
	for i, stage := range tr.Stages[:tr.LastStage()] {
		if !fleet.Hosts(stage.Hosts).Equals(tr.placedIn(i, tr.Running())) {
			return true
		}
	}
	return tr.pinsNeedTending()
}

// regroup puts hosts in the stages that their labels call for, and returns a function that puts them back.
func (tr Editor) regroup(counting *api.Rollout) (undo func()) {
	var before [][]byte
	for i, stage := range tr.Stages[:tr.LastStage()] {
		before, stage.Hosts = append(before, stage.Hosts), fleet.EncodeHosts(tr.placedIn(i, counting))
	}
	return func() {
		for i, hosts := range before {
			tr.Stages[i].Hosts = hosts
		}
	}
}

func sameStageName(a, b *api.RolloutStage) bool { return a.Name == b.Name }

// removeEmptyStages carries out a change to the stages that only removes some which have no hosts, and reports whether it was
// one. No release can get through such a stage, so the stages cannot be expected to run the same one first. The releases that wait
// at its gate go on to the next.
func (tr Editor) removeEmptyStages(next []*api.RolloutStage) bool {
	if tr.Running() != nil || len(next) >= len(tr.Spec.Stages) {
		return false
	}
	var kept []*api.RolloutStage
	removed := make([]bool, len(tr.Stages))
	for i, stage := range tr.Spec.Stages {
		stays := slices.ContainsFunc(next, func(n *api.RolloutStage) bool { return sameStageName(n, stage) })
		if removed[i] = i > 0 && !stays && tr.HostsPlacedIn(i).IsEmpty(); !removed[i] {
			kept = append(kept, stage)
		}
	}
	if len(next) == 0 && len(kept) == 1 {
		tr.Stages = tr.Stages[:1]
		tr.Stages[0].Hosts = nil
		return true
	}
	if !slices.EqualFunc(kept, next, sameStageName) {
		return false
	}
	var records []*api.StageRecord
	for i, gate := range tr.Stages {
		if !removed[i] {
			records = append(records, gate)
		} else if i < tr.LastStage() {
			for _, w := range gate.Waiting {
				tr.joinGate(i+1, w.Release, w.Since)
			}
		}
	}
	tr.Stages = records
	return true
}

// CheckNewStages rejects a change to the stages that would take a release to hosts that no rollout has counted.
func (tr *Track) CheckNewStages(next []*api.RolloutStage) error {
	sameHosts := func(a, b *api.RolloutStage) bool { return sameStageName(a, b) && proto.Equal(a.Hosts, b.Hosts) }
	if r := tr.Running(); r != nil && !slices.EqualFunc(tr.Spec.Stages, next, sameHosts) {
		return rejection.Conflictf("the stages of %s cannot change while rollout %s is counting their hosts: "+
			"freeze the service, and wait for it or abort it", tr.Name(), r.Id)
	}
	for i := range tr.Stages {
		if tr.StableIn(i).GetId() != tr.Stable().GetId() && !slices.EqualFunc(tr.Spec.Stages, next, sameStageName) {
			return rejection.Conflictf("stages cannot be added to %s, removed or renamed while they run different releases: "+
				"let the newest reach the last stage, or roll it back (a later stage can be removed once its hosts are retired)", tr.Name())
		}
	}
	return nil
}

// setStages gives the service a record for each of these stages. New stages all begin with the last one's good releases.
func (tr Editor) setStages(next []*api.RolloutStage) {
	if len(tr.Stages) == max(1, len(next)) && slices.EqualFunc(tr.Spec.Stages, next, sameStageName) {
		return
	}
	last := tr.Stages[tr.LastStage()]
	if stable := tr.Stable(); stable != nil && stable.Id == lists.At(last.Good, 0).GetId() { // It may be of a later commit.
		last.Good = WithRelease(last.Good, stable)
	}
	tr.Stages = nil
	for range max(1, len(next)) {
		tr.Stages = append(tr.Stages, &api.StageRecord{
			Good: slices.Clone(last.Good), Reverted: slices.Clone(last.Reverted), Standing: slices.Clone(last.Standing), Named: slices.Clone(last.Named),
		})
	}
}

// stageAssignment gives some of a stage's hosts its stable release.
func (tr *Track) stageAssignment(stage int, hosts []byte) *api.Assignment {
	stable, fallback := tr.StableIn(stage), tr.safeFallbackIn(stage)
	return &api.Assignment{
		Hosts: hosts, Group: tr.StageGroup(stage), Good: tr.goodIfAhead(stage),
		Release: stable, Fallback: fallback, OlderGood: tr.olderGoodIn(stage, stable, fallback),
	}
}

// goodIfAhead returns what an assignment must say about a stage's good releases. The goal itself has the last stage's.
func (tr *Track) goodIfAhead(stage int) *api.GoodReleases {
	if stage == tr.LastStage() {
		return nil
	}
	return &api.GoodReleases{Stable: tr.StableIn(stage), Fallback: tr.safeFallbackIn(stage)}
}

// waveAssignment gives the running rollout's release to the hosts of its open waves.
func (tr *Track) waveAssignment(r *api.Rollout) *api.Assignment {
	stage := int(r.StageIndex)
	a := tr.stageAssignment(stage, tr.WaveHosts)
	a.Release, a.Fallback, a.OlderGood = r.Release, tr.StableIn(stage), tr.olderGoodIn(stage, r.Release, tr.StableIn(stage))
	a.BakeMs = r.Policy.BakeMs
	if InLastWave(r) && stage < tr.LastStage() {
		a.Hosts = tr.Stages[stage].Hosts
	} else {
		a.AllHosts = InLastWave(r)
	}
	return a
}

// recordSuccess makes a release the stable one of its rollout's stage, and sends it on to the next gate. Older releases at
// the gate behind it are done with, since it carries their changes.
func (tr Editor) recordSuccess(r *api.Rollout) {
	stage := int(r.StageIndex)
	tr.Stages[stage].Good = slices.Insert(tr.GoodIn(stage), 0, r.Release)
	tr.Stages[stage].Reverted = tr.WithRevertedCommits(tr.GoodIn(stage))
	tr.leaveGate(r)
	if stage < tr.LastStage() {
		tr.joinGate(stage+1, r.Release, r.Ending.Ended).FailuresBefore = OpenWave(r).GetFailuresBefore()
	}
}

// joinGate makes a release wait at a gate. It must be newer than those that wait there already. Any of those that failed its
// soak can never finish it now, and leaves.
func (tr *Track) joinGate(stage int, release *api.Release, since *api.Stamp) *api.WaitingRelease {
	gate := tr.Stages[stage]
	gate.Waiting = slices.DeleteFunc(gate.Waiting, (*api.WaitingRelease).GetFailedSoak)
	obsolete := slices.IndexFunc(gate.Waiting, func(w *api.WaitingRelease) bool { return tr.Obsolete(stage, w) != "" })
	if len(gate.Waiting) >= maxWaiting && obsolete >= 0 {
		gate.Waiting = slices.Delete(gate.Waiting, obsolete, obsolete+1)
	}
	// The newcomer replaces the newest that nobody has approved, or else one that a later approved one carries. The oldest stay, or no
	// soak would ever end.
	drop := -1
	if len(gate.Waiting) > maxWaiting {
		drop = len(gate.Waiting) - 2
	}
	for i, w := range gate.Waiting {
		if w.ApprovedBy == "" && len(gate.Waiting) >= maxWaiting {
			drop = i
		}
	}
	if drop >= 0 {
		gate.Waiting = slices.Delete(gate.Waiting, drop, drop+1)
	}
	gate.Waiting = append(gate.Waiting, &api.WaitingRelease{Release: release, Since: since})
	return gate.Waiting[len(gate.Waiting)-1]
}

// restartSoak starts the soak of the newest release at a gate again. The older ones that have not finished theirs have been soaking
// as a part of it.
func (tr *Track) restartSoak(stage int, failures uint32) error {
	waiting := lists.At(tr.Stages, stage).GetWaiting()
	for i, w := range waiting {
		if i == len(waiting)-1 || tr.registry.Now().FleetMs < tr.SoakEndsMs(stage, w) {
			w.Since, w.FailedSoak, w.FailuresBefore = tr.registry.Now(), true, failures
		}
	}
	return nil
}

// leaveGate takes a rollout's release, and the older ones, away from the gate of its stage.
func (tr *Track) leaveGate(r *api.Rollout) {
	if r.StageIndex > 0 {
		gate := tr.Stages[r.StageIndex]
		gate.Waiting = slices.DeleteFunc(gate.Waiting, func(w *api.WaitingRelease) bool { return w.Release.Sequence <= r.Release.Sequence })
	}
}

// NeedsApproval reports whether a release at a stage's gate has yet to be approved.
func (tr *Track) NeedsApproval(stage int, w *api.WaitingRelease) bool {
	return tr.Spec.Stages[stage].Approval && w.ApprovedBy == ""
}

// SoakEndsMs returns the earliest fleet time at which a release at a stage's gate may have soaked for long enough.
func (tr *Track) SoakEndsMs(stage int, w *api.WaitingRelease) int64 {
	return w.Since.FleetMs + tr.Spec.Stages[stage].SoakMs
}

// enterStage starts a rollout of a release that has passed a gate. The window is left to the leader, because controllers
// of different versions may have different rules for a time zone.
func (tr Editor) enterStage(enter *api.EnterStage) (*api.Rollout, error) {
	stage := int(enter.Stage)
	waiting := lists.At(tr.Stages, stage).GetWaiting()
	w := lists.At(waiting, slices.IndexFunc(waiting, func(w *api.WaitingRelease) bool { return w.Release.Sequence == enter.Sequence }))
	switch {
	case w == nil || tr.NeedsApproval(stage, w) || tr.Obsolete(stage, w) != "" || tr.registry.Now().FleetMs < tr.SoakEndsMs(stage, w):
		return nil, rejection.Conflictf("release %d of %s has not passed the gate of stage %d", enter.Sequence, tr.Name(), stage+1)
	case tr.LostSecret(stage, w.Release) != "":
		return nil, rejection.Conflictf("release %d of %s needs a secret that a restore has lost", enter.Sequence, tr.Name())
	case tr.Running() != nil:
		return nil, rejection.Conflictf("%s has a running rollout", tr.Name())
	}
	r, err := tr.newRollout("stages", Step{Stage: stage, To: proto.CloneOf(w.Release), DespiteFreeze: tr.PassesFreeze(w.Release)})
	if err != nil {
		return nil, err
	}
	r.ApprovedBy = w.ApprovedBy
	r.ChosenBecause = "it succeeded in stage " + tr.Spec.Stages[stage-1].Name + fleet.Suffix(", and was approved by ", w.ApprovedBy)
	tr.AddRollout(r)
	return r, nil
}

// Rollout returns the rollout with that id, which may be a tryout's, or nil.
func (tr *Track) Rollout(id string) *api.Rollout {
	if t := tr.Tryout(id); t != nil {
		return rolloutOf(t)
	}
	return lists.At(tr.Rollouts, slices.IndexFunc(tr.Rollouts, func(r *api.Rollout) bool { return r.Id == id }))
}

// DropReleases takes some releases out of every stage, and away from every gate.
func (tr Editor) DropReleases(drop func(*api.Release) bool) {
	tr.Aged = slices.DeleteFunc(tr.Aged, func(a *api.AgedRelease) bool { return drop(a.Release) })
	for _, stage := range tr.Stages {
		stage.Good = slices.DeleteFunc(stage.Good, drop)
		stage.Waiting = slices.DeleteFunc(stage.Waiting, func(w *api.WaitingRelease) bool { return drop(w.Release) })
		tr.dropOldReleases(stage, drop)
	}
}

// trimGoodReleases applies the retention policy to every stage. A stage keeps the newest success of each of its last few releases, an
// earlier build, and whatever the later stages have or wait for. So the first stage's list has every success that the service may still run.
func (tr *Track) trimGoodReleases() {
	neededLater := map[uint64]bool{}
	for _, stage := range slices.Backward(tr.Stages) {
		var kept []*api.Release
		ids, codes := map[string]bool{}, map[string]bool{}
		earlierBuild := newestOtherBuild(stage.Good)
		for _, r := range stage.Good {
			code := r.Id
			if len(stage.Good) > keptGoodReleases {
				code = CodeOf(r) // That takes time.
			}
			recent := !ids[r.Id] && len(ids) < keptGoodReleases
			recentCode := !codes[code] && len(codes) < keptGoodReleases // New secrets must not push the way back out.
			if neededLater[r.Sequence] || recent || recentCode || r == earlierBuild {
				kept, ids[r.Id], codes[code], neededLater[r.Sequence] = append(kept, r), true, true, true
			}
		}
		stage.Good = kept
		for _, w := range stage.Waiting {
			neededLater[w.Release.Sequence] = true
		}
	}
}

// laterReleases returns what the stages after the first run or are waiting for, oldest first.
func (tr *Track) laterReleases() (releases []*api.Release) {
	for stage := tr.LastStage(); stage > 0; stage-- {
		if stable := tr.StableIn(stage); stable != nil {
			releases = append(releases, stable)
		}
		for _, w := range tr.Stages[stage].Waiting {
			releases = append(releases, w.Release)
		}
	}
	return releases
}

// CheckLabels refuses labels with which a host would get a release without its gate, or lose files.
func (tr *Track) CheckLabels(host *api.Node) error {
	return cmp.Or(tr.checkStaysInStage(host), tr.checkLabelsKeepFiles(host))
}
