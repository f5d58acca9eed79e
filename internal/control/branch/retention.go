package branch

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const keptWithdrawals = 16

// keptBars is how many bars keep their details. Older ones still hold.
const keptBars = 10_000

// keptSpareBuilds is how many of the newest builds are kept even if nothing needs them.
const keptSpareBuilds = 10

const keptCanaryRuns = 1000

const keptBuildResults = 8

const keptIncidents = 50

// keptUploads limits the builds that are kept because they are still being published: no store has them yet, or
// their builder has not finished the commit. Each is kept for as long as a rollout could wait for it.
const keptUploads = 100

// Builds that were recovered from the stores are kept for a while, since nothing says any more which of them the hosts run.
const keptRecoveredBuilds = 500

const keptRecoveredFor = 7 * 24 * time.Hour

// MaxQueuedCommits limits a queue that may yet ship. Further commits stay in git, and are queued once some have shipped.
const MaxQueuedCommits = 50_000

// forgetOldBuilds never takes a build that a goal, a rollback, a trial or an upload needs.
func (br Editor) forgetOldBuilds() {
	if len(br.Builds) > keptSpareBuilds {
		needed := br.neededBuilds(kept.QueuedBuilds, keptSpareBuilds, br.mayShipByItself)
		br.Builds = slices.DeleteFunc(br.Builds, func(b *api.Build) bool { return !needed[b.Id] })
	}
}

// mayShipByItself reports whether no later build may be able to carry a commit whose build cannot be made again. Under run.once none
// ever does. Under `after`, an earlier service may stop at any commit that it has yet to ship.
func (br *Branch) mayShipByItself(e *judge.Entry) bool {
	return br.mustRunAsPublished(e) || br.BuildsElsewhere() && e.Waits && br.Awaits(e) != nil
}

func (br *Branch) mustRunAsPublished(e *judge.Entry) bool {
	return br.BuildsElsewhere() && e.Waits && br.RunsOnce()
}

// neededBuilds includes those of the irreplaceable entries, those of so many of the newest others, and so many of the newest builds of any kind.
func (br *Branch) neededBuilds(queued, spare int, irreplaceable func(*judge.Entry) bool) map[string]bool {
	needed := map[string]bool{
		br.hosts.Running().GetRelease().GetBuild(): true,
		br.PendingHotfix().GetBuild():              true,
		br.NextBuild().GetId():                     true,
	}
	for _, release := range append(br.hosts.KeptReleases(), br.hosts.ReleasesOffTrack()...) {
		needed[release.Build] = true
	}
	for _, e := range br.interimBases() {
		needed[e.Build] = true
	}
	for _, round := range br.CanaryRounds {
		for _, side := range round.Sides {
			needed[side.Run.Build] = true
		}
	}
	for _, e := range slices.Backward(br.line) {
		for _, round := range judge.OpenRounds(e.Trial) {
			needed[round.Suspect.Build], needed[round.Control.Build] = true, true
		}
		if _, awaited := e.ProbeJob(); awaited {
			needed[e.Probe.GetBuild()] = true
		}
		if e.Build != "" && irreplaceable(e) {
			needed[e.Build] = true
		} else if e.Build != "" || !br.BuildsElsewhere() { // CI may build only some commits.
			queued--
		}
		if queued >= 0 || br.needed[e] {
			for _, build := range br.mayYetRun(e) {
				needed[build] = true
			}
		}
	}
	uploads := 0
	for i, b := range slices.Backward(br.Builds) {
		young := fleet.Millis(br.registry.Now().FleetMs-b.Registered.FleetMs) < fleet.MaxDeadline
		if young && uploads < keptUploads && !needed[b.Id] && (len(b.Stores) == 0 || b.Ready == nil && br.BuildsElsewhere() || br.awaitsCommit(b)) {
			needed[b.Id] = true
			uploads++
		}
		recovered := b.Recovered != nil && br.registry.FleetTime() < fleet.Millis(b.Recovered.FleetMs)+keptRecoveredFor
		if recovered || i >= len(br.Builds)-spare {
			needed[b.Id] = true
		}
	}
	return needed
}

// mayYetRun returns the builds that hosts may be given for an entry's sake. With a team's own CI, its parent's is the control of a trial.
func (br *Branch) mayYetRun(e *judge.Entry) (builds []string) {
	head := e == br.line.Head()
	doomed := e.Failing() && !head && (e.Named || e.Fault != nil && e.Fault.Named)
	toBeTried := len(br.CanaryGroups) > 0 && (e.Status == judge.Untried && e.Urgency != judge.Needless || e.Suspect())
	if e.Waits && !doomed || toBeTried || br.needed[e] || len(br.CanaryGroups) > 0 && head {
		builds = append(builds, e.Build)
	}
	for _, r := range e.Results {
		// A suspect may yet be cleared.
		if e.Provisional || e.Waits && e.Fault != nil && len(r.Without) > 0 {
			builds = append(builds, r.Build)
		}
	}
	if e.Parent != nil && (toBeTried || e.Waits && e.Status == judge.Unbuilt) {
		builds = append(builds, e.Parent.Build)
	}
	return builds
}

// awaitsCommit reports whether a build's builder has yet to finish. The stores can report the build before it does.
func (br *Branch) awaitsCommit(b *api.Build) bool {
	if br.registry.Node(b.RegisteredBy).GetRole() != api.Role_ROLE_BUILDER && !br.BuildsElsewhere() || len(br.runsOf[b.Id]) > 0 {
		return false
	}
	for _, c := range slices.Backward(br.Commits) {
		if c.Probe.GetBuild() == b.Id || slices.ContainsFunc(c.Results, func(r *api.BuildResult) bool { return r.Build == b.Id }) {
			return false
		}
	}
	return true
}
