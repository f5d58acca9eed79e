package fleet

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
)

// DescribeUncounted continues the share of a success with the number of hosts that it leaves out. It is empty if those are only canaries.
func DescribeUncounted(r *api.Rollout) string {
	e := r.Ending
	if len(e.Ignored)+len(e.Slow)+len(e.Left)+len(e.Excluded) == 0 || e.AllCount <= r.HostCount {
		return ""
	}
	return fmt.Sprintf(", with %d more out of the count", e.AllCount-r.HostCount)
}
