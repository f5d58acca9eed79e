package servicefile

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (v value) amountsByLabel() map[string]*api.Amount {
	amounts := map[string]*api.Amount{}
	for label, entry := range v.entries() {
		amounts[label] = entry.amount()
	}
	if len(amounts) == 0 && v.isSection() {
		v.complain("names no label: write it as in {shard: 1}")
	}
	return amounts
}

func (v value) minHealthy() map[string]uint32 {
	if !v.isSection() {
		return map[string]uint32{fleet.WholeService: v.countOrZero()}
	}
	counts := map[string]uint32{}
	for label, entry := range v.entries() {
		if err := fleet.CheckName("the label", label); err != nil {
			v.complain("%v", err)
		}
		counts[label] = entry.countOrZero()
	}
	if len(counts) == 0 {
		v.complain("names no label: write it as in {shard: 2}")
	}
	return counts
}

func (v value) countOrZero() uint32 {
	if v.node.Value == "0" {
		return 0
	}
	return v.count()
}
