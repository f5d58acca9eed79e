package swarm

import "time"

// A lane is one TCP connection that carries answers to a peer. A connection moves at most one socket buffer in each
// round trip, and Linux's default limits keep that to 3 or 4 MB. That is 400 Mbit/s across 80 ms, so a fast link to a
// distant peer needs several lanes.
const (
	// A link may have one more lane for each lanePerRoundTrip of its round trip, so that it can carry about 2.5 Gbit/s
	// at any distance.
	lanePerRoundTrip = 12 * time.Millisecond
	// Every build crosses the link between two stores, which has no other links to share the load. So that one may have
	// three times as many.
	trunkLanePerRoundTrip = lanePerRoundTrip / 3
	// MaxLanes bounds the lanes in one direction of a link.
	MaxLanes = 16
	// Another lane is put to work for each laneBacklogBytes of answers that no socket has taken yet. The request windows
	// keep the backlog of a slow link below this, so such a link has only one lane.
	laneBacklogBytes = 1 << 20
)

// Lanes returns how many lanes should be sending to the peer while answers of this total size wait for a socket.
func (p *Peer) Lanes(backlogBytes int) int {
	perLane := lanePerRoundTrip
	if p.trunk {
		perLane = trunkLanePerRoundTrip
	}
	return min(1+backlogBytes/laneBacklogBytes, 1+int(p.roundTrip/perLane), MaxLanes)
}
