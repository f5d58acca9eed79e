package swarm

import (
	"math/bits"
	"slices"
	"time"
)

// barred is the turn of a node that is not to import.
const barred = 0xff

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
	// sightedAt says when each piece was first seen outside, in milliseconds from the download's start, plus one.
	sightedAt []uint32
}

func (d *download) linesStale() {
	d.borders[sameRegion].fresh, d.borders[far].fresh = false, false
	d.fedFresh = false
}

// border returns the border beyond which the tier lies.
func (n *Node) border(d *download, beyond tier) *border {
	b := &d.borders[beyond]
	if b.fresh {
		return b
	}
	*b = border{fresh: true, backlog: b.backlog, sightedAt: b.sightedAt}
	seats, role := d.service.place.GetDoors(), uint64(isDoor)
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

// findParents works out which sources are this node's parents.
func (n *Node) findParents(d *download) {
	if d.fedFresh {
		return
	}
	d.fed, d.fedFresh = 0, true
	for _, s := range d.sources {
		s.feeds = 0
		if n.isStore() && s.peer.tier == far {
			s.feeds = uint8(s.standing >> storeLanesShift)
		}
		for lane, name := range d.service.place.GetParents() {
			if name == s.peer.Node.Name || name == "" && s.peer.isStore() {
				s.feeds |= 1 << lane
			}
		}
		absent := !s.trusted || s.standing == 0 && !s.described || s.standing != 0 && d.told.Bits&^s.standing&hasBase != 0
		if absent || s.peer.tier != sameRack && n.border(d, s.peer.tier).turn[0] == barred {
			s.feeds = 0
		}
		d.fed |= s.feeds
	}
	for _, s := range d.sources {
		if eager := s.feeds | ^d.fed; eager != s.toldEager {
			s.toldEager = eager
			note := d.told
			note.Bits |= uint64(eager) << eagerShift
			s.peer.send(0, note)
		}
	}
}

// countBacklogs corrects the borders' running counts.
func (d *download) countBacklogs() {
	rack, region := &d.borders[sameRegion], &d.borders[far]
	rack.backlog, region.backlog = 0, 0
	d.needs = [lanes]int{}
	for w, missing := range d.missing {
		for lane := range lanes {
			d.needs[lane] += bits.OnesCount64(missing &^ d.asked.word(uint32(w)) & laneBits(lane))
		}
		var inside [tiers]uint64
		for _, s := range d.sources {
			if s.trusted {
				inside[s.peer.tier] |= s.has.word(uint32(w)) | s.claimed.word(uint32(w))
			}
		}
		asked := d.asked.word(uint32(w))
		inRack := inside[sameRack] | asked
		rack.backlog += bits.OnesCount64(missing & inRack)
		region.backlog += bits.OnesCount64(missing & (inRack | inside[sameRegion]))
	}
}

// sighted notes that pieces can be had from the tier.
func (d *download) sighted(now Time, beyond tier, span Span) {
	b := &d.borders[beyond]
	if short := int(span.Word+1)*64 - len(b.sightedAt); short > 0 {
		b.sightedAt = append(b.sightedAt, make([]uint32, short)...)
	}
	for piece := range span.pieces() {
		if b.sightedAt[piece] == 0 {
			b.sightedAt[piece] = uint32((now-d.startedAt)/time.Millisecond) + 1
		}
	}
}

// sightedAt is when the piece was first seen beyond the border.
func (d *download) sightedAt(b *border, piece int) Time {
	if piece >= len(b.sightedAt) || b.sightedAt[piece] == 0 {
		return Never
	}
	return d.startedAt + Time(b.sightedAt[piece]-1)*time.Millisecond
}

// claim tells the other importers on this side of the border that the pieces are on their way.
func (d *download) claim(now Time, beyond tier, span Span) {
	d.borders[beyond].backlog += bits.OnesCount64(span.Bits)
	for _, w := range d.watchers {
		if t := w.peer.tier; t == sameRack && w.standing&isDoor != 0 || t == sameRegion && beyond == far && w.standing&isGateway != 0 {
			w.peer.send(now, Note{Kind: Claim, Slot: w.slot, Span: span})
		}
	}
}
