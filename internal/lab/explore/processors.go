package explore

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// With Processors, every build is a bundle, and a build's id is the bundle's.

const commonProcessor, rareProcessor = "amd64", "arm64"

func (w *run) prepareProcessors() {
	w.source.processors = []string{commonProcessor, rareProcessor}
	w.spec.Source.Processors, w.spec.Source.CrossCompile = w.source.processors, true
}

// drawProcessor returns the processor of a host.
func (w *run) drawProcessor() string {
	if !w.has[Processors] {
		return ""
	}
	return pick(w, []string{commonProcessor, commonProcessor, rareProcessor})
}

// bundleOf returns the bundle that some content builds into.
func (s *source) bundleOf(content []byte) *api.Bundle {
	variants := []*api.Variant{{Build: fmt.Sprintf("%x", sha256.Sum256(content))}}
	if len(s.processors) > 0 {
		variants = nil
	}
	for _, processor := range s.processors {
		variants = append(variants, &api.Variant{Processor: processor, Build: fmt.Sprintf("%x", sha256.Sum256(append([]byte(processor), content...)))})
	}
	return fleet.NewBundle(variants)
}

// ownVariant returns the bytes that a host needs in order to run a build.
func (h *host) ownVariant(build string) string {
	if b := h.w.source.buildOf[build]; b != nil {
		return fleet.VariantFor(b.variants, h.Processor).GetBuild()
	}
	return ""
}

// publishPart publishes what a builder's job makes of a build, and returns its id.
func (p *people) publishPart(job *world.Job, b *build) string {
	_, processor := fleet.SplitJob(job.ID)
	id := fleet.VariantFor(b.variants, processor).Build
	p.publish(&api.RegisterBuildRequest{Build: id, Commit: job.Commit, Attempt: job.Attempt, VariantFor: processor})
	return id
}

// publishWhole publishes a build as `fleetwave ship` does.
func (p *people) publishWhole(b *build) {
	for _, v := range b.variants {
		p.publish(&api.RegisterBuildRequest{Build: v.Build, VariantFor: v.Processor})
	}
	if len(b.variants) > 1 {
		p.after(200*ms, func() {
			p.send(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: b.id, Variants: b.variants}}})
		})
	}
}

// checkVariant requires that a host starts only the program for its own processor.
func (c *checker) checkVariant(h *host, release *api.Release) {
	if own := h.ownVariant(fleet.NamedBuild(release)); release.Build != own {
		c.w.violate("P4", "%s started build %s, and its processor needs %s", h.Name, fleet.Short(release.Build), fleet.Short(own))
	}
}

// checkSharedBar requires that only a variant of a barred bundle shares its bar, since no two bundles here have one in common.
func (c *checker) checkSharedBar(bar *api.Bar) {
	isIt := func(v *api.Variant) bool { return v.Build == bar.Build }
	if c.w.service().Barred(bar.SharesWith) == nil || !slices.ContainsFunc(c.w.source.buildOf[bar.SharesWith].variants, isIt) {
		c.w.violate("P5", "build %s was barred without cause: %s", fleet.Short(bar.Build), bar.Reason)
	}
}
