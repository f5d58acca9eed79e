package swarm

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// barred is the turn of a node that is not to import.
	barred      = 0xff
	hoardWeight = 4
	// Gateways do not wait for their store until they have 1/openingShare of a build. Connections start slowly, and they
	// have more. And what they bring in, the store need not send them.
	openingShare = 4
	// A rack that is more than laggard behind ours gets a respite of respiteFactor times the excess.
	laggard       = 100 * time.Millisecond
	respiteFactor = 3
)

// A border is the edge of the rack or of the region, as one download sees it. For each lane, those who may import
// stand in a line. The first may take a piece as soon as it sees one outside, and each of the others a moment after
// the one before it.
type border struct {
	fresh bool // turn and seat are up to date
	// turn is how many stand before this node, not counting those that are absent or slow.
	turn [lanes]uint8
	// seat is how many would if all were there. Pieces are taken in this order, which keeps importers apart even
	// when each thinks that it is alone.
	seat [lanes]uint8
	// backlog is how many pieces are inside or on their way in, and missing here.
	backlog int
}

func (d *download) linesStale() { d.borders[sameRegion].fresh, d.borders[far].fresh = false, false }

func (d *download) isOpening() bool { return d.pieces-d.lacks < d.pieces/openingShare }

// border returns the border beyond which the tier lies.
func (n *Node) border(d *download, beyond tier) *border {
	b := &d.borders[beyond]
	if b.fresh {
		return b
	}
	*b = border{fresh: true, backlog: b.backlog}
	seats, role := d.service.place.GetRackGateways(), uint64(isRackGateway)
	if beyond == far {
		seats, role = d.service.place.GetGateways(), isGateway
	}

	// One that lacks the base would import whole chunks where another imports deltas.
	var present []string
	var stores uint8
	mine, outranked := d.told.Bits, false
	for _, s := range d.sources {
		if s.peer.tier >= beyond || !s.trusted || s.standing&role == 0 {
			continue
		}
		outranked = outranked || s.standing&^mine&hasBase != 0
		switch name := s.peer.Node.Name; {
		case s.standing&isReady == 0 || mine&^s.standing&hasBase != 0:
		case !s.peer.isStore():
			present = append(present, name)
		case !n.isStore() && d.isOpening():
		case !n.isStore() || name < n.self.Name:
			stores++
		}
	}

	for lane := range lanes {
		switch {
		case n.isStore() && beyond == sameRegion:
		case n.isStore():
			b.turn[lane] = stores
		case mine&role == 0 || outranked || len(seats) != lanes:
			b.turn[lane], b.seat[lane] = barred, lanes
		default:
			b.turn[lane] = stores
			var counted uint64
			for ; seats[(lane+int(b.seat[lane]))%lanes] != n.self.Name; b.seat[lane]++ {
				if i := slices.Index(present, seats[(lane+int(b.seat[lane]))%lanes]); i >= 0 && counted>>i&1 == 0 {
					counted |= 1 << i
					b.turn[lane]++
				}
			}
		}
	}
	return b
}

// leftToOtherGatewayGroups has a bit for each piece, in any word, that other gateways are to bring in from the peer.
func (d *download) leftToOtherGatewayGroups(from *Peer) uint64 {
	if from.tier == far || from.isStore() {
		return d.service.place.GetOtherGroupsPieces()
	}
	return 0
}

// survey works out how far the rack has got, and corrects the borders' running counts.
func (n *Node) survey(now Time, d *download) {
	// A host that is far behind, such as one that has just joined, is not waited for.
	held, hopeless := d.pieces-d.lacks, 2*n.pace.lead(d, sameRegion)
	sum, hosts := held, 1
	for _, s := range d.sources {
		if s.peer.tier == sameRack && s.trusted && s.standing&isReady != 0 && held-s.holds < hopeless {
			sum, hosts = sum+s.holds, hosts+1
		}
	}
	if progress := sum / hosts; progress != d.progress {
		d.progress = progress
		for _, w := range d.watchers {
			if w.peer.tier != sameRack {
				w.peer.send(n.pace.reviews(now, calmBeats),
					Note{Kind: Progress, Slot: w.slot, Span: Span{Bits: uint64(progress)}})
			}
		}
	}

	// A host that runs ahead of its rack has what the others lack, and only its own link to send that through. So it
	// counts their backlog heavily.
	rack, region := &d.borders[sameRegion], &d.borders[far]
	rack.backlog = hoardWeight * max(0, held-d.progress)
	region.backlog, d.doubtful = rack.backlog, 0
	for w, missing := range d.missing {
		if missing == 0 {
			continue
		}
		var inside, doubted [tiers]uint64
		for _, s := range d.sources {
			if theirs := s.has.word(uint32(w)) | s.claimed.word(uint32(w)); s.trusted {
				inside[s.peer.tier] |= theirs
			} else {
				doubted[s.peer.tier] |= theirs
			}
		}
		inRack := inside[sameRack] | d.asked.word(uint32(w))
		rack.backlog += bits.OnesCount64(missing & inRack)
		region.backlog += bits.OnesCount64(missing & (inRack | inside[sameRegion]))
		d.doubtful += bits.OnesCount64(missing & (doubted[sameRack] | doubted[sameRegion]) &^ (inRack | inside[sameRegion]))
	}
}

// ease ranks the sources beyond a border. Every host must send about as much as it receives, so a rack that exports more
// than its share falls behind. The further one has got, the more it has to spare.
func (s *source) ease() int {
	if s.standing == 0 || s.peer.isStore() {
		return s.holds
	}
	return s.progress
}

// respite is how long to wait for a piece to turn up elsewhere before asking the source for it. A rack that falls behind
// never catches up, since its links are full anyway, and one that is ahead has the time.
func (n *Node) respite(d *download, s *source) time.Duration {
	if s.peer.tier != sameRegion || s.peer.isStore() || n.isStore() || s.standing == 0 {
		return 0
	}
	excess := n.pace.timeFor(d, d.progress-s.progress) - laggard
	return max(0, min(respiteFactor*excess, 4*n.pace.usual[sameRegion], n.pace.timeFor(d, d.lacks)/2))
}

// sightings say when each piece was first seen, in milliseconds from the download's start, plus one.
type sightings []uint32

// sightingsAt returns those of the peer's kind. The region's store has most pieces long before its hosts do, and if that
// counted, all rack gateways of a rack would find it their turn as soon as another rack had one.
func (d *download) sightingsAt(p *Peer) *sightings {
	switch {
	case p.tier == far:
		return &d.seenAbroad
	case p.isStore():
		return &d.seenInStore
	}
	return &d.seenInRegion
}

// sighted notes that pieces can be had from the peer.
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

// waited is how long those before this node have had to take the piece from the peer or its like.
func (d *download) waited(now Time, from *Peer, piece int) time.Duration {
	return now - max(d.unsettledAt, d.startedAt+Time((*d.sightingsAt(from))[piece]-1)*time.Millisecond)
}

// claim tells the other importers on this side of the border that the pieces are on their way.
func (n *Node) claim(now Time, d *download, beyond tier, span Span) {
	// The others take this node's lanes only when they run short, so a claim to those can mostly wait. A store takes any.
	by, b := now, &d.borders[beyond]
	if !n.isStore() && b.turn[bits.TrailingZeros64(span.Bits)%lanes] == 0 && n.pace.timeFor(d, d.lacks) > regionLead {
		by = n.pace.reviews(now, 2)
	}
	d.borders[beyond].backlog += bits.OnesCount64(span.Bits)
	for _, w := range d.watchers {
		if t := w.peer.tier; t == sameRack && w.standing&isRackGateway != 0 ||
			t == sameRegion && beyond == far && w.standing&isGateway != 0 {
			note := Note{Kind: Claim, Slot: w.slot, Span: span}
			if w.peer.isStore() {
				w.peer.send(now, note)
			} else {
				w.peer.send(by, note)
			}
		}
	}
}
