package fleet

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A bundle is a build that consists of one ordinary build, a variant, for each processor. Whatever decides knows it by one id, like any
// other build. Whatever moves or runs bytes sees only variants. This file translates between the two. See journal/processors.md.

// NewBundle returns the bundle of at least one variant. If they all have the same bytes, its id is that of this ordinary build.
func NewBundle(variants []*api.Variant) *api.Bundle {
	variants = slices.SortedFunc(slices.Values(variants), func(a, b *api.Variant) int { return cmp.Compare(a.Processor, b.Processor) })
	if !slices.ContainsFunc(variants, func(v *api.Variant) bool { return v.Build != variants[0].Build }) {
		return &api.Bundle{Id: variants[0].Build, Variants: variants}
	}
	listing := []byte("fleetwave bundle 1\n")
	for _, v := range variants {
		listing = fmt.Appendf(listing, "%s=%s %s\n", ProcessorLabel, v.Processor, v.Build)
	}
	return &api.Bundle{Id: fmt.Sprintf("%x", sha256.Sum256(listing)), Variants: variants}
}

// VariantFor returns the variant for a processor, or nil.
func VariantFor(variants []*api.Variant, processor string) *api.Variant {
	if i := slices.IndexFunc(variants, func(v *api.Variant) bool { return v.Processor == processor }); i >= 0 {
		return variants[i]
	}
	return nil
}

// VariantsOf returns the variants of a build, or none if it is not among the bundles.
func VariantsOf(bundles []*api.Bundle, build string) []*api.Variant {
	if i := slices.IndexFunc(bundles, func(b *api.Bundle) bool { return b.Id == build }); i >= 0 {
		return bundles[i].Variants
	}
	return nil
}

// BuildFor returns the bytes that stand for a build on one processor. It is empty if the build has none for that.
func BuildFor(bundles []*api.Bundle, build, processor string) string {
	if variants := VariantsOf(bundles, build); variants != nil {
		return VariantFor(variants, processor).GetBuild()
	}
	return build
}

// ProcessorsOf returns the processors that can run a build. There are none if any can, as far as is known.
func ProcessorsOf(b *api.Build) (names []string) {
	if b.GetProcessor() != "" {
		return []string{b.Processor}
	}
	for _, v := range b.GetVariants() {
		names = append(names, v.Processor)
	}
	return names
}

// VariesByProcessor reports whether a goal has hosts of different processors fetch different bytes.
func VariesByProcessor(g *api.Goal) bool {
	return slices.ContainsFunc(g.GetBundles(), func(b *api.Bundle) bool { return len(b.Variants) > 1 })
}

// GoalFor returns a goal as the hosts with one processor follow it: with their variant in place of each bundle. A bundle that has none
// for them stays as it is.
func GoalFor(g *api.Goal, processor string) *api.Goal {
	if !VariesByProcessor(g) {
		return g
	}
	g = proto.CloneOf(g)
	releases := Releases(g)
	for _, a := range g.Assignments {
		releases = append(releases, a.Good.GetStable(), a.Good.GetFallback())
	}
	for _, r := range releases {
		if own := VariantFor(VariantsOf(g.Bundles, r.GetBuild()), processor); own != nil {
			r.Bundle, r.Build, r.SizeBytes = r.Build, own.Build, own.SizeBytes
		}
	}
	for _, s := range Stages(g) {
		if own := VariantFor(VariantsOf(g.Bundles, s.Build), processor); own != nil {
			s.Build, s.SizeBytes = own.Build, own.SizeBytes
		}
		if s.Base = BuildFor(g.Bundles, s.Base, processor); s.Base == s.Build {
			s.Base = ""
		}
	}
	return g
}

// NamedBuild returns the id by which the fleet knows a release's build, even if the release is from GoalFor.
func NamedBuild(r *api.Release) string { return cmp.Or(r.GetBundle(), r.GetBuild()) }

// NamesOf is the inverse of BuildFor: it returns the ids by which a goal knows one of a host's builds.
func NamesOf(g *api.Goal, build, processor string) (names []string) {
	for _, b := range g.GetBundles() {
		if b.Id != build && VariantFor(b.Variants, processor).GetBuild() == build {
			names = append(names, b.Id)
		}
	}
	return append(names, build) // It may have been shipped by itself too.
}
