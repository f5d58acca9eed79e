package track

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file undoes a release that a verdict or an operator has rejected. It leaves every stage at once, together with the later
// releases that contain it.

// rollback carries out an operator's rollback.
func (tr Editor) rollback(cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	if err := checkOneAim(req); err != nil {
		return nil, err
	}
	if err := tr.checkIsNoRestart(req.Rollout); err != nil {
		return nil, err
	}
	if named := tr.Rollout(req.Rollout); req.StopFirst && req.To == "" && named != nil && (isUndone(named) || named.TryoutOf != "" && named.Ending != nil) {
		tr.orderStopFirst(cmd, named)
		return named, nil
	}
	undo := tr.undoRollout
	switch {
	case req.To != "":
		undo = tr.rollBackTo
	case req.Secret != "":
		undo = tr.rollBackSecret
	}
	bad, err := undo(cmd, req)
	if err == nil && req.StopFirst {
		tr.orderStopFirst(cmd, bad)
	}
	return bad, err
}

// undoRollout is the rollback that names no release to go to, and no secret.
func (tr Editor) undoRollout(cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	bad, err := tr.rolloutToUndo(req)
	if err == nil {
		err = tr.checkBringsCode(bad)
	}
	if err != nil {
		return nil, err
	}
	undo := tr.relistSuccesses(bad.Release.Build)
	f := tr.faultOf(bad, true)
	if err := cmp.Or(tr.checkSomethingIsLeft(bad, f), tr.checkReturns(f), tr.checkBarsNothingUnseen(bad, f), tr.checkBroughtItsBuild(f)); err != nil {
		undo()
		return nil, err
	}
	tr.withdrawFault(orderedWithdrawal(cmd, bad), f)
	tr.registry.Record(cmd.By, "rolled back rollout %s of %s%s", bad.Id, tr.Name(), fleet.Suffix(": ", req.Reason))
	return bad, nil
}

// leftIn returns the release that a stage has once a fault has been withdrawn, or nil.
func (tr *Track) leftIn(stage int, f fault) *api.Release {
	good := slices.Clone(tr.GoodIn(stage))
	if f.allSince && tr.passedEveryStage(f.before) {
		good = WithRelease(good, f.before)
	}
	return lists.At(slices.DeleteFunc(good, f.covers), 0)
}

// keepsEarlierSuccess reports whether a stage would go on running the code that an operator rejects, because it ran that before and has
// never had the release that the others return to. The build could then not be barred.
func (tr *Track) keepsEarlierSuccess(stage int, f fault, rejected *api.Release) bool {
	left := tr.leftIn(stage, f)
	return left != nil && left.Sequence < f.before.GetSequence() && CodeOf(left) == CodeOf(rejected) && CodeOf(left) != CodeOf(f.before)
}

func (tr *Track) checkSomethingIsLeft(bad *api.Rollout, f fault) error {
	for i, stage := range tr.Stages {
		if len(stage.Good) > 0 && tr.leftIn(i, f) == nil {
			return rejection.Conflictf("%s has no earlier good build to return to%s: %s",
				tr.Name(), fleet.Suffix(" in stage ", lists.At(tr.Spec.Stages, i).GetName()), tr.otherWayBack(f))
		}
		if back := tr.leftIn(i, f); back != nil && !branch.IsStored(tr.Build(back.Build)) && tr.behindLostReleases(i, back) {
			return rejection.Conflictf("a restore has lost the releases of %s before rollout %s, and no store has the last one on record, build %s: "+
				"freeze it, and ship the build that you want with --despite-freeze", tr.Name(), bad.Id, fleet.Short(back.Build))
		}
		if tr.keepsEarlierSuccess(i, f, f.origin) {
			return rejection.Conflictf("stage %[1]s ran this very release before rollout %[2]s, and would lose it too: to do that on purpose, "+
				"add --stage %[1]s; otherwise freeze %[3]s, and ship build %[4]s with --despite-freeze",
				tr.Spec.Stages[i].Name, bad.Id, tr.Name(), fleet.Short(f.before.Build))
		}
	}
	return nil
}

// checkReturns refuses an operator's rollback that would take a stage to other data, or to another user or port along with its build,
// or to a release whose data has gone, or that would take a secret away from hosts, or give it to hosts which have been shut out of it.
func (tr *Track) checkReturns(f fault) error {
	if err := tr.checkRunningKeepsFiles(); err != nil {
		return err
	}
	for i, stable := range tr.StableReleases() {
		back := tr.leftIn(i, f)
		if back == nil || stable == nil || back == stable {
			continue
		}
		moved, remedy := fleet.MovedData(stable.Run, back.Run), "apply a file with the settings that you want"
		if back.Build != stable.Build {
			remedy = fmt.Sprintf("for that build with the present settings, freeze %s and run `fleetwave ship --build %s -s %[1]s --despite-freeze`",
				tr.Name(), fleet.Short(back.Build))
		}
		if running := tr.Running(); running.GetStageIndex() > 0 {
			remedy = fmt.Sprintf("run `fleetwave abort %s`; then, %s", running.Id, remedy)
		}
		if back.Build != stable.Build || f.allSince {
			moved = fleet.Moved(stable.Run, back.Run)
		}
		if moved != "" {
			return rejection.Conflictf("rollout %s had another %s, which a rollback does not take back: %s", back.Rollout, moved, remedy)
		}
		if err := tr.CheckCanStartAfter(stable, back, remedy); err != nil {
			return err
		}
	}
	return nil
}

// CheckCanStartAfter refuses an earlier release that would lack its data, or could not take the stable one's secrets along.
func (tr *Track) CheckCanStartAfter(stable, back *api.Release, remedy string) error {
	if err := tr.registry.CheckDataToReturnTo(tr.Name(), back.Run, stable.Run); err != nil {
		return rejection.Conflictf("the release of rollout %s %v, and so could not start: first bring that data back; otherwise, %s", back.Rollout, err, remedy)
	}
	for _, ref := range fleet.SecretRefs(back.Run) {
		switch version := tr.versionToKeep(ref, stable); {
		case version == nil || version.Id == ref.Id:
		case version.Binary && !ref.AsFile:
			return rejection.Conflictf("the settings of rollout %s put secret %s in a variable, and its version %d is not text: %s",
				back.Rollout, ref.Name, version.Version, remedy)
		case tr.shutsOut(back.Run, stable.Run, ref.Name):
			return rejection.Conflictf("the settings of rollout %s would give version %d of secret %s to hosts that a later file leaves out: %s",
				back.Rollout, version.Version, ref.Name, remedy)
		}
	}
	return nil
}

func isUndone(r *api.Rollout) bool {
	return r.Withdrawal != nil || r.Ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK
}

// orderStopFirst has hosts stop the programs of every release that has been rolled back so far, before they start a successor. The order
// says nothing of later rollbacks: it leaves out a running rollout, and lapses when a success is withdrawn.
func (tr Editor) orderStopFirst(cmd *api.Command, bad *api.Rollout) {
	tr.StopFirstThrough = tr.LastSequence
	if tr.Running().GetRelease().GetSequence() == tr.LastSequence {
		tr.StopFirstThrough--
	}
	if bad.TryoutOf != "" { // Its release has borrowed the sequence of the next one.
		tr.StopFirstThrough = max(tr.StopFirstThrough, bad.Release.Sequence)
	}
	tr.registry.Record(cmd.By, "ordered hosts to stop rollout %s of %s before they go back%s", bad.Id, tr.Name(), fleet.Suffix(": ", cmd.GetRollback().Reason))
}

func orderedWithdrawal(cmd *api.Command, bad *api.Rollout) withdrawal {
	comment := cmd.GetRollback().Reason
	return withdrawal{
		bad: bad, cause: api.Cause_CAUSE_OPERATOR, reason: "rolled back by " + cmd.By + fleet.Suffix(": ", comment),
		decided: cmd.Decided, by: cmd.By, comment: comment, order: cmd,
	}
}

func sameRelease(r *api.Release) func(*api.Release) bool {
	return func(other *api.Release) bool { return other.Id == r.Id }
}

// A fault is what a verdict or an operator objects to in a rollout. It lies in what made the difference: the build if that was new,
// and otherwise the changes to the settings. An operator objects to both, but to no secret.
type fault struct {
	// before is the release that the rollout's stage returns to, or nil. Neither it nor anything older has the fault.
	before *api.Release
	// origin is the release with which the fault began. A later stage may take several releases at once, so it is the oldest
	// of those with the rollout's build.
	origin   *api.Release
	newBuild bool
	// olderBuilds are the other builds that had succeeded before the origin.
	olderBuilds map[string]bool
	// changes are the changes that are at fault. They made the difference between the settings from and to.
	changes  []*api.SettingsChange
	from, to *api.Run
	// allSince means that every release after before has the fault.
	allSince bool
}

// faultOf returns the fault of a rollout that is running or has succeeded.
func (tr *Track) faultOf(bad *api.Rollout, byOperator bool) fault {
	good := tr.GoodIn(min(int(bad.StageIndex), tr.LastStage())) // The stages may have been removed since a success.
	f := fault{origin: bad.Release, olderBuilds: map[string]bool{}}
	f.before = lists.At(good, slices.IndexFunc(good, func(r *api.Release) bool {
		// To undo a success is to undo the ones that it merely repeated.
		return r.Sequence < bad.Release.Sequence && (bad.Ending == nil || !sameCode(r, bad.Release))
	}))
	for _, r := range tr.Good() {
		if r.Build == bad.Release.Build && !sameCode(r, f.before) && r.Sequence > f.before.GetSequence() && r.Sequence < f.origin.Sequence {
			f.origin = r
		}
	}
	var preceding *api.Release
	for _, r := range tr.Good() {
		if r.Sequence < f.origin.Sequence {
			f.olderBuilds[r.Build], preceding = r.Build != f.origin.Build, cmp.Or(preceding, r)
		}
	}
	switch f.newBuild = f.origin.Build != f.before.GetBuild(); {
	case !f.newBuild:
		f.changes, f.from, f.to = tr.changesIn(f.before.Sequence, bad.Release), f.before.Run, bad.Release.Run
	case byOperator && f.before != nil:
		f.changes, f.from, f.to = tr.changesIn(f.origin.Sequence-1, f.origin), cmp.Or(preceding, f.before).Run, f.origin.Run
	}
	return f
}

// covers reports whether a release has the fault. Every one from the origin on is taken to have it, unless it goes back to an older
// build and has none of the changes.
func (f fault) covers(r *api.Release) bool {
	if f.allSince {
		return r.Sequence > f.before.Sequence
	}
	repeated := sameCode(r, f.origin) && !sameCode(r, f.before) && r.Sequence > f.before.GetSequence() // Retention may have taken it off the lists.
	if repeated || r.Sequence >= f.origin.Sequence && !f.olderBuilds[r.Build] {
		return true
	}
	return slices.ContainsFunc(f.changes, func(change *api.SettingsChange) bool {
		kept, _ := keptChanges(f.from, f.to, r.Run)
		return r.Sequence >= change.Sequence && kept > 0
	})
}

// A withdrawal is the decision to undo a release.
type withdrawal struct {
	// bad is the rollout whose release was rejected. It is the running one, or a success.
	bad     *api.Rollout
	cause   api.Cause
	reason  string
	decided *api.Stamp
	// by and comment are for the record of each success that is undone.
	by, comment string
	// order is nil for a verdict.
	order *api.Command
}

// withdraw carries out a withdrawal. It takes from no stage a release that is as old as the one that the failing stage returns to, so a
// verdict leaves the last stage with what it was running.
func (tr Editor) withdraw(w withdrawal) {
	if fleet.IsRotation(w.bad) && w.bad == tr.Running() {
		tr.failRotation(w)
		return
	}
	tr.withdrawFault(w, tr.faultOf(w.bad, w.cause == api.Cause_CAUSE_OPERATOR))
}

func (tr Editor) withdrawFault(w withdrawal, f fault) {
	tr.sumUpFailure(f)
	byOperator := w.cause == api.Cause_CAUSE_OPERATOR
	origin, before, newBuild, covers := f.origin, f.before, f.newBuild, f.covers
	if bad := w.bad.Release; !byOperator && (sameCode(bad, tr.StableIn(tr.LastStage())) || sameCode(bad, before)) {
		// These hosts, or all, have run this very release, and a verdict never withdraws such a one.
		tr.EndRolledBack(w.decided, w.cause, w.reason)
		tr.leaveGate(w.bad)
		if !newBuild && w.bad.StageIndex == 0 && !sameCode(bad, before) {
			tr.rejectChanges(f.changes, w.bad, false)
		}
		return
	}

	if hotfixIsAtFault := newBuild && tr.HotfixIn(origin) != nil; !hotfixIsAtFault {
		defer tr.editBranch().KeepOpen(tr.HotfixesOnHosts(), fmt.Sprintf("rollout %s was undone (%s)", w.bad.Id, w.reason))
	}
	if byOperator {
		tr.keepVersionsInFlight(w.order)
	}
	releases := slices.DeleteFunc(tr.successes(), func(r *api.Release) bool { return !covers(r) })
	anySuccess := slices.ContainsFunc(tr.KeptReleases(), covers)
	running := tr.Running()
	if r := running; r != nil && !fleet.IsRotation(r) && covers(r.Release) && (newBuild || r.Release.Build == origin.Build) {
		releases = slices.Insert(releases, 0, r.Release)
		if tr.EndRolledBack(w.decided, w.cause, w.reason); r != w.bad { // Its settings may go out again on the earlier build.
			tr.keepPauseOf(r)
		}
	} else if r != nil {
		tr.EndRolledBack(w.decided, api.Cause_CAUSE_OVERTAKEN, fmt.Sprintf("rollout %s was %s", w.bad.Id, w.reason))
	}
	tr.removeFromStages(f, w.decided)
	if anySuccess {
		tr.StopFirstThrough = 0
		tr.markSuccessesWithdrawn(w, covers)
		tr.markWithdrawn(func(r *api.Release) bool { return covers(r) || r.Sequence > tr.Stable().GetSequence() })
	}
	tr.rejectChanges(f.changes, w.bad, byOperator)
	if f.allSince {
		tr.rejectFilesWith(before.Run, w.bad, byOperator)
		for _, between := range releases { // A later one may have replaced a value that a waiting file has again.
			tr.rejectFilesWith(before.Run, &api.Rollout{Id: w.bad.Id, Release: between}, byOperator)
		}
	}
	// The agents' first build stands for the installed ones, and every upgrade needs it.
	if installedAgents := tr.Name() == fleet.AgentService && w.bad.Previous == nil; newBuild && !installedAgents {
		// The goal names only the last few bars, so those must be of the builds that hosts are most likely to have.
		for _, r := range slices.Backward(releases) {
			if f.olderBuilds[r.Build] || r.Build == w.bad.Release.Build {
				continue
			}
			reason := fmt.Sprintf("withdrawn because it came after build %s (%s)", fleet.Short(origin.Build), w.reason)
			if r.Build == origin.Build {
				reason = fmt.Sprintf("withdrawn together with build %s (%s)", fleet.Short(w.bad.Release.Build), w.reason)
			}
			tr.BarRelease(r, &api.Bar{Cause: w.cause, Reason: reason, Stage: w.bad.StageIndex, Inherited: true})
		}
		tr.BarRelease(w.bad.Release, &api.Bar{Cause: w.cause, Reason: w.reason, Stage: w.bad.StageIndex})
	} else if !newBuild {
		for _, r := range slices.Backward(releases) {
			if !slices.ContainsFunc(tr.successes(), func(stands *api.Release) bool { return stands.Build == r.Build }) {
				reason := fmt.Sprintf("withdrawn because it came after the settings of rollout %s (%s)", origin.Rollout, w.reason)
				tr.BarRelease(r, &api.Bar{Cause: w.cause, Reason: reason, Stage: w.bad.StageIndex, Inherited: true})
			}
		}
	}

	// A fault that got this far is one that the canaries and the first stage may not see, so a person must say when to go on.
	if byOperator || anySuccess {
		operator, why := w.by, w.reason
		if !byOperator {
			operator, why = "", fmt.Sprintf("rejected in stage %s: %s", w.bad.Stage, w.reason)
		}
		tr.editBranch().CancelRounds(fmt.Sprintf("rollout %s was %s", w.bad.Id, why))
		tr.StopTryouts(w.decided, fmt.Sprintf("rollout %s was %s, and the ref may have its fault", w.bad.Id, why))
		tr.stopTrain(w.bad, operator, why)
		if newBuild {
			tr.editBranch().StartFloor()
		}
	}
	tr.Next = nil
}

// removeFromStages returns each stage to its newest release that is not withdrawn, with the secrets that it has now.
func (tr Editor) removeFromStages(f fault, decided *api.Stamp) {
	left := tr.StableReleases()
	tr.DropReleases(f.covers)
	for i, stage := range tr.Stages {
		if back := tr.StableIn(i); back != nil && back != left[i] {
			stage.Good[0] = tr.withNewestSecrets(back, left[i])
			if f.newBuild { // Otherwise the new address or user may be the very fault.
				stage.Good[0] = tr.withAddressesOf(left[i], stage.Good[0])
			}
		}
	}
	// A pin may hold an earlier success of the very code that is objected to.
	pinned := tr.overridePins(func(r *api.Release) bool { return f.covers(r) || sameCode(r, f.origin) && !sameCode(r, f.before) })
	tr.recall(append(tr.replacedSince(left), pinned...), decided)
	tr.RefillGates()
}

// withAddressesOf returns the release that a stage goes back to, with the user and the addresses of the one that it leaves. The ports on which the program itself listens go
// back with it, since its code may name them, unless it is told its port.
func (tr *Track) withAddressesOf(left, back *api.Release) *api.Release {
	if fleet.Moved(left.Run, back.Run) == "" {
		return back
	}
	moved := proto.CloneOf(back)
	if moved.Run.Runtime == left.Run.Runtime {
		moved.Run.User = left.Run.User
	}
	if moved.Run.Listen != "" {
		moved.Run.Listen = cmp.Or(left.Run.Listen, moved.Run.Listen)
	}
	if moved.Run.Port != 0 && isToldItsPort(moved.Run) {
		moved.Run.Port = cmp.Or(left.Run.Port, moved.Run.Port)
	}
	for name, port := range moved.Run.Ports {
		if port.GetListen() != "" {
			port.Listen = cmp.Or(left.Run.Ports[name].GetListen(), port.Listen)
		}
	}
	spec := fleet.ShallowCopy(tr.Spec)
	if spec.Run = moved.Run; fleet.CheckService(spec) != nil { // The older release uses one of those ports for something else.
		return back
	}
	moved.Id = fleet.ReleaseID(moved.Build, moved.Run)
	return moved
}

var portVariable = regexp.MustCompile(`\$(PORT\b|\{PORT\})`)

// isToldItsPort reports whether a program's command has $PORT, and nowhere the number itself.
func isToldItsPort(run *api.Run) bool {
	words := strings.Join(run.Command, " ")
	return portVariable.MatchString(words) && !strings.Contains(words, fmt.Sprint(run.Port))
}

// StableReleases returns the stable release of each stage.
func (tr *Track) StableReleases() (releases []*api.Release) {
	for i := range tr.Stages {
		releases = append(releases, tr.StableIn(i))
	}
	return releases
}

// replacedSince returns the hosts of the stages that no longer have these stable releases.
func (tr *Track) replacedSince(stable []*api.Release) (left []Holding) {
	for i, r := range stable {
		if r != nil && r != tr.StableIn(i) {
			left = append(left, Holding{tr.HostsIn(i), r})
		}
	}
	return left
}

// recall starts the rollback deadlines for hosts that are to leave their releases.
func (tr Editor) recall(left []Holding, decided *api.Stamp) {
	var undone []*api.Release
	hosts := map[[2]string]*roaring.Bitmap{}
	for _, holding := range left {
		// Stages share a rollout if they were made after it, and a pin shares its stage's.
		r := holding.Release
		key := [2]string{r.Rollout, r.Id}
		if hosts[key] == nil {
			undone, hosts[key] = append(undone, r), roaring.New()
		}
		hosts[key].Or(holding.Hosts)
	}
	if len(undone) > 0 {
		tr.makeWayForTurnsBack(decided)
	}
	for _, r := range undone {
		tr.RecallRelease(r, fleet.EncodeHosts(hosts[[2]string{r.Rollout, r.Id}]), decided)
	}
}

// RefillGates follows the removal of releases. One leaves a gate when a newer one carries it. If that is gone now, it has to go through
// by itself after all.
func (tr Editor) RefillGates() {
	for i, gate := range tr.Stages[1:] {
		newest := cmp.Or(lists.At(gate.Waiting, len(gate.Waiting)-1).GetRelease(), tr.StableIn(i+1))
		if ahead := tr.StableIn(i); tr.codeSequence(ahead) > newest.GetSequence() {
			tr.joinGate(i+1, ahead, tr.registry.Now())
		}
	}
}

// markSuccessesWithdrawn replaces the rollouts instead of changing them, since a dry run shares them with the real state.
func (tr Editor) markSuccessesWithdrawn(w withdrawal, covers func(*api.Release) bool) {
	for i, r := range tr.Rollouts {
		succeeded := r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
		if succeeded && r.Withdrawal == nil && covers(r.Release) {
			r = proto.CloneOf(r)
			r.Withdrawal = &api.Withdrawal{Ordered: cmp.Or(w.decided, tr.registry.Now()), Committed: tr.registry.Now(), OrderedBy: w.by, Reason: w.comment}
			tr.Rollouts[i] = r
			tr.notify(r, "rollout.withdrawn")
		}
	}
}

// markWithdrawn puts back in the queue the commits and the changes that went out with releases which have been taken back.
func (tr Editor) markWithdrawn(takenBack func(*api.Release) bool) {
	tr.editBranch().UnshipCommits(takenBack)
	var heldAgain *api.SettingsChange
	for _, change := range tr.Changes {
		kept := change.Secret != nil && tr.Stable() != nil
		if change.State == api.SettingsChange_STATE_SHIPPED && change.Sequence > tr.Stable().GetSequence() && !kept {
			if change.State = api.SettingsChange_STATE_WAITING; change.Held && change.Run != nil && heldAgain == nil {
				heldAgain = change
			}
		}
	}
	if heldAgain != nil {
		tr.holdFilesOnTopOf(heldAgain)
	}
}

// RecallRelease starts the rollback deadline for the hosts that were told to run a release.
func (tr Editor) RecallRelease(r *api.Release, hosts []byte, decided *api.Stamp) {
	recall := &api.Recall{
		Rollout: r.Rollout, Release: r.Id, Hosts: hosts,
		DueFleetMs: cmp.Or(decided, tr.registry.Now()).FleetMs + tr.Spec.Policy.RollbackDeadlineMs,
	}
	// The last call leaves time to stop one program and start another, but comes no sooner than halfway to the deadline.
	switchMs := r.Run.GetDrainMs() + tr.Stable().GetRun().GetHealth().GetStartTimeoutMs() + fleet.ExtendedPermitDrain.Milliseconds()
	switchMs += r.Run.GetAdvertise().GetLeadMs()
	recall.LastCallFleetMs = recall.DueFleetMs - min(switchMs, tr.Spec.Policy.RollbackDeadlineMs/2)
	tr.Recalls = lists.Newest(append(tr.Recalls, recall), keptRecalls)
	tr.beginTurnsBack(recall)
}

// RollsBack reports whether a command is of a kind that only takes a release away from hosts.
func RollsBack(cmd *api.Command) bool {
	return cmd.GetRollback() != nil || cmd.GetFollowRollback() != nil || cmd.GetFail() != nil || cmd.GetSteer().GetAction() == api.SteerRequest_ACTION_ABORT || cmd.GetTry().GetEnd()
}

// TurnsBack reports whether a command gives hosts their turns to follow a rollback.
func (tr *Track) TurnsBack(cmd *api.Command) bool {
	_, turn := cmd.GetKind().(*api.Command_LetSwitch)
	return turn && TakingTurnsBack(tr.Owner(cmd.Tryout).Turns) || cmd.GetEndLingering() != nil
}
