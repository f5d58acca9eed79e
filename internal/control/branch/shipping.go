package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file decides whether a build may leave for the hosts, and which commits it then carries.

const shipAnother = "ship a different one or, if the build was not at fault, have an admin run `fleetwave unbar %[2]s %[1]s --reason ...`"

// CheckNotBarred refuses a barred build.
func (br *Branch) CheckNotBarred(build string) error {
	if bar := br.Barred(build); bar != nil {
		return rejection.Conflictf("build %[1]s is barred (%[3]s): "+shipAnother, fleet.Short(build), br.Name(), bar.Reason)
	}
	return nil
}

// CheckHolds refuses a release that has a commit which an operator holds.
func (br *Branch) CheckHolds(release *api.Release) error {
	if release.Commit == "" {
		return br.checkHolds(release.Build, nil)
	}
	return br.checkHolds(release.Build, &api.Commit{Id: release.Commit, Without: release.Without})
}

// LiveCommitLackedBy returns a commit that the stable release has and another lacks, although nobody has taken it off the branch, or nil.
func (br *Branch) LiveCommitLackedBy(release *api.Release) *api.Commit {
	stable, next := br.ContentsOf(br.hosts.Stable()), br.ContentsOf(release)
	return lists.At(br.Commits, slices.IndexFunc(br.Commits, func(c *api.Commit) bool {
		stands := !c.Ignored && !c.Dropped && c.RevertedBy == ""
		lacked := c.Seq > next.tip.GetSeq() || slices.Contains(release.Without, c.Id)
		return stands && lacked && stable.Has(c)
	}))
}

// ReleaseOf returns a release of a build, without settings, and the newest commit that this would ship. The commit that is given, and the one
// that is returned, may be nil. It refuses a build that has failed on the canaries.
func (br *Branch) ReleaseOf(build *api.Build, commit *api.Commit) (*api.Release, *api.Commit, error) {
	e := br.line.Entry(commit)
	if failed := e == nil && br.heldBack(build.Id) || e != nil && e.Status == judge.Failed; failed && br.Barred(build.Id) == nil {
		return nil, nil, rejection.Conflictf("build %[1]s has failed on the canaries, and has not been cleared: "+shipAnother, fleet.Short(build.Id), br.Name())
	}
	release := &api.Release{Build: build.Id, SizeBytes: build.SizeBytes, Commit: commit.GetId(), Without: commit.GetWithout()}
	if e != nil {
		release.BuiltFrom = e.Settled.GetBuiltFrom()
	}
	if commit == nil {
		br.NameCommitOf(release)
		if named := br.CommitByID(release.Commit); br.bringsUnshipped(release, named) && !Skipped(named) {
			commit = named
		}
	}
	return release, commit, nil
}

func (br Editor) prefetchNext(pick *api.Pick) error {
	if err := br.checkPick(pick, br.MayPrefetch); err != nil {
		return err
	}
	br.Next = &api.Pick{Seq: pick.Seq, Because: pick.Because, At: br.registry.Now()}
	return nil
}

// Departure returns the command that ships a pick as it is now. Orders that are still being written may change it first.
func (br *Branch) Departure(pick *api.Pick) *api.Command {
	pinned := &api.Pick{Seq: pick.Seq, Because: pick.Because, At: pick.At, Cargo: br.cargo(br.Commit(pick.Seq))}
	return &api.Command{Kind: &api.Command_Depart{Depart: pinned}}
}

func (br *Branch) cargo(c *api.Commit) string { return c.Build + " " + br.nextDigest }

func (br *Branch) checkPick(pick *api.Pick, fit func(*api.Commit) bool) error {
	if br.FrozenBecause != "" {
		return rejection.Conflictf("%s is frozen (%s)", br.Name(), br.FrozenBecause)
	}
	if !fit(br.Commit(pick.Seq)) {
		return rejection.Conflictf("commit number %d of %s is shipped, dropped, barred or not ready", pick.Seq, br.Name())
	}
	return nil
}

// MarkShipped records that a success carried every commit up to its own that it does not undo.
func (br Editor) MarkShipped(r *api.Rollout) {
	contents := br.ContentsOf(r.Release)
	for _, c := range br.Commits {
		if c.ShipsAgain && (c.Seq < r.ToSeq || c.Seq == r.ToSeq && !c.BuiltOtherwise) {
			c.ShipsAgain = false
		}
		if c.Seq <= br.ShippedSeq && !(br.overtaken(c) && c.RevertedBy == "") {
			continue
		}
		undone := c.RevertedWith != "" && br.CommitByID(c.RevertedBy).GetSeq() <= r.ToSeq || slices.Contains(r.Release.Without, c.Id)
		if c.Seq <= r.ToSeq && (!c.Dropped || c.Seq == r.ToSeq) && !c.Ignored && !undone && !contents.hasDroppedRevertOf(c) {
			c.ShippedIn, c.Shipped, c.Hold = r.Id, r.Ending.Ended, nil
			c.Probe, c.ProbeWith, c.ProbeNeeds, c.ProbeExcused = nil, nil, nil, nil
		}
	}
	br.ShippedSeq = max(br.ShippedSeq, r.ToSeq)
}

// CheckDeparture returns the commit that a train has picked, if that may still leave. With regrouping, a host has yet to move to its stage.
func (br *Branch) CheckDeparture(pick *api.Pick, regrouping bool) (*api.Commit, error) {
	if err := br.checkPick(pick, br.Shippable); err != nil {
		return nil, err
	}
	if r := br.hosts.Running(); r != nil {
		return nil, rejection.Conflictf("rollout %s is running, and a train overtakes nothing", r.Id)
	}
	c := br.Commit(pick.Seq)
	mustWait := br.UnreadSinceMs != 0 || br.HeadDoubtedMs != 0 || regrouping
	if pick.Cargo != "" && (pick.Cargo != br.cargo(c) || mustWait) {
		return nil, rejection.Conflictf("%s has changed since the train chose commit %s", br.Name(), fleet.Short(c.Id))
	}
	return c, nil
}

// UnshipCommits puts back in the queue the commits that went out with releases which have been taken back.
func (br Editor) UnshipCommits(takenBack func(*api.Release) bool) {
	brought := map[string]bool{}
	for _, r := range br.Rollouts {
		brought[r.Id] = takenBack(r.Release)
	}
	for _, c := range slices.Backward(br.Shipped()) {
		if c.ShippedIn != "" && !brought[c.ShippedIn] {
			break
		}
		br.ShippedSeq = c.Seq - 1
	}
	for _, c := range br.Commits {
		if brought[c.ShippedIn] { // One that was held has shipped after later ones.
			c.ShippedIn, c.Shipped = "", nil
		}
	}
}

// BuildToShip returns the build that an operator's order names, and its commit if the order names that.
func (br *Branch) BuildToShip(req *api.StartRolloutRequest) (*api.Build, *api.Commit, error) {
	if (req.Build == "") == (req.Commit == "") {
		return nil, nil, rejection.Invalidf("name either a build or a commit")
	}
	if req.Build != "" {
		build, err := FindBuild(req.Build, br.Builds)
		if err == nil && br.offTheBranch(build.Id) {
			err = rejection.Conflictf("build %s leaves out a commit of the branch: ship a commit with --commit", fleet.Short(build.Id))
		}
		return build, nil, err
	}
	c, err := br.FindCommit(req.Commit)
	switch {
	case err != nil:
		return nil, nil, err
	case c.HoldOrder != nil:
		return nil, nil, rejection.Conflictf("%[2]s holds commit %[1]s: run `fleetwave free %[1]s` first", fleet.Short(c.Id), c.HoldOrder.By)
	case c.RevertedWith != "" || len(c.Without) > 0 && c.ShippedIn == "" && (!br.MayPrefetch(c) || br.line.Entry(c).Provisional):
		return nil, nil, rejection.Conflictf("commit %s contains a suspect or a culprit: ship its revert, or a later commit",
			fleet.Short(c.Id))
	case len(c.FailedOn) > 0:
		return nil, nil, rejection.Conflictf("commit %[1]s did not build: see `fleetwave where %[1]s`, "+
			"or try again with `fleetwave rebuild %[1]s`", fleet.Short(c.Id))
	case c.Build == "":
		return nil, nil, rejection.Conflictf("commit %[1]s has no build: see `fleetwave where %[1]s`", fleet.Short(c.Id))
	case br.Build(c.Build) == nil:
		return nil, nil, rejection.NotFoundf("the build of commit %s is no longer kept: build it and use `fleetwave ship`",
			fleet.Short(c.Id))
	}
	return br.Build(c.Build), c, nil
}

// offTheBranch reports whether a build was made without some commit, and no commit on the branch has the same bytes.
func (br *Branch) offTheBranch(build string) bool {
	without := slices.ContainsFunc(br.treesBuiltInto(build), func(tree *api.Release) bool { return len(tree.Without) > 0 })
	// Only a result shows that. An upload may be for a round of the commit's trial, which has another tree.
	asItIs := slices.ContainsFunc(br.Commits, func(c *api.Commit) bool {
		return slices.ContainsFunc(c.Results, func(r *api.BuildResult) bool { return r.Build == build && len(r.Without) == 0 })
	})
	return without && !asItIs && !slices.ContainsFunc(br.hosts.KeptReleases(), func(r *api.Release) bool { return r.Build == build })
}

// bringsUnshipped reports whether a release has a commit that has yet to ship. That need not be its tip, which may be nil: a tip that has
// shipped may now carry a commit that it overtook.
func (br *Branch) bringsUnshipped(release *api.Release, tip *api.Commit) bool {
	contents := br.ContentsOf(release)
	return tip.GetSeq() > br.ShippedSeq ||
		tip != nil && slices.ContainsFunc(br.Commits, func(c *api.Commit) bool { return br.overtaken(c) && contents.Has(c) })
}

// SettingsDigest names one version of the settings.
func SettingsDigest(run *api.Run) string { return fleet.ReleaseID("", run) }

// FileDigest names a run section as its file has it, whatever the versions of its secrets.
func FileDigest(run *api.Run) string { return SettingsDigest(fleet.WithoutVersions(run)) }
