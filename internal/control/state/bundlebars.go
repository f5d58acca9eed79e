package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A bar on a bundle holds for its bytes, so that they cannot come back beside another variant. Each variant gets a bar of its own, and so
// does every other bundle that has one of them. The exception is a variant that a good or a rolling release has too: the fault lies elsewhere.

// spreadBar follows the bar on any build.
func (s *State) spreadBar(svc *Service, bar *api.Bar) {
	for _, v := range bar.Variants {
		if svc.Barred(v.Build) == nil && !svc.sharesVariant(v.Build, bar.Build) {
			svc.addBar(s.sharedBar(bar, &api.Build{Id: v.Build}, "it is the "+v.Processor+" program of"))
		}
	}
	for _, b := range svc.Builds {
		s.inheritBar(svc, b)
	}
}

// sharesVariant reports whether a variant is also that of a build in use, other than the barred one.
func (svc *Service) sharesVariant(variant, barred string) bool {
	return slices.ContainsFunc(append(svc.keptReleases(), svc.Running().GetRelease()), func(r *api.Release) bool {
		return r.GetBuild() != barred && slices.Contains(svc.StoredAs(r.GetBuild()), variant)
	})
}

// wouldShareBar reports whether a bar on one build would hold for another.
func (svc *Service) wouldShareBar(other, barred string) bool {
	return other == barred || slices.ContainsFunc(svc.StoredAs(other), func(variant string) bool {
		return slices.Contains(svc.StoredAs(barred), variant) && !svc.sharesVariant(variant, barred)
	})
}

// inheritBar bars a bundle that has a barred variant.
func (s *State) inheritBar(svc *Service, b *api.Build) {
	for _, v := range b.Variants {
		bar := svc.Barred(v.Build)
		if bar != nil && svc.Barred(b.Id) == nil && !svc.sharesVariant(v.Build, bar.Build) {
			svc.addBar(s.sharedBar(bar, b, "its "+v.Processor+" program is that of"))
		}
	}
}

// sharedBar returns the bar that follows from another.
func (s *State) sharedBar(from *api.Bar, b *api.Build, relation string) *api.Bar {
	origin := cmp.Or(from.SharesWith, from.Build)
	return &api.Bar{
		Build: b.Id, Variants: b.Variants, SharesWith: origin, Made: s.data.Now, Inherited: true,
		Cause: from.Cause, Settings: from.Settings, Stage: from.Stage,
		Reason: fmt.Sprintf("%s the barred build %s", relation, fleet.Short(origin)),
	}
}

// liftSharedBars follows the lifting of a bar. It frees the variants, and the bundles that were barred only for having those.
func (svc *Service) liftSharedBars(lifted *api.Bar) {
	for _, v := range slices.Concat(lifted.GetVariants(), svc.Build(lifted.GetBuild()).GetVariants()) {
		svc.removeBar(v.Build)
	}
	isBarred := func(v *api.Variant) bool { return svc.Barred(v.Build) != nil }
	for _, bar := range slices.Clone(svc.Bars) {
		if bar.SharesWith != "" && len(bar.Variants) > 0 && !slices.ContainsFunc(bar.Variants, isBarred) {
			svc.removeBar(bar.Build)
		}
	}
}
