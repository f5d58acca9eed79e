package consensus

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// usualRoundTrip is the longest for which the timeouts between controllers have room.
const usualRoundTrip = electionTimeout * 3 / 4

// lagAmong returns what to add to a wait for a majority of these controllers: the round trip to the nearest majority, if that is unusual.
// So a majority that is slow still elects a leader, and one slow controller delays no failover. No rule of safety depends on it.
func (e *resources) lagAmong(voters []string) time.Duration {
	var trips []time.Duration
	for _, name := range voters {
		if trip := e.link(name, wire.Guard).RoundTrip(); trip > 0 || name == e.name {
			trips = append(trips, trip)
		}
	}
	slices.Sort(trips)
	if last := len(voters) / 2; last < len(trips) && trips[last] > usualRoundTrip {
		return trips[last]
	}
	return 0
}

func (r *replica) lag() time.Duration {
	<-r.ready
	voters, _ := r.members()
	return r.lagAmong(voters)
}
