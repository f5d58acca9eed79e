package branch

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

const keptShippedCommits = 2000

const keptWithdrawals = 16

// keptBars is how many bars keep their details. Older ones still hold.
const keptBars = 10_000

// keptSpareBuilds is how many of the newest builds are kept even if nothing needs them.
const keptSpareBuilds = 10

// keptQueuedBuilds is how many of the newest unshipped commits keep their builds.
const keptQueuedBuilds = 200

// ShippedInLine is how many of the newest shipped commits may still be built and tried.
const ShippedInLine = 50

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

// ForgetOldCommits keeps so many shipped commits, and every commit that is still on its way to some stage.
func (br Editor) ForgetOldCommits(keepShipped int) {
	keep := max(len(br.Queue())+keepShipped, br.commitsOnTheirWay())
	if i := slices.IndexFunc(br.Commits, br.overtaken); i >= 0 {
		keep = max(keep, len(br.Commits)-i+1) // To leave a commit out takes the one before it.
	}
	br.Commits = lists.Newest(br.Commits, keep)
}

// commitsOnTheirWay counts the commits from the last stage's on, if a release is waiting at a gate. The gates must know if one of
// them is reverted.
func (br *Branch) commitsOnTheirWay() int {
	if !slices.ContainsFunc(br.Stages, func(stage *api.StageRecord) bool { return len(stage.Waiting) > 0 }) {
		return 0
	}
	oldest := br.CommitByID(br.hosts.StableIn(len(br.Stages) - 1).GetCommit()).GetSeq()
	return int(min(lists.At(br.Commits, len(br.Commits)-1).GetSeq()+1-oldest, MaxQueuedCommits))
}

// forgetOldBuilds never takes a build that a goal, a rollback, a trial or an upload needs.
func (br Editor) forgetOldBuilds() {
	if len(br.Builds) > keptSpareBuilds {
		needed := br.neededBuilds(keptQueuedBuilds, keptSpareBuilds)
		br.Builds = slices.DeleteFunc(br.Builds, func(b *api.Build) bool { return !needed[b.Id] })
	}
}

// neededBuilds includes those of so many of the newest waiting commits, and so many of the newest builds of any kind.
func (br *Branch) neededBuilds(queued, spare int) map[string]bool {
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
	for i, e := range br.line {
		for _, round := range judge.OpenRounds(e.Trial) {
			needed[round.Suspect.Build], needed[round.Control.Build] = true, true
		}
		if _, awaited := e.ProbeJob(); awaited {
			needed[e.Probe.GetBuild()] = true
		}
		if i >= len(br.line)-queued || br.needed[e] {
			for _, build := range br.mayYetRun(e) {
				needed[build] = true
			}
		}
	}
	uploads := 0
	for i, b := range slices.Backward(br.Builds) {
		young := fleet.Millis(br.registry.Now().FleetMs-b.Registered.FleetMs) < fleet.MaxDeadline
		if young && uploads < keptUploads && !needed[b.Id] && (len(b.Stores) == 0 || br.awaitsCommit(b)) {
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
