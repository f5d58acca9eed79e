package fleet

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A fan-in is the hosts of one relay. What is right for one host can be ruinous for thousands at once, so the larger the
// fan-in, the longer each waits.
const smallFanIn, largeFanIn = 100, 4000

// ForFanIn scales a wait: nothing in a small fan-in, and all of it in a large one.
func ForFanIn(fanIn uint32, wait time.Duration) time.Duration {
	return wait / (largeFanIn / smallFanIn) * time.Duration(min(fanIn, largeFanIn)/smallFanIn)
}

// AckInterval is how long a relay may leave a host's reports unanswered, after a message that Reassures.
func AckInterval(fanIn uint32) time.Duration { return ForFanIn(fanIn, 5*time.Second) }

// ReportGap is the longest gap between the reports of a host that has been told the size of its fan-in.
func ReportGap(fanIn uint32) time.Duration { return ReportEvery + ForFanIn(fanIn, ReportEvery) }

// ReportFresh is how long they count. No success rests on that: it takes proofs, and none is older than ReportLife.
func ReportFresh(fanIn uint32) time.Duration { return ReportLife + ForFanIn(fanIn, ReportLife) }

// Reassures reports whether a message shows that its relay has a leader. Member lists and neighbourhoods do not: a relay has
// those to give regardless.
func Reassures(m *api.RelayToHost) bool {
	return !m.Leaderless && m.MemberList == nil && m.Neighbourhoods == nil
}
