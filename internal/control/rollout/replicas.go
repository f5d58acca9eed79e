package rollout

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Each turn changes the goal, which voids the permits that are in flight. So turns are handed out in batches, and less often
// in a large fleet.
const (
	turnGap        = 200 * time.Millisecond
	turnGapPerHost = 25 * time.Microsecond
	looksPerGap    = 4
	// silentTurn is how long a replica that falls silent in its turn keeps its place. By then a build that kills machines has had its verdict.
	silentTurn = deadlySilence + fleet.ReportLife
)

// replicas follows which of a service's hosts can be relied on to stay up, and which are in the middle of a turn. It works that out from
// the goal and the reports, so a new leader needs nothing from the last. It looks only now and then, and only at a service that has turns.
// See journal/shards.md.
type replicas struct {
	*term
	standing
	// switching are the hosts that a turn has taken down, or is about to. unconfirmed are all those that may have a turn left to use.
	switching   stopwatch
	unconfirmed *roaring.Bitmap
	// rejoining have been ready for less than fleet.RejoinTime, so a balancer may have yet to send them clients.
	rejoining stopwatch
	witnesses witnesses
	// reliable are the steady hosts that have not failed to prove it. Only they count towards what a shard must keep.
	reliable *roaring.Bitmap

	// looks counts the looks. The last was at this goal and this version of the service. The goal is nil while there are no turns.
	looks    uint64
	goal     *api.Goal
	changed  uint64
	nextLook time.Duration
	// quietUntil is when the hosts whose turns were last taken back can no longer use them, and have said whether they did.
	quietUntil time.Duration
}

// A standing sorts a service's hosts by what their reports show under one goal. It leaves out canaries, which restart without turns.
type standing struct {
	members *roaring.Bitmap
	healthy *roaring.Bitmap // on any release
	onGoal  *roaring.Bitmap // healthy on the release that they are assigned
	steady  *roaring.Bitmap // healthy, and with no right to stop their programs
	holding *roaring.Bitmap // have the build that they are assigned
	// readyOn has the healthy hosts by release, less those that have told balancers that they are about to stop.
	readyOn map[string]*roaring.Bitmap
	// behind are assigned a good release, which they lack or have given up on. They will try it by themselves unless they are deferred.
	behind *roaring.Bitmap
	// ended are not steady, and a turn would get them no further: they have been drained, or cannot run their release.
	ended *roaring.Bitmap
	// stopped are those of them that are to run nothing, and say that they do not.
	stopped *roaring.Bitmap
	// unstarted are in stages that have had no release yet.
	unstarted *roaring.Bitmap
}

// perLook keeps a decision until the next look. A command may have to be repeated at every step, while its permits run out.
type perLook[T any] struct {
	look  uint64
	value T
}

func (cached *perLook[T]) get(r *replicas, decide func() T) T {
	if cached.look != r.looks {
		cached.look, cached.value = r.looks, decide()
	}
	return cached.value
}

// turnPolicy returns the policy whose bounds are in force.
func turnPolicy(svc *state.Service) *api.Policy {
	if running := svc.Running().GetPolicy(); fleet.BoundsSwitching(running) {
		return running
	}
	return svc.Spec.Policy
}

func (r *replicas) hasTurns(svc *state.Service) bool {
	onRecord := svc.Turns != nil || svc.DeferredHosts != nil || svc.DrainedHosts != nil
	return onRecord || fleet.BoundsSwitching(turnPolicy(svc)) || !r.state.ToDrain(svc).IsEmpty()
}

func (r *replicas) gap() time.Duration {
	return turnGap + turnGapPerHost*time.Duration(count(r.members))
}

// tooSoon reports whether hosts may still be acting on the last turns, or the leader is too new to know which hosts are down.
func (r *replicas) tooSoon(svc *state.Service) bool {
	permits := &r.service(svc.Name()).permits
	justChanged := permits.published != svc.Goal || r.now() < permits.publishedAt+r.gap()
	return justChanged || !r.hadTimeForReports() || r.now() < r.quietUntil
}

// look must see each goal before the hosts do.
func (r *replicas) look(svc *state.Service) {
	if !r.hasTurns(svc) {
		r.goal = nil
		return
	}
	if r.goal != nil && (len(r.witnesses.calls) > 0 || !r.witnesses.unproven.IsEmpty()) {
		r.wakeAt(svc.Name(), r.now()+r.gap()/looksPerGap)
	}
	if r.goal == svc.Goal && r.changed == svc.ChangedIndex && r.now() < r.nextLook {
		return
	}
	now, present := r.standingUnder(svc, svc.Goal), r.reports.Present()
	var switching *roaring.Bitmap
	switch {
	case r.goal == nil:
		switching, r.unconfirmed = state.Hosts(svc.Turns.GetAdmitted()), now.members.Clone()
		r.standing, r.rejoining = now, stopwatch{hosts: roaring.New()}
		r.witnesses = newWitnesses()
	case r.goal != svc.Goal:
		switching = roaring.Or(r.switching.hosts, r.standingUnder(svc, r.goal).steady)
		r.unconfirmed.Or(roaring.Or(r.steady, switching))
	default:
		switching = r.switching.hosts.Clone()
	}
	if r.goal == nil || !r.hadTimeForReports() { // An earlier leader may have given any host a turn.
		switching.Or(roaring.Or(roaring.And(r.state.Drained(svc), present), roaring.And(r.state.Counted(svc), now.holding)))
	}
	now.steady.AndNot(r.noteRejoining(svc, now))
	r.witnesses.review(r.now()-proofLife(count(now.members)), now.steady)
	r.reliable = roaring.AndNot(now.steady, r.witnesses.unproven)
	r.unconfirmed.AndNot(now.steady)
	switching.And(roaring.AndNot(now.members, roaring.Or(now.steady, now.ended)))
	r.switching.update(r.now(), switching)
	r.switching.update(r.now(), roaring.AndNot(switching, r.lapsedTurns(svc)))

	r.standing, r.goal, r.changed = now, svc.Goal, svc.ChangedIndex
	r.looks, r.nextLook = r.looks+1, r.now()+r.gap()/looksPerGap
}

// noteRejoining goes by release, since a quick switch may show in no report.
func (r *replicas) noteRejoining(svc *state.Service, now standing) *roaring.Bitmap {
	takes := fleet.RejoinTime(svc.Spec.Run)
	if takes == 0 {
		return roaring.New()
	}
	ready, stayed := roaring.New(), roaring.New()
	for release, hosts := range now.readyOn {
		ready.Or(hosts)
		if before := r.readyOn[release]; before != nil {
			stayed.Or(roaring.And(hosts, before))
		}
	}
	still := roaring.AndNot(roaring.And(r.rejoining.hosts, stayed), r.rejoining.joinedBetween(stayed, 0, r.now()-takes))
	r.rejoining.update(r.now(), still)
	r.rejoining.update(r.now(), roaring.Or(still, roaring.AndNot(ready, stayed)))
	return r.rejoining.hosts
}

// lapsedTurns returns the switching hosts that have taken so long that they count as dead, and no longer hold up their shards.
func (r *replicas) lapsedTurns(svc *state.Service) *roaring.Bitmap {
	const starts = 5 // The build's tries, its fallback and a second look.
	run := svc.Spec.Run
	longest := stallPatience + fleet.Millis(run.GetAdvertise().GetLeadMs()+run.GetDrainMs()+starts*run.GetHealth().GetStartTimeoutMs())
	lapsed := r.presence.silent.joinedBetween(r.switching.hosts, 0, r.now()-silentTurn)
	if r.now() >= r.switching.started+longest {
		saving := r.reports.hosts(svc.Name(), api.Fact_KIND_AWAITS_EXIT, "")
		lapsed.Or(r.switching.joinedBetween(roaring.AndNot(r.switching.hosts, saving), 0, r.now()-longest))
	}
	return lapsed
}

func (r *replicas) standingUnder(svc *state.Service, goal *api.Goal) standing {
	s := standing{
		members: roaring.AndNot(r.state.Members(svc), r.state.Canaries(svc)), healthy: r.reports.hostsWithAny(svc.Name(), api.Fact_KIND_HEALTHY),
		onGoal: roaring.New(), unstarted: roaring.New(), stopped: roaring.New(), behind: roaring.New(),
		readyOn: r.readyByRelease(svc),
		holding: roaring.New(), ended: r.reports.hosts(svc.Name(), api.Fact_KIND_BLOCKED, "").Clone(),
		steady: roaring.And(state.Hosts(goal.GetDeferral().GetHosts()), r.healthyOn(svc, goal.GetDeferral().GetReleases()...)),
	}
	for _, share := range fleet.Partition(goal) {
		followers := share.Followers(s.members)
		saying := func(kind api.Fact_Kind, subject string) *roaring.Bitmap {
			return roaring.And(followers, r.reports.hosts(svc.Name(), kind, subject))
		}
		if fleet.IsCanaryGroup(share.Group) {
			s.members.AndNot(followers)
			continue
		} else if share.Release == nil {
			running := roaring.FastOr(s.healthy, r.reports.hostsWithAny(svc.Name(), api.Fact_KIND_SERVES), saying(api.Fact_KIND_STOPPING, ""))
			s.stopped.Or(roaring.AndNot(roaring.And(followers, r.reports.Present()), running))
			if share.Group != fleet.DrainedGroup {
				s.unstarted.Or(followers)
			}
			continue
		}
		s.onGoal.Or(saying(api.Fact_KIND_HEALTHY, share.Release.Id))
		s.holding.Or(saying(api.Fact_KIND_HOLDS, share.Release.Build))
		s.steady.Or(roaring.And(followers, r.healthyOn(svc, share.Leaving...)))
		rollout := share.Release.Rollout
		if gaveUp := saying(api.Fact_KIND_GAVE_UP, rollout); fleet.HasCandidate(goal, share.Assignment) {
			s.steady.Or(roaring.And(gaveUp, r.healthyOn(svc, share.Fallback.GetId())))
			s.ended.Or(roaring.And(gaveUp, roaring.Or(saying(api.Fact_KIND_FALLBACK_FAILS, rollout), saying(api.Fact_KIND_CANNOT_TELL, rollout))))
		} else { // A host tries a good release again by itself, so its fallback cannot be relied on.
			s.ended.Or(roaring.Or(gaveUp, roaring.AndNot(saying(api.Fact_KIND_KEEPS_FAILING, rollout), s.healthy)))
			s.behind.Or(roaring.Or(gaveUp, roaring.AndNot(followers, s.holding)))
		}
	}
	s.behind.AndNot(s.onGoal)
	s.steady.Or(s.onGoal)
	s.steady.And(roaring.AndNot(s.members, r.reports.hosts(svc.Name(), api.Fact_KIND_STOPPING, "")))
	s.ended.Or(s.stopped)
	s.ended.AndNot(s.steady)
	return s
}

func (r *replicas) readyByRelease(svc *state.Service) map[string]*roaring.Bitmap {
	ready, stopping := map[string]*roaring.Bitmap{}, r.reports.hosts(svc.Name(), api.Fact_KIND_STOPPING, "")
	anywhere := func(string) *roaring.Bitmap { return r.reports.Present() }
	for release := range r.reports.subjectsAmong(anywhere, svc.Name(), api.Fact_KIND_HEALTHY) {
		ready[release] = roaring.AndNot(r.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, release), stopping)
	}
	return ready
}

// hasStopped reports whether a drained host was seen to run nothing at the last look.
func (r *replicas) hasStopped(host uint32) bool { return r.goal != nil && r.stopped.Contains(host) }

// healthyOn returns the hosts that are healthy on any of some releases.
func (t *term) healthyOn(svc *state.Service, releases ...string) *roaring.Bitmap {
	hosts := roaring.New()
	for _, release := range releases {
		hosts.Or(t.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, release))
	}
	return hosts
}

// boundsBack returns the bounds of a rollback, with so many replicas kept at most. A host that starts the stable release beside its
// program goes on serving, and so is not kept on a bad build for its shard's sake.
func boundsBack(svc *state.Service, mostKept int) []fleet.LabelBound {
	stopsFirst := func(r *api.Release) bool { return r.GetRun().GetReplace() == api.Run_REPLACE_STOP_FIRST }
	leftByStop := func(recall *api.Recall) bool {
		return slices.Contains(svc.Turns.GetLeaving(), recall.Release) && stopsFirst(svc.Rollout(recall.Rollout).GetRelease())
	}
	releases := fleet.Releases(svc.Goal)
	for _, pin := range svc.Pins {
		releases = append(releases, pin.Release, pin.Former)
	}
	if !slices.ContainsFunc(releases, stopsFirst) && !slices.ContainsFunc(svc.Recalls, leftByStop) {
		mostKept = 0
	}
	bounds := fleet.LabelBounds(svc.Spec.Policy)
	for i := range bounds {
		bounds[i].Keep = min(bounds[i].Keep, mostKept)
	}
	return bounds
}
