package track

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// FindRollout returns the one rollout in some histories whose id starts with prefix.
func FindRollout(prefix string, histories ...[]*api.Rollout) (*api.Rollout, error) {
	for _, rollouts := range histories {
		if r := lists.At(rollouts, len(rollouts)-1); r != nil && r.Id == prefix {
			return r, nil
		}
	}
	search := rejection.NewSearch[*api.Rollout]("rollout", prefix)
	for _, rollouts := range histories {
		for _, r := range rollouts {
			search.Consider(r.Id, r)
		}
	}
	return search.Result()
}

// GiveUpAt is the fleet time at which a rollout that has not ended is rolled back.
func GiveUpAt(r *api.Rollout) time.Duration {
	return fleet.Millis(r.Accepted.FleetMs-r.LostMs) + fleet.TimeAllowed(r.Policy)
}

// Needed is how many hosts must prove their health for a success.
func Needed(r *api.Rollout) int {
	return max(1, int(r.HostCount)-fleet.MayBeMissing(int(r.HostCount)))
}

// WaveSize is how many hosts a wave should have, counting those of earlier waves. An early wave is never larger than
// the number of hosts that a success needs.
func WaveSize(r *api.Rollout, wave int) int {
	if wave == len(r.Policy.WavesPercent)-1 {
		return int(r.HostCount)
	}
	// The small subtraction keeps 7% of 100 from rounding up to 8.
	size := math.Ceil(r.Policy.WavesPercent[wave]*float64(r.HostCount)/100 - 1e-9)
	return min(max(1, int(size), int(r.FirstRackSize)), Needed(r))
}

// OpenWave returns the newest wave, or nil.
func OpenWave(r *api.Rollout) *api.Wave { return lists.At(r.GetWaves(), len(r.GetWaves())-1) }

// InLastWave reports whether every host has been told to switch.
func InLastWave(r *api.Rollout) bool { return len(r.Waves) == len(r.Policy.WavesPercent) }

// BakedAt returns the fleet time at which the open wave's bake ends, or false if the bake has not begun.
func BakedAt(r *api.Rollout) (time.Duration, bool) {
	switch wave := OpenWave(r); {
	case wave.GetReached() == nil:
		return 0, false
	case wave.PromotedBy != "":
		return fleet.Millis(wave.Reached.FleetMs), true
	default:
		return fleet.Millis(wave.Reached.FleetMs + r.Policy.BakeMs), true
	}
}

// startRollout starts the rollout of a build that an operator has named. The hotfix is nil unless the build is a pending one's.
func (tr Editor) startRollout(cmd *api.Command, req *api.StartRolloutRequest, hotfix *api.Hotfix) (*api.Rollout, error) {
	build, commit, err := tr.BuildToShip(req)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(tr.checkOwnPolicy(req.Policy), tr.checkNoLaterOrder(build.Id, req)); err != nil {
		return nil, err
	}
	running := tr.Running()
	switch {
	case len(req.Shipment.GetId()) > maxShipmentIDBytes || len(req.Shipment.GetContents()) > maxShipmentIDBytes:
		return nil, rejection.Invalidf("a shipment's id and its contents may have %d bytes each", maxShipmentIDBytes)
	case tr.checkEndsNoRotation() != nil:
		return nil, tr.checkEndsNoRotation()
	case running.GetStageIndex() > 0 && !fleet.IsRotation(running) && !fleet.IsRestart(running):
		return nil, rejection.Conflictf("rollout %[1]s is taking an older release to stage %[2]s, and is not to be overtaken: "+
			"wait for it with `fleetwave watch %[1]s`, or abort it", running.Id, running.Stage)
	case running != nil && req.IfIdle && !(running.SettingsOnly && !fleet.IsRestart(running) && running.OrderedBy == cmd.By):
		return nil, rejection.Conflictf("rollout %s of %s is still running", running.Id, tr.Name())
	}
	// An order can come before the leader has put a new host in its stage. The rollout must count that host all the same.
	undo := tr.regroup(nil)
	changes := tr.changesFor(build.Id, cmd)
	step := Step{DespiteFreeze: req.DespiteFreeze, ReplaceHotfix: req.ReplaceHotfix, LoseCommits: true, OnlyItsOwnChange: hotfix != nil && !hotfix.TakeAlong}
	r, err := tr.rolloutOfBuild(cmd.By, step, build, commit, hotfix, changes)
	if undo(); err != nil {
		return nil, err
	}
	if running != nil {
		tr.EndRolledBack(cmd.Decided, api.Cause_CAUSE_OVERTAKEN,
			fmt.Sprintf("overtaken by rollout %s, ordered by %s", r.Id, cmd.By))
	}
	tr.regroup(nil)
	r.Reason, r.Policy = fleet.Line(req.Reason, rejection.MaxSentenceBytes), cmp.Or(req.Policy, r.Policy)
	r.BegunFleetMs, r.Release.Shipment = min(req.BegunFleetMs, tr.registry.Now().FleetMs), req.Shipment
	tr.accept(r, changes)
	tr.holdWaitingPins()
	if tr.FrozenBecause != "" {
		tr.editBranch().LetPassFreeze(r.Release)
	}
	tr.registry.Record(cmd.By, "started rollout %s of build %s to %s%s", r.Id, fleet.Short(build.Id), tr.Name(), fleet.Suffix(": ", req.Reason))
	return r, nil
}

// checkOwnPolicy checks the policy that an order brings, if any. An upgrade has no file, so another admin's could otherwise take its place.
func (tr *Track) checkOwnPolicy(policy *api.Policy) error {
	if policy == nil {
		return nil
	} else if tr.Name() != fleet.AgentService {
		return rejection.Invalidf("only an upgrade of the agents has a policy of its own: change that of %s in its file", tr.Name())
	}
	spec := fleet.ShallowCopy(tr.Spec)
	spec.Policy = policy
	if err := fleet.CheckService(spec); err != nil {
		return rejection.Invalidf("%v", err)
	}
	return nil
}

// rolloutOfBuild returns a rollout that brings a build to the first stage, with some changes. The commit and the hotfix may be nil.
func (tr *Track) rolloutOfBuild(by string, step Step, build *api.Build, commit *api.Commit, hotfix *api.Hotfix, changes []*api.SettingsChange) (*api.Rollout, error) {
	release, commit, err := tr.ReleaseOf(build, commit)
	if err != nil {
		return nil, err
	}
	if hotfix = cmp.Or(hotfix, tr.HotfixBuiltInto(release)); hotfix != nil { // A commit may have given the same bytes, as before what it reverts.
		release, commit = &api.Release{Build: build.Id, SizeBytes: build.SizeBytes, HotfixCommit: hotfix.Commit}, nil
	}
	step.To = tr.withSettings(release, changes)
	r, err := tr.newRollout(by, step)
	if err == nil {
		r.FromSeq, r.ToSeq = min(tr.ShippedSeq, commit.GetSeq()), commit.GetSeq()
	}
	return r, err
}

// newRollout returns a rollout of a step's release, which it takes over, with its counted hosts and policy fixed. It does not change the state.
func (tr *Track) newRollout(by string, step Step) (*api.Rollout, error) {
	stage, release := step.Stage, step.To
	if err := cmp.Or(orders.CheckUnderstood(tr.Name(), tr.Spec), tr.CheckStep(step), tr.checkReplace(release), tr.CheckOrder(release), tr.checkMayRun(release)); err != nil {
		return nil, err
	}
	counted, stageName := tr.CountedIn(stage), lists.At(tr.Spec.Stages, stage).GetName()
	if counted.IsEmpty() && tr.HowToCountAgain(stage) != "" {
		return nil, rejection.Conflictf("%s has no host to count%s: %s", tr.Name(), fleet.Suffix(" in stage ", stageName), tr.HowToCountAgain(stage))
	} else if counted.IsEmpty() && !tr.isNewShard() {
		return nil, rejection.Conflictf("no host matches %s%s: enrol some, or change `hosts` in its service file",
			tr.Name(), fleet.Suffix(" in stage ", stageName))
	} else if why := tr.WhyStageIsBelowFloor(stage); why != "" {
		return nil, rejection.Conflictf("no rollout of %s could succeed: %s", tr.Name(), why)
	}
	release.Rollout = tr.NewRolloutID(release.Build)
	return &api.Rollout{
		Id: release.Rollout, Service: tr.Name(), Release: release, Previous: tr.StableIn(stage), Policy: tr.policyForRollout(),
		OrderedBy: by, Accepted: tr.registry.Now(), Stage: stageName, StageIndex: uint32(stage), SettingsRevision: release.SettingsRevision,
		CountedHosts: fleet.EncodeHosts(counted), HostCount: uint32(counted.GetCardinality()),
		CanaryHosts:   fleet.EncodeIfAny(roaring.And(tr.outOfCountAsCanaries(), tr.HostsIn(stage))),
		IgnoredHosts:  fleet.EncodeIfAny(tr.ignoredAmong(tr.countableIn(stage))),
		ExcludedHosts: fleet.EncodeIfAny(tr.excludedIn(stage)),
	}, nil
}

// NewRolloutID differs for each command and subject.
func (tr *Track) NewRolloutID(subject string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", subject, tr.registry.Serial(), tr.registry.Now().WallUnixMs))
	return hex.EncodeToString(sum[:6])
}

// accept starts a rollout in the first stage, which carries these changes to the settings.
func (tr Editor) accept(r *api.Rollout, changes []*api.SettingsChange) {
	r.SettingsRevision, r.SettingsWithheld = tr.SettingsRevision, len(fleet.ChangedSettings(tr.coming, tr.Spec.Run)) > 0
	r.Revisions, r.Release.Shipment = tr.revisionsIn(r.Release, changes), tr.shipmentFor(r)
	tr.AddRollout(r)
	tr.Next, tr.LastSequence = nil, r.Release.Sequence
	tr.StopFirstThrough = min(tr.StopFirstThrough, tr.LastSequence-1) // An order about a tryout says nothing of this release.
	for _, change := range changes {
		change.Rollout, change.Sequence, change.Edits = r.Id, r.Release.Sequence, nil
	}
}

// WorseWithoutControl returns the earlier rollouts in r's stage that have stalled for that reason, with the same release or with
// commits that r carries too. The newest is first.
func (tr *Track) WorseWithoutControl(r *api.Rollout) (stalled []*api.Rollout) {
	for _, earlier := range slices.Backward(tr.Rollouts) {
		same := earlier.Release.Id == r.Release.Id
		sameCommits := max(earlier.FromSeq, r.FromSeq) < earlier.ToSeq && earlier.ToSeq <= r.ToSeq
		switch {
		case earlier.StageIndex != r.StageIndex || !same && !sameCommits:
		case earlier.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED:
			return stalled
		case earlier.Ending.GetWorseWithoutControl():
			stalled = append(stalled, earlier)
		}
	}
	return stalled
}

// keepControl gives such a rollout a first wave of half of the hosts, if it would otherwise have no control either and there is time.
func (tr *Track) keepControl(r *api.Rollout) {
	if tr.WorseWithoutControl(r) != nil {
		addEarlyWave(r, 50)
	}
}

// addEarlyWave gives a new rollout a first wave of some share, if it has only one wave and there is time.
func addEarlyWave(r *api.Rollout, percent float64) {
	const bakesNeeded = 3 // One for each wave, and as much again for the starts and the verdicts.
	if len(r.Policy.WavesPercent) == 1 && bakesNeeded*fleet.Millis(r.Policy.BakeMs) < fleet.TimeAllowed(r.Policy) {
		r.Policy = fleet.ShallowCopy(r.Policy)
		r.Policy.WavesPercent = []float64{percent, 100}
	}
}

// AddRollout makes a rollout the running one. No other may be running.
func (tr Editor) AddRollout(r *api.Rollout) {
	tr.keepControl(r)
	tr.followHostLoss(r)
	tr.Rollouts, tr.PolicyWithLogins = append(tr.Rollouts, r), nil
	tr.endLingering()
	tr.HideLogins(r)
}

// HideLogins takes the logins out of a rollout's record, which viewers, relays and webhooks see. The leader needs them only
// while the rollout runs.
func (tr Editor) HideLogins(r *api.Rollout) {
	hidden := fleet.PolicyWithoutLogins(r.Policy)
	if hidden != r.Policy && r == tr.Latest() {
		tr.PolicyWithLogins = r.Policy
	}
	r.Policy = hidden
}

// running returns the running rollout, or an error if that does not have this id.
func (tr *Track) running(id string) (*api.Rollout, error) {
	if r := tr.Running(); r != nil && r.Id == id {
		return r, nil
	} else if t := tr.Tryout(id); isRunning(t) {
		return nil, rejection.Conflictf("rollout %s is a tryout: end it with `fleetwave try %s %s --end`", id, tr.Name(), t.Tryout.Ref)
	}
	return nil, rejection.Conflictf("rollout %s has ended", id)
}

// mayAdvance returns the rollout if it is allowed to expose more hosts, or to succeed.
func (tr *Track) mayAdvance(id string) (*api.Rollout, error) {
	r, err := tr.running(id)
	switch {
	case err != nil:
		return nil, err
	case r.PausedBy != "":
		return nil, rejection.Conflictf("rollout %s is paused", id)
	case tr.registry.FleetTime() >= GiveUpAt(r):
		return nil, rejection.Conflictf("rollout %s is out of time", id)
	}
	return r, orders.CheckUnderstood(tr.Name(), r.Policy)
}

// finishBake checks that the open wave has baked, and records what the comparisons found. If the policy has no bake,
// the leader need not have logged that the wave was reached.
func (tr *Track) finishBake(r *api.Rollout, findings []string) error {
	if wave := OpenWave(r); wave.Reached == nil && r.Policy.BakeMs == 0 {
		wave.Reached = tr.registry.Now()
	}
	if at, reached := BakedAt(r); !reached || tr.registry.FleetTime() < at {
		return rejection.Conflictf("wave %d of rollout %s has not baked", len(r.Waves), r.Id)
	}
	OpenWave(r).Findings = findings
	return nil
}

func (tr Editor) openWave(open *api.OpenWave) error {
	r, err := tr.mayAdvance(open.Rollout)
	if err != nil {
		return err
	}
	sets, err := fleet.DecodeHostSets(open.AddHosts, open.SilentHosts)
	if err != nil {
		return rejection.Invalidf("%v", err)
	}
	added := sets[0]

	switch wave := int(open.Wave); {
	case InLastWave(r) || wave < len(r.Waves)-1 || wave > len(r.Waves):
		return rejection.Conflictf("wave %d of rollout %s is not the next", wave+1, r.Id)
	case wave == len(r.Waves):
		if wave > 0 {
			err = tr.finishBake(r, open.Findings)
		} else if tr.Build(r.Release.Build).GetReady() == nil {
			err = rejection.Conflictf("build %s is not in stores of two regions", fleet.Short(r.Release.Build))
		}
		if err != nil {
			return err
		}
		if wave == 0 {
			r.FirstRackSize = open.RackSize
			tr.beginTurns(r)
			tr.narrowTurns(r)
		} else if tr.registry.NotesHosts() {
			notes := editNotes(r)
			notes.FinishedWaves = append(notes.FinishedWaves, tr.WaveHosts)
		}
		tr.makeNewcomersWait(r)
		if open.SilentHosts != nil {
			editNotes(r).SilentBeforeSwitch = fleet.EncodeHosts(sets[1])
		}
		r.Waves = append(r.Waves, &api.Wave{Size: uint32(WaveSize(r, wave)), Opened: tr.registry.Now()})
		tr.recordBaseline(open.Baseline)
	case open.RestartBake:
		r.Waves[wave].Reached = nil
	}

	if InLastWave(r) {
		tr.WaveHosts = nil
	} else {
		added.Or(fleet.Hosts(tr.WaveHosts))
		wave := OpenWave(r)
		tr.WaveHosts = fleet.EncodeHosts(added)
		wave.ExtraHosts = max(wave.Size, uint32(added.AndCardinality(fleet.Hosts(r.CountedHosts)))) - wave.Size
	}
	return nil
}

func (tr *Track) reachWave(reach *api.ReachWave) error {
	r, err := tr.running(reach.Rollout)
	if err != nil {
		return err
	}
	if int(reach.Wave) != len(r.Waves)-1 || OpenWave(r).Reached != nil {
		return rejection.Conflictf("wave %d of rollout %s is not waiting for its hosts", reach.Wave+1, r.Id)
	}
	OpenWave(r).Reached, OpenWave(r).FailuresBefore = tr.registry.Now(), reach.Failures
	return nil
}

func (tr Editor) succeed(cmd *api.Command, success *api.Succeed) error {
	r, err := tr.mayAdvance(success.Rollout)
	if err != nil {
		return err
	}
	proven, err := fleet.DecodeHosts(success.ProvenHosts)
	if err != nil {
		return rejection.Invalidf("%v", err)
	}
	if tr.RunsOnce() {
		return tr.succeedOnce(cmd, proven)
	} else if tr.ShipsAheadOfHosts() {
		return tr.succeedAheadOfHosts(cmd, r)
	}
	counted := fleet.Hosts(r.CountedHosts)
	healthy := int(counted.AndCardinality(proven))
	if !InLastWave(r) || healthy < Needed(r) {
		return rejection.Conflictf("rollout %s has %d hosts proven healthy in wave %d, and needs %d in the last",
			r.Id, healthy, len(r.Waves), Needed(r))
	}
	if why := tr.WhyBelowFloor(r); why != "" {
		return rejection.Conflictf("rollout %s cannot succeed: %s", r.Id, why)
	}
	if err := tr.finishBake(r, success.Findings); err != nil {
		return err
	}

	ending := &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Decided: cmd.Decided, HealthyCount: uint32(healthy)}
	ending.Reason = fmt.Sprintf("%d of %d hosts proved healthy through the last bake", healthy, r.HostCount)
	if ending.Canaries = tr.registry.HostNames(fleet.Hosts(r.CanaryHosts)); len(ending.Canaries) > 0 {
		all := int(r.HostCount) + len(ending.Canaries)
		ending.Reason += fmt.Sprintf(" (%.1f%% of %d, with the %d canaries that are out of the count)",
			100*float64(healthy)/float64(all), all, len(ending.Canaries))
	}
	tr.nameUncounted(r, ending)
	tr.deferMissing(r, proven)
	for _, number := range roaring.AndNot(counted, proven).ToArray() {
		ending.Missing = append(ending.Missing, &api.MissingHost{
			Name: tr.registry.Host(number).Name, Reason: cmp.Or(success.Reasons[number], "gave no proof of health"),
		})
	}
	if tr.main != nil { // A tryout's release never becomes a good one, so its hosts go back as from any other ending.
		tr.RecallRelease(r.Release, fleet.EncodeHosts(tr.Members()), cmd.Decided)
		tr.end(ending)
		return nil
	}
	tr.noteMissedRestart(r, success)
	tr.end(ending)
	if fleet.IsRestart(r) {
		tr.editBranch().NoteSuccessInIncident(proven, roaring.AndNot(tr.Countable(), counted), OpenWave(r).Opened.FleetMs)
		return nil
	}
	if !tr.recordRotation(r) {
		tr.recordSuccess(r)
	}
	if success.Remember {
		tr.rememberSuccess(r)
	}
	// A build whose bar was lifted becomes one that hosts may fall back on only now.
	tr.Withdrawn = slices.DeleteFunc(tr.Withdrawn, func(build string) bool { return build == r.Release.Build })
	for _, recall := range tr.Recalls {
		recall.Superseded = true
	}
	tr.markShipped(r)
	otherStages := roaring.AndNot(tr.Countable(), tr.HostsIn(int(r.StageIndex)))
	tr.editBranch().NoteSuccessInIncident(proven, otherStages, OpenWave(r).Opened.FleetMs)
	return nil
}

func (tr Editor) fail(cmd *api.Command, failure *api.Fail) error {
	r, err := tr.running(failure.Rollout)
	if err != nil {
		return err
	}
	hosts, err := fleet.DecodeHosts(failure.FailedHosts)
	switch cause, opened := failure.Cause, len(r.Waves) > 0; {
	case cause == api.Cause_CAUSE_VERDICT && opened && fleet.IsRestart(r):
		tr.EndRolledBack(cmd.Decided, cause, failure.Reason)
	case cause == api.Cause_CAUSE_VERDICT && opened:
		tr.withdraw(withdrawal{
			bad: r, cause: cause, reason: failure.Reason, decided: cmd.Decided, by: byVerdictIn + r.Stage, comment: failure.Reason,
		})
		r.FailedWithinAWave = failure.FailedWithinAWave
	case cause == api.Cause_CAUSE_INCIDENT && opened && err == nil:
		tr.EndRolledBack(cmd.Decided, cause, failure.Reason)
		tr.editBranch().BeginIncidentOn(hosts, failure.Reason)
		tr.followRotationThroughIncident(r)
	case cause == api.Cause_CAUSE_STALLED && (opened || r.HostCount == 0), cause == api.Cause_CAUSE_DEADLINE && tr.registry.FleetTime() >= GiveUpAt(r):
		if failure.LostHosts && err == nil {
			addVictims(r, hosts)
		}
		tr.EndRolledBack(cmd.Decided, cause, failure.Reason)
		r.Ending.FailedOnlyUnderTraffic, r.Ending.WorseWithoutControl = failure.FailedOnlyUnderTraffic, failure.WorseWithoutControl
		r.Ending.LostHosts, r.Ending.AwaitsPerson = failure.LostHosts, failure.AwaitsPerson
		if failure.Repeatable && cause == api.Cause_CAUSE_DEADLINE {
			tr.giveWay(r)
		}
	case (cause == api.Cause_CAUSE_RUN_FAILED || cause == api.Cause_CAUSE_RUN_UNKNOWN) && tr.PermittedRun() != nil,
		cause == api.Cause_CAUSE_RUN_UNKNOWN && tr.MustAskToRepeat(r.Release):
		tr.EndRolledBack(cmd.Decided, cause, failure.Reason)
	case cause == api.Cause_CAUSE_OVERTAKEN && (tr.BuildLost(r) || tr.CarriesDroppedCommit(r) || tr.ReplacedLostSecret(r) != ""):
		tr.EndRolledBack(cmd.Decided, cause, failure.Reason)
	default:
		return rejection.Conflictf("rollout %s has given no grounds for %v", r.Id, cause)
	}
	return nil
}

// EndRolledBack ends the running rollout as rolled back. That removes its assignment from the goal, so all its hosts return
// to the stable release at once.
func (tr Editor) EndRolledBack(decided *api.Stamp, cause api.Cause, reason string) {
	r := tr.Running()
	if stage := int(r.StageIndex); len(r.Waves) > 0 && r.Release.Id != tr.StableIn(stage).GetId() && !fleet.IsRestart(r) {
		hosts := tr.WaveHosts
		if InLastWave(r) {
			hosts = fleet.EncodeHosts(tr.HostsIn(stage))
		}
		tr.RecallRelease(r.Release, hosts, decided)
	}
	tr.end(&api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: cause, Reason: reason, Decided: decided})
	tr.ProvisionalEndings, tr.Next = append(tr.ProvisionalEndings, r.Id), nil
	namedByOrder := cause == api.Cause_CAUSE_OPERATOR || cause == api.Cause_CAUSE_ABORTED
	if !namedByOrder { // Such an order decides itself what may follow.
		tr.keepPauseOf(r)
	}
	if namedByOrder || r.PausedBy != "" {
		tr.callOffHotfixOnTopOf(r)
	}
}

// end writes the running rollout's ending. A running rollout has none, and only the command that ends it writes one, so an
// ending never changes once it is no longer provisional.
func (tr Editor) end(ending *api.Ending) {
	r := tr.Running()
	ending.Ended, ending.Decided = tr.registry.Now(), cmp.Or(ending.Decided, tr.registry.Now())
	tr.endSingleRun(ending)
	tr.noteHostLoss(r, ending)
	r.Ending, r.ExcludedHosts, r.HostNotes = ending, nil, nil
	r.CountedHosts, r.CanaryHosts, r.IgnoredHosts, tr.WaveHosts, tr.UncountedHosts = nil, nil, nil, nil, nil
	if !TakingTurnsBack(tr.Turns) {
		tr.Turns = nil
	}
	tr.EndedIndex = tr.registry.Index()
	tr.followRestart(r)
	if ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		tr.notify(r, "rollout.succeeded")
	} else {
		tr.notify(r, "rollout.rolled_back")
	}
}

// stopTrain freezes a service that ships from a branch, so that the next train does not bring back what an operator has
// just removed.
// A service that is shipped by hand is frozen too if a gate would let the release in again, or one that the stage has passed over.
// The operator is empty for a verdict.
func (tr Editor) stopTrain(r *api.Rollout, operator, reason string) {
	if tr.Spec.Source != nil || operator != "" && len(lists.At(tr.Stages, int(r.StageIndex)).GetWaiting()) > 0 {
		tr.editBranch().AddFreeze(operator, fmt.Sprintf("rollout %s was %s", r.Id, reason))
	}
}

func (tr Editor) steer(cmd *api.Command, req *api.SteerRequest) (*api.Rollout, error) {
	r, err := tr.running(req.Rollout)
	if err != nil {
		return nil, err
	}
	var did string
	switch req.Action {
	case api.SteerRequest_ACTION_PAUSE:
		did, r.PausedBy = "paused", branch.WithReason(r.PausedBy, cmd.By+fleet.Suffix(": ", req.Reason))
		tr.PauseOrderedMs = tr.registry.Now().FleetMs
	case api.SteerRequest_ACTION_RESUME:
		if req.PausedBy == "" && pausedBySeveral(r) {
			return nil, rejection.Conflictf("several operators have paused rollout %s (%s): once none of them needs that any more, "+
				"run `fleetwave resume %[1]s --all`", r.Id, r.PausedBy)
		}
		did, r.PausedBy = "resumed", ""
	case api.SteerRequest_ACTION_PROMOTE:
		if r.PausedBy != "" {
			return nil, rejection.Conflictf("rollout %[1]s is paused (%[2]s), so no wave can open: run `fleetwave resume %[1]s` first", r.Id, r.PausedBy)
		}
		if OpenWave(r).GetReached() == nil || InLastWave(r) {
			return nil, rejection.Conflictf("rollout %s is not in the bake of an early wave, and nothing else can be cut short", r.Id)
		}
		did, OpenWave(r).PromotedBy = "promoted", cmd.By
	case api.SteerRequest_ACTION_ABORT:
		did = "aborted"
		reason := "aborted by " + cmd.By + fleet.Suffix(": ", req.Reason)
		tr.EndRolledBack(cmd.Decided, api.Cause_CAUSE_ABORTED, reason)
		// The abort of a new build that no host has run says nothing of the settings that it carries.
		if fleet.IsRotation(r) {
			tr.abortRotation(r, cmd.By)
		} else if r.StageIndex == 0 && r.Previous != nil && !fleet.IsRestart(r) && (len(r.Waves) > 0 || r.Release.Build == r.Previous.Build) {
			tr.rejectChanges(tr.changesIn(r.Release.Sequence-1, r.Release), r, true)
		}
		if wasFrozen := tr.FrozenBecause != ""; r.ChosenBecause != "" {
			if tr.stopTrain(r, cmd.By, reason); !wasFrozen {
				tr.letEditsPassFreeze()
			}
		} else if !r.SettingsOnly && tr.Spec.Source != nil { // The train would take the commit that was shipped.
			tr.keepPauseOf(r)
		}
		if r.ChosenBecause != "" && r.Release.Build != r.Previous.GetBuild() {
			tr.editBranch().StartFloor()
		}
	default:
		return nil, rejection.Invalidf("say what to do with rollout %s: pause, resume, promote or abort", r.Id)
	}
	tr.registry.Record(cmd.By, "%s rollout %s of %s%s", did, r.Id, tr.Name(), fleet.Suffix(": ", req.Reason))
	return r, nil
}

// markShipped records that a success carried its changes to the settings, and every commit up to its own that it does not undo.
func (tr Editor) markShipped(r *api.Rollout) {
	for _, change := range tr.Changes {
		// A file brings the secrets that are new in it.
		brought := change.Rollout == r.Id || r.StageIndex == 0 && change.Secret != nil && hasChange(r.Release, change)
		if brought && change.State == api.SettingsChange_STATE_WAITING {
			change.State, change.Rollout, change.Sequence = api.SettingsChange_STATE_SHIPPED, r.Id, r.Release.Sequence
		}
	}
	tr.editBranch().MarkShipped(r)
	tr.editBranch().CloseHotfixesIn(r.Release)
}

// checkGrouped refuses a rollout that the leader has decided on just before a host got other labels.
func (tr *Track) checkGrouped() error {
	if !TakingTurnsBack(tr.Turns) && tr.NeedsRegrouping() {
		return rejection.Conflictf("a host of %s has yet to move to its stage, or into or out of a pin", tr.Name())
	}
	return nil
}

func (tr Editor) depart(pick *api.Pick) (*api.Rollout, error) {
	c, err := tr.CheckDeparture(pick, tr.checkGrouped() != nil)
	if err != nil {
		return nil, err
	}
	changes := tr.waitingChanges()
	if c.Build == tr.Stable().GetBuild() {
		changes = slices.DeleteFunc(changes, (*api.SettingsChange).GetHeld) // They are held because this build cannot work with them.
	}
	r, err := tr.rolloutOfBuild(orders.ByTrain, Step{}, tr.Build(c.Build), c, nil, changes)
	if err != nil {
		return nil, err
	}
	r.ChosenBecause = pick.Because
	tr.accept(r, changes)
	return r, nil
}

// notify queues a rollout's event.
func (tr Editor) notify(r *api.Rollout, event string) {
	tr.editBranch().Announce(r.Id+"-"+strings.TrimPrefix(event, "rollout."), &api.Notice{Type: event, Rollout: r.Id})
}

// CarriesDroppedCommit reports whether a train has waves left for a commit that is no longer on the branch.
func (tr *Track) CarriesDroppedCommit(r *api.Rollout) bool {
	return r.ChosenBecause != "" && r.StageIndex == 0 && r.PausedBy == "" && !InLastWave(r) && tr.CommitByID(r.Release.Commit).GetDropped()
}
