package swarm

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// mayNotImport is the value of border.turn for a node that must not import.
	mayNotImport = 0xff
	// Each piece by which a host is ahead of its rack's average counts aheadWeight times in its backlog.
	aheadWeight = 4
	// Until they have 1/startupShare of a build, gateways fetch alongside their region's store and do not wait for it.
	// Their many connections get through TCP slow start sooner, and the store need not send them what they import.
	startupShare = 4
	// Requests to a rack that is more than toleratedLag behind ours are delayed by holdOffFactor times the excess.
	toleratedLag  = 100 * time.Millisecond
	holdOffFactor = 3
)

// A border is the edge of the rack or of the region, as one download sees it. For each stripe, the nodes that may
// import form a line. The first may request a piece as soon as it sees it outside, and each later one waits one more
// turnDelay.
type border struct {
	fresh bool // turn and rank are up to date
	// turn is, for each stripe, how many importers come before this node, not counting absent or slow ones.
	turn [stripes]uint8
	// rank is what turn would be if every importer were present. A node prefers the stripes in which its rank is
	// lowest, so importers choose different pieces even when each believes that it is alone.
	rank [stripes]uint8
	// backlog is how many pieces are inside the border, or on their way in, but not yet on this node. Importing pauses
	// while it is large.
	backlog int
}

// invalidateTurns makes the next call of border work out the turns again.
func (d *download) invalidateTurns() {
	d.borders[sameRegion].fresh, d.borders[otherRegion].fresh = false, false
}

// isStartingUp reports whether the download is still in its first 1/startupShare.
func (d *download) isStartingUp() bool { return d.pieces-d.lacks < d.pieces/startupShare }

// border returns the border between this node and peers of the given tier, with its turns up to date.
func (n *Node) border(d *download, beyond tier) *border {
	b := &d.borders[beyond]
	if b.fresh {
		return b
	}
	*b = border{fresh: true, backlog: b.backlog}
	owners, role := d.place.GetRackGateways(), uint64(isRackGateway)
	if beyond == otherRegion {
		owners, role = d.place.GetGateways(), isGateway
	}

	// Find the other importers on this side of the border. One that has the delta base outranks one that lacks it,
	// because the latter would import whole chunks.
	var present []string
	var stores uint8
	mine, outranked := d.lastWatch.Bits, false
	for _, s := range d.sources {
		if s.peer.tier >= beyond || !s.trusted || s.flags&role == 0 {
			continue
		}
		outranked = outranked || s.flags&^mine&hasBase != 0
		switch name := s.peer.Node.Name; {
		case s.flags&isReady == 0 || mine&^s.flags&hasBase != 0: // It is not ready, or this node outranks it.
		case !s.peer.isStore():
			present = append(present, name)
		case !n.isStore() && d.isStartingUp(): // Gateways do not wait for the store yet.
		case !n.isStore() || name < n.self.Name:
			stores++
		}
	}

	for stripe := range stripes {
		switch {
		case n.isStore() && beyond == sameRegion: // A store never waits its turn within its region.
		case n.isStore():
			b.turn[stripe] = stores
		case mine&role == 0 || outranked || len(owners) != stripes:
			b.turn[stripe], b.rank[stripe] = mayNotImport, stripes
		default:
			rank, ahead := placeInLine(n.self.Name, stripe, owners, present)
			b.rank[stripe], b.turn[stripe] = rank, stores+ahead
		}
	}
	return b
}

// placeInLine finds self in a stripe's line, which starts at that stripe's owner and continues with the owners of the
// following stripes. It returns self's index, and how many distinct nodes ahead of it are present. self must be an owner.
func placeInLine(self string, stripe int, owners, present []string) (rank, ahead uint8) {
	var counted uint64
	for ; ; rank++ {
		owner := owners[(stripe+int(rank))%stripes]
		if owner == self {
			return rank, ahead
		}
		if i := slices.Index(present, owner); i >= 0 && counted>>i&1 == 0 {
			counted |= 1 << i
			ahead++
		}
	}
}

// leftToOtherGatewayGroups returns a mask, valid for every word of a pieceSet, of the pieces that other gateway groups
// are responsible for fetching from this peer.
func (d *download) leftToOtherGatewayGroups(from *Peer) uint64 {
	if from.tier == otherRegion || from.isStore() {
		return d.place.GetOtherGroupsPieces()
	}
	return 0
}

// updateProgress recomputes the rack's average progress, and announces it to watchers outside the rack.
func (n *Node) updateProgress(now Time, d *download) {
	// Leave out hosts that are far behind, such as one that has just joined, so that the rack does not wait for them.
	held, tooFarBehind := d.pieces-d.lacks, 2*n.est.maxBacklog(d, sameRegion)
	sum, hosts := held, 1
	for _, s := range d.sources {
		if s.peer.tier == sameRack && s.trusted && s.flags&isReady != 0 && held-s.holds < tooFarBehind {
			sum, hosts = sum+s.holds, hosts+1
		}
	}
	if progress := sum / hosts; progress != d.progress {
		d.progress = progress
		for _, w := range d.watchers {
			if w.peer.tier != sameRack {
				w.peer.send(n.est.reviewTime(now, lazyTicks),
					Message{Kind: Progress, Slot: w.slot, Span: Span{Bits: uint64(progress)}})
			}
		}
	}
}

// updateBacklogs recomputes the borders' backlogs, which are only adjusted approximately between reviews.
func (d *download) updateBacklogs() {
	held := d.pieces - d.lacks
	// A host that is ahead of its rack holds pieces that the others lack, and has only its own link to send them
	// through. Weighting its lead makes it pause importing until they catch up.
	rack, region := &d.borders[sameRegion], &d.borders[otherRegion]
	rack.backlog = aheadWeight * max(0, held-d.progress)
	region.backlog, d.onlyOnDistrusted = rack.backlog, 0
	for w, missing := range d.missing {
		if missing == 0 {
			continue
		}
		var inside, distrusted [tiers]uint64
		for _, s := range d.sources {
			if theirs := s.has.word(uint32(w)) | s.claimed.word(uint32(w)); s.trusted {
				inside[s.peer.tier] |= theirs
			} else {
				distrusted[s.peer.tier] |= theirs
			}
		}
		inRack := inside[sameRack] | d.requested.word(uint32(w))
		inRegion := inRack | inside[sameRegion]
		rack.backlog += bits.OnesCount64(missing & inRack)
		region.backlog += bits.OnesCount64(missing & inRegion)
		d.onlyOnDistrusted += bits.OnesCount64(missing & (distrusted[sameRack] | distrusted[sameRegion]) &^ inRegion)
	}
}

// spareCapacity ranks the sources beyond a border, highest first. It uses the progress of the source's rack: a rack
// that exports more than its share falls behind, so the one that is furthest along has the most bandwidth to spare.
func (s *source) spareCapacity() int {
	if s.flags == 0 || s.peer.isStore() {
		return s.holds
	}
	return s.progress
}

// holdOff is how long to wait for a piece to appear elsewhere before requesting it from a rack that lags behind ours.
// That rack's links are already full, so more load would keep it from ever catching up, while ours has time to spare.
func (n *Node) holdOff(d *download, s *source) time.Duration {
	if s.peer.tier != sameRegion || s.peer.isStore() || n.isStore() || s.flags == 0 {
		return 0
	}
	excess := n.est.timeFor(d, d.progress-s.progress) - toleratedLag
	return max(0, min(holdOffFactor*excess, 4*n.est.usualLatency[sameRegion], n.est.timeFor(d, d.lacks)/2))
}

// sightings holds, for each piece, when it was first announced: milliseconds since the download began, plus one. Zero
// means never.
type sightings []uint32

// sightingsAt returns the sightings for the peer's kind: another region, the region's store, or another rack. The store
// is kept apart because it has most pieces long before any host. If that started the clock, every rack gateway's turn
// would already have come when another rack first offered the piece.
func (d *download) sightingsAt(p *Peer) *sightings {
	switch {
	case p.tier == otherRegion:
		return &d.seenAbroad
	case p.isStore():
		return &d.seenInStore
	}
	return &d.seenInRegion
}

// sighted records when pieces first became available outside the rack.
func (d *download) sighted(now Time, at *Peer, span Span) {
	if at.tier == sameRack {
		return
	}
	seen := d.sightingsAt(at)
	if short := int(span.Word+1)*64 - len(*seen); short > 0 {
		*seen = append(*seen, make([]uint32, short)...)
	}
	for piece := range span.pieces() {
		if (*seen)[piece] == 0 {
			(*seen)[piece] = uint32((now-d.startedAt)/time.Millisecond) + 1
		}
	}
}

// waited is how long the importers before this node have had to request the piece from peers of this kind.
func (d *download) waited(now Time, from *Peer, piece int) time.Duration {
	return now - max(d.turnsRestartedAt, d.startedAt+Time((*d.sightingsAt(from))[piece]-1)*time.Millisecond)
}

// claim tells the other importers on this side of the border that the pieces are on their way.
func (n *Node) claim(now Time, d *download, beyond tier, span Span) {
	// Other importers take this node's own stripes only when they run short of work, so a claim on those can wait and
	// be batched. A store imports from any stripe, so it is told at once.
	by, b := now, &d.borders[beyond]
	if !n.isStore() && b.turn[bits.TrailingZeros64(span.Bits)%stripes] == 0 && n.est.timeFor(d, d.lacks) > regionLead {
		by = n.est.reviewTime(now, 2)
	}
	b.backlog += bits.OnesCount64(span.Bits)
	for _, w := range d.watchers {
		t := w.peer.tier
		if t == sameRack && w.flags&isRackGateway != 0 ||
			t == sameRegion && beyond == otherRegion && w.flags&isGateway != 0 {
			msg := Message{Kind: Claim, Slot: w.slot, Span: span}
			if w.peer.isStore() {
				w.peer.send(now, msg)
			} else {
				w.peer.send(by, msg)
			}
		}
	}
}
