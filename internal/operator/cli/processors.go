package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/processor"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A processorPlan is the part of a plan that is about the hosts' processors.
type processorPlan struct {
	// HostsByProcessor has under "" the hosts whose agents have not said.
	HostsByProcessor map[string]uint32 `json:"hosts_by_processor"`
	// BuiltFor is absent unless the file or the programs say which processors the build is for.
	BuiltFor []string `json:"built_for,omitempty"`
	// WrongProcessor says why a rollout would be refused.
	WrongProcessor string `json:"wrong_processor,omitempty"`
}

// planProcessors compares the hosts' processors with those of some programs or, if there are none, of the service's source.
func (p *plan) planProcessors(service *api.Service, hosts []*api.HostStatus, programs []*program) {
	canaries := map[string]bool{}
	p.HostsByProcessor, p.BuiltFor = map[string]uint32{}, builtFor(service.Source, programs)
	for _, h := range hosts {
		if canary := service.Policy.Canary; h.Node.ExcludedBecause == "" && canary != nil && fleet.Selects(canary.Hosts, h.Node) {
			canaries[h.Node.Processor] = true
		} else if h.Node.ExcludedBecause == "" {
			p.HostsByProcessor[h.Node.Processor]++
		}
	}

	unable, total := map[string]uint32{}, 0
	for _, name := range slices.Sorted(maps.Keys(p.HostsByProcessor)) {
		switch varies := len(p.BuiltFor) > 1; {
		case len(p.BuiltFor) == 0, name == "" && !varies:
		case !slices.Contains(p.BuiltFor, name):
			unable[name] = p.HostsByProcessor[name]
			total += int(unable[name])
		case varies && len(canaries) > 0 && !canaries[name]:
			p.Warnings = append(p.Warnings, fmt.Sprintf("No canary has the processor %s, so only the waves will try its builds", name))
		}
	}
	if total > 0 {
		mismatch := fmt.Sprintf("the build is for %s, and of the hosts %s", strings.Join(p.BuiltFor, " and "), describeProcessors(unable))
		if total > p.MayBeMissing {
			p.WrongProcessor = mismatch
			p.Warnings = append(p.Warnings, "A rollout would be refused: "+mismatch)
		} else {
			p.Warnings = append(p.Warnings, "Some hosts would refuse it: "+mismatch)
		}
	}
	if len(programs) > 0 {
		p.BuildBytes = 0
	}
	for _, program := range programs {
		p.BuildBytes = max(p.BuildBytes, program.source.Manifest.Size())
		for _, doubt := range doubtsAbout(program, p.HostsByProcessor) {
			p.Warnings = append(p.Warnings, "Warning: "+doubt)
		}
	}
	if builtOnce := service.Source != nil && len(programs)+len(p.BuiltFor) == 0; builtOnce && len(knownProcessors(p.HostsByProcessor)) > 1 {
		p.Warnings = append(p.Warnings, "The hosts have several processors, and a compiled program would be refused: list them in source.processors")
	}
	if len(p.BuiltFor) > 1 {
		for i := range p.Waves {
			p.Waves[i] = max(p.Waves[i], len(p.HostsByProcessor)-len(unable)) // Each wave has each processor.
		}
	}
}

func builtFor(src *api.Source, programs []*program) (names []string) {
	for _, p := range programs {
		names = append(names, cmp.Or(p.variantFor, p.needs))
	}
	if len(programs) == 0 {
		names = append(slices.Clone(src.GetProcessors()), processor.OfPlatform(src.GetPlatform()))
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// describeProcessors gives a text such as "3 have amd64, 1 has arm64".
func describeProcessors(hostsByProcessor map[string]uint32) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(hostsByProcessor)) {
		verb := "have"
		if hostsByProcessor[name] == 1 {
			verb = "has"
		}
		parts = append(parts, fmt.Sprintf("%d %s %s", hostsByProcessor[name], verb, cmp.Or(name, "an agent that needs `fleetwave upgrade` to say")))
	}
	return strings.Join(parts, ", ")
}

// describeVariants gives a text such as "amd64 055d7e66, arm64 9b1c03aa".
func describeVariants(variants []*api.Variant) string {
	var parts []string
	for _, v := range variants {
		parts = append(parts, v.Processor+" "+short(v.Build))
	}
	return strings.Join(parts, ", ")
}
