package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file chooses the builds that deltas are made against. A service has one base at a time, which builders, stores and
// canaries hold. Usually it is the build that the other hosts hold too, so a delta is encoded once and travels unchanged.
//
// While trains are rare or held up, that build grows old, and every delta grows with it. An interim base then takes its place: the
// build of a commit that has yet to ship. The other hosts do not fetch it, so a store encodes their next build again.

const (
	// interimEvery is how many commits lie between two interim bases, and interimAfter how many at least between the hosts'
	// build and the first. Each costs every canary a build, so trains that run as usual should need none.
	interimEvery = 12
	interimAfter = 2 * interimEvery
	// keptInterimBases has room for the present one, and for those of the builds that are still being tried.
	keptInterimBases = 3
)

// Base returns the build against which a new one is best uploaded.
func (br *Branch) Base() string {
	base, seq := br.HostsBase()
	if interim := lists.At(br.interimBases(), 0); interim != nil && interim.Seq >= seq+interimAfter {
		return interim.Build
	}
	return base
}

// HostsBase returns the newest build that hosts hold, and the last commit that they have been sent.
func (br *Branch) HostsBase() (build string, seq uint64) {
	if r := br.hosts.Running(); len(r.GetWaves()) > 0 && r.StageIndex == 0 {
		return r.Release.Build, max(r.ToSeq, br.ShippedSeq)
	}
	return br.hosts.Stable().GetBuild(), br.ShippedSeq
}

// interimBases returns the latest entries that could serve as interim bases, newest first.
// While commits have probes there are none, since most builds are then near the hosts' base.
func (br *Branch) interimBases() (bases []*judge.Entry) {
	if br.described.Probing {
		return nil
	}
	for _, e := range slices.Backward(br.line) {
		if e.Seq <= br.ShippedSeq || len(bases) == keptInterimBases {
			break
		}
		if e.Seq%interimEvery == 0 && e.Status != judge.Barred && !e.Out && br.Build(e.Build).GetReady() != nil {
			bases = append(bases, e)
		}
	}
	return bases
}

// CanariesBases returns the interim bases that canaries should hold, which are those in use.
func (br *Branch) CanariesBases() (bases []string) {
	for _, e := range br.interimBases() {
		if e.Build == br.Base() || slices.ContainsFunc(br.Builds, func(b *api.Build) bool { return b.UploadBase == e.Build }) {
			bases = append(bases, e.Build)
		}
	}
	return bases
}

// BasesToFetch returns the base, and then the build that is likely to follow it, as far as they are ready.
func (br *Branch) BasesToFetch() []string {
	return slices.DeleteFunc([]string{br.Base(), br.NextBuild().GetId()}, func(id string) bool { return br.Build(id).GetReady() == nil })
}

// chooseBase returns the build to upload another against, out of those that its publisher holds, or "" if the stores have none.
func (br *Branch) chooseBase(held []string, build string, tree *api.Tree) string {
	isNotHeld := func(id string) bool { return !slices.Contains(held, id) }
	held = append(slices.DeleteFunc(br.basesNear(tree), isNotHeld), held...)
	for _, id := range held {
		if id != build && br.Build(id).GetReady() != nil {
			return id
		}
	}
	return ""
}

// basesNear returns the bases that canaries hold, best first for a tree, which may be nil. That is the service's base, unless the tree is
// older. While a probe is built, the base moves on by dozens of commits.
func (br *Branch) basesNear(tree *api.Tree) []string {
	bases := []string{br.Base()}
	if tip := br.CommitByID(tree.GetCommit()); tip != nil && br.described.Probing {
		for i, good := range br.hosts.Good()[:min(2, len(br.hosts.Good()))] {
			// The next newer base is further away if the tree lacks that one's commit.
			newer := br.hosts.Running().GetRelease()
			if i > 0 {
				newer = br.hosts.Good()[i-1]
			}
			if slices.Contains(tree.Without, newer.GetCommit()) {
				bases = slices.Insert(bases, 0, good.Build)
			}
		}
	}
	return bases
}

// StoreBase returns the build against which stores should receive this one. They use the same base as its publisher,
// whose deltas they then only have to forward.
func (br *Branch) StoreBase(build string) string {
	if base := br.Build(build).GetUploadBase(); base != "" && br.Build(base) != nil {
		return base
	}
	base, _ := br.HostsBase()
	return base
}
