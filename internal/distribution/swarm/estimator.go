package swarm

import (
	"math/bits"
	"time"
)

const (
	// A peer's request window grows until its answers queue for as long as queuePieces take on this node's link, kept
	// between minQueue and maxQueue. A shorter queue leaves links idle, and a longer one delays the goals and permits
	// that share them.
	queuePieces = 18
	minQueue    = 50 * time.Millisecond
	maxQueue    = 500 * time.Millisecond
	// minWindowBytes is the smallest request window. A window always admits at least one piece, however large.
	minWindowBytes = 64 << 10
	// A tier's window always admits a piece from each neighbour in a rack. A neighbour shares its link among all who ask, so a host
	// that asked fewer at once would get less, measure a lower rate, and so keep its window small. See journal/full-links.md.
	minTierPieces = 2 * rackRings

	// An importer's backlog is limited to this much time or this many pieces, whichever is more. Importing further
	// ahead would take bandwidth from the exporter's own hosts. Less would leave the hosts here too few pieces to
	// exchange.
	rackLead, rackLeadPieces     = 3 * time.Second, 200
	regionLead, regionLeadPieces = 4 * time.Second, 320

	// slack is added to timeouts, for delays outside the network such as scheduling.
	slack = 60 * time.Millisecond
	// initialLatency stands for the usual latency until one has been measured.
	initialLatency  = 250 * time.Millisecond
	maxUsualLatency = 20 * time.Second
	// rateMemory is the time constant with which the estimated rate falls.
	rateMemory = 1500 * time.Millisecond
	// A slow peer is distrusted for slowPeerFactor times its latency.
	slowPeerFactor = 8

	// Announcements are batched, and timeouts are checked, on a common tick, because waking up costs more than the work
	// itself. The tick is a power of two nanoseconds, at most maxTick. Reviews are at least minReviewInterval apart.
	maxTick           = time.Duration(1 << 27) // 134 ms
	minReviewInterval = maxTick / 4
	// lazyTicks is how many ticks an announcement waits if the peer is not interested in it.
	lazyTicks = 6
	// While a source offers plenty pieces that we need, we are not interested in prompt announcements of more.
	plenty = 6
)

// An estimator holds a node's measurements of its network. All request windows and timeouts derive from them.
type estimator struct {
	requestedBytes [tiers]int           // in outstanding requests that have not timed out
	received       int64                // the total bytes of all pieces received
	rate           float64              // the smoothed download rate, in bytes per second
	ratedAt        Time                 // when rate was last updated
	usualLatency   [tiers]time.Duration // the smoothed time from a request to its stored answer
	measuredAt     [tiers]Time          // when that was last sampled
	backedOffAt    Time                 // when a timeout last doubled it
}

func newEstimator() estimator {
	return estimator{usualLatency: [tiers]time.Duration{initialLatency, initialLatency, 2 * initialLatency}}
}

// timeFor estimates how long this many of the download's pieces take to arrive.
func (e *estimator) timeFor(d *download, pieces int) time.Duration {
	seconds := float64(pieces) * float64(d.pieceBytes) / max(e.rate, 1)
	return time.Duration(max(-1e6, min(seconds, 1e6)) * float64(time.Second))
}

func (e *estimator) bytesIn(d time.Duration) int { return int(e.rate * d.Seconds()) }

// targetDelay returns the queueing delay that the download's request windows aim for.
func (e *estimator) targetDelay(d *download) time.Duration {
	return min(max(e.timeFor(d, queuePieces), minQueue), maxQueue)
}

// room returns how many pieces of this size may be requested from the source now.
func (n *Node) room(now Time, d *download, s *source, size int) int {
	p := s.peer
	room := d.roomAt(p, size)
	if room > 0 {
		room = min(room, n.allowance(now, d, s))
	}
	if room <= 0 {
		return 0
	}
	// Each tier also has a window of its own, so that requests on long paths cannot crowd out the others. All downloads
	// use the same size for it. Otherwise a download with large pieces would keep it too full for the others to get a
	// turn.
	queue, largest := d.queue, size
	for _, o := range n.downloads {
		queue, largest = max(queue, o.queue), max(largest, o.pieceBytes)
	}
	all := max(n.est.bytesIn(queue*4/3+2*p.roundTrip)+largest, max(d.leastPieces(p), minTierPieces)*max(largest, minWindowBytes))
	room = min(room, (all-n.est.requestedBytes[p.tier])/size)
	if room*size < minWindowBytes/4 && room < MaxRequests/4 {
		return 0 // Wait until small pieces can be requested in a batch.
	}
	return room
}

// roomAt returns how many pieces of this size fit into the peer's request window.
func (d *download) roomAt(p *Peer, size int) int {
	return min((max(p.window, d.leastPieces(p)*size, minWindowBytes)-p.requestedBytes)/size, MaxRequests-len(p.requests))
}

func (d *download) leastPieces(p *Peer) int {
	if d.amongStores && p.isStore() {
		return MaxLanes // There is no other source, and each new build finds the lanes idle and in slow start.
	}
	return 1
}

// allowance returns how many pieces may be requested from the source now, if the windows have room.
func (n *Node) allowance(now Time, d *download, s *source) int {
	p := s.peer
	shunned := now < p.bannedUntil || (!s.trusted && len(p.requests) > 0)
	capped := !n.intake.allows(now) || !n.arrivals.allows(now) || !p.wan.allows(now)
	switch {
	case shunned, capped, p.reserved, n.reservedTiers[p.tier]:
		return 0
	case p.tier != sameRack && !n.isStore():
		return n.est.maxBacklog(d, p.tier) - d.borders[p.tier].backlog
	}
	return MaxRequests
}

// maxBacklog returns the limit on the backlog at a border, in pieces.
func (e *estimator) maxBacklog(d *download, beyond tier) int {
	lead, pieces := rackLead, rackLeadPieces
	if beyond == otherRegion {
		lead, pieces = regionLead, regionLeadPieces
	}
	return max(e.bytesIn(lead), pieces*max(d.pieceBytes, minWindowBytes/16)) / d.pieceBytes
}

// answered updates the estimates and the peer's window after a piece has arrived. full says that the window was what
// limited our requests.
func (e *estimator) answered(now Time, p *Peer, a request, bytes int, full bool) {
	took := max(now-a.at, time.Microsecond)
	e.received += int64(bytes)
	rate, weight := float64(e.received-a.received)/took.Seconds(), 0.25
	if rate < e.rate {
		// Lower the rate slowly. The windows derive from the rate and also limit it, so a dip would otherwise reinforce
		// itself.
		weight = min(weight, float64(now-e.ratedAt)/float64(rateMemory))
	}
	e.rate, e.ratedAt = e.rate+(rate-e.rate)*weight, now

	// Raise the usual latency slowly. Otherwise, when a link with many outstanding requests collapsed, its slow answers
	// would raise the timeout before it could fire.
	usualLatency := &e.usualLatency[p.tier]
	if e.measuredAt[p.tier] == 0 {
		*usualLatency = (*usualLatency + took) / 2
	}
	*usualLatency = min(*usualLatency+min((took-*usualLatency)/8, *usualLatency/8, (now-e.measuredAt[p.tier])/4), maxUsualLatency)
	e.measuredAt[p.tier] = now

	p.Measured(took)
	if p.latency == 0 || now-p.answeredAt > slowPeerFactor*p.latency {
		p.latency = took
	}
	p.latency += (took - p.latency) / 2
	p.answeredAt = now

	// Each piece changes the window by at most its own size, so a window's worth of pieces can double or halve it. The
	// target includes several round trips, because an idle connection goes through TCP slow start again.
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

// overdue updates the estimates after a request has timed out. If nothing has arrived from any peer since it was sent,
// this node's own link may be the cause. The timeout then doubles, because repeating requests quickly would overload
// that link.
func (e *estimator) overdue(now Time, p *Peer, a request) {
	p.window = 0
	e.rate = min(e.rate, float64(e.received-a.received)/(now-a.at).Seconds())
	if e.received == a.received && e.backedOffAt <= a.at {
		e.usualLatency[p.tier], e.backedOffAt = min(2*e.usualLatency[p.tier], maxUsualLatency), now
	}
}

// stretch lengthens a wait, up to fourfold, while much of the download remains. A late piece delays nothing at that
// stage, and requesting it twice would waste bandwidth.
func (e *estimator) stretch(d *download, least time.Duration) time.Duration {
	return min(max(e.timeFor(d, d.lacks)/4, least), 4*least)
}

// canWaitForDistrusted reports whether to refrain from importing pieces that are already in the region, but only on
// distrusted peers. A late gateway is usually just busy, and its pieces arrive through others. In case it is not, this
// applies only while few pieces are affected and the download is neither starving nor near its end.
func (e *estimator) canWaitForDistrusted(d *download) bool {
	return !d.starving && !d.amongStores && e.timeFor(d, d.onlyOnDistrusted) < regionLead/4 && e.timeFor(d, d.lacks) > regionLead/2
}

// timeout returns how long a request to a peer of this tier may take.
func (e *estimator) timeout(d *download, t tier) time.Duration {
	return e.stretch(d, 3*e.usualLatency[t]+slack)
}

// turnDelay returns how long each importer at a border waits for the one before it. It is stretched for rack gateways,
// which in a large region are several hops apart and so see a piece at different times. Gateways are all one hop apart.
func (e *estimator) turnDelay(d *download, beyond tier) time.Duration {
	if beyond == otherRegion {
		return e.usualLatency[otherRegion] + slack
	}
	return e.stretch(d, e.usualLatency[beyond]+slack)
}

// tick returns the batching interval: about a quarter of a piece's latency in the rack, or of the round trip if that is
// longer.
func (e *estimator) tick(roundTrip time.Duration) time.Duration {
	return min(time.Duration(1)<<bits.Len64(uint64(max(e.usualLatency[sameRack], roundTrip)/4)), maxTick)
}

// announceBy returns when to send an announcement to an interested peer, whose last batch was sent at last. After a
// long silence it goes at once, and otherwise on the next tick.
func (e *estimator) announceBy(now, last Time, to *Peer) Time {
	tick := e.tick(to.roundTrip)
	if now-last > lazyTicks*tick {
		return now
	}
	return onTick(now, tick, 1)
}

// announceLazilyBy returns when to send an announcement that the peer is not waiting for.
func (e *estimator) announceLazilyBy(now Time, to *Peer) Time {
	return onTick(now, e.tick(to.roundTrip), lazyTicks)
}

// reviewTime returns the time of the count-th review from now.
func (e *estimator) reviewTime(now Time, count int) Time {
	return onTick(now, max(e.tick(0), minReviewInterval), count)
}

func onTick(now Time, tick time.Duration, count int) Time { return now - now%tick + Time(count)*tick }

// starvedAfter returns how long a download may go without a piece before it is starving.
func (e *estimator) starvedAfter() time.Duration {
	return max(time.Second, 4*max(e.usualLatency[sameRack], e.usualLatency[sameRegion], e.usualLatency[otherRegion]))
}
