package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file hands the service's agenda to the groups of canaries, and tells the train which commits they have cleared.

// probeDoubtedEvery is how often a group whose hosts are all doubted runs the stable release, to show that they work again.
const probeDoubtedEvery = 30 * time.Second

// Commits' probes leave one group in groupsPerFreeOne to the trees that can ship.
const groupsPerFreeOne = 24

// A placement is a round that is to start, and its first group.
type placement struct {
	group *canaryGroup
	start *api.StartCanaryRound
}

// plan gives the available groups, best first, the most urgent rounds that they can make.
func (k *Canaries) plan(svc *state.Service, available []*canaryGroup) (placed []placement) {
	if svc.LacksReplace() {
		return nil
	}
	incident, frozen := svc.Incident(api.Incident_KIND_PROGRAMS), k.commitsMustWait(svc)
	if len(available) == 0 || frozen && incident == nil {
		return nil
	}
	if incident != nil {
		if placed = k.probeIncident(svc, incident); placed == nil && k.besideCanaries {
			placed = k.checkOnCanaries(svc, incident)
		}
		if frozen || !k.onlyLaterStageFails() {
			return placed
		}
		available = slices.DeleteFunc(available, func(g *canaryGroup) bool { return g.Borrowed })
	}
	// place starts a run on the first available group that suits it. A nil entry stands for the stable release.
	place := func(e *judge.Entry, suits func(*canaryGroup) bool) {
		start := func(p placement) bool { return e != nil && p.start.Sides[0].Build == cmp.Or(e.Build, e.Storing) }
		if i := slices.IndexFunc(available, suits); i >= 0 && (e != nil || svc.Stable() != nil) && !slices.ContainsFunc(placed, start) {
			placed = append(placed, runOn(svc, available[i], e))
			available = slices.Delete(available, i, i+1)
		}
	}
	runsStable := func(run *api.CanaryRun) bool { return run.Commit == "" }
	if incident == nil && svc.ManyRunsHaveFailed() && !slices.ContainsFunc(svc.CurrentCanaryRuns(), runsStable) {
		place(nil, func(g *canaryGroup) bool { return g.free && k.trustedIn()(g) })
	}
	var uploading []*judge.Entry
	first := svc.Floor()
	searching := slices.ContainsFunc(svc.Line(), func(e *judge.Entry) bool { return e.Suspect() && !e.Fixed })
	for _, job := range svc.Agenda() {
		switch e := job.Entry; {
		case len(available) == 0:
			return placed
		case (job.Urgency == judge.Spare || searching && job.Urgency > judge.Waiting) && 4*len(available) <= len(k.groups):
			// Work that no commit is waiting for leaves a quarter of the groups free for work that comes later.
		case svc.JobAwaits(job) != nil || svc.HotfixLackedByJob(job) != nil:
		case job.IsProbe:
			i, build := slices.IndexFunc(available, k.trustedIn()), e.Probe.GetBuild()
			if i >= 0 && len(available) > max(1, len(k.groups)/groupsPerFreeOne) && e.Probed.Canaries.Running == nil && incident == nil &&
				svc.Build(build).GetReady() != nil && build != cmp.Or(e.Build, e.Storing) {
				p := runOn(svc, available[i], e)
				p.start.Sides[0].Build = build
				placed, available = append(placed, p), slices.Delete(available, i, i+1)
			}
		case job.Round != nil:
			groups, start := k.trialOf(svc, job, available)
			if start != nil {
				placed = append(placed, placement{groups[0], start})
			}
			available = slices.DeleteFunc(available, func(g *canaryGroup) bool { return slices.Contains(groups, g) })
		case e.Canaries.Running != nil || offLimits(svc, e, first) || svc.Build(cmp.Or(e.Build, e.Storing)) == nil:
		case incident != nil && (e.Failing() || !e.Waits):
		case e.Status == judge.Failed && svc.WorthRetrying(e):
			// A canary that is alone first shows that it can run the stable release. So do canaries on which nothing has passed under
			// the next settings, since no trial would ever show that they are broken.
			passedSince := func(run *api.CanaryRun) bool {
				return run.Result == api.CanaryRun_RESULT_PASSED && run.Started.FleetMs >= e.Canaries.Last.Ended.FleetMs
			}
			unproven := (fleet.Count(k.trusted()) == 1 || svc.PendingSettings() != nil) && !slices.ContainsFunc(svc.CanaryRuns, passedSince)
			if unproven && svc.Stable() != nil {
				place(nil, k.trustedIn())
			} else if k.waitedSinceFailure(e, fleet.RetryPause) && ready(svc, e) {
				place(e, k.trustedIn(k.ifTrusted(e.Canaries.FailedIn())...))
			}
		case e.Failing() || k.Cleared(svc, e) || k.judgedEarly(e) || svc.Barred(e.Storing) != nil:
		case ready(svc, e):
			place(e, k.trustedIn(k.regionsFor(e)...))
		case e.Status == judge.Unbuilt && k.Builds.BuiltOrUploading(k.Now(), svc, e.Commit):
			uploading = append(uploading, e)
		}
	}
	for _, e := range uploading { // A group that has nothing better to do can fetch a build while the stores do.
		place(e, func(g *canaryGroup) bool { return g.free && k.trustedIn(k.regionsFor(e)...)(g) })
	}
	place(nil, func(g *canaryGroup) bool {
		return incident == nil && g.free && !g.live.IsEmpty() && g.trusted.IsEmpty() && k.Now() >= fleet.Millis(g.Freed.GetFleetMs())+probeDoubtedEvery
	})
	return placed
}

// commitsMustWait reports whether the service is frozen, or has only just been thawed.
func (k *Canaries) commitsMustWait(svc *state.Service) bool {
	return svc.FrozenBecause != "" || k.Now() < svc.FloorSettles() || svc.UnreadSinceMs != 0
}

func ready(svc *state.Service, e *judge.Entry) bool {
	return svc.Build(cmp.Or(e.Build, e.Storing)).GetReady() != nil
}

// runOn returns the start of a single run on a whole group. A nil entry stands for the stable release.
func runOn(svc *state.Service, g *canaryGroup, e *judge.Entry) placement {
	side := &api.StartCanaryRound_Side{Build: svc.StableIn(int(g.Stage)).GetBuild(), Hosts: g.Hosts}
	if e != nil {
		side.Commit, side.Build = e.Id, cmp.Or(e.Build, e.Storing)
	}
	return placement{g, &api.StartCanaryRound{Sides: []*api.StartCanaryRound_Side{side}}}
}

// offLimits reports whether a commit must stay off the canaries. What an operator rolled back may have a fault that no check
// can see, and a commit that shipped under other settings need not work with these.
func offLimits(svc *state.Service, e *judge.Entry, floor uint64) bool {
	if e.Waits {
		return e.Seq < floor
	}
	return e.Urgency == judge.Spare && (e.Seq < svc.ThawedSeq || e.Shipped.GetFleetMs() <= svc.SettingsChangedAt())
}

// trusted returns the canaries that could judge a build now.
func (k *Canaries) trusted() *roaring.Bitmap {
	hosts := roaring.New()
	for _, g := range k.groups {
		hosts.Or(g.trusted)
	}
	return hosts
}

// trustedIn returns a test for the groups that have a trusted host in one of some regions. With no regions, any will do.
func (k *Canaries) trustedIn(regions ...string) func(*canaryGroup) bool {
	there := func(region string) bool { return slices.Contains(regions, region) }
	return func(g *canaryGroup) bool {
		return !g.trusted.IsEmpty() && (len(regions) == 0 || slices.ContainsFunc(k.State.RegionsOf(g.trusted), there))
	}
}

// ifTrusted returns the regions if they have a canary that could judge a build, or if it is too early to tell. Otherwise it
// returns none, which means any region.
func (k *Canaries) ifTrusted(regions []string) []string {
	if len(regions) == 0 || k.HadTimeForReports() && !slices.ContainsFunc(k.groups, k.trustedIn(regions...)) {
		return nil
	}
	return regions
}

// regionsFor returns the regions in one of which a commit must pass before the train may take it. There are usually none, for anywhere.
func (k *Canaries) regionsFor(e *judge.Entry) []string { return k.ifTrusted(e.Regions()) }

// Cleared reports whether the canaries have passed a commit, or can say nothing about it and may leave it to the waves.
func (k *Canaries) Cleared(svc *state.Service, e *judge.Entry) bool {
	if e == nil || e.Failing() || e.Build == "" {
		return false
	}
	givenUp := e.Canaries.Cancelled >= judge.MaxCancelledRuns && e.Canaries.Running == nil
	return e.Canaries.PassedIn(k.regionsFor(e)...) || givenUp && wavesCanStandIn(svc)
}

// judgedEarly reports whether the canaries are done with a build whose builder is not.
func (k *Canaries) judgedEarly(e *judge.Entry) bool {
	return e.Status == judge.Unbuilt && (len(e.Canaries.Failures) > 0 || e.Canaries.PassedIn(k.regionsFor(e)...))
}

// waitedSinceFailure reports whether a pause has gone by since a failing commit's last run. It grows with the failure's age.
func (k *Canaries) waitedSinceFailure(e *judge.Entry, pause func(age time.Duration) time.Duration) bool {
	first, last := fleet.Millis(e.Canaries.Failures[0].Ended.FleetMs), fleet.Millis(e.Canaries.Last.Ended.FleetMs)
	return k.Now() >= last+pause(last-first)
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// groupsIn returns the groups that could show an incident to be over. If its regions have no host left for that, any group will do.
func (k *Canaries) groupsIn(svc *state.Service, incident *api.Incident) []*canaryGroup {
	live := func(hosts *roaring.Bitmap) []*canaryGroup {
		return slices.DeleteFunc(slices.Clone(k.groups), func(g *canaryGroup) bool { return !g.live.Intersects(hosts) })
	}
	_, borrows := k.hostToBorrow(svc)
	if groups := live(k.HostsInRegions(incident.Regions)); len(groups) > 0 || !k.HadTimeForReports() || borrows {
		return groups
	}
	return live(k.Reports.Present())
}

// probeIncident keeps trying the stable release where the incident showed. The cure may be any of the waiting commits, so each gets
// a try at once, and then they are tried again in turn. If only one group is there, the stable release has every other run.
func (k *Canaries) probeIncident(svc *state.Service, incident *api.Incident) []placement {
	groups := slices.DeleteFunc(k.groupsIn(svc, incident), func(g *canaryGroup) bool { return g.Borrowed && k.besideCanaries })
	if len(groups) > 0 && svc.Spec.Run.Replace == api.Run_REPLACE_STOP_FIRST {
		// A run stops healthy programs, so it takes the groups that have failed already, or else just one.
		failed, spare := roaring.Or(k.State.HostsNamed(incident.FailedOn), k.doubted), groups[0]
		if groups = slices.DeleteFunc(groups, func(g *canaryGroup) bool { return !g.live.Intersects(failed) }); len(groups) == 0 {
			groups = append(groups, spare)
		}
	}
	groups = slices.DeleteFunc(groups, func(g *canaryGroup) bool { return !g.free })
	if len(groups) == 0 {
		return nil
	}
	g := slices.MinFunc(groups, longestFreeFirst)
	pause := fleet.ProbePause(k.Now() - fleet.Millis(incident.Began.FleetMs))
	stableTried, commitTried := k.lastProbe(svc, incident, ""), time.Duration(0)
	var next *judge.Entry
	var nextTried time.Duration
	first := svc.Floor()
	for _, e := range slices.Backward(svc.Line()) {
		if k.commitsMustWait(svc) {
			break // The stable release is what the hosts run already, so to start it again changes nothing.
		}
		if !e.Waits || e.Out || e.Stopped || e.Seq < first || svc.Awaits(e) != nil || g.Stage > 0 || !ready(svc, e) || e.Status < judge.Untried || e.Status == judge.Barred {
			continue
		}
		if svc.HotfixLackedByJob(judge.Job{Entry: e}) != nil {
			continue
		}
		if g.Borrowed && k.State.HostsNamed(e.Canaries.FailedOn()).Intersects(svc.Canaries()) {
			continue // What has failed on canaries may run only there.
		}
		tried := k.lastProbe(svc, incident, e.Build)
		if commitTried = max(commitTried, tried); e.Canaries.Running == nil && (next == nil || tried < nextTried) {
			next, nextTried = e, tried
		}
	}
	stableDue := svc.StableIn(int(g.Stage)) != nil && k.Now() >= max(stableTried, fleet.Millis(incident.Began.FleetMs))+pause
	switch commitDue := next != nil && (nextTried == 0 || k.Now() >= commitTried+pause); {
	case stableDue && (!commitDue || stableTried <= commitTried):
		return []placement{runOn(svc, g, nil)}
	case commitDue:
		return []placement{runOn(svc, g, next)}
	}
	return nil
}

// lastProbe returns when an incident's last run of a commit's build, or else of the stable release, ended. It is zero if there has been
// none, and in the future while there is one.
func (k *Canaries) lastProbe(svc *state.Service, incident *api.Incident, build string) time.Duration {
	matches := func(run *api.CanaryRun) bool {
		return build == "" && run.Commit == "" && (!k.besideCanaries || k.ranOnCanaries(svc, run)) || run.Commit != "" && run.Build == build
	}
	isProbe := func(round *rollout.Round) bool {
		return matches(round.Sides[0].Run) && round.Sides[0].Run.Started.FleetMs >= incident.Began.FleetMs
	}
	if slices.ContainsFunc(k.rounds, isProbe) {
		return k.Now() + time.Hour
	}
	for _, run := range slices.Backward(svc.CanaryRuns) {
		if run.Ended.FleetMs < incident.Began.FleetMs {
			break
		}
		if matches(run) && run.Started.FleetMs >= incident.Began.FleetMs {
			return fleet.Millis(run.Ended.FleetMs)
		}
	}
	return 0
}

// A prospect is a commit that the train could take, and when.
type prospect struct {
	commit *api.Commit
	at     time.Duration // zero if it is cleared already
}

// prospects returns the commits after a given seq that are cleared or likely to be, oldest first.
func (k *Canaries) prospects(svc *state.Service, after uint64) (prospects []prospect) {
	after = max(after, max(1, svc.Floor())-1)
	for _, e := range svc.Line() {
		if e.Seq <= after || !e.MayShip() || svc.Awaits(e) != nil {
			continue
		}
		if at, likely := k.expect(svc, e); likely {
			prospects = append(prospects, prospect{e.Commit, at})
		}
	}
	return prospects
}

// expect returns when the train will be able to take a commit, or false if it is not likely to.
func (k *Canaries) expect(svc *state.Service, e *judge.Entry) (time.Duration, bool) {
	if beingBuilt := e.Status == judge.Unbuilt && !svc.BuildsElsewhere(); !beingBuilt && !svc.MayPrefetch(e.Commit) {
		return 0, false
	}
	var judged time.Duration
	if e.Provisional {
		var known bool
		if judged, known = k.verdictDue(svc, e); !known {
			return 0, false
		}
	}
	if k.Cleared(svc, e) {
		return judged, e.Provisional || svc.Shippable(e.Commit)
	}
	bake, usual := fleet.Millis(svc.Spec.Policy.BakeMs), fleet.Millis(e.Seen.FleetMs)+k.usualDelay
	at := max(usual, k.Now()+bake+rollout.StepEvery)
	if round := k.roundOf(e.Canaries.Running); round != nil {
		if round.IsFailing() {
			return 0, false
		}
		at = max(cmp.Or(round.BakeEnds(0), at), k.Now()+rollout.StepEvery)
	} else if k.Now() > usual && (e.Built != nil || len(e.Without) > 0) {
		return 0, false // It has been passed over for newer commits, or is being built a second time.
	}
	// A commit on top of a fault may be its fix, but that is not likely until it has survived most of its bake.
	return max(at, judged), e.Fault == nil || at <= k.Now()+bake/3
}
