package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A bundle and each of its variants have a record among a service's builds. Commits, canary runs and releases name the bundle. Stores hold
// the variants. A bundle is ready while all of its variants are, and they are kept for as long as it is.

// registerBundle records the bundle of some registered builds, and returns its id.
func (s *State) registerBundle(svc *Service, by string, variants []*api.Variant) (string, error) {
	variants, err := svc.checkVariants(variants)
	if err != nil {
		return "", err
	}
	bundle := fleet.NewBundle(variants)
	b := cmp.Or(svc.Build(bundle.Id), svc.recordOf(bundle))
	switch b.IsVariant = false; {
	case len(variants) == 1:
		svc.setProcessor(b, variants[0].Processor)
	case !isBundle(b):
		b.Processor = ""
	default:
		b.Registered, b.RegisteredBy, b.UploadBase = s.data.Now, by, svc.uploadBaseOf(b)
		svc.Builds = append(slices.DeleteFunc(svc.Builds, func(old *api.Build) bool { return old == b }), b)
		svc.deriveBundles()
		s.inheritBar(svc, b)
	}
	return b.Id, nil
}

// setProcessor does not narrow a build that is in use, since some of the hosts that run it would then refuse to start it again.
func (svc *Service) setProcessor(b *api.Build, processor string) {
	if processor == "" || !svc.isInUse(b.Id) {
		b.Processor = processor
	}
}

// uploadBaseOf returns the bundle against whose variants those of another were uploaded, or "".
func (svc *Service) uploadBaseOf(bundle *api.Build) string {
	var bases []*api.Variant
	for _, v := range bundle.Variants {
		bases = append(bases, &api.Variant{Processor: v.Processor, Build: cmp.Or(svc.Build(v.Build).GetUploadBase(), v.Build)})
	}
	if id := fleet.NewBundle(bases).Id; id != bundle.Id {
		return svc.Build(id).GetId()
	}
	return ""
}

// registerBundleOnRequest is registerBundle for a publisher, whose id for it the controllers are about to sign.
func (s *State) registerBundleOnRequest(svc *Service, by string, req *api.RegisterBuildRequest) error {
	if fleet.NewBundle(req.Variants).Id != req.Build {
		return reject(Invalid, "%s is not the id of the bundle of those variants", fleet.Short(req.Build))
	}
	_, err := s.registerBundle(svc, by, req.Variants)
	return err
}

// checkVariants returns copies of some variants, with the sizes on record.
func (svc *Service) checkVariants(variants []*api.Variant) (checked []*api.Variant, _ error) {
	for _, v := range variants {
		b := svc.Build(v.Build)
		switch err := fleet.CheckProcessor(v.Processor); {
		case err != nil:
			return nil, reject(Invalid, "%v", err)
		case fleet.VariantFor(checked, v.Processor) != nil:
			return nil, reject(Invalid, "there are two builds for %s", v.Processor)
		case b == nil || len(b.Variants) > 0:
			return nil, reject(NotFound, "build %s is not registered, or is a bundle itself", fleet.Short(v.Build))
		}
		checked = append(checked, &api.Variant{Processor: v.Processor, Build: b.Id, SizeBytes: b.SizeBytes})
	}
	return checked, nil
}

func (svc *Service) recordOf(bundle *api.Bundle) *api.Build {
	b := &api.Build{Id: bundle.Id, Service: svc.Name(), Variants: bundle.Variants}
	for _, v := range bundle.Variants {
		b.SizeBytes = max(b.SizeBytes, v.SizeBytes)
	}
	return b
}

// StoredAs returns the builds that stores hold for a build: its variants, or else itself.
func (svc *Service) StoredAs(build string) (ids []string) {
	for _, v := range svc.Build(build).GetVariants() {
		ids = append(ids, v.Build)
	}
	if ids == nil {
		return []string{build}
	}
	return ids
}

// BuildFor returns the bytes that stand for a build on one processor. It is empty for a bundle that has none.
func (svc *Service) BuildFor(build, processor string) string {
	if variants := svc.Build(build).GetVariants(); len(variants) > 0 {
		return fleet.VariantFor(variants, processor).GetBuild()
	}
	return build
}

// variantOf returns the processor that a build is the variant for in some bundle, or else the one that can run it.
func (svc *Service) variantOf(build string) (processor string) {
	for _, b := range slices.Backward(svc.Builds) {
		if i := slices.IndexFunc(b.Variants, isVariant(build)); i >= 0 {
			return b.Variants[i].Processor
		}
	}
	return svc.Build(build).GetProcessor()
}

func isVariant(build string) func(*api.Variant) bool {
	return func(v *api.Variant) bool { return v.Build == build }
}

func isBundle(b *api.Build) bool { return len(b.GetVariants()) > 0 }

// deriveBundles gives each bundle the stores of its weakest variant, and the time at which the last became ready.
func (svc *Service) deriveBundles() {
	for _, b := range svc.Builds {
		var weakest *api.Build
		var ready []*api.Stamp
		for _, v := range b.Variants {
			variant := cmp.Or(svc.Build(v.Build), &api.Build{})
			if ready = append(ready, variant.Ready); weakest == nil || hasFewerStores(variant, weakest) {
				weakest = variant
			}
		}
		if weakest == nil {
			continue
		}
		b.Stores, b.AbsentStores, b.Lost, b.Ready = weakest.Stores, weakest.AbsentStores, weakest.Lost, nil
		if !slices.Contains(ready, nil) {
			b.Ready = slices.MaxFunc(ready, func(a, b *api.Stamp) int { return cmp.Compare(a.FleetMs, b.FleetMs) })
		}
	}
}

func hasFewerStores(a, b *api.Build) bool {
	return cmp.Or(len(a.Stores)-len(b.Stores), len(a.AbsentStores)-len(b.AbsentStores)) < 0
}

// asStored replaces the prefetch of each bundle with those of its variants. The first of several for one build counts.
func (svc *Service) asStored(prefetches []*api.Stage) (stored []*api.Stage) {
	if !slices.ContainsFunc(svc.Builds, isBundle) {
		return prefetches
	}
	for _, p := range prefetches {
		variants := svc.Build(p.Build).GetVariants()
		if len(variants) == 0 {
			variants = []*api.Variant{{Processor: svc.variantOf(p.Build), Build: p.Build, SizeBytes: p.SizeBytes}}
		}
		for _, v := range variants {
			if !slices.ContainsFunc(stored, func(s *api.Stage) bool { return s.Build == v.Build }) {
				own := newPrefetch(v.Build, v.SizeBytes, svc.BuildFor(p.Base, v.Processor), p.Priority)
				own.ForGroup = p.ForGroup
				stored = append(stored, own)
			}
		}
	}
	return stored
}

// bundled returns the variants whose fate is that of their bundles. One that has been registered again is on its way into another.
func (svc *Service) bundled() map[string]bool {
	bundled := map[string]bool{}
	for _, b := range svc.Builds {
		delete(bundled, b.Id)
		for _, v := range b.Variants {
			bundled[v.Build] = true
		}
	}
	return bundled
}

// keepVariants adds to some needed builds their variants, and those that are waiting for the rest of their bundles.
func (svc *Service) keepVariants(needed map[string]bool) {
	for _, b := range svc.Builds {
		for _, v := range b.Variants {
			needed[v.Build] = needed[v.Build] || needed[b.Id]
		}
	}
	for _, job := range svc.PartialJobs {
		for _, report := range job.Reports {
			needed[report.Build], needed[report.ControlBuild] = true, true
		}
	}
}

// Bundles returns the table of the bundles that a goal of the service names, and of those among some further builds. See api.Goal.
func (s *State) Bundles(svc *Service, goal *api.Goal, more ...string) (bundles []*api.Bundle) {
	onlyForSome := func(b *api.Build) bool { return b.GetProcessor() != "" && s.HasOtherProcessorThan(b.Processor) }
	if !slices.ContainsFunc(svc.Builds, func(b *api.Build) bool { return isBundle(b) || onlyForSome(b) }) {
		return nil
	}
	named := slices.Concat(goal.Withdrawn, more)
	for _, r := range fleet.Releases(goal) {
		named = append(named, r.Build)
	}
	for _, a := range goal.Assignments {
		named = append(named, a.Good.GetStable().GetBuild(), a.Good.GetFallback().GetBuild())
	}
	for _, prefetch := range fleet.Stages(goal) {
		named = append(named, prefetch.Build, prefetch.Base)
	}
	slices.Sort(named)
	for _, id := range slices.Compact(named) {
		switch b := svc.Build(id); {
		case isBundle(b):
			bundles = append(bundles, &api.Bundle{Id: id, Variants: b.Variants})
		case len(svc.bars[id].GetVariants()) > 0:
			bundles = append(bundles, &api.Bundle{Id: id, Variants: svc.bars[id].Variants})
		case onlyForSome(b):
			bundles = append(bundles, fleet.NewBundle([]*api.Variant{{Processor: b.Processor, Build: id, SizeBytes: b.SizeBytes}}))
		}
	}
	return bundles
}

// ProcessorAdded has each goal say which of its builds the hosts with the new processor cannot run.
func (s forMembers) ProcessorAdded() {
	for _, svc := range s.Services() {
		if len(s.Bundles(svc, svc.Goal)) > len(svc.Goal.Bundles) {
			s.refresh(svc)
		}
	}
}

// someOfEachProcessor returns up to n of some hosts for each processor, if the service's commits are built for several.
func (s *State) someOfEachProcessor(svc *Service, hosts *roaring.Bitmap, n int) *roaring.Bitmap {
	some := roaring.New()
	if len(svc.Spec.Source.GetProcessors()) > 1 {
		for _, p := range s.ByProcessor(hosts) {
			some.Or(FirstHosts(p.Hosts, n))
		}
	}
	return some
}

// recoverBundles takes back the bundles of a goal that the controllers have lost. Only their variants are in the stores.
func (s *State) recoverBundles(svc *Service, last *api.Goal) {
	add := func(b *api.Build) {
		if svc.Build(b.Id) == nil {
			b.Service, b.Registered, b.Recovered = svc.Name(), s.data.Now, s.data.Now
			svc.Builds = append(svc.Builds, b)
		}
	}
	for _, bundle := range last.GetBundles() {
		for _, v := range bundle.Variants {
			add(&api.Build{Id: v.Build, SizeBytes: v.SizeBytes})
		}
		if add(svc.recordOf(bundle)); len(bundle.Variants) == 1 {
			svc.Build(bundle.Id).Processor = bundle.Variants[0].Processor
		} else {
			svc.Build(bundle.Id).Variants = bundle.Variants // Its release may have been put on record first.
		}
	}
}

// WrongProcessor says why a build cannot succeed for the processors of the service's hosts, or is empty. It ends with the remedy if
// a program is missing.
func (s *State) WrongProcessor(svc *Service, build, remedy string) string {
	b := svc.Build(build)
	if !isBundle(b) && (b.GetProcessor() == "" || !s.HasOtherProcessorThan(b.Processor)) {
		return ""
	}
	has, unable := fleet.ProcessorsOf(b), roaring.New()
	var reasons []string
	for _, p := range s.ByProcessor(s.Counted(svc)) {
		if slices.Contains(has, p.Name) || (p.Name == "" && !isBundle(b)) {
			continue
		}
		unable.Or(p.Hosts)
		reasons = append(reasons, fmt.Sprintf("%s on %d of the hosts, such as %s",
			cmp.Or(p.Name, "an agent too old to choose"), p.Hosts.GetCardinality(), s.Host(p.Hosts.Minimum()).Name))
		if p.Name == "" {
			remedy = "run `fleetwave upgrade`"
		}
	}
	for stage := range svc.lastStage() + 1 {
		if hosts := s.CountedIn(svc, stage); int(hosts.AndCardinality(unable)) > fleet.MayBeMissing(int(hosts.GetCardinality())) {
			return fmt.Sprintf("build %s is for %s, but %s has %s", fleet.Short(build), strings.Join(has, " and "), svc.Name(), strings.Join(reasons, ", and ")) +
				fleet.Suffix(": ", remedy)
		}
	}
	return ""
}
