package state

import (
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

// interimBases returns the latest entries that could serve as interim bases, newest first.
func (svc *Service) interimBases() (bases []*judge.Entry) {
	for _, e := range slices.Backward(svc.line) {
		if e.Seq <= svc.ShippedSeq || len(bases) == keptInterimBases {
			break
		}
		if e.Seq%interimEvery == 0 && e.Status != judge.Barred && !e.Out && svc.Build(e.Build).GetReady() != nil {
			bases = append(bases, e)
		}
	}
	return bases
}

// canariesBases returns the interim bases that canaries should hold, which are those in use.
func (svc *Service) canariesBases() (bases []string) {
	for _, e := range svc.interimBases() {
		if e.Build == svc.Base() || slices.ContainsFunc(svc.Builds, func(b *api.Build) bool { return b.UploadBase == e.Build }) {
			bases = append(bases, e.Build)
		}
	}
	return bases
}

// BasesToFetch returns the base, and then the build that is likely to follow it, as far as they are ready.
func (svc *Service) BasesToFetch() []string {
	return slices.DeleteFunc([]string{svc.Base(), svc.NextBuild().GetId()}, func(id string) bool { return svc.Build(id).GetReady() == nil })
}

// chooseBase returns the build to upload another against, out of those that its publisher holds, or "" if the stores have none.
func (svc *Service) chooseBase(held []string, build string) string {
	if slices.Contains(held, svc.Base()) {
		held = append([]string{svc.Base()}, held...)
	}
	for _, id := range held {
		if id != build && svc.Build(id).GetReady() != nil {
			return id
		}
	}
	return ""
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
	prefetch := newPrefetch(build, b.GetSizeBytes(), base)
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
	return base
}
