package swarm

import (
	"math/bits"
	"time"
)

const (
	// A peer's window grows until its answers wait this long: as long as queuePieces take on this node's link, within
	// bounds. Fewer leave links idle, and more would hold up the goals and permits that share them.
	queuePieces = 18
	minQueue    = 50 * time.Millisecond
	maxQueue    = 500 * time.Millisecond
	// minWindowBytes is what a peer may always owe, or else one piece.
	minWindowBytes = 64 << 10

	// A rack or a region imports only so far ahead of its hosts, in time or in pieces, whichever is more. Further would
	// take from the exporters' own hosts. Less would leave its own with too little to trade.
	rackLead, rackLeadPieces     = 3 * time.Second, 200
	regionLead, regionLeadPieces = 4 * time.Second, 320

	// slack covers the delays that have nothing to do with the network.
	slack = 60 * time.Millisecond
	// firstGuess stands for the usual latency until one has been measured.
	firstGuess = 250 * time.Millisecond
	maxUsual   = 20 * time.Second
	// rateMemory is about how long it takes to believe that the link has become slower.
	rateMemory = 1500 * time.Millisecond
	// restFactor is how many times its own latency a slow peer is left alone for.
	restFactor = 8

	// News leaves, and deadlines are looked at, on a beat, since waking up costs more than anything that is then done.
	// The beat is a power of two nanoseconds, up to slowestBeat. Deadlines need no finer one than quickestReview.
	slowestBeat    = time.Duration(1 << 27) // 134 ms
	quickestReview = slowestBeat / 4
	// calmBeats is how long news waits if nobody needs it yet.
	calmBeats = 6
	// plenty is how many pieces a source must have for us before we can wait for news of more.
	plenty = 6
)

// A pace is what a node has learnt of its network. All its windows and deadlines follow from that.
type pace struct {
	askedBytes           [tiers]int           // that are expected in good time
	received             int64                // bytes, ever
	rate                 float64              // bytes a second, lately
	usual                [tiers]time.Duration // from asking to having
	measuredAt           [tiers]Time
	ratedAt, backedOffAt Time
}

func newPace() pace { return pace{usual: [tiers]time.Duration{firstGuess, firstGuess, 2 * firstGuess}} }

// timeFor is how long so many of the download's pieces take to arrive.
func (c *pace) timeFor(d *download, pieces int) time.Duration {
	seconds := float64(pieces) * float64(d.pieceBytes) / max(c.rate, 1)
	return time.Duration(max(-1e6, min(seconds, 1e6)) * float64(time.Second))
}

func (c *pace) bytesIn(d time.Duration) int { return int(c.rate * d.Seconds()) }

// queue is how long the download's requests are meant to wait.
func (c *pace) queue(d *download) time.Duration {
	return min(max(c.timeFor(d, queuePieces), minQueue), maxQueue)
}

// room is how many pieces the source may be asked for now.
func (n *Node) room(now Time, d *download, s *source, size int) int {
	p := s.peer
	room := min((max(p.window, size, minWindowBytes)-p.askedBytes)/size, MaxAsks-len(p.asks))
	if room <= 0 || now < p.shunUntil || !s.trusted && len(p.asks) > 0 || !n.intake.allows(now) ||
		!n.arrivals.allows(now) || !p.wan.allows(now) {
		return 0
	}
	// Each tier has room of its own, so that requests which spend their time in a long pipe do not starve the rest.
	// It is the same for every download, or one with large pieces would keep it fuller than the others may ever find it.
	queue, largest := d.queue, size
	for _, o := range n.downloads {
		queue, largest = max(queue, o.queue), max(largest, o.pieceBytes)
	}
	all := max(n.pace.bytesIn(queue*4/3+2*p.roundTrip)+largest, (2+int(p.tier))*max(largest, minWindowBytes))
	room = min(room, (all-n.pace.askedBytes[p.tier])/size)
	if p.tier != sameRack && !n.isStore() {
		room = min(room, n.pace.lead(d, p.tier)-d.borders[p.tier].backlog)
	}
	if room*size < minWindowBytes/4 && room < MaxAsks/4 {
		return 0 // Small pieces are asked for many at a time.
	}
	return room
}

// lead is how many pieces may be inside a border, or on their way in, and not yet here.
func (c *pace) lead(d *download, beyond tier) int {
	lead, pieces := rackLead, rackLeadPieces
	if beyond == far {
		lead, pieces = regionLead, regionLeadPieces
	}
	return max(c.bytesIn(lead), pieces*max(d.pieceBytes, minWindowBytes/16)) / d.pieceBytes
}

// answered learns from a piece that took from a.at until now. full says that the peer's window held us back.
func (c *pace) answered(now Time, p *Peer, a ask, bytes int, full bool) {
	took := max(now-a.at, time.Microsecond)
	c.received += int64(bytes)
	rate, weight := float64(c.received-a.received)/took.Seconds(), 0.25
	if rate < c.rate {
		// Windows follow the rate, and the rate follows the windows. A dip must not feed on itself.
		weight = min(weight, float64(now-c.ratedAt)/float64(rateMemory))
	}
	c.rate, c.ratedAt = c.rate+(rate-c.rate)*weight, now

	// Slow answers raise what is usual only slowly, or a link that collapses with many requests on it would make itself
	// the norm before they were given up on.
	usual := &c.usual[p.tier]
	if c.measuredAt[p.tier] == 0 {
		*usual = (*usual + took) / 2
	}
	*usual = min(*usual+min((took-*usual)/8, *usual/8, (now-c.measuredAt[p.tier])/4), maxUsual)
	c.measuredAt[p.tier] = now

	p.Measured(took)
	if p.latency == 0 || now-p.answeredAt > restFactor*p.latency {
		p.latency = took
	}
	p.latency += (took - p.latency) / 2
	p.answeredAt = now

	// Each piece moves the window by up to its own size, so a round of them can double it or halve it. A connection
	// that has been idle starts slowly, and takes more than one round trip for a piece.
	target := a.download.queue + p.roundTrip*5/2
	switch window := max(p.window, bytes, minWindowBytes); {
	case took > target:
		p.window = window - int(min(0.5, 1-float64(target)/float64(took))*float64(bytes))
	case full && took < target*3/4:
		p.window = window + bytes
	case full:
		p.window = window + bytes/4
	}
}

// overdue learns from a request that is late. If nothing has come from anyone meanwhile, the fault may lie with this
// node's own link, and asking others as quickly would only bury it.
func (c *pace) overdue(now Time, p *Peer, a ask) {
	p.window = 0
	c.rate = min(c.rate, float64(c.received-a.received)/(now-a.at).Seconds())
	if c.received == a.received && c.backedOffAt <= a.at {
		c.usual[p.tier], c.backedOffAt = min(2*c.usual[p.tier], maxUsual), now
	}
}

// unhurried stretches a wait, up to fourfold, while much of the download remains. What is late then holds nothing up,
// and asking twice would only waste bytes.
func (c *pace) unhurried(d *download, least time.Duration) time.Duration {
	return min(max(c.timeFor(d, d.lacks)/4, least), 4*least)
}

// canWaitForDoubtful says whether to leave on the far side of the WAN what only distrusted peers of the region have. A
// late gateway is mostly just busy, and its pieces come by way of others. If it is not, little is put off, and not for ever.
func (c *pace) canWaitForDoubtful(d *download) bool {
	return !d.starving && c.timeFor(d, d.doubtful) < regionLead/4 && c.timeFor(d, d.lacks) > regionLead/2
}

// patience is how long a request to the tier may take.
func (c *pace) patience(d *download, t tier) time.Duration { return c.unhurried(d, 3*c.usual[t]+slack) }

// moment is how long each in the line at a border waits for the one before it. The rack gateways of a large region are several
// hops apart, so one may see a piece well before another does. Gateways are all one hop apart.
func (c *pace) moment(d *download, beyond tier) time.Duration {
	if beyond == far {
		return c.usual[far] + slack
	}
	return c.unhurried(d, c.usual[beyond]+slack)
}

// beat is such that news waits only a part of what pieces take, or of the round trip to a distant peer.
func (c *pace) beat(roundTrip time.Duration) time.Duration {
	return min(time.Duration(1)<<bits.Len64(uint64(max(c.usual[sameRack], roundTrip)/4)), slowestBeat)
}

// announceBy is when news is to leave for a peer that waits for it, and last had some at the given time.
func (c *pace) announceBy(now, last Time, to *Peer) Time {
	beat := c.beat(to.roundTrip)
	if now-last > calmBeats*beat {
		return now
	}
	return onBeat(now, beat, 1)
}

// sometime is when news that nobody waits for is to leave.
func (c *pace) sometime(now Time, to *Peer) Time { return onBeat(now, c.beat(to.roundTrip), calmBeats) }

// reviews is the moment of the count-th review from now.
func (c *pace) reviews(now Time, count int) Time {
	return onBeat(now, max(c.beat(0), quickestReview), count)
}

func onBeat(now Time, beat time.Duration, count int) Time { return now - now%beat + Time(count)*beat }

// starvedAfter is how long a download goes without a piece before it tries what the usual rules forbid.
func (c *pace) starvedAfter() time.Duration {
	return max(time.Second, 4*max(c.usual[sameRack], c.usual[sameRegion], c.usual[far]))
}
