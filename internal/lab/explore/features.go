package explore

import (
	"fmt"
	"slices"
	"strings"
)

// A Feature is something that only some runs have.
type Feature string

// The features.
const (
	Canaries  Feature = "canaries"
	Reverts   Feature = "reverts"
	Stages    Feature = "stages"
	StopFirst Feature = "stop-first"
	// Turns bounds how many hosts switch at once.
	Turns Feature = "turns"
	// Outages are failures of what programs and builds depend on, and programs that are killed.
	Outages Feature = "outages"
	// Settings has people change and hold settings, rotate a secret, and lift bars.
	Settings Feature = "settings"
	// UntidyGit has people revert by hand, merge side branches, and force-push.
	UntidyGit Feature = "untidy-git"
	// GoingBack has operators name a release to go back to and, with Settings, roll the secret back.
	GoingBack Feature = "going-back"
	// Holding has operators hold and free commits, and authors use source.in_order and Depends-On.
	Holding Feature = "holding"
	// Probes has bursts of commits during slow builds. It brings Canaries and Reverts with it.
	Probes Feature = "probes"
	// LostHosts has lost regions, stragglers, exclusions and the rules that take hosts out of the count. It goes without stages.
	LostHosts Feature = "lost-hosts"
	// Order plays a migration, a backend and a frontend, each after the one before, in place of the one service.
	Order Feature = "order"
	// Pins has operators pin and unpin refs, releases and hosts and, with Canaries, has some of those keep their builds.
	Pins Feature = "pins"
	// SickCanary has one of the Canaries on which no program can start, for as long as a storm lasts.
	SickCanary Feature = "sick-canary"
	// SlowServers adds a third store, slows stores and leaders down, and has operators move the lead.
	SlowServers Feature = "slow-servers"
	// Processors has hosts of two processors, and a build of everything for each.
	Processors Feature = "processors"
	// Shards has stop-first programs in shards of three, with drains and sometimes run.advertise. It goes without LostHosts.
	Shards Feature = "shards"
)

// drawn are the features that a seed draws, each by itself, so any range of seeds mixes them in every way.
var drawn = []Feature{Canaries, Reverts, Stages, StopFirst, Turns, Outages, Settings, UntidyGit}

// Features lists them all. A run has the later ones only if it asks for them, since to draw them would change what every recorded seed plays.
var Features = append(slices.Clone(drawn),
	GoingBack,
	Holding,
	Probes,
	LostHosts,
	Order,
	Pins,
	SickCanary,
	SlowServers,
	Processors,
	Shards,
)

// A Mix overrides a seed's draw of some features. The zero Mix overrides none.
type Mix map[Feature]bool

// ParseMix makes the Mix of runs that have some features and lack others.
func ParseMix(with, without []string) (Mix, error) {
	mix := Mix{}
	for _, name := range slices.Concat(with, without) {
		if !slices.Contains(Features, Feature(name)) {
			return nil, fmt.Errorf("%q is not a feature: choose from %v", name, Features)
		}
		mix[Feature(name)] = slices.Contains(with, name)
	}
	return mix, nil
}

// String names the features that the mix has.
func (m Mix) String() string {
	var names []string
	for _, f := range Features {
		if m[f] {
			names = append(names, string(f))
		}
	}
	return "[" + strings.Join(names, ",") + "]"
}

func (w *run) drawFeatures(mix Mix) {
	for _, f := range Features {
		w.has[f] = slices.Contains(drawn, f) && w.chance(0.5)
		if chosen, ok := mix[f]; ok {
			w.has[f] = chosen
		}
	}
	if w.has[Probes] {
		w.has[Canaries], w.has[Reverts] = true, true
	}
	w.has[Stages] = w.has[Stages] && !w.has[LostHosts]
	w.has[Shards] = w.has[Shards] && !w.has[LostHosts]
}
