package branch

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sort"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// Barred returns the bar that forbids running a build, or nil.
func (br *Branch) Barred(build string) *api.Bar {
	if bar := br.bars[build]; bar != nil || len(br.OldBars) == 0 {
		return bar
	}
	if _, found := br.findOldBar(build); !found {
		return nil
	}
	// The cause is forgotten too. An operator's bar is the one that nothing tries again by itself.
	return &api.Bar{Build: build, Cause: api.Cause_CAUSE_OPERATOR, Reason: "barred long ago or before a restore, for a reason that is no longer kept", Made: &api.Stamp{}}
}

const oldBarBytes = fleet.BarDigestBytes

func oldBarOf(build string) []byte { return fleet.BarDigest(build) }

// findOldBar returns the offset in OldBars at which a build is, or would be.
func (br *Branch) findOldBar(build string) (offset int, found bool) {
	return br.findOldDigest(oldBarOf(build))
}

func (br *Branch) findOldDigest(wanted []byte) (offset int, found bool) {
	i, found := sort.Find(len(br.OldBars)/oldBarBytes, func(i int) int { return bytes.Compare(wanted, br.OldBars[i*oldBarBytes:][:oldBarBytes]) })
	return i * oldBarBytes, found
}

// CondenseOldBars forgets the details of all but the newest bars. A bar is final, so the build itself is never forgotten.
func (br Editor) CondenseOldBars(keep int) {
	for ; len(br.Bars) > keep; br.Bars = br.Bars[1:] {
		build := br.Bars[0].Build
		delete(br.bars, build)
		offset, _ := br.findOldBar(build)
		br.OldBars = slices.Insert(br.OldBars, offset, oldBarOf(build)...)
	}
}

// barOn returns the bar that keeps a commit's build from shipping, or nil. A build that a later stage runs cannot be barred, as when a
// revert has brought it back. A verdict on that commit's rollout then stands in for a bar, against that commit alone.
func (br *Branch) barOn(c *api.Commit, build string) *api.Bar {
	// A build that has been barred is no longer among the good ones, even if its bar was lifted.
	if bar := br.Barred(build); bar != nil || slices.IndexFunc(br.hosts.Good(), func(r *api.Release) bool { return r.Build == build }) < 1 {
		return bar
	}
	for _, r := range slices.Backward(br.Rollouts) {
		if r.ToSeq == c.Seq && r.Release.Build == build && r.StageIndex == 0 {
			if r.Ending.GetCause() != api.Cause_CAUSE_VERDICT || r.Previous.GetBuild() == build {
				break
			}
			return &api.Bar{Build: build, Cause: r.Ending.Cause, Reason: r.Ending.Reason, Settings: SettingsDigest(r.Release.Run), Made: r.Ending.Ended}
		}
	}
	return nil
}

// AddBar forbids running a release's build again, and reports whether it has. It does not if a stage has that build as its stable one:
// the fault then lies elsewhere.
func (br Editor) AddBar(release *api.Release, bar *api.Bar) bool {
	isStable := func(stage *api.StageRecord) bool { return lists.At(stage.Good, 0).GetBuild() == release.Build }
	if br.Barred(release.Build) != nil || slices.ContainsFunc(br.Stages, isStable) {
		return false
	}
	bar.Build, bar.Settings, bar.Made = release.Build, SettingsDigest(release.Run), br.registry.Now()
	bar.File = FileDigest(release.Run)
	br.Bars, br.bars[bar.Build] = append(br.Bars, bar), bar

	succeeded := func(r *api.Rollout) bool {
		return r.Release.Build == bar.Build && r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
	}
	if bar.Cause == api.Cause_CAUSE_OPERATOR || slices.ContainsFunc(br.Rollouts, succeeded) {
		// Hosts may remember this as a good build and start it when they are cut off, so the goal must tell them not to.
		br.ListAsWithdrawn(bar.Build)
	}
	return true
}

// ListAsWithdrawn has the goal tell hosts not to start a build by themselves, until it has succeeded again.
func (br Editor) ListAsWithdrawn(build string) {
	br.Withdrawn = lists.Newest(append(br.Withdrawn, build), keptWithdrawals)
}

func (br Editor) liftBarOnOrder(by string, req *api.LiftBarRequest) error {
	if req.Reason == "" {
		return rejection.Invalidf("lifting a bar needs a reason: say what was at fault, if the build was not")
	}
	build, err := br.FindBarred(req.Build)
	if err == nil {
		br.LiftBar(by, build, req.Reason)
	}
	return err
}

// FindBarred returns the build that is barred or held back, and whose id starts with prefix.
func (br *Branch) FindBarred(prefix string) (string, error) {
	search := rejection.NewSearch[string]("barred build", prefix)
	for _, bar := range br.Bars {
		search.Consider(bar.Build, bar.Build)
	}
	for _, b := range br.Builds {
		if br.bars[b.Id] == nil && (br.heldBack(b.Id) || br.Barred(b.Id) != nil) {
			search.Consider(b.Id, b.Id)
		}
	}
	if _, old := br.findOldBar(prefix); old && br.Build(prefix) == nil {
		search.Consider(prefix, prefix)
	}
	return search.Result()
}

// heldBack reports whether a build has failed on the canaries, and so may run nowhere else until it has been cleared.
func (br *Branch) heldBack(build string) bool {
	return len(br.standing(build, br.nextDigest).Failures) > 0
}

// LiftBar forgets the bar on a build and what the canaries have shown about it, and so all that followed from those. It changes
// no assignment. A withdrawn build stays withdrawn until a new rollout of it succeeds.
func (br Editor) LiftBar(by, build, reason string) {
	if br.Barred(build) == nil && !br.heldBack(build) {
		return
	}
	if offset, old := br.findOldBar(build); old {
		br.OldBars = slices.Delete(br.OldBars, offset, offset+oldBarBytes)
	}
	delete(br.bars, build)
	br.Bars = slices.DeleteFunc(br.Bars, func(bar *api.Bar) bool { return bar.Build == build })
	br.forgetCanaryRuns(build)
	for _, e := range br.line {
		if e.Build == build && e.OnTrial {
			e.Trial = judge.Free(e.Trial, e.Out && !e.Suspect(), "", br.returnSeq(), br.registry.Now())
		}
	}
	br.registry.Record(by, "lifted the bar on build %s of %s, which was not at fault: %s", fleet.Short(build), br.Name(), reason)
}

// AddOldBars adds the bars that the record lacks among some of which only the digests are known.
func (br Editor) AddOldBars(digests []byte) {
	known := map[string]bool{}
	for _, bar := range br.Bars {
		known[string(oldBarOf(bar.Build))] = true
	}
	for digest := range slices.Chunk(digests, oldBarBytes) {
		if offset, found := br.findOldDigest(digest); !found && !known[string(digest)] && len(digest) == oldBarBytes {
			br.OldBars = slices.Insert(br.OldBars, offset, digest...)
		}
	}
}

func (br Editor) indexBars() {
	br.bars = make(map[string]*api.Bar, len(br.Bars))
	for _, bar := range br.Bars {
		br.bars[bar.Build] = bar
	}
}

// IdOf returns a short id for something that is on record without one.
func IdOf(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return hex.EncodeToString(sum[:6])
}

// BarID is FreezeID for the bar on a build, or else for the failures on canaries that hold it back.
func (br *Branch) BarID(build string) string {
	if bar := br.Barred(build); bar != nil {
		return IdOf(build, bar.Reason, bar.Made.GetFleetMs())
	}
	if failures := br.standing(build, br.nextDigest).Failures; len(failures) > 0 {
		return IdOf(build, failures[len(failures)-1].Id)
	}
	return ""
}

// WhyBarred returns the reason of a build that is barred or held back.
func (br *Branch) WhyBarred(build string) string {
	if bar := br.Barred(build); bar != nil {
		return bar.Reason
	}
	return "it has failed on the canaries"
}
