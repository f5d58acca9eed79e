package fleet

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// ChangeCaps returns the bandwidth caps after an order.
func ChangeCaps(before, order *api.Limits) *api.Limits {
	if len(order.GetOnly()) == 0 {
		return order
	}
	changes := func(name string) bool { return slices.Contains(order.Only, name) }
	after := &api.Limits{}
	proto.Merge(after, before)
	if changes("host") || order.HostMbit != 0 {
		after.HostMbit = order.HostMbit
	}
	if changes("wan") || order.WanMbit != 0 {
		after.WanMbit = order.WanMbit
	}
	after.WanOverrides = append(slices.DeleteFunc(after.WanOverrides, func(l *api.WanLimit) bool {
		return changes(l.RegionA+","+l.RegionB) || changes(l.RegionB+","+l.RegionA)
	}), order.WanOverrides...)
	return after
}
