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
	// SlowServers adds a third store, slows stores and leaders down, and has operators move the lead. A run has it only if it is asked for.
	SlowServers Feature = "slow-servers"
	// LostHosts has lost regions, stragglers, exclusions, and the rules that take hosts out of the count. A run has it only if it is
	// asked for, and then has no stages.
	LostHosts Feature = "lost-hosts"
	// SlowBuilds has commits come in bursts, and builds take so long that commits get probes. A run has it only if it is asked for.
	SlowBuilds Feature = "slow-builds"
	// Order plays three services of one branch, each after the one before, in place of the usual one. A run has it only if it is asked for.
	Order Feature = "order"
	// Data replaces the run by one with a program and its data services, and of the other features only Shards and Tryouts.
	// A run has it only if it is asked for.
	Data Feature = "data"
	// Pins has operators pin and unpin hosts. A run has it only if it is asked for.
	Pins Feature = "pins"
	// Tryouts has operators try unmerged code on a few hosts. A run has it only if it is asked for.
	Tryouts Feature = "tryouts"
	// Teams has operators set variables, and freeze the whole fleet. Only a day has it, and only if it is asked for.
	Teams Feature = "teams"
	// Restarts has operators restart the programs of all hosts, or of some. A run has it only if it is asked for.
	Restarts Feature = "restarts"
	// Hotfixes has operators ship refs ahead of the branch. A run has it only if it is asked for.
	Hotfixes Feature = "hotfixes"
	// Shards has stop-first programs in shards of three, with drains and sometimes run.advertise. A run has it only if it is asked for, and
	// then goes without LostHosts.
	Shards Feature = "shards"
)

// Features lists them all. A seed draws each by itself, so any range of seeds mixes them in every way.
var Features = []Feature{Canaries, Reverts, Stages, StopFirst, Turns, Outages, Settings, UntidyGit, GoingBack, SlowServers, LostHosts, SlowBuilds, Order, Data, Pins, Shards, Tryouts, Teams, Restarts, Hotfixes}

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

// drawFeatures gives GoingBack to the odd seeds. To draw it would change what a recorded seed plays even without it.
func (w *run) drawFeatures(seed uint64, mix Mix) {
	for _, f := range Features {
		switch f {
		case GoingBack:
			w.has[f] = seed%2 == 1
		case Data, SlowServers, LostHosts, Order, SlowBuilds, Pins, Shards, Tryouts, Teams, Restarts, Hotfixes:
		default:
			w.has[f] = w.chance(0.5)
		}
		if chosen, ok := mix[f]; ok {
			w.has[f] = chosen
		}
	}
	w.has[LostHosts] = w.has[LostHosts] && !w.has[Shards]
	w.has[Stages] = w.has[Stages] && !w.has[LostHosts]
	if w.has[SlowBuilds] {
		w.has[Canaries], w.has[Reverts], w.pace.compile = true, true, slowCompile
	}
}
