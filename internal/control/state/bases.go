package state

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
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
func (svc *Service) Base() string {
	base, seq := svc.hostsBase()
	if interim := at(svc.interimBases(), 0); interim != nil && interim.Seq >= seq+interimAfter {
		return interim.Build
	}
	return base
}

// hostsBase returns the newest build that hosts hold, and the last commit that they have been sent.
func (svc *Service) hostsBase() (build string, seq uint64) {
	if r := svc.Running(); len(r.GetWaves()) > 0 && r.StageIndex == 0 {
		return r.Release.Build, max(r.ToSeq, svc.ShippedSeq)
	}
	return svc.Stable().GetBuild(), svc.ShippedSeq
}

// interimBases returns the latest entries that could serve as interim bases, newest first. Where commits have probes there are none,
// since most builds are then near the hosts' base.
func (svc *Service) interimBases() (bases []*judge.Entry) {
	// Probes are near a tree that has passed, and far from the commits that they try. Until one has been built, the base follows the branch.
	probing := slices.ContainsFunc(svc.line, func(e *judge.Entry) bool { return e.Probed.Settled.GetBuild() != "" })
	for _, e := range slices.Backward(svc.line) {
		if e.Seq <= svc.ShippedSeq || len(bases) == keptInterimBases {
			break
		}
		if e.Seq%interimEvery == 0 && !(probing && e.NeedsProbe) && e.Bar == nil && !e.Out && svc.Build(e.Build).GetReady() != nil {
			bases = append(bases, e)
		}
	}
	return bases
}

// canariesBases returns the bases that only canaries hold: the interim ones that are in use, and those of the probes that must run
// again if a fault shows late.
func (svc *Service) canariesBases() (bases []string) {
	bases = svc.oldBasesOfProbes()
	for _, e := range svc.interimBases() {
		if e.Build == svc.Base() || slices.ContainsFunc(svc.Builds, func(b *api.Build) bool { return b.UploadBase == e.Build }) {
			bases = append(bases, e.Build)
		}
	}
	return bases
}

// oldBasesOfProbes returns the good builds that other hosts no longer keep, and that waiting commits' probes are deltas against.
func (svc *Service) oldBasesOfProbes() (bases []string) {
	isProbe := map[string]bool{}
	for _, e := range svc.line {
		if e.Probe != nil && e.Waits && !e.Out {
			isProbe[e.Probe.Build] = true
		}
	}
	for _, good := range svc.Good()[min(2, len(svc.Good())):] {
		inUse := func(b *api.Build) bool { return b.UploadBase == good.Build && isProbe[b.Id] }
		if slices.ContainsFunc(svc.Builds, inUse) && svc.Barred(good.Build) == nil {
			bases = append(bases, good.Build)
		}
	}
	return bases[:min(len(bases), keptInterimBases)]
}

// BasesToFetch returns the base, and then the build that is likely to follow it, as far as they are ready.
func (svc *Service) BasesToFetch() []string {
	return slices.DeleteFunc([]string{svc.Base(), svc.NextBuild().GetId()}, func(id string) bool { return svc.Build(id).GetReady() == nil })
}

// chooseBase returns the build to upload another against, out of those that its publisher holds, or "" if the stores have none.
func (svc *Service) chooseBase(req *api.RegisterBuildRequest) string {
	var best []string
	for _, base := range svc.basesNear(svc.CommitByID(req.Near)) {
		best = append(best, svc.BuildFor(base, req.VariantFor))
	}
	for _, id := range append(best, req.Bases...) {
		if id != req.Build && slices.Contains(req.Bases, id) && svc.Build(id).GetReady() != nil {
			return id
		}
	}
	return ""
}

// basesNear returns the bases for a tree like that of a commit, nearest first. While a probe is built the base moves on by dozens of
// commits, but canaries still hold the stable build and the one before it. A nil commit stands for the head.
func (svc *Service) basesNear(c *api.Commit) []string {
	bases := []string{svc.Base()}
	if c == nil {
		return bases
	}
	distances := map[string]uint64{}
	note := func(build string, seq uint64) { distances[build] = max(seq, c.Seq) - min(seq, c.Seq) }
	for _, e := range svc.line {
		if e.Build == bases[0] {
			note(e.Build, e.Seq)
		}
	}
	for _, release := range []*api.Release{svc.Stable(), svc.fallback()} {
		if at := svc.CommitByID(release.GetCommit()); at != nil {
			bases = append(bases, release.Build)
			note(release.Build, at.Seq)
		}
	}
	slices.SortStableFunc(bases, func(a, b string) int { return cmp.Compare(distances[a], distances[b]) })
	return bases
}

// canaryPrefetch has a group of canaries fetch a build. They get the deltas that its publisher made if they hold the base
// of those, and otherwise deltas against the hosts' base. interim lists the interim bases that they hold.
func (svc *Service) canaryPrefetch(build string, interim []string) *api.Stage {
	b := svc.Build(build)
	base, _ := svc.hostsBase()
	if upload := b.GetUploadBase(); upload != "" &&
		(upload == svc.Stable().GetBuild() || upload == svc.fallback().GetBuild() || slices.Contains(interim, upload)) {
		base = upload
	}
	prefetch := newPrefetch(build, b.GetSizeBytes(), base, api.Stage_PRIORITY_NEXT)
	prefetch.ForGroup = true
	return prefetch
}

// StoreBase returns the build against which stores should receive this one. They use the same base as its publisher,
// whose deltas they then only have to forward.
func (svc *Service) StoreBase(build string) string {
	if base := svc.Build(build).GetUploadBase(); base != "" && svc.Build(base) != nil {
		return base
	}
	base, _ := svc.hostsBase()
	if isBundle(svc.Build(base)) {
		return svc.BuildFor(base, svc.variantOf(build))
	}
	return base
}
