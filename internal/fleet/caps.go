package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
		return namesLink(order, l)
	}), order.WanOverrides...)
	return after
}

func namesLink(order *api.Limits, l *api.WanLimit) bool {
	return slices.Contains(order.Only, l.RegionA+","+l.RegionB) || slices.Contains(order.Only, l.RegionB+","+l.RegionA)
}

// CheckCapsNamed refuses an order that names what is no cap, or that has a link which it does not name.
func CheckCapsNamed(order *api.Limits) error {
	for _, name := range order.GetOnly() {
		if name != "host" && name != "wan" && !strings.Contains(name, ",") {
			return fmt.Errorf("only has %.200q, and must have host, wan or REGION,REGION", name)
		}
	}
	if len(order.GetOnly()) > 0 && slices.ContainsFunc(order.WanOverrides, func(l *api.WanLimit) bool { return !namesLink(order, l) }) {
		return errors.New("only must name each link that is given a cap")
	}
	return nil
}
