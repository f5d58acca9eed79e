package train

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides when a release passes the gate of a stage. No rollout exists while it waits, so no deadline runs.

// slowestCommit is the longest delay between the proposal of a success and its commit that a soak makes up for. It is also the
// most that a change of leader can add to a soak.
const slowestCommit = time.Minute

type releaseAtGate struct {
	stage    int
	sequence uint64
	sinceMs  int64
}

// A soak says when this leader first saw a release waiting at a gate, and how many failures the stage before had reported by then.
type soak struct {
	seenAt         time.Duration
	failuresBefore uint32
	// Hosts count failures by rollout, so they begin anew with each rotation.
	rollout string
}

// WatchSoaks returns the command that restarts a soak during which the release has failed, or nil.
func (t *Train) WatchSoaks(svc *state.Service) (restart *api.Command) {
	earlier := t.soaks
	t.soaks = nil
	for stage, gate := range svc.Stages {
		if len(gate.Waiting) == 0 || svc.Spec.Stages[stage].SoakMs == 0 {
			continue
		}
		stable, hosts := svc.StableIn(stage-1), svc.CountedIn(stage-1)
		failures := t.Reports.Failures(svc.Name(), stable.GetRollout()).Sum(hosts)
		for _, w := range gate.Waiting {
			key := releaseAtGate{stage, w.Release.Sequence, w.Since.FleetMs}
			seen, known := earlier[key]
			switch {
			case !known && fleet.Millis(w.Since.FleetMs) < t.Began: // Failures since then may have found no leader.
				seen = soak{t.Now(), w.FailuresBefore, stable.GetRollout()}
			case !known || !t.HadTimeForReports() && fleet.Millis(w.Since.FleetMs) >= t.Began:
				seen = soak{cmp.Or(seen.seenAt, t.Now()), failures, stable.GetRollout()}
			case seen.rollout != stable.GetRollout():
				seen = soak{seen.seenAt, failures, stable.GetRollout()}
			}
			if t.soaks == nil {
				t.soaks = map[releaseAtGate]soak{}
			}
			t.soaks[key] = seen
			// While the stage keeps failing, the soak starts again before it can end.
			due := !w.FailedSoak || t.Now() > seen.seenAt+fleet.Millis(svc.Spec.Stages[stage].SoakMs)/2
			failing := int(failures)-int(seen.failuresBefore) > fleet.Count(hosts)/rollout.FlakyOneIn || due && t.tooManyFailingIn(svc, stage-1) != nil
			if failing && t.HadTimeForReports() && svc.IsStableIn(stage-1, w.Release) {
				restart = &api.Command{SoakFailures: failures, Kind: &api.Command_RestartSoak{RestartSoak: uint32(stage)}}
			}
		}
	}
	return restart
}

// SoakEnds returns when a release will have soaked for long enough. Its success bears the time at which it was proposed, but took
// effect only when it was committed, so the soak counts from when this leader first saw it.
func (t *Train) SoakEnds(svc *state.Service, stage int, w *api.WaitingRelease) time.Duration {
	ends := fleet.Millis(svc.SoakEndsMs(stage, w))
	if svc.Spec.Stages[stage].SoakMs == 0 {
		return ends
	}
	seen := cmp.Or(t.soaks[releaseAtGate{stage, w.Release.Sequence, w.Since.FleetMs}].seenAt, t.Now())
	return ends + min(max(0, seen-fleet.Millis(w.Since.FleetMs)), slowestCommit)
}

// StartNext decides what a service does when no rollout is running.
func (t *Train) StartNext(svc *state.Service) rollout.Decision {
	if svc.Restart != nil {
		return rollout.Decision{Command: &api.Command{Kind: &api.Command_BeginRestart{BeginRestart: &api.BeginRestart{Restart: svc.Restart.Id}}}}
	}
	d := t.startSecretsOrCode(svc)
	if d.Command == nil {
		d.Command = t.restartLateHosts(svc)
	}
	if len(svc.Queue()) > 0 || rollout.UnreadBranch(svc).What != "" { // Builders and stores move these on, and do not always change the record.
		d.AgainWithin = rollout.Leisurely
	}
	return d
}

// restartLateHosts returns the command that has hosts catch up on a restart, if any that have missed it are back and healthy.
func (t *Train) restartLateHosts(svc *state.Service) *api.Command {
	if svc.MissedRestart == nil {
		return nil
	}
	for stage := range svc.Stages {
		back := svc.HostsThatMissedRestart(stage)
		back.And(t.Reports.Present())
		if back.And(t.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, svc.StableIn(stage).GetId())); !back.IsEmpty() {
			begin := &api.BeginRestart{Restart: svc.MissedRestart.Id, LateHosts: fleet.EncodeHosts(back)}
			return &api.Command{Kind: &api.Command_BeginRestart{BeginRestart: begin}}
		}
	}
	return nil
}

func (t *Train) startSecretsOrCode(svc *state.Service) rollout.Decision {
	secrets, goFirst := t.rotateSecrets(svc)
	if !goFirst {
		if code := t.startCode(svc); code.Command != nil || secrets.Command == nil && secrets.Wait.What == "" {
			return code
		}
	} else if secrets.Command != nil {
		secrets.Command = cmp.Or(t.departWithCure(svc), secrets.Command)
	}
	return secrets
}

// startCode starts the rollout of a build or a file. Releases that are further along go first, unless the last
// attempt at one has just failed: a stage that cannot succeed must not keep the first one from ever having a turn. Nor may a
// backlog at the gates, so the first stage has every other turn while a commit is overdue.
func (t *Train) startCode(svc *state.Service) rollout.Decision {
	later, last := t.passGate(svc), svc.Latest()
	// A cure waits for rollout.every only if nothing else would start a rollout in the first stage meanwhile.
	if len(svc.DueChanges()) > 0 || later.Command != nil && t.Now() >= gapEnds(svc) {
		if cure := t.departWithCure(svc); cure != nil {
			return rollout.Decision{Command: cure}
		}
	}
	justFailed := last.GetStageIndex() > 0 && last.Ending.Outcome == api.Outcome_OUTCOME_ROLLED_BACK
	if later.Command != nil && !justFailed && (last.GetStageIndex() == 0 || !t.commitIsOverdue(svc)) {
		return later
	}
	first := t.depart(svc)
	if first.Command == nil && (later.Command != nil || first.Wait.What == "") {
		later.Wait = cmp.Or(later.Wait, behindItsBranch(svc))
		return later
	}
	return first
}

// commitIsOverdue reports whether a commit has waited for a sixth of the deadline. By default that is a quarter of the 30 minutes in
// which it must succeed, and leaves the rest for the rollout that is running and for its own.
func (t *Train) commitIsOverdue(svc *state.Service) bool {
	return slices.ContainsFunc(svc.Line(), func(e *judge.Entry) bool {
		return e.Waits && !e.Out && t.Now()-fleet.Millis(e.Seen.GetFleetMs()) > fleet.Millis(svc.Spec.Policy.DeadlineMs)/6
	})
}

// passGate lets one release into a stage, or says what the release that is furthest along is waiting for. Where several
// may enter the same stage the newest does, and carries the changes of the others.
func (t *Train) passGate(svc *state.Service) (d rollout.Decision) {
	for stage, gate := range slices.Backward(svc.Stages) {
		var oldest rollout.Wait
		for _, w := range slices.Backward(gate.Waiting) {
			held := t.HeldAtGate(svc, stage, w)
			if held.What == "" {
				enter := &api.EnterStage{Stage: uint32(stage), Sequence: w.Release.Sequence}
				return rollout.Decision{Command: &api.Command{Kind: &api.Command_EnterStage{EnterStage: enter}}}
			}
			if oldest.What != "" && svc.Obsolete(stage, w) != "" {
				continue
			}
			oldest = rollout.Waitf("%s, before stage %[3]s gets %[2]s", held.What, fleet.DescribeRelease(w.Release, svc.StableIn(stage)), svc.Spec.Stages[stage].Name).Until(held.Ends)
		}
		if d.Wait.What == "" {
			d.Wait = oldest
		}
	}
	return d
}

// HeldAtGate returns what keeps a release from entering a stage. It is empty if nothing does.
func (t *Train) HeldAtGate(svc *state.Service, stage int, w *api.WaitingRelease) rollout.Wait {
	if held := t.closedGate(svc, stage, w); held.What != "" {
		return held
	}
	before := svc.Spec.Stages[stage-1].Name
	switch failing := t.tooManyFailingIn(svc, stage-1); {
	case svc.Running() != nil && (svc.FrozenBecause == "" || svc.PassesFreeze(w.Release)):
		return rollout.Waitf("rollout %s to end", svc.Running().Id)
	case fleet.SharesDataUnasked(svc.Spec, w.Release.Run):
		return rollout.Waitf("a release whose file states run.replace")
	case svc.LostSecret(stage, w.Release) != "":
		return rollout.Waitf("`fleetwave secret set %s %s`, since a restore has lost that secret", svc.Name(), svc.LostSecret(stage, w.Release))
	case !t.HadTimeForReports():
		return rollout.Waitf("hosts to report to the new leader")
	case svc.Spec.Stages[stage].SoakMs > 0 && failing != nil:
		return rollout.Waitf("stage %s to recover (its build keeps failing on %s)", before, strings.Join(t.SomeNames(failing), ", "))
	}
	// A soak shows nothing on hosts that are silent, and the build may be what silenced them.
	if shortage := t.hostShortageIn(svc, stage-1, true); shortage != "" && svc.Spec.Stages[stage].SoakMs > 0 {
		return rollout.Waitf("hosts of stage %s to return or be excluded: %s", before, shortage)
	}
	if victims := t.IgnoredSinceRolloutOf(svc, stage-1, w.Release); victims != nil && svc.Spec.Stages[stage].SoakMs > 0 {
		return rollout.Waitf("hosts of stage %s to return or be excluded: %s fell silent on this build", before, strings.Join(t.SomeNames(victims), ", "))
	}
	incident := t.Canaries.heldByIncident(svc)
	if t.Canaries.onlyLaterStageFails() && !metIncident(svc, stage, w.Release) {
		incident = rollout.Wait{} // It may be the cure, and so gets one try.
	}
	if held := cmp.Or(t.cannotStart(svc, stage, w.Release), incident, t.PauseForBaseline(svc, stage)); held.What != "" {
		return held
	}
	if held := rollout.UnreadBranch(svc); held.What != "" && w.Release.Commit != "" && w.Release.Build != svc.StableIn(stage).GetBuild() {
		return held
	}
	if pause := pauseBeforeReentry(svc, stage, w.Release); t.Now() < pause.Ends {
		return pause
	}
	return rollout.Wait{}
}

// metIncident reports whether a stage has been tried with a release, or a later one, since the present incident began.
func metIncident(svc *state.Service, stage int, release *api.Release) bool {
	began := svc.Incident(api.Incident_KIND_PROGRAMS).GetBegan().GetFleetMs()
	return slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
		return int(r.StageIndex) == stage && r.Release.Sequence >= release.Sequence && r.Ending.GetEnded().GetFleetMs() >= began
	})
}

// closedGate returns the conditions of the service file that a release has yet to meet.
func (t *Train) closedGate(svc *state.Service, stage int, w *api.WaitingRelease) (held rollout.Wait) {
	if why := svc.Obsolete(stage, w); why != "" {
		return rollout.Waitf("a later release, or an approval that names its build (%s)", why)
	}
	var unmet []string
	spec := svc.Spec.Stages[stage]
	if ends := t.SoakEnds(svc, stage, w); t.Now() < ends {
		unmet, held.Ends = append(unmet, fmt.Sprintf("the end of a soak of %v", fleet.Millis(spec.SoakMs))), ends
	}
	if svc.NeedsApproval(stage, w) {
		unmet, held.Ends = append(unmet, "an approval"), 0
	}
	if open, err := fleet.WindowIsOpen(spec.Window, time.UnixMilli(t.Stamp.WallUnixMs)); err != nil {
		unmet, held.Ends = append(unmet, fmt.Sprintf("a window that can open (%v)", err)), 0
	} else if !open {
		unmet, held.Ends = append(unmet, "the window "+fleet.DescribeWindow(spec.Window)), 0
	}
	held.What = strings.Join(unmet, " and ")
	return held
}

// tooManyFailingIn returns the counted hosts of a stage that cannot keep its stable release alive, or nil if a success could spare them.
func (t *Train) tooManyFailingIn(svc *state.Service, stage int) *roaring.Bitmap {
	stable := svc.StableIn(stage)
	failing := roaring.Or(t.Reports.Hosts(svc.Name(), api.Fact_KIND_KEEPS_FAILING, stable.GetRollout()),
		t.Reports.Hosts(svc.Name(), api.Fact_KIND_GAVE_UP, stable.GetRollout()))
	failing.AndNot(t.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, stable.GetId()))
	counted := svc.CountedIn(stage)
	if failing.And(counted); fleet.Count(failing) <= fleet.MayBeMissing(fleet.Count(counted)) {
		return nil
	}
	return failing
}

// pauseBeforeReentry returns the wait that follows a stage's last rollout, if that ended without a success or a verdict. The long one
// is only for a build that has stalled. Another build's stall does not end it, or two would take turns without a pause.
func pauseBeforeReentry(svc *state.Service, stage int, next *api.Release) (pause rollout.Wait) {
	for _, r := range slices.Backward(svc.Rollouts) {
		if int(r.StageIndex) != stage {
			continue
		}
		ended, cause := fleet.Millis(r.Ending.GetEnded().GetFleetMs()), r.Ending.GetCause()
		if cause == api.Cause_CAUSE_STALLED && r.Release.Build == next.Build && !r.Ending.LostHosts {
			return rollout.Waitf("a new build, or a second try (%s)", r.Ending.Reason).Until(max(pause.Ends, ended+pauseAfterStall(svc, r)))
		}
		if pause.What == "" && (cause == api.Cause_CAUSE_STALLED || fleet.TimedOut(cause)) {
			pause = rollout.Waitf("a short pause before the stage is tried again").Until(ended + retryPause)
		}
		if cause != api.Cause_CAUSE_STALLED {
			break
		}
	}
	return pause
}

// GateMark changes when a soak ends or a window opens or closes, neither of which changes the replicated state.
func (t *Train) GateMark(svc *state.Service) (mark string) {
	for stage, gate := range svc.Stages {
		for _, w := range gate.Waiting {
			mark += t.closedGate(svc, stage, w).What + "\n"
		}
	}
	return mark
}
