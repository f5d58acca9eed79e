package fleet

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A relay's fan-in is the number of hosts connected to it. Thousands of hosts that report or retry at the rate that
// suits one host would overload the relay, so their waits grow with the fan-in, between these two sizes.
const smallFanIn, largeFanIn = 100, 4000

// ForFanIn scales a wait in proportion to the fan-in: to zero for a small one, and to its full length for a large one.
func ForFanIn(fanIn uint32, wait time.Duration) time.Duration {
	return wait / (largeFanIn / smallFanIn) * time.Duration(min(fanIn, largeFanIn)/smallFanIn)
}

// AckInterval is how long a relay may leave a host's reports unacknowledged after sending it a message that
// ImpliesLeader.
func AckInterval(fanIn uint32) time.Duration { return ForFanIn(fanIn, 5*time.Second) }

// ReportGap is the longest gap between the reports of a host that has been told the size of its fan-in.
func ReportGap(fanIn uint32) time.Duration { return ReportEvery + ForFanIn(fanIn, ReportEvery) }

// ReportFresh is how long a relay counts such a host's report. A longer time does not weaken a success, which rests on
// proofs of health that are never older than ReportLife.
func ReportFresh(fanIn uint32) time.Duration { return ReportLife + ForFanIn(fanIn, ReportLife) }

// ImpliesLeader reports whether a host can conclude from a message that its relay is in contact with a leader. A relay
// sends member lists and neighbourhoods even when it is not.
func ImpliesLeader(m *api.RelayToHost) bool {
	return !m.Leaderless && m.MemberList == nil && m.Neighbourhoods == nil
}
