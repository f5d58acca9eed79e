package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A standing sorts a service's hosts by what their reports show under one goal. It leaves out canaries, which restart without turns.
type standing struct {
	members *roaring.Bitmap
	healthy *roaring.Bitmap // on any release
	onGoal  *roaring.Bitmap // healthy on the release that they are assigned
	onGood  *roaring.Bitmap // healthy on the stable release of their stage, or its fallback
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
	// failing are those of them that only keep failing, and may yet come up.
	failing *roaring.Bitmap
	// asking have asked for a turn, and have not been granted one.
	asking *roaring.Bitmap
	// unstarted are in stages that have had no release yet.
	unstarted *roaring.Bitmap
}

func (r *replicas) standingUnder(svc *state.Service, goal *api.Goal) standing {
	s := standing{
		members: roaring.AndNot(svc.Members(), svc.Canaries()), healthy: r.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_HEALTHY),
		onGoal: roaring.New(), unstarted: roaring.New(), stopped: roaring.New(), behind: roaring.New(),
		readyOn: r.readyByRelease(svc),
		holding: roaring.New(), ended: r.Reports.Hosts(svc.Name(), api.Fact_KIND_BLOCKED, "").Clone(),
		steady: roaring.New(), onGood: roaring.New(), failing: roaring.New(),
	}
	granted := fleet.Hosts(goal.GetAskedTurns().GetGranted())
	s.asking = roaring.AndNot(r.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_ASKS_FOR_TURN), granted)
	for _, share := range fleet.Partition(goal) {
		followers := share.Followers(s.members)
		saying := func(kind api.Fact_Kind, subject string) *roaring.Bitmap {
			return roaring.And(followers, r.Reports.Hosts(svc.Name(), kind, subject))
		}
		if fleet.IsCanaryGroup(share.Group) {
			s.members.AndNot(followers)
			continue
		} else if share.Release == nil {
			running := roaring.FastOr(s.healthy, r.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_SERVES), saying(api.Fact_KIND_STOPPING, ""))
			s.stopped.Or(roaring.AndNot(roaring.And(followers, r.Reports.Present()), running))
			if share.Group != fleet.DrainedGroup {
				s.unstarted.Or(followers)
			}
			continue
		}
		stable, fallback := fleet.Good(goal, share.Assignment)
		s.onGood.Or(roaring.And(followers, r.healthyOn(svc, stable.GetId(), fallback.GetId())))
		s.onGoal.Or(saying(api.Fact_KIND_HEALTHY, share.Release.Id))
		s.holding.Or(saying(api.Fact_KIND_HOLDS, share.Release.Build))
		s.steady.Or(roaring.And(followers, r.healthyOn(svc, share.Leaving...)))
		s.steady.Or(roaring.And(saying(api.Fact_KIND_ASKS_FOR_TURN, fleet.ForAnyRelease), s.healthy))
		rollout := share.Release.Rollout
		if gaveUp := saying(api.Fact_KIND_GAVE_UP, rollout); fleet.HasCandidate(goal, share.Assignment) {
			s.steady.Or(roaring.And(gaveUp, r.healthyOn(svc, share.Fallback.GetId())))
			s.ended.Or(roaring.And(gaveUp, roaring.Or(saying(api.Fact_KIND_FALLBACK_FAILS, rollout), saying(api.Fact_KIND_CANNOT_TELL, rollout))))
		} else { // A host tries a good release again by itself, so its fallback can be relied on only once it has asked for a turn for that.
			s.steady.Or(roaring.FastAnd(gaveUp, s.asking, s.healthy))
			s.ended.Or(gaveUp)
			s.failing.Or(roaring.AndNot(saying(api.Fact_KIND_KEEPS_FAILING, rollout), s.healthy))
			s.behind.Or(roaring.Or(gaveUp, roaring.AndNot(followers, s.holding)))
		}
	}
	s.behind.AndNot(s.onGoal)
	s.steady.Or(s.onGoal)
	if deferral := goal.GetDeferral(); deferral != nil {
		s.steady.Or(roaring.And(fleet.Hosts(deferral.Hosts), roaring.Or(s.onGood, r.healthyOn(svc, deferral.Releases...))))
	}
	s.steady.And(roaring.AndNot(s.members, r.Reports.Hosts(svc.Name(), api.Fact_KIND_STOPPING, "")))
	s.steady.AndNot(granted)
	s.asking.And(s.members)
	s.ended.Or(s.stopped)
	s.failing.AndNot(s.ended)
	s.ended.Or(s.failing)
	s.ended.AndNot(s.steady)
	return s
}

func (r *replicas) readyByRelease(svc *state.Service) map[string]*roaring.Bitmap {
	ready, stopping := map[string]*roaring.Bitmap{}, r.Reports.Hosts(svc.Name(), api.Fact_KIND_STOPPING, "")
	anywhere := func(string) *roaring.Bitmap { return r.Reports.Present() }
	for release := range r.Reports.SubjectsAmong(anywhere, svc.Name(), api.Fact_KIND_HEALTHY) {
		ready[release] = roaring.AndNot(r.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, release), stopping)
	}
	return ready
}

// healthyOn returns the hosts that are healthy on any of some releases.
func (t *Term) healthyOn(svc *state.Service, releases ...string) *roaring.Bitmap {
	hosts := roaring.New()
	for _, release := range releases {
		hosts.Or(t.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, release))
	}
	return hosts
}
