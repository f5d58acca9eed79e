package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// These limit what is kept for each service. Stores keep exactly the builds that the replicated state lists.
const (
	keptRollouts       = 2000
	keptShippedCommits = 2000
	// keptGoodReleases is also one more than the number of successes in a row that an operator can undo.
	keptGoodReleases = 5
	keptWithdrawals  = 16
	// keptNotices is how many webhooks can wait for receivers that are down.
	keptNotices = 1000
	keptBars    = 10_000
	// keptRecalls is the number of recent rollbacks for which the hosts that missed the deadline can be named.
	keptRecalls = 64

	// keptSpareBuilds is how many of the newest builds are kept even if nothing needs them.
	keptSpareBuilds = 10
	// keptQueuedBuilds is how many of the newest unshipped commits keep their builds.
	keptQueuedBuilds = 200
	// keptShippedForCanaries is how many of the newest shipped commits may still be tried on the canaries.
	keptShippedForCanaries = 50
	keptCanaryRuns         = 1000
	// keptUploads limits the builds that are kept because they are still being published: no store has them yet, or
	// their builder has not finished the commit. Each is kept for as long as a rollout could wait for it.
	keptUploads = 100
	// keptBases limits the builds that are kept because each is the latest of its builder, which will send its next build
	// as a delta against it.
	keptBases = 32

	// maxQueuedCommits limits the queue. Further commits stay in git, and are queued once some have shipped.
	maxQueuedCommits = 50_000
)

// forgetOld applies the retention policy. It never takes a commit that has not shipped, or a build that a goal, a
// rollback or an upload needs.
func (s *State) forgetOld(svc *Service) {
	svc.Rollouts = newest(svc.Rollouts, keptRollouts)
	svc.Commits = newest(svc.Commits, len(svc.Queue())+keptShippedCommits)
	if len(svc.Bars) > keptBars {
		delete(svc.bars, barKey{svc.Bars[0].Build, svc.Bars[0].OnlyRelease})
		svc.Bars = svc.Bars[1:]
	}
	if len(svc.Builds) > keptSpareBuilds {
		needed := s.neededBuilds(svc)
		svc.Builds = slices.DeleteFunc(svc.Builds, func(b *api.Build) bool { return !needed[b.Id] })
	}
}

func (s *State) neededBuilds(svc *Service) map[string]bool {
	needed := map[string]bool{
		svc.Running().GetRelease().GetBuild(): true,
		svc.NextBuild().GetId():               true,
	}
	for _, release := range svc.Good {
		needed[release.Build] = true
	}
	queue := svc.Queue()
	for _, c := range queue[max(0, len(queue)-keptQueuedBuilds):] {
		needed[c.Build] = needed[c.Build] || !svc.neverShips(c)
	}
	for _, build := range svc.buildsForCanaries() {
		needed[build] = true
	}
	uploads := 0
	for i, b := range slices.Backward(svc.Builds) {
		young := fleet.Millis(s.data.Now.FleetMs-b.Registered.FleetMs) < fleet.MaxDeadline
		if young && uploads < keptUploads && !needed[b.Id] && (len(b.Stores) == 0 || s.awaitsCommit(svc, b)) {
			needed[b.Id] = true
			uploads++
		}
		if i >= len(svc.Builds)-keptSpareBuilds {
			needed[b.Id] = true
		}
	}
	for _, build := range s.latestOfBuilders(svc) {
		needed[build] = true
	}
	return needed
}

// latestOfBuilders returns the latest ready build of each builder that has made one lately.
func (s *State) latestOfBuilders(svc *Service) map[string]string {
	latest := map[string]string{}
	for _, b := range slices.Backward(svc.Builds) {
		if fleet.Millis(s.data.Now.FleetMs-b.Registered.FleetMs) >= fleet.MaxDeadline || len(latest) == keptBases {
			break
		}
		if b.Ready != nil && latest[b.RegisteredBy] == "" && s.Node(b.RegisteredBy).GetRole() == api.Role_ROLE_BUILDER {
			latest[b.RegisteredBy] = b.Id
		}
	}
	return latest
}

// awaitsCommit reports whether a build's builder has yet to finish. The stores can report the build before it does.
func (s *State) awaitsCommit(svc *Service, b *api.Build) bool {
	if s.Node(b.RegisteredBy).GetRole() != api.Role_ROLE_BUILDER || len(svc.canaryRuns[b.Id]) > 0 {
		return false
	}
	for _, c := range slices.Backward(svc.Commits) {
		if c.Build == b.Id {
			return false
		}
	}
	return true
}
