package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// canaryPatience is how long a run may go without fetching a byte or gaining a healthy host, beyond two bakes and the
// program's start timeout.
const canaryPatience = time.Minute

// provesStart is how long a program must have been healthy to count as having started.
const provesStart = 2 * time.Second

// A canaryRun is what the leader has observed of one run, and decides how it ends. Relays' reports say when to ask, but a
// pass or a failure rests only on the hosts' own proofs.
type canaryRun struct {
	*canaries
	group   *canaryGroup
	release *api.Release

	// These sets describe the present moment. Each call of observe replaces them.
	healthy *roaring.Bitmap
	// doubted are the hosts whose failures say nothing about the build: they are flaky, or the stable build fails there too.
	doubted *roaring.Bitmap

	// These accumulate.
	started      *roaring.Bitmap
	evidence     evidence
	healthySince map[uint32]time.Duration // when each host was first seen healthy
	// The hosts' proofs: of a whole bake and of a healthy start, and of any failure and of one at the start.
	health, start, failure, failureAtStart *proofs
	traffic                                trafficJudge
	worseTraffic                           *proofs
	// output is the first error that a failed host reported, with the host's name.
	output string

	fetchedBytes int64
	progressedAt time.Duration
	timedOut     bool
}

func newCanaryRun(k *canaries, g *api.CanaryGroup) *canaryRun {
	return &canaryRun{
		canaries: k, release: g.Release, started: roaring.New(), evidence: newEvidence(),
		healthySince: map[uint32]time.Duration{}, progressedAt: k.now(),
	}
}

func (r *canaryRun) observe(svc *state.Service, g *canaryGroup, doubted *roaring.Bitmap) {
	r.group, r.doubted = g, doubted
	reported := func(kind api.Fact_Kind, subject string) *roaring.Bitmap {
		return roaring.And(g.hosts, r.reports.hosts(svc.Name(), kind, subject))
	}
	if fetched := r.reports.flow(svc.Name(), r.release.Build, "").DoneBytes; fetched > r.fetchedBytes {
		r.fetchedBytes, r.progressedAt = fetched, r.now()
	}
	if g.Run.Opened == nil {
		return
	}
	if bake := svc.Spec.Policy.BakeMs; r.health == nil || r.health.challenge.HealthyForMs != bake {
		r.health = r.newProofs(&api.Challenge{Service: svc.Name(), Release: r.release.Id, HealthyForMs: bake})
		r.failure = r.newProofs(&api.Challenge{Service: svc.Name(), Release: r.release.Id, FailedIn: g.Run.Id})
		r.start = r.newProofs(&api.Challenge{Service: svc.Name(), Release: r.release.Id, HealthyForMs: provesStart.Milliseconds()})
		r.failureAtStart = r.newProofs(&api.Challenge{Service: svc.Name(), Release: r.release.Id, FailedIn: g.Run.Id, AtStart: true})
	}
	r.traffic.observe(r.term, svc.Spec.Policy.Traffic, g.Run.Id)

	r.healthy = reported(api.Fact_KIND_HEALTHY, r.release.Id)
	for host := range roaring.Values(r.healthy) {
		if _, seen := r.healthySince[host]; seen {
			continue
		}
		r.healthySince[host], r.progressedAt = r.now(), r.now()
		if opened := fleet.Millis(g.Run.Opened.FleetMs); opened < r.began {
			r.healthySince[host] = opened // A new leader has missed the true time. The host's proof will tell.
		}
	}

	e := r.evidence
	r.started.Or(reported(api.Fact_KIND_STARTED, g.Run.Id))
	e.failed.Or(reported(api.Fact_KIND_FAILED, g.Run.Id))
	if e.failed.IsEmpty() {
		return
	}
	for _, release := range []string{r.release.Id, svc.Stable().GetId(), g.PassedRelease} {
		e.recovered.Or(roaring.And(e.failed, reported(api.Fact_KIND_HEALTHY, release)))
	}
	if svc.Stable() == nil {
		e.recovered.Or(e.failed)
	}
	for host := range roaring.Values(roaring.AndNot(e.failed, doubted)) {
		if message := r.reports.hostError(svc.Name(), host); message != "" && r.output == "" {
			r.output = r.state.Host(host).Name + ": " + message
		}
	}
}

// decide returns the command that opens or ends the run, or nil.
func (r *canaryRun) decide(svc *state.Service) *api.Command {
	run := r.group.Run
	if why := r.whyCancel(svc); why != "" {
		return r.end(api.CanaryRun_RESULT_CANCELLED, why)
	}
	if run.Opened == nil {
		if svc.Build(run.Build).GetReady() == nil {
			return nil
		}
		return &api.Command{Kind: &api.Command_OpenCanaryRun{OpenCanaryRun: run.Id}}
	}

	// One failure could be an accident, so a verdict takes two hosts. One of them may be from an earlier run.
	earlier := r.hostsNamed(svc.CanaryResults(run.Build).FailedOn())
	tooMany := func(failed *roaring.Bitmap) bool {
		return !failed.IsEmpty() && count(roaring.Or(failed, earlier)) > max(1, count(r.group.hosts)/flakyOneIn)
	}
	suspicious := roaring.AndNot(r.evidence.failed, r.doubted)
	r.failure.want(suspicious)
	r.failureAtStart.want(roaring.AndNot(suspicious, r.failure.proven))
	switch witnesses := r.witnesses(); {
	case tooMany(witnesses):
		atStart := count(roaring.And(witnesses, r.failureAtStart.proven)) > 1
		witnesses.Or(earlier)
		cmd := r.end(api.CanaryRun_RESULT_FAILED, fmt.Sprintf("the build failed on the canaries %s (%s)",
			strings.Join(r.someNames(witnesses), ", "), cmp.Or(r.output, "they gave no reason")))
		cmd.GetEndCanaryRun().FailedAtStart = atStart
		return cmd
	case tooMany(suspicious):
		return nil
	}
	if r.traffic.whyBad() != "" {
		return r.endForTraffic(svc)
	}
	return cmp.Or(r.decideAfterBake(svc), r.recordStart(svc))
}

// recordStart returns the command which records that the program starts, if the next commit's does not and so can be blamed at once.
func (r *canaryRun) recordStart(svc *state.Service) *api.Command {
	run := r.group.Run
	childFailed := func(c *api.Commit) bool { return c.Canary.GetFailedAtStart() && svc.Parent(c).GetBuild() == run.Build }
	if len(run.StartedIn) > 0 || !r.evidence.failed.IsEmpty() || !slices.ContainsFunc(r.suspects, childFailed) {
		return nil
	}
	r.start.want(r.healthyFor(provesStart))
	if r.start.proven.IsEmpty() || !r.needNotWaitBeyond(svc, r.start.proven) {
		return nil
	}
	return &api.Command{Kind: &api.Command_CanariesStarted{
		CanariesStarted: &api.CanariesStarted{Run: run.Id, Hosts: fleet.EncodeHosts(r.start.proven)},
	}}
}

// healthyFor returns the hosts that have never failed, and that the relays say have been healthy for so long.
func (r *canaryRun) healthyFor(d time.Duration) *roaring.Bitmap {
	hosts := roaring.New()
	for host := range roaring.Values(roaring.AndNot(r.healthy, r.evidence.failed)) {
		if r.now() >= r.healthySince[host]+d {
			hosts.Add(host)
		}
	}
	return hosts
}

// witnesses returns the hosts that have proved a failure, and have since shown that they can run a program.
func (r *canaryRun) witnesses() *roaring.Bitmap {
	if r.failure == nil {
		return roaring.New()
	}
	return roaring.AndNot(roaring.And(r.evidence.recovered, r.failure.proven), r.doubted)
}

// decideAfterBake ends a run in which too few hosts have failed for a verdict, once the others have had their bake.
func (r *canaryRun) decideAfterBake(svc *state.Service) *api.Command {
	baked := r.healthyFor(fleet.Millis(svc.Spec.Policy.BakeMs))
	if !r.needNotWaitBeyond(svc, baked) {
		return nil
	}
	if _, waits := r.traffic.waits(r.term, r.bakeEnds(svc), svc.Spec.Policy); waits {
		return nil
	}
	r.health.want(baked)
	proven := roaring.And(baked, r.health.proven)
	if !r.needNotWaitBeyond(svc, proven) {
		return nil
	}

	witnesses := r.witnesses()
	unconfirmed := roaring.AndNot(r.evidence.failed, roaring.Or(witnesses, r.doubted))
	if unconfirmed.Intersects(r.group.live) && r.now() < r.progressedAt+r.stragglerPatience(svc, true) {
		return nil
	}
	if proven.IsEmpty() && r.evidence.failed.IsEmpty() {
		return nil
	}
	if proven.IsEmpty() || r.needsSecondHost(witnesses, proven) {
		return r.end(api.CanaryRun_RESULT_CANCELLED, "the build failed on too few hosts to tell whether it or the host is at fault, "+
			"and this group has no other host to try it on there ("+cmp.Or(r.output, "the host gave no reason")+")")
	}
	if silent := roaring.AndNot(r.started, r.reports.Present()); count(silent) >= count(proven) {
		return r.end(api.CanaryRun_RESULT_CANCELLED, "canaries fell silent after they started the build: "+
			strings.Join(r.someNames(silent), ", "))
	}
	cmd := r.end(api.CanaryRun_RESULT_PASSED, fmt.Sprintf("%d of %d canaries proved healthy through the bake",
		count(proven), count(r.group.hosts)))
	if verdict := r.traffic.describe(); verdict != "" {
		cmd.GetEndCanaryRun().Reason += ", and its traffic was " + verdict
	}
	cmd.GetEndCanaryRun().HealthyHosts = fleet.EncodeHosts(proven)
	return cmd
}

// needNotWaitBeyond reports whether the run can end on the word of these hosts. It can do without a tenth of the group at once, if
// that loses no region, and without half after a while.
func (r *canaryRun) needNotWaitBeyond(svc *state.Service, done *roaring.Bitmap) bool {
	pending := roaring.AndNot(r.group.live, roaring.Or(done, r.evidence.failed))
	if pending.IsEmpty() {
		return r.hadTimeForReports() || r.group.live.Equals(r.group.hosts)
	}
	if count(pending) <= count(r.group.hosts)/10 && len(r.state.RegionsOf(roaring.Or(done, pending))) == len(r.state.RegionsOf(done)) {
		return true
	}
	return count(pending) <= count(done) && r.now() >= r.progressedAt+r.stragglerPatience(svc, pending.Intersects(r.started))
}

// stragglerPatience is how long after the run's last progress it waits for some more hosts. Those that have started the
// build get its start timeout too, since their failure may be yet to come.
func (r *canaryRun) stragglerPatience(svc *state.Service, started bool) time.Duration {
	patience := fleet.Millis(svc.Spec.Policy.BakeMs) + stragglerPatience
	if started {
		patience += fleet.Millis(r.release.GetRun().GetHealth().GetStartTimeoutMs())
	}
	return patience
}

// needsSecondHost reports whether the build has failed in a region where no host of this group has passed, and another group
// could try it there. A fault can be confined to one region.
func (r *canaryRun) needsSecondHost(witnesses, proven *roaring.Bitmap) bool {
	for _, region := range r.state.RegionsOf(witnesses) {
		if !slices.Contains(r.state.RegionsOf(proven), region) && r.possible(wantedRun{region: region, failedOn: r.someNames(r.group.hosts)}) {
			return true
		}
	}
	return false
}

// whyCancel returns why the run can no longer show anything, or is empty.
func (r *canaryRun) whyCancel(svc *state.Service) string {
	run := r.group.Run
	limit := canaryPatience + fleet.Millis(svc.Spec.Policy.BakeMs) + r.stragglerPatience(svc, true)
	switch c := svc.CommitByID(run.Commit); {
	case c == nil || state.Skipped(c) || cmp.Or(c.Build, c.Storing) != run.Build:
		return "its commit has left the branch, or is being built again"
	case run.Opened == nil && fleet.Millis(run.Started.FleetMs) > r.began && !r.builds.BuiltOrUploading(r.now(), svc, c):
		return "its builder has stopped uploading it"
	case r.group.live.IsEmpty() && r.hadTimeForReports():
		return "no host of its group is reporting and able to run the stable build"
	case r.now() > r.progressedAt+limit:
		r.timedOut = run.Opened != nil
		return fmt.Sprintf("no result and no progress for %v", limit)
	}
	return ""
}

func (r *canaryRun) end(result api.CanaryRun_Result, reason string) *api.Command {
	return &api.Command{Decided: r.stamp, Kind: &api.Command_EndCanaryRun{EndCanaryRun: &api.EndCanaryRun{
		Run: r.release.Rollout, Result: result, Reason: reason, FailedHosts: fleet.EncodeHosts(r.witnesses()),
	}}}
}

// bakeEnds returns when the run should pass, or zero if most of its hosts are not healthy yet.
func (r *canaryRun) bakeEnds(svc *state.Service) (at time.Duration) {
	if 2*len(r.healthySince) <= count(r.group.live) {
		return 0
	}
	for _, since := range r.healthySince {
		at = max(at, since+fleet.Millis(svc.Spec.Policy.BakeMs))
	}
	return at
}

// allProofs has failureAtStart before failure, so that its answers are in when the verdict is reached.
func (r *canaryRun) allProofs() []*proofs {
	return []*proofs{r.health, r.start, r.failureAtStart, r.failure, r.worseTraffic}
}
