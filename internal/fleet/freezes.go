package fleet

import (
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// FrozenWithFleet is the reason of a service that is frozen only because every service is.
const FrozenWithFleet = "the whole fleet is frozen"

// DescribeFleetFreezes says who has frozen the fleet, until when and why.
func DescribeFleetFreezes(freezes []*api.FleetFreeze) string {
	var parts []string
	for _, f := range freezes {
		parts = append(parts, "by "+f.By+Suffix(" until ", WallTime(f.UntilUnixMs))+": "+f.Reason)
	}
	return strings.Join(parts, "; and ")
}

// WallTime writes a time for readers in any zone. Zero gives nothing.
func WallTime(unixMs int64) string {
	if unixMs == 0 {
		return ""
	}
	return time.UnixMilli(unixMs).UTC().Format(time.DateTime) + " UTC"
}

// ThawCommand returns the command that ends a service's freeze.
func ThawCommand(service, frozenBecause string) string {
	if frozenBecause == FrozenWithFleet {
		service = "--fleet"
	}
	return "`fleetwave thaw " + service + "`"
}
