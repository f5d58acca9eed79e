package day

import (
	"math/rand/v2"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// No day draws the orders of this file by itself, since that would change the day of every seed.

// WithPins returns the day with orders to pin and unpin hosts between its steps.
func (d Day) WithPins() Day { return d.with(0x914, Pin, Pin, Pin, Unpin, Unpin, UnpinAll) }

// WithDrains returns the day with orders to drain hosts, and to end that, between its steps.
func (d Day) WithDrains() Day { return d.with(0xd4a1, Drain, Drain, Undrain) }

// WithHotfixes returns the day with orders to ship and end hotfixes between its steps. None is ever merged.
func (d Day) WithHotfixes() Day { return d.with(0xf1c5, Hotfix, EndHotfix) }

// WithTryouts returns the day with orders to try unmerged code between its steps.
func (d Day) WithTryouts() Day { return d.with(0x7e57, Try, Try, Try, EndTryouts) }

// WithTeams returns the day with orders to set a variable, and to freeze and thaw the fleet, between its steps.
func (d Day) WithTeams() Day {
	return d.with(0x7ea5, Set, Set, Set, Set, FreezeFleet, ThawFleet, ThawFleet)
}

// WithRestarts returns the day with orders to restart programs between its steps.
func (d Day) WithRestarts() Day {
	return d.with(0x2e57, Restart, Restart, RestartOne, RestartOne, CancelRestart)
}

func (d Day) with(stream uint64, acts ...Act) Day {
	random := rand.New(rand.NewPCG(d.Seed, stream))
	var steps []Step
	for _, step := range d.Steps {
		if steps = append(steps, step); random.IntN(4) == 0 {
			steps = append(steps, Step{
				Pause: time.Duration(random.IntN(5)) * time.Second, Operator: random.IntN(len(Operators)), Choice: random.IntN(6),
				Act: Choose(acts, random.Int()), Manner: Choose([]Manner{"", "", "", Twice, Late, Together, WithUsedKey}, random.Int()),
			})
		}
	}
	d.Steps = steps
	return d
}

func hostCalled(name string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{name}}}}
}
