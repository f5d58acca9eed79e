package state

import (
	"bytes"
	"slices"
	"sort"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Barred returns the bar that forbids running a build, or nil.
func (svc *Service) Barred(build string) *api.Bar {
	if bar := svc.bars[build]; bar != nil || len(svc.OldBars) == 0 {
		return bar
	}
	if _, found := svc.findOldBar(build); !found {
		return nil
	}
	// The cause is forgotten too. An operator's bar is the one that nothing tries again by itself.
	return &api.Bar{Build: build, Cause: api.Cause_CAUSE_OPERATOR, Reason: "barred long ago or before a restore, for a reason that is no longer kept", Made: &api.Stamp{}}
}

const oldBarBytes = fleet.BarDigestBytes

func oldBarOf(build string) []byte { return fleet.BarDigest(build) }

// findOldBar returns the offset in OldBars at which a build is, or would be.
func (svc *Service) findOldBar(build string) (offset int, found bool) {
	return svc.findOldDigest(oldBarOf(build))
}

func (svc *Service) findOldDigest(wanted []byte) (offset int, found bool) {
	i, found := sort.Find(len(svc.OldBars)/oldBarBytes, func(i int) int { return bytes.Compare(wanted, svc.OldBars[i*oldBarBytes:][:oldBarBytes]) })
	return i * oldBarBytes, found
}

// condenseOldBars forgets the details of all but the newest bars. A bar is final, so the build itself is never forgotten.
func (svc *Service) condenseOldBars(keep int) {
	for ; len(svc.Bars) > keep; svc.Bars = svc.Bars[1:] {
		build := svc.Bars[0].Build
		delete(svc.bars, build)
		offset, _ := svc.findOldBar(build)
		svc.OldBars = slices.Insert(svc.OldBars, offset, oldBarOf(build)...)
	}
}

// barOn returns the bar that keeps a commit's build from shipping, or nil. A build that a later stage runs cannot be barred, as when a
// revert has brought it back. A verdict on that commit's rollout then stands in for a bar, against that commit alone.
func (svc *Service) barOn(c *api.Commit, build string) *api.Bar {
	// A build that has been barred is no longer among the good ones, even if its bar was lifted.
	if bar := svc.Barred(build); bar != nil || slices.IndexFunc(svc.Good(), func(r *api.Release) bool { return r.Build == build }) < 1 {
		return bar
	}
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.ToSeq == c.Seq && r.Release.Build == build && r.StageIndex == 0 {
			if r.Ending.GetCause() != api.Cause_CAUSE_VERDICT || r.Previous.GetBuild() == build {
				break
			}
			return &api.Bar{Build: build, Cause: r.Ending.Cause, Reason: r.Ending.Reason, Settings: settingsDigest(r.Release.Run), Made: r.Ending.Ended}
		}
	}
	return nil
}

// bar forbids running a release's build again, unless a stage has it as its stable one: the fault then lies elsewhere.
func (s *State) bar(svc *Service, release *api.Release, bar *api.Bar) {
	isStable := func(stage *api.StageRecord) bool { return at(stage.Good, 0).GetBuild() == release.Build }
	if svc.Barred(release.Build) != nil || slices.ContainsFunc(svc.Stages, isStable) {
		return
	}
	bar.Build, bar.Settings, bar.Made = release.Build, settingsDigest(release.Run), s.data.Now
	svc.Bars, svc.bars[bar.Build] = append(svc.Bars, bar), bar

	succeeded := func(r *api.Rollout) bool {
		return r.Release.Build == bar.Build && r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
	}
	if bar.Cause == api.Cause_CAUSE_OPERATOR || slices.ContainsFunc(svc.Rollouts, succeeded) {
		// Hosts may remember this as a good build and start it when they are cut off, so the goal must tell them not to.
		svc.Withdrawn = newest(append(svc.Withdrawn, bar.Build), keptWithdrawals)
	}
	svc.dropReleases(func(r *api.Release) bool { return r.Build == bar.Build })
}

// BarredUnderOther returns the builds that were barred under other settings than these, oldest first.
func (svc *Service) BarredUnderOther(run *api.Run) []string {
	if svc.IsRejected(run) { // To try those again says nothing for the builds that failed under others.
		return nil
	}
	digest := settingsDigest(run)
	return svc.barredUnder(func(settings string) bool { return settings != digest })
}

// BarredUnderReplaced returns the builds that were barred under the service's present settings, oldest first. It returns
// none if run would leave those settings as they are.
func (svc *Service) BarredUnderReplaced(run *api.Run) []string {
	digest, replaced := settingsDigest(run), settingsDigest(svc.Spec.Run)
	return svc.barredUnder(func(settings string) bool { return settings == replaced && settings != digest })
}

func (svc *Service) barredUnder(match func(settings string) bool) (builds []string) {
	for _, bar := range svc.Bars {
		if match(bar.Settings) {
			builds = append(builds, bar.Build)
		}
	}
	return builds
}

func (s *State) liftBarOnOrder(svc *Service, by string, req *api.LiftBarRequest) error {
	if req.Reason == "" {
		return reject(Invalid, "lifting a bar needs a reason: say what was at fault, if the build was not")
	}
	build, err := svc.findBarred(req.Build)
	if err == nil {
		s.liftBar(svc, by, build, req.Reason)
	}
	return err
}

// findBarred returns the build that is barred or held back, and whose id starts with prefix.
func (svc *Service) findBarred(prefix string) (string, error) {
	search := search[string]{what: "barred build", prefix: prefix}
	for _, bar := range svc.Bars {
		search.consider(bar.Build, bar.Build)
	}
	for _, b := range svc.Builds {
		if svc.bars[b.Id] == nil && (svc.heldBack(b.Id) || svc.Barred(b.Id) != nil) {
			search.consider(b.Id, b.Id)
		}
	}
	if _, old := svc.findOldBar(prefix); old && svc.Build(prefix) == nil {
		search.consider(prefix, prefix)
	}
	return search.result()
}

// heldBack reports whether a build has failed on the canaries, and so may run nowhere else until it has been cleared.
func (svc *Service) heldBack(build string) bool {
	return len(svc.standing(build, svc.nextDigest).Failures) > 0
}

// liftBar forgets the bar on a build and what the canaries have shown about it, and so all that followed from those. It changes
// no assignment. A withdrawn build stays withdrawn until a new rollout of it succeeds.
func (s *State) liftBar(svc *Service, by, build, reason string) {
	if svc.Barred(build) == nil && !svc.heldBack(build) {
		return
	}
	if offset, old := svc.findOldBar(build); old {
		svc.OldBars = slices.Delete(svc.OldBars, offset, offset+oldBarBytes)
	}
	delete(svc.bars, build)
	svc.Bars = slices.DeleteFunc(svc.Bars, func(bar *api.Bar) bool { return bar.Build == build })
	svc.forgetCanaryRuns(build)
	for _, e := range svc.line {
		if e.Build == build && e.OnTrial {
			e.Trial = judge.Free(e.Trial, e.Out && !e.Suspect(), "", svc.headSeq(), s.data.Now)
		}
	}
	s.record(by, "lifted the bar on build %s of %s, which was not at fault: %s", fleet.Short(build), svc.Name(), reason)
}
