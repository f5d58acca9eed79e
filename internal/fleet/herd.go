package fleet

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A herd is the hosts of one relay. What is right for one host can be ruinous for thousands at once, so the larger the
// herd, the longer each waits.
const smallHerd, largeHerd = 100, 4000

// ForHerd scales a wait: nothing in a small herd, and all of it in a large one.
func ForHerd(herd uint32, wait time.Duration) time.Duration {
	return wait / (largeHerd / smallHerd) * time.Duration(min(herd, largeHerd)/smallHerd)
}

// Hush is how long a relay may leave a host's reports unanswered, after a message that Reassures.
func Hush(herd uint32) time.Duration { return ForHerd(herd, 5*time.Second) }

// ReportGap is the longest gap between the reports of a host that has been told the size of its herd.
func ReportGap(herd uint32) time.Duration { return ReportEvery + ForHerd(herd, ReportEvery) }

// ReportFresh is how long they count. No success rests on that: it takes proofs, and none is older than ReportLife.
func ReportFresh(herd uint32) time.Duration { return ReportLife + ForHerd(herd, ReportLife) }

// Reassures reports whether a message shows that its relay has a leader. Rosters and neighbourhoods do not: a relay has
// those to give regardless.
func Reassures(m *api.RelayToHost) bool {
	return !m.Leaderless && m.Roster == nil && m.Neighbourhoods == nil
}
