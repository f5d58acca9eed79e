package fleet

import (
	"fmt"
	"math"

	"github.com/fleetwave/fleetwave/api"
)

// HostsIn returns how many hosts an amount is, out of a whole. A share is rounded down.
func HostsIn(a *api.Amount, whole int) int {
	// The small addition keeps 29% of 100 from rounding down to 28.
	return int(a.GetHosts()) + int(a.GetPercent()*float64(whole)/100+1e-9)
}

// MaySwitch returns how many hosts of a whole may be switching at once under a bound, which may be absent. It is at least one.
func MaySwitch(bound *api.Amount, whole int) int {
	if bound == nil {
		return math.MaxInt32
	}
	return max(1, HostsIn(bound, whole))
}

// MayIgnore returns how many of a service's hosts the rule ignore_silent may take out of the count. It is never more than half.
func MayIgnore(p *api.Policy, hosts int) int {
	return min(HostsIn(p.GetIgnoreSilent().GetMax(), hosts), hosts/2)
}

// MayIgnoreSlow is MayIgnore for the rule ignore_slow, given how many hosts are ignored for their silence. The two together never take
// more than half.
func MayIgnoreSlow(p *api.Policy, hosts, silent int) int {
	return max(0, min(HostsIn(p.GetIgnoreSlow().GetMax(), hosts), hosts/2-silent))
}

// DescribeAmount returns an amount as a service file has it.
func DescribeAmount(a *api.Amount) string {
	if a.GetHosts() > 0 {
		return fmt.Sprint(a.Hosts)
	}
	return fmt.Sprintf("%g%%", a.GetPercent())
}

// validAmount reports whether an amount is either a number, or a share no larger than the given one.
func validAmount(a *api.Amount, maxPercent float64) bool {
	return a.GetHosts() > 0 && a.Percent == 0 || a.GetHosts() == 0 && a.GetPercent() > 0 && a.Percent <= maxPercent
}
