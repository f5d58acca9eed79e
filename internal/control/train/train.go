package train

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// firstFetchGuess stands in for the time that hosts need to fetch a build, until that has been measured.
	firstFetchGuess = 3 * time.Second
	// settingsPause is how long new settings wait before they roll out by themselves. That way a script that sets several
	// secrets, or that applies a file and then ships a build, causes only one rollout.
	settingsPause = 3 * time.Second
	// retryPause is the gap between two attempts at the same build.
	retryPause = 5 * time.Second
	// maxStallPause bounds its growth, so that a sound commit still ships soon after a long outage.
	maxStallPause = 20 * time.Minute
)

// A Train turns one service's merged commits into rollouts, one after another. While a rollout runs, it has hosts
// prefetch the next build, so that the next rollout can start at once. search.go chooses among the waiting commits.
type Train struct {
	*rollout.Term
	Canaries *Canaries
	// fetchTakes is a moving average of how long hosts need to fetch a build, or zero before the first measurement.
	fetchTakes time.Duration
	// inTransit is the prefetched pick, if it had not reached the hosts and the stores when it was last checked.
	inTransit *api.Pick
	// arrivedSeq is the commit whose prefetched build has arrived during the running rollout, or zero.
	arrivedSeq uint64
	// soaks has an entry for each release that waits at a gate.
	soaks map[releaseAtGate]soak
}

// New returns the train of one service.
func New(t *rollout.Term) *Train {
	return &Train{Term: t, Canaries: &Canaries{Term: t, stuck: stuckCanaries{}}}
}

// FollowRollout observes the running rollout, and learns from it how long hosts take to fetch a build.
func (t *Train) FollowRollout(svc *state.Service) {
	isNew, justFetched := t.Tracker(svc.Name()).ObserveRollout(svc)
	if isNew {
		t.arrivedSeq = 0
	}
	if r := svc.Running(); justFetched && r.StageIndex == 0 {
		t.rolloutFetched(r)
	}
}

// depart starts the next rollout in the first stage, if anything is ready for one. No rollout may be running. Changes to the settings
// go ahead of any commit, so that a fault in them is not blamed on one. But commits do not wait for their second try.
func (t *Train) depart(svc *state.Service) rollout.Decision {
	due := svc.DueChanges()
	if len(due) == 0 {
		return t.departFromQueue(svc)
	}
	if keepsPassingACommit(svc) {
		if d := t.departFromQueue(svc); d.Command.GetDepart() != nil { // It takes the changes along.
			return d
		}
	}
	gathering := rollout.Waitf("further changes, before the new settings roll out").Until(fleet.Millis(due[len(due)-1].Made.FleetMs) + settingsPause)
	retry := pauseBeforeSettingsRetry(svc, due[len(due)-1], svc.Rollout(due[len(due)-1].Rollout))
	if due[len(due)-1].Rollout != "" { // Its tries would otherwise begin the pause again each time.
		retry = cmp.Or(t.PauseForBaseline(svc, 0), retry)
	}
	held := t.cannotStart(svc, 0, nil)
	if svc.ChangesDespiteFreeze() != nil && !svc.LacksReplace() {
		held = t.lacksHosts(svc, 0, false)
	}
	switch {
	case held.What != "":
		return rollout.Decision{Wait: held}
	case t.Now() < gathering.Ends:
		return rollout.Decision{Wait: gathering}
	case t.Now() < retry.Ends:
		return rollout.Decision{Command: t.departFromQueue(svc).Command, Wait: retry}
	}
	return rollout.Decision{Command: &api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: svc.SettingsRevision}}}
}

// keepsPassingACommit reports whether several rollouts of settings in a row have gone ahead of one commit that had been built. If some flag
// changes during every rollout, that commit would otherwise never ship.
func keepsPassingACommit(svc *state.Service) bool {
	const mostPasses = 3
	passes := 0
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.StageIndex > 0 || fleet.IsRotation(r) || fleet.IsRestart(r) {
			continue
		} else if !r.SettingsOnly {
			return false
		} else if passes++; passes == mostPasses {
			return slices.ContainsFunc(svc.Line(), func(e *judge.Entry) bool {
				return e.Waits && e.Built != nil && e.Built.FleetMs < r.Accepted.FleetMs && svc.Shippable(e.Commit)
			})
		}
	}
	return false
}

// departWithCure returns the command that ships a commit whose pass on the canaries has ended an incident since the last rollout, or nil.
// It may be the cure, and then anything that went first would fail and begin the incident again. It carries the waiting changes, under
// which it has passed.
func (t *Train) departWithCure(svc *state.Service) *api.Command {
	var endedMs int64
	for _, incident := range svc.Incidents {
		if incident.Kind == api.Incident_KIND_PROGRAMS {
			endedMs = incident.Ended.GetFleetMs()
		}
	}
	if endedMs == 0 || endedMs <= svc.Latest().GetAccepted().GetFleetMs() || cmp.Or(t.cannotStart(svc, 0, nil), rollout.UnreadBranch(svc)).What != "" {
		return nil
	}
	for _, e := range slices.Backward(svc.Line()) {
		if e.Canaries.PassedMs == endedMs && svc.Shippable(e.Commit) && t.Canaries.Cleared(svc, e) {
			return svc.Departure(&api.Pick{Seq: e.Seq, Because: "its pass ended an incident, so it may be the cure"})
		}
	}
	return nil
}

// departFromQueue starts a rollout of a commit, or says why none can start.
func (t *Train) departFromQueue(svc *state.Service) rollout.Decision {
	waiting := slices.DeleteFunc(slices.Clone(svc.Line()), func(e *judge.Entry) bool { return !e.Waits })
	if len(waiting) == 0 {
		return rollout.Decision{}
	}
	if what := svc.WaitForHotfix(); what != "" {
		return rollout.Decision{Wait: rollout.Wait{What: what, NeedsFix: svc.PendingHotfix() == nil}}
	}
	incident := t.Canaries.heldByIncident(svc)
	headWasTried := svc.Latest().GetToSeq() == newestOf(waiting).Seq
	if t.Canaries.onlyLaterStageFails() && !headWasTried {
		incident = rollout.Wait{}
	} else if headWasTried && t.failedBesideAnIncident(svc) {
		incident = cmp.Or(incident, rollout.Waitf("a new commit, or the end of an incident in a later stage"))
	}
	abandoned := t.Tracker(svc.Name()).WaitForFix(svc, waiting[len(waiting)-1].Seq)
	if held := cmp.Or(t.cannotStart(svc, 0, nil), rollout.UnreadBranch(svc), incident, abandoned, t.PauseForBaseline(svc, 0)); held.What != "" {
		return rollout.Decision{Wait: held}
	}
	if free := gapEnds(svc); t.Now() < free {
		return rollout.Decision{
			Command: t.prefetchAfter(svc, 0, free),
			Wait:    rollout.Waitf("the least time between rollouts (rollout.every is %v)", fleet.Millis(svc.Spec.Policy.EveryMs)).Until(free),
		}
	}
	return t.departWithCommit(svc, waiting)
}

// newestOf returns the newest of some entries that is in the line, or else the newest of all.
func newestOf(waiting judge.Line) *judge.Entry {
	return cmp.Or(waiting.Head(), waiting[len(waiting)-1])
}

// behindItsBranch says so if an operator has shipped a build that lacks the newest commit. The train must not undo that.
// A hotfix is on top of what has shipped.
func behindItsBranch(svc *state.Service) rollout.Wait {
	head := svc.Line().Head()
	if head == nil || head.ShippedIn == "" || svc.Stable() == nil || svc.ActiveHotfix() != nil || svc.ContentsOf(svc.Stable()).Has(head.Commit) {
		return rollout.Wait{}
	}
	return rollout.Waitf("a new commit: the stable build, of rollout %s, lacks commit %s", svc.Stable().Rollout, fleet.Short(head.Id))
}

// failedBesideAnIncident reports whether the last rollout failed in the first stage, during an incident that only a later one can end.
// Another try could then bring neither a verdict nor the incident's end.
func (t *Train) failedBesideAnIncident(svc *state.Service) bool {
	last, incident := svc.Latest(), svc.Incident(api.Incident_KIND_PROGRAMS)
	if incident == nil || last.StageIndex > 0 || last.Ending.GetCause() != api.Cause_CAUSE_INCIDENT {
		return false
	}
	affected := roaring.And(t.Canaries.HostsInRegions(incident.Regions), svc.Countable())
	return !affected.IsEmpty() && !affected.Intersects(svc.HostsIn(0))
}

// cannotStart returns what keeps the train from starting any rollout in a stage. It is the zero wait if nothing does.
func (t *Train) cannotStart(svc *state.Service, stage int, waiting *api.Release) rollout.Wait {
	switch {
	case svc.FrozenBecause != "" && !svc.PassesFreeze(waiting):
		return rollout.Waitf("an operator to thaw it (%s)", svc.FrozenBecause)
	case svc.AwaitsResolve():
		return t.waitForResolve(svc)
	case stage == 0 && svc.LacksReplace():
		return rollout.Waitf("its file to state run.replace")
	case svc.FrozenBecause == "" && t.Now() < svc.FloorSettles():
		return rollout.Waitf("builders to see whatever was merged before the thaw").Until(svc.FloorSettles())
	}
	return t.lacksHosts(svc, stage, svc.PendingSettings() == nil)
}

// lacksHosts returns the wait for a stage's hosts, or the zero wait. See hostShortageIn for orBlocked.
func (t *Train) lacksHosts(svc *state.Service, stage int, orBlocked bool) rollout.Wait {
	switch shortage := t.hostShortageIn(svc, stage, orBlocked); {
	case svc.CountedIn(stage).IsEmpty() && svc.Drained().Intersects(svc.HostsIn(stage)):
		return rollout.Waitf("`fleetwave hosts undrain`, since no host is left to count (drained: %s)", t.ListHosts(svc.Drained()))
	case svc.CountedIn(stage).IsEmpty() && svc.HowToCountAgain(stage) != "":
		return rollout.Waitf("a host to count: %s", svc.HowToCountAgain(stage))
	case svc.CountedIn(stage).IsEmpty() && stage > 0:
		return rollout.Waitf("a host to match the stage")
	case svc.CountedIn(stage).IsEmpty():
		return rollout.Waitf("a host to match the service")
	case svc.WhyStageIsBelowFloor(stage) != "":
		return rollout.Waitf("more hosts to count, since %s", svc.WhyStageIsBelowFloor(stage))
	case shortage != "":
		// Without enough hosts for a success, the others would only switch, wait for the deadline, and switch back.
		return rollout.Waitf("hosts to return or be excluded: %s", shortage)
	}
	return rollout.Wait{}
}

// NoteBranchRead returns the command that ends that wait, or nil.
func (t *Train) NoteBranchRead(svc *state.Service) *api.Command {
	if ago := t.Builds.BranchReadMsAgo(t.Stamp, svc); ago == nil || t.Stamp.FleetMs-*ago < max(svc.UnreadSinceMs, svc.HeadDoubtedMs) {
		return nil
	}
	return &api.Command{Kind: &api.Command_BranchRead{BranchRead: &api.Done{}}}
}

// pauseBeforeSettingsRetry returns the wait that must be over before a change is tried again, if its last rollout gave no answer about it.
// Changes get their tries during an incident too, since they may be the cure.
func pauseBeforeSettingsRetry(svc *state.Service, change *api.SettingsChange, last *api.Rollout) rollout.Wait {
	made, ended := fleet.Millis(change.Made.FleetMs), fleet.Millis(last.GetEnding().GetEnded().GetFleetMs())
	switch cause := last.GetEnding().GetCause(); {
	case last == nil:
	case (svc.MayBorrow() || last.StageIndex > 0 && cause == api.Cause_CAUSE_INCIDENT) && onlySettingsFailedSince(svc, last):
		return rollout.Waitf("the end of an incident, or a second try of the new settings").Until(ended + time.Minute + fleet.RetryPause(ended-made))
	case cause == api.Cause_CAUSE_STALLED:
		return rollout.Waitf("a new commit, or a second try of the new settings (%s)", last.Ending.Reason).Until(ended + pauseAfterStall(svc, last))
	case fleet.TimedOut(cause):
		if last.SettingsOnly && last == rollout.LackedBaseline(svc, 0) { // After the pause it is the commits' turn.
			ended += rollout.LookBack(svc.Spec.Policy)
		}
		return rollout.Waitf("a short pause before the new settings are tried again (%s)", last.Ending.Reason).Until(ended + retryPause)
	}
	return rollout.Wait{}
}

// onlySettingsFailedSince reports whether every rollout after one has been a failed try of a file or a secret. Those must not take turns
// without a pause.
func onlySettingsFailedSince(svc *state.Service, r *api.Rollout) bool {
	return !slices.ContainsFunc(svc.Rollouts[slices.Index(svc.Rollouts, r)+1:], func(later *api.Rollout) bool {
		return !later.SettingsOnly || later.Ending.GetOutcome() != api.Outcome_OUTCOME_ROLLED_BACK
	})
}

// departWithCommit starts a rollout of one of the waiting commits, or says why none is ready.
func (t *Train) departWithCommit(svc *state.Service, waiting []*judge.Entry) rollout.Decision {
	if svc.RunsOnce() {
		return t.departInTurn(svc)
	}
	gated := t.Canaries.GateTrain(svc)
	if planned, ok := t.plan(svc, 0, t.Now()); gated && ok && planned.at > t.Now() {
		return rollout.Decision{Command: t.prefetchPlanned(svc, planned, t.Now()), Wait: t.whyNotReady(svc, svc.Line().Entry(planned.commit), gated)}
	}
	mayTake := func(e *judge.Entry) bool { return t.Canaries.Cleared(svc, e) }
	pick := chooseAmong(svc, waiting, mayTake)
	// Without canaries a commit has passed only if its probe has ended an incident. It may be the cure, so it goes first.
	if !gated && (pick == nil || svc.Line().Entry(svc.Commit(pick.Seq)).Canaries.PassedMs <= svc.Latest().GetAccepted().GetFleetMs()) {
		mayTake = func(*judge.Entry) bool { return true }
		pick = chooseAmong(svc, waiting, mayTake)
	}
	if pick == nil {
		return rollout.Decision{Wait: t.whyNotReady(svc, newestOf(waiting), gated)}
	}
	// Prefer the prefetched build, even to a newer one: it can start at once, and a newer one would have to be fetched first.
	if next := svc.Commit(svc.Next.GetSeq()); next != nil && mayTake(svc.Line().Entry(next)) {
		switch until := t.preferPrefetchedUntil(svc); {
		case t.Now() >= until:
		case svc.Shippable(next):
			pick = svc.Next
		case pick.Seq < next.Seq && t.Builds.BuiltOrUploading(t.Now(), svc, next):
			return rollout.Decision{Wait: rollout.Waitf("the prefetched build, of commit %s, to be in stores of %d regions",
				fleet.Short(next.Id), branch.ReadyRegions).Until(until)}
		}
	}
	chosen := svc.Line().Entry(svc.Commit(pick.Seq))
	if held := rollout.WaitForPerson(svc, chosen.Commit); held.What != "" {
		return rollout.Decision{Wait: held}
	}
	if pause := pauseBeforeRetry(svc, chosen.Build); t.Now() < pause.Ends {
		return rollout.Decision{Wait: pause}
	}
	if svc.Spec.Policy.Canary != nil && chosen.Status != judge.Passed {
		pick = &api.Pick{Seq: pick.Seq, Because: pick.Because + "; no live canary could try it, so only its waves will"}
	}
	return rollout.Decision{Command: svc.Departure(pick)}
}

// chooseAmong chooses one of the commits that may be taken. The search must also know of those that a rollout has rejected.
func chooseAmong(svc *state.Service, waiting []*judge.Entry, mayTake func(*judge.Entry) bool) *api.Pick {
	var eligible []*api.Commit
	for _, e := range waiting {
		if !e.Out && !e.OnTrial && (e.Status == judge.Barred || mayTake(e)) {
			eligible = append(eligible, e.Commit)
		}
	}
	return chooseCommit(svc, eligible)
}

// mustPauseForStall reports whether the last rollout stalled, and this build has stalled or run out of time too.
func mustPauseForStall(svc *state.Service, build string) bool {
	return svc.Latest().GetEnding().GetCause() == api.Cause_CAUSE_STALLED && rollout.Timeouts(svc)[build] != 0
}

// pauseAfterStall is the gap between a stalled rollout and a retry of a build that has stalled or run out of time. The first is
// short, since a host may only have met an outage. If its stage stalls twice in a row, that is unlikely to change soon. Where there
// was no control, the next rollout may have one, or an outage may be over. But each such try may harm clients that the stable release
// serves well, so the gap grows.
func pauseAfterStall(svc *state.Service, stalled *api.Rollout) time.Duration {
	first := stalled
	for _, r := range slices.Backward(svc.Rollouts[:slices.Index(svc.Rollouts, stalled)]) {
		if r.StageIndex == stalled.StageIndex && r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
			break
		}
		if r.StageIndex == stalled.StageIndex && r.Ending.Cause == api.Cause_CAUSE_STALLED {
			first = r
		}
	}
	switch unexplained := stalled.Ending.WorseWithoutControl; {
	case first != stalled && unexplained && stalled.Previous != nil:
		return min(max(fleet.Millis(stalled.Ending.Ended.FleetMs-first.Ending.Ended.FleetMs)/2, rollout.LongStallPause), maxStallPause)
	case first != stalled:
		return rollout.LongStallPause
	case unexplained:
		return retryPause
	}
	return time.Minute
}

// pauseBeforeRetry returns the wait that must be over before a build that has been tried is rolled out again.
func pauseBeforeRetry(svc *state.Service, build string) rollout.Wait {
	last := svc.Latest()
	ending := last.GetEnding()
	ended := fleet.Millis(ending.GetEnded().GetFleetMs())
	switch {
	case mustPauseForStall(svc, build):
		return rollout.Waitf("a new commit, or a second try (%s)", ending.Reason).Until(ended + pauseAfterStall(svc, last))
	case ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK && last.Release.Build == build:
		return rollout.Waitf("a short pause before the same build is tried again").Until(ended + retryPause)
	}
	return rollout.Wait{}
}

// HostShortage says which hosts make a success impossible, or is empty if there are enough others.
func (t *Train) HostShortage(svc *state.Service) string { return t.hostShortageIn(svc, 0, true) }

// hostShortageIn counts the silent hosts of a stage. With orBlocked it also counts those that can start no program, which only
// other settings could cure.
func (t *Train) hostShortageIn(svc *state.Service, stage int, orBlocked bool) string {
	counted := svc.CountedIn(stage)
	silent, blocked := roaring.AndNot(counted, t.Reports.Present()), roaring.New()
	if orBlocked && !t.Reports.Hosts(svc.Name(), api.Fact_KIND_BLOCKED, "").IsEmpty() {
		blocked = roaring.And(counted, t.Reports.Hosts(svc.Name(), api.Fact_KIND_BLOCKED, ""))
		countable := roaring.And(svc.Countable(), svc.HostsIn(stage))
		// The rule ignore_slow will take some out of the count, once the others have started the build.
		blocked.AndNot(fleet.FirstHosts(blocked, svc.MayIgnoreSlow(countable, fleet.Count(countable)-fleet.Count(counted))))
	}
	stranded := roaring.AndNot(roaring.And(counted, t.Tracker(svc.Name()).StrandedHosts()), silent)
	able, needed := fleet.Count(counted)-fleet.Count(silent)-fleet.Count(blocked)-fleet.Count(stranded), fleet.Count(counted)-fleet.MayBeMissing(fleet.Count(counted))
	if svc.RunsOnce() {
		needed = min(needed, 1)
	}
	if svc.Deleted || able >= needed {
		return ""
	}
	var missing []string
	if !silent.IsEmpty() {
		missing = append(missing, "silent: "+t.ListHosts(silent))
	}
	state := "are reporting"
	if !blocked.IsEmpty() {
		state = "can run a program"
		missing = append(missing, t.describeBlocked(svc, blocked))
	}
	if !stranded.IsEmpty() {
		state = "can switch"
		missing = append(missing, "needed by their shards: "+t.ListHosts(stranded))
	}
	return fmt.Sprintf("a success needs %d of the %d hosts, and only %d %s (%s)", needed, fleet.Count(counted), able, state, strings.Join(missing, "; "))
}

// BlockedCanaries ends a sentence with the canaries that can start no program, or is empty if there are none.
func (t *Train) BlockedCanaries(svc *state.Service) string {
	blocked := roaring.And(svc.Canaries(), t.Reports.Hosts(svc.Name(), api.Fact_KIND_BLOCKED, ""))
	if blocked.IsEmpty() {
		return ""
	}
	return " (" + t.describeBlocked(svc, blocked) + ")"
}

func (t *Train) describeBlocked(svc *state.Service, blocked *roaring.Bitmap) string {
	return fmt.Sprintf("blocked: %s; %s", t.ListHosts(blocked), t.Reports.HostError(svc.Name(), blocked.Minimum()))
}

// whyNotReady says what must happen before the train can take a commit.
func (t *Train) whyNotReady(svc *state.Service, e *judge.Entry, gated bool) rollout.Wait {
	if earlier := cmp.Or(waitForEarlier(svc, e), rollout.WaitForPerson(svc, e.Commit)); earlier.What != "" {
		return earlier
	}
	fault := e.Fault
	switch held := svc.HeldFromBefore(e); {
	case held != nil:
		return t.whyNotReady(svc, held, gated)
	case e.Out || e.Stopped || e.Provisional && !e.Failing() && (t.Canaries.Cleared(svc, e) || !gated && e.Build != ""):
		fault = cmp.Or(svc.FirstInTheWay(e), fault, e)
	case e.Failing() && (fault == nil || e.OnTrial):
		fault = e
	}
	switch {
	case fault.HoldReason() == api.Hold_REASON_ORDER && isOvertaken(svc, fault):
		return rollout.Waitf("new commits, which ship without the held commit %[1]s, or for `fleetwave free %[1]s`", fleet.Short(fault.Id))
	case fault.HoldReason() == api.Hold_REASON_ORDER:
		return rollout.Waitf("`fleetwave free %s`, or a revert of that commit (%s holds it: %s)", fleet.Short(fault.Id), fault.HoldOrder.By, fault.HoldOrder.Reason)
	case fault.HoldReason() == api.Hold_REASON_NEEDS && len(fault.RevertedNeeds) > 0:
		return rollout.Waitf("`fleetwave free %s`, or a revert of that commit (it needs %s, which has been reverted)", fleet.Short(fault.Id), fleet.ShortIDs(fault.RevertedNeeds))
	case fault != nil && svc.RevertPending(fault.Commit) && fault.Revert.Proposal != nil:
		return rollout.Waitf("the revert of commit %s (%s) to be merged: %s", fleet.Short(fault.Id), fault.Subject,
			cmp.Or(fault.Revert.Proposal.Url, "its pull request has yet to be opened"))
	case fault != nil && svc.RevertPending(fault.Commit):
		return rollout.Waitf("a builder to revert commit %s (%s)", fleet.Short(fault.Id), fault.Subject)
	case e.Status == judge.BuildFailed && svc.Incident(api.Incident_KIND_BUILDS) != nil:
		return rollout.Waitf("the end of an incident: %s", fleet.Line(svc.Incident(api.Incident_KIND_BUILDS).Reason, fleet.MaxTroubleBytes))
	case fault != nil && fault.Status != judge.Barred && !fault.Named && svc.IncidentBehind(fault) != nil:
		return rollout.Waitf("the end of an incident: %s", fleet.Line(svc.IncidentBehind(fault).Reason, fleet.MaxTroubleBytes))
	case fault != nil && fault.OnTrial && fault.CulpritBecause == "" && (e.Failing() || e.Out || e.Provisional):
		return rollout.Waitf("the trial of commit %s (%s)%s", fleet.Short(fault.Id), fault.Subject, t.noLiveCanary(svc, fault.OnHosts()))
	case e.Out || e.Stopped:
	case e.AwaitsRevert != "":
		return rollout.Waitf("the revert %[1]s: see `fleetwave where %[1]s`", fleet.Short(e.AwaitsRevert))
	case e.Status == judge.Unbuilt && svc.BuildsElsewhere():
		return rollout.Waitf("CI to publish a build of commit %s, or of a later one", fleet.Short(e.Id))
	case svc.MustPush(e):
		return rollout.Waitf("a builder to push the tree of commit %[1]s under refs/fleetwave/: see `fleetwave logs build %[1]s`", fleet.Short(e.Id))
	case e.Status == judge.Unbuilt || e.Status == judge.Conflicting || len(e.Lacks) > 0 && !e.Failing() && !svc.MayPrefetch(e.Commit):
		return rollout.Waitf("commit %s to be built", fleet.Short(e.Id))
	case gated && svc.MayPrefetch(e.Commit) && ready(svc, e):
		return rollout.Waitf("commit %s to pass the canaries%s", fleet.Short(e.Id), cmp.Or(t.BlockedCanaries(svc), t.noLiveCanary(svc, true)))
	case !ready(svc, e) && (fault == nil || !e.Failing()):
		return rollout.Waitf("the build of commit %s to be in stores of %d regions", fleet.Short(e.Id), branch.ReadyRegions)
	case fault == nil || !e.Failing():
		return rollout.Waitf("commit %[1]s to be free to ship: see `fleetwave where %[1]s`", fleet.Short(e.Id))
	}
	what := fmt.Sprintf("a commit that fixes %s (%s)", fleet.Short(fault.Id), fault.Subject)
	if isOvertaken(svc, fault) {
		what = fmt.Sprintf("new commits, which ship without the held commit %s (%s)", fleet.Short(fault.Id), fault.Subject)
	}
	pending := svc.PendingSettings()
	if refusal, _, _ := strings.Cut(fault.Revert.GetRefusal(), "\n"); refusal != "" {
		what += ", which was not reverted: " + refusal
	} else if pending != nil && pending.WithdrawnWith == "" && fault.CulpritBecause == "" && fault.Status != judge.BuildFailed {
		what += " or, if the new settings that it failed under are at fault, for `fleetwave apply --retry` with better ones"
	} else if others := svc.Untriable(fault); len(others) > 0 {
		what = fmt.Sprintf("a fix for the failure of %s (%s), which may have begun in any of the %d commits from %s to it: "+
			"without canaries or on_culprit: revert, those cannot be tried apart", fleet.Short(fault.Id), fault.Subject, len(others)+1, fleet.Short(others[0]))
	} else if others := fault.Unbuildable(); len(others) > 0 {
		what = fmt.Sprintf("a fix for the failure of %s (%s), which %s", fleet.Short(fault.Id), fault.Subject, MayHaveBegunIn(others))
	} else if fault.Status == judge.Barred && fault.CulpritBecause == "" {
		what += " or, if its build was not at fault, for `fleetwave unbar`"
	}
	return rollout.Wait{What: what, NeedsFix: true}
}

// isOvertaken reports whether later commits ship without an entry.
func isOvertaken(svc *state.Service, e *judge.Entry) bool {
	return e.Out && e.Hold.GetGuard() == api.Hold_GUARD_UNSPECIFIED && fleet.HoldsCommits(svc.Spec.Source)
}

// noLiveCanary ends a sentence about a wait that needs canaries, if there is none to end it.
func (t *Train) noLiveCanary(svc *state.Service, needed bool) string {
	if !needed || len(svc.CanaryGroups) == 0 || t.Canaries.LiveGroups() > 0 || !t.HadTimeForReports() {
		return ""
	}
	return ", and no canary is alive: bring one back, or send a commit ahead with `fleetwave ship --commit`"
}

// MayHaveBegunIn ends a sentence about a commit's failure with the commits before it that do not build.
func MayHaveBegunIn(unbuildable []string) string {
	return fmt.Sprintf("may have begun in any of the %d commits from %s to it: the others do not build, so they cannot be tried",
		len(unbuildable)+1, fleet.Short(unbuildable[0]))
}

// PrefetchNext returns the command that has hosts fetch the next rollout's build during this one, or nil. An early choice
// gives the build time to arrive, and a late one carries more commits, so it chooses as late as still lets the build arrive.
// The build may still be uploading: hosts then fetch it while the stores do.
func (t *Train) PrefetchNext(svc *state.Service) *api.Command {
	r := svc.Running()
	stillFetching := !t.Tracker(svc.Name()).IsFetched() && !track.InLastWave(r)
	if svc.FrozenBecause != "" || stillFetching {
		return nil
	}
	return t.prefetchAfter(svc, r.ToSeq, max(t.Now()+t.leastTimeLeft(r), t.Tracker(svc.Name()).LateBakesEnd(svc), gapEnds(svc)))
}

// prefetchAfter has hosts fetch a commit after the given seq, for a train that will be free at the given time.
func (t *Train) prefetchAfter(svc *state.Service, after uint64, free time.Duration) *api.Command {
	if free > t.Now()+t.headStart(svc) {
		return nil
	}
	age := t.Now() - fleet.Millis(svc.Next.GetAt().GetFleetMs())
	if svc.Next != nil {
		t.trackPrefetch(svc, age)
	}
	if t.Canaries.GateTrain(svc) {
		if planned, ok := t.plan(svc, after, free); ok {
			return t.prefetchPlanned(svc, planned, free)
		}
		return nil
	}
	// A prefetched build is replaced only if it has arrived, and the rollout has taken much longer than expected.
	if svc.Next != nil && (t.inTransit != nil || age < 2*t.headStart(svc)) {
		return nil
	}

	// If a later commit is barred, the next choice depends on how this rollout ends.
	if rejectedAfter(svc, after) {
		return nil
	}
	for _, e := range slices.Backward(svc.Line()) {
		if c := e.Commit; c.Seq > max(after, svc.Next.GetSeq()) && svc.MayPrefetch(c) && t.Builds.BuiltOrUploading(t.Now(), svc, c) {
			return &api.Command{Kind: &api.Command_PrefetchNext{
				PrefetchNext: &api.Pick{Seq: c.Seq, Because: "the newest commit that was built in time to be prefetched"},
			}}
		}
	}
	return nil
}

// trackPrefetch notes whether the build that was prefetched age ago has now reached the hosts and the stores.
func (t *Train) trackPrefetch(svc *state.Service, age time.Duration) {
	next := svc.Next
	holding := t.Reports.Hosts(svc.Name(), api.Fact_KIND_HOLDS, svc.NextBuild().GetId())
	if t.arrivedSeq != next.Seq && fleet.Count(holding) >= track.Needed(svc.Latest()) && svc.Shippable(svc.Commit(next.Seq)) {
		t.arrivedSeq = next.Seq
		t.measureFetch(age)
	}
	t.inTransit = nil
	if t.arrivedSeq != next.Seq {
		t.inTransit = next
	}
}

// rolloutFetched notes that the running rollout's own build has just reached its hosts. If it was still in transit when
// the rollout began, it is timed from when it was prefetched. Otherwise a head start that was too short would get shorter still.
func (t *Train) rolloutFetched(r *api.Rollout) {
	fetchBegan := r.Accepted
	if t.inTransit != nil && t.inTransit.Seq == r.ToSeq {
		fetchBegan = t.inTransit.At
	}
	t.measureFetch(t.Now() - fleet.Millis(fetchBegan.FleetMs))
	t.inTransit = nil
}

// measureFetch adds a measurement to the average. A very short one means that hosts held the build already, and is ignored.
func (t *Train) measureFetch(took time.Duration) {
	if took > 10*rollout.StepEvery {
		t.fetchTakes = (took + cmp.Or(t.fetchTakes, took)) / 2
	}
}

// headStart is how long before the end of a rollout the next build is prefetched. With canaries the choice is known half
// a bake ahead at no cost, which also leaves the hosts time to verify the build.
func (t *Train) headStart(svc *state.Service) time.Duration {
	needed := cmp.Or(t.fetchTakes, firstFetchGuess) * 5 / 4
	if len(svc.CanaryGroups) > 0 {
		return max(needed, fleet.Millis(svc.Spec.Policy.BakeMs)/2)
	}
	return needed
}

// leastTimeLeft is the baking time that a rollout still has to serve.
func (t *Train) leastTimeLeft(r *api.Rollout) time.Duration {
	bake := fleet.Millis(r.Policy.BakeMs)
	left := bake * time.Duration(len(r.Policy.WavesPercent)-len(r.Waves))
	if ends, baking := track.BakedAt(r); baking {
		return left + max(0, ends-t.Now())
	} else if len(r.Waves) > 0 {
		return left + bake
	}
	return left
}

// preferPrefetchedUntil is when the train stops preferring the prefetched build. It waits for one that is late for up to half the
// length of the last rollout. To leave without it would mean fetching another build, and its commits would wait for a
// whole rollout more.
func (t *Train) preferPrefetchedUntil(svc *state.Service) time.Duration {
	until := fleet.Millis(svc.Next.At.FleetMs) + 3*t.headStart(svc)
	if last := svc.Latest(); t.inTransit != nil && last != nil {
		ended := last.Ending.Ended.FleetMs
		return max(until, fleet.Millis(ended+(ended-last.Accepted.FleetMs)/2))
	}
	return until
}
