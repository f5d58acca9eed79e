package day

import (
	"math/rand/v2"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// WithPins returns the day with orders to pin and unpin hosts between its steps. No day draws those by itself, since that would change
// the day of every seed.
func (d Day) WithPins() Day {
	random := rand.New(rand.NewPCG(d.Seed, 0x914))
	var steps []Step
	for _, step := range d.Steps {
		if steps = append(steps, step); random.IntN(4) == 0 {
			steps = append(steps, Step{
				Pause: time.Duration(random.IntN(5)) * time.Second, Operator: random.IntN(len(Operators)), Choice: random.IntN(6),
				Act:    Choose([]Act{Pin, Pin, Pin, Unpin, Unpin, UnpinAll}, random.Int()),
				Manner: Choose([]Manner{"", "", "", Twice, Late, Together, WithUsedKey}, random.Int()),
			})
		}
	}
	d.Steps = steps
	return d
}

func hostCalled(name string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{name}}}}
}
