package swarm

import "time"

const (
	// queueTarget is the wait, beyond the round trips, at which a peer's window stops growing.
	queueTarget = 150 * time.Millisecond
	// queueLimit bounds all that a node has asked of one tier, as time at the rate at which it receives. Goals and
	// permits share its link, and wait behind that.
	queueLimit = 300 * time.Millisecond
	// A rack or a region imports only so far ahead of its hosts. Further would take from the exporters' own hosts.
	rackLead     = 600 * time.Millisecond
	regionLead   = 1000 * time.Millisecond
	momentFactor = 8.0
	// slack covers the delays that have nothing to do with the network.
	slack = 60 * time.Millisecond
	// minWindowBytes is what a peer may always owe, or else one piece.
	minWindowBytes = 64 << 10
	// reviewEvery is how often deadlines are looked at, while anything is being fetched.
	reviewEvery = 30 * time.Millisecond
	// firstGuess stands for the usual latency until one has been measured.
	firstGuess = 250 * time.Millisecond
	lazy       = 100 * time.Millisecond
	maxUsual   = 20 * time.Second
	// restFactor is how many times its own latency a slow peer is left alone for.
	restFactor = 8
)

// A pace is what a node has learnt of its network. All its windows and deadlines follow from that.
type pace struct {
	askedBytes  [tiers]int           // that are expected in good time
	received    int64                // ever
	rate        float64              // bytes a second, lately
	usual       [tiers]time.Duration // from asking to having
	measured    [tiers]bool
	backedOffAt Time
}

func newPace() pace { return pace{usual: [tiers]time.Duration{firstGuess, firstGuess, 2 * firstGuess}} }

// room is how many pieces of this size the source may be asked for now.
func (n *Node) room(now Time, d *download, s *source, size int) int {
	p := s.peer
	if now < p.shunUntil || !s.trusted && len(p.asks) > 0 || !n.intake.allows(now) || !p.wan.allows(now) {
		return 0
	}
	// Each tier has room of its own, so that requests which spend their time in a long pipe do not starve the rest.
	all := max(int(n.pace.rate*(queueLimit+2*p.roundTrip).Seconds())+size, 2*size, 2*minWindowBytes) - n.pace.askedBytes[p.tier]
	own := max(p.window, size, minWindowBytes) - p.askedBytes
	room := min(min(all, own)/size, MaxAsks-len(p.asks))
	if room*size < minWindowBytes/4 && room < MaxAsks/4 {
		return 0 // Small pieces are asked for many at a time.
	}
	return room
}

// lead is how many pieces may be inside a border, or on their way in, and not yet here.
func (n *Node) lead(d *download, beyond tier) int {
	lead := rackLead
	if beyond == far {
		lead = regionLead
	}
	size := max(d.pieceBytes, 1)
	return max(int(n.pace.rate*lead.Seconds()), 32*max(size, minWindowBytes/4)) / size
}

// answered learns from a piece that took from a.at until now. full says that the peer's window held us back.
func (c *pace) answered(now Time, p *Peer, a ask, bytes int, full bool) {
	took := max(now-a.at, time.Microsecond)
	c.received += int64(bytes)
	c.rate += (float64(c.received-a.received)/took.Seconds() - c.rate) / 4

	usual := &c.usual[p.tier]
	if !c.measured[p.tier] {
		*usual, c.measured[p.tier] = (*usual+took)/2, true
	}
	*usual += (min(took, 2**usual) - *usual) / 8

	p.Measured(took)
	if p.latency == 0 || now-p.answeredAt > restFactor*p.latency {
		p.latency = took
	}
	p.latency += (took - p.latency) / 2
	p.answeredAt = now

	// Each piece moves the window by up to its own size, so a round of them can double it or halve it.
	target := queueTarget + p.roundTrip*5/2
	if change := min(1, max(-0.5, float64(target)/float64(took)-1)); change < 0 || full {
		p.window = max(p.window, bytes, minWindowBytes) + int(change*float64(bytes))
	}
}

// overdue learns from a request that is late. If nothing has come from anyone meanwhile, the fault may lie with this
// node's own link, and asking others as quickly would only bury it.
func (c *pace) overdue(now Time, p *Peer, a ask) {
	p.window = 0
	if c.received == a.received && c.backedOffAt <= a.at {
		c.usual[p.tier], c.backedOffAt = min(2*c.usual[p.tier], maxUsual), now
	}
}

// patience is how long a request to the tier may take. While much remains to be done a late piece holds nothing up,
// and a second request would only waste bytes.
func (n *Node) patience(d *download, t tier) time.Duration {
	least := 3*n.pace.usual[t] + slack
	remaining := float64(d.lacks) * float64(d.pieceBytes) / max(n.pace.rate, 1)
	return max(least, time.Duration(min(remaining/4, 4*least.Seconds())*float64(time.Second)))
}

// moment is how long each in the line at a border waits for the one before it.
func (c *pace) moment(beyond tier) time.Duration {
	return time.Duration(momentFactor * float64(c.usual[beyond]+slack))
}

func (c *pace) announceEvery() time.Duration { return min(c.usual[sameRack]/2, slack) }

// starvedAfter is how long a download goes without a piece before it tries what the usual rules forbid.
func (c *pace) starvedAfter() time.Duration {
	return max(time.Second, 4*max(c.usual[sameRack], c.usual[sameRegion], c.usual[far]))
}
