package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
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
	if _, found := findDigest(svc.OldBars, build); !found {
		return nil
	}
	// The cause is forgotten too. An operator's bar is the one that nothing tries again by itself.
	return &api.Bar{Build: build, Cause: api.Cause_CAUSE_OPERATOR, Reason: "barred long ago, for a reason that is no longer kept", Made: &api.Stamp{}}
}

const digestBytes = 16

func digestOf(build string) []byte {
	sum := sha256.Sum256([]byte(build))
	return sum[:digestBytes]
}

// findDigest returns the offset at which a build is, or would be, in a list such as OldBars.
func findDigest(list []byte, build string) (offset int, found bool) {
	wanted := digestOf(build)
	i, found := sort.Find(len(list)/digestBytes, func(i int) int { return bytes.Compare(wanted, list[i*digestBytes:][:digestBytes]) })
	return i * digestBytes, found
}

// condenseOldBars forgets the details of all but the newest bars. A bar is final, so the build itself is never forgotten.
func (svc *Service) condenseOldBars(keep int) {
	for ; len(svc.Bars) > keep; svc.Bars = svc.Bars[1:] {
		build := svc.Bars[0].Build
		delete(svc.bars, build)
		offset, _ := findDigest(svc.OldBars, build)
		svc.OldBars = slices.Insert(svc.OldBars, offset, digestOf(build)...)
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
	old := svc.Barred(release.Build)
	// A bundle that only shares another's bar has not been withdrawn, and its other variants are free.
	needsOwnBar := old.GetSharesWith() != "" && bar.Convicted == ""
	if old != nil && !needsOwnBar || slices.ContainsFunc(svc.Stages, isStable) {
		return
	} else if needsOwnBar {
		svc.removeBar(release.Build)
	}
	bar.Build, bar.Settings, bar.Made = release.Build, settingsDigest(release.Run), s.data.Now
	bar.Variants = svc.Build(release.Build).GetVariants()
	svc.addBar(bar)

	succeeded := func(r *api.Rollout) bool {
		return r.Release.Build == bar.Build && r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
	}
	if bar.Cause == api.Cause_CAUSE_OPERATOR || slices.ContainsFunc(svc.Rollouts, succeeded) {
		// Hosts may remember this as a good build and start it when they are cut off, so the goal must tell them not to.
		svc.Withdrawn = newest(append(svc.Withdrawn, bar.Build), keptWithdrawals)
	}
	svc.Blameless = slices.DeleteFunc(svc.Blameless, func(build string) bool { return build == bar.Build })
	svc.dropReleases(func(r *api.Release) bool { return r.Build == bar.Build })
	s.spreadBar(svc, bar)
}

func (svc *Service) addBar(bar *api.Bar) { svc.Bars, svc.bars[bar.Build] = append(svc.Bars, bar), bar }

func (svc *Service) removeBar(build string) {
	if offset, old := findDigest(svc.OldBars, build); old {
		svc.OldBars = slices.Delete(svc.OldBars, offset, offset+digestBytes)
	}
	delete(svc.bars, build)
	svc.Bars = slices.DeleteFunc(svc.Bars, func(bar *api.Bar) bool { return bar.Build == build })
}

// barConvicted bars the builds of each commit that a trial has convicted: its own, and the one that lost the last round. A commit that is
// only held may yet pass with those very bytes, so that takes the verdict on which it is reverted.
func (s *State) barConvicted(svc *Service) (barred bool) {
	before := len(svc.Bars)
	for _, e := range svc.line {
		if !e.Convicted || e.AwaitsFix || !svc.revertsCulprits() {
			continue
		}
		for _, build := range []string{e.Settled.GetBuild(), e.Trial.LastLost.Suspect.Build} {
			if build != "" && !svc.isInUse(build) {
				reason := fmt.Sprintf("commit %s %s", fleet.Short(e.Id), fleet.Losses(e.Trial))
				bar := &api.Bar{Cause: api.Cause_CAUSE_VERDICT, Reason: reason, Convicted: e.Id, ProvedBy: slices.Clone(e.Trial.LostOn)}
				s.bar(svc, &api.Release{Build: build, Run: svc.next}, bar)
			}
		}
	}
	return len(svc.Bars) > before
}

// isInUse reports whether a build has succeeded, or is in a rollout or a canary run, whose own verdict is then waited for.
func (svc *Service) isInUse(build string) bool {
	return svc.Running().GetRelease().GetBuild() == build || svc.isPinned(build) ||
		slices.ContainsFunc(svc.keptReleases(), func(r *api.Release) bool { return r.Build == build }) ||
		slices.ContainsFunc(svc.CurrentCanaryRuns(), func(run *api.CanaryRun) bool { return svc.wouldShareBar(run.Build, build) })
}

// BarredUnderOther returns the builds that were barred under other settings than these, oldest first.
func (svc *Service) BarredUnderOther(run *api.Run) []string {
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
	search := search[string]{what: "barred build", prefix: req.Build}
	for _, bar := range svc.Bars {
		search.consider(bar.Build, bar.Build)
	}
	for _, b := range svc.Builds {
		if svc.bars[b.Id] == nil && (svc.heldBack(b.Id) || svc.Barred(b.Id) != nil) {
			search.consider(b.Id, b.Id)
		}
	}
	if _, old := findDigest(svc.OldBars, req.Build); old && svc.Build(req.Build) == nil {
		search.consider(req.Build, req.Build)
	}
	build, err := search.result()
	if err == nil {
		s.liftBar(svc, by, build, req.Reason)
	}
	return err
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
	lifted := svc.Barred(build)
	svc.removeBar(build)
	svc.liftSharedBars(lifted)
	svc.forgetCanaryRuns(build)
	for _, e := range svc.line {
		if lost := e.Trial.GetLastLost().GetSuspect().GetBuild(); e.OnTrial && (e.Build == build || lost == build) {
			e.Trial = judge.Free(e.Trial, e.Out && !e.Suspect(), "", svc.headSeq(), s.data.Now)
		}
	}
	s.record(by, "lifted the bar on build %s of %s, which was not at fault: %s", fleet.Short(build), svc.Name(), reason)
}
