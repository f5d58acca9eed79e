package swarm

import (
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A region's tracker, which is its first gateway, hears what each host has and tells each what to fetch from whom. Hosts
// tell nobody else in the region anything.
const (
	trackedDownloads = 12 // that one host has under way
	trackedUploads   = 12
	trackedImports   = 8 // from outside the region, beside those
	assignmentLife   = 3 * time.Second
	trackEvery       = 8 * time.Millisecond
)

type tracker struct {
	hosts    []*tracked
	inRack   map[string][]uint8 // how many of the rack have each piece, or are getting it
	inRegion []uint8
	sweepAt  Time
}

type tracked struct {
	peer         *Peer
	slot         uint32
	has, outside pieceSet
	taken        pieceSet // has, or was told to fetch
	assignments  []assignment
	uploads      int
	ready, dirty bool
}

type assignment struct {
	piece int
	from  *tracked // nil for outside
	at    Time
}

func (n *Node) trackerOf(d *download) *Peer {
	for _, p := range n.peers {
		if gateways := d.service.place.GetGateways(); len(gateways) > 0 && p.Node.Name == gateways[0] {
			return p
		}
	}
	return nil
}

// report tells the tracker of pieces that this host has, or can get from outside the region's hosts.
func (n *Node) report(now Time, d *download, kind Kind, span Span) {
	if p := n.trackerOf(d); p != nil {
		p.send(now, Note{Kind: kind, Slot: d.slot, Span: span})
	}
}

// reach reports pieces that the peer has, if it is a way into the region. A region with a store takes all from that.
func (n *Node) reach(now Time, d *download, p *Peer, span Span) {
	fed := slices.ContainsFunc(n.stores, func(s *api.Node) bool { return s.Region == n.self.Region })
	if span.Bits != 0 && (p.tier == far && !fed || p.tier != far && p.isStore()) {
		n.report(now, d, Reach, span)
	}
}

func (n *Node) track(now Time, p *Peer, note Note) {
	w := p.watcher(note.Slot)
	if w == nil {
		return
	}
	b := w.build
	if b.tracker == nil {
		b.tracker = &tracker{inRack: map[string][]uint8{}, inRegion: make([]uint8, 1<<14)}
	}
	if !slices.Contains(n.tracking, b) {
		n.tracking = append(n.tracking, b)
	}
	t := b.tracker
	i := slices.IndexFunc(t.hosts, func(h *tracked) bool { return h.peer.Node.Name == p.Node.Name })
	if i < 0 {
		i, t.hosts = len(t.hosts), append(t.hosts, &tracked{peer: p, slot: note.Slot})
	}
	h := t.hosts[i]
	if t.inRack[p.Node.Rack] == nil {
		t.inRack[p.Node.Rack] = make([]uint8, 1<<14)
	}
	h.peer, h.slot, h.dirty = p, note.Slot, true
	if note.Kind == Reach {
		h.outside.add(note.Span)
		return
	}
	h.ready = true
	for piece := range note.pieces() {
		t.take(h, piece)
	}
	h.has.add(note.Span)
	t.expire(now, h)
}

func (t *tracker) take(h *tracked, piece int) {
	if !h.taken.has(piece) {
		h.taken.add(spanOf(piece))
		t.inRack[h.peer.Node.Rack][piece]++
		t.inRegion[piece]++
	}
}

func (t *tracker) expire(now Time, h *tracked) {
	h.assignments = slices.DeleteFunc(h.assignments, func(a assignment) bool {
		done := h.has.has(a.piece)
		if !done && now-a.at < assignmentLife {
			return false
		}
		if a.from != nil {
			a.from.uploads--
		}
		if !done {
			h.taken.remove(spanOf(a.piece))
			t.inRack[h.peer.Node.Rack][a.piece]--
			t.inRegion[a.piece]--
		}
		return true
	})
}

func (n *Node) assign(now Time, b *build) (busy bool) {
	t := b.tracker
	sweep := now >= t.sweepAt
	if sweep {
		t.sweepAt = now + trackEvery
	}
	first := int(n.roll() >> 40)
	for i := range t.hosts {
		h := t.hosts[(first+i)%len(t.hosts)]
		if h.peer.watcher(h.slot) == nil {
			t.expire(now, h)
			continue
		}
		if busy = true; h.ready && (h.dirty || sweep) {
			for t.expire(now, h); n.assignOne(now, t, h); {
			}
		}
		h.dirty = false
	}
	return busy
}

// assignOne prefers what the region lacks, then what the rack lacks, then what is rarest in the rack. It takes that from
// the holder with the fewest uploads.
func (n *Node) assignOne(now Time, t *tracker, h *tracked) bool {
	imports, crossings := 0, 0
	for _, a := range h.assignments {
		if a.from == nil {
			imports++
		} else if a.from.peer.Node.Rack != h.peer.Node.Rack {
			crossings++
		}
	}
	inRack := t.inRack[h.peer.Node.Rack]
	best, bestScore := assignment{piece: -1, at: now}, math.MaxInt
	consider := func(has pieceSet, from *tracked, score func(piece int) int) {
		start, seen := int(n.roll()>>40), 0
		for i := 0; i < len(has) && seen < 24; i++ {
			w := uint32((start + i) % len(has))
			for piece := range (Span{w, has[w] &^ h.taken.word(w)}).pieces() {
				if s := score(piece); s >= 0 {
					if seen++; s < bestScore {
						best.piece, best.from, bestScore = piece, from, s
					}
				}
			}
		}
	}
	if imports < trackedImports && len(h.assignments) < trackedDownloads+2 {
		consider(h.outside, nil, func(piece int) int { return -int(t.inRegion[piece]) })
	}
	for _, from := range t.hosts {
		mate := from.peer.Node.Rack == h.peer.Node.Rack
		if best.piece >= 0 && best.from == nil || len(h.assignments)-imports >= trackedDownloads {
			break
		}
		if from == h || from.uploads >= trackedUploads || !mate && (crossings >= 3 || from.uploads*4 >= bestScore) {
			continue
		}
		consider(from.has, from, func(piece int) int {
			if !mate && inRack[piece] > 0 {
				return -1
			}
			return from.uploads*4 + int(inRack[piece])*8
		})
	}
	if best.piece < 0 {
		return false
	}
	t.take(h, best.piece)
	h.assignments = append(h.assignments, best)
	var from uint32
	if best.from != nil {
		best.from.uploads++
		from = uint32(hashName(best.from.peer.Node.Name))
	}
	h.peer.send(now, Note{Kind: Source, Slot: from})
	h.peer.send(now, Note{Kind: Assign, Slot: h.slot, Span: spanOf(best.piece)})
	return true
}

// obey asks for a piece as the tracker says. From outside, the least busy holder is chosen here.
func (n *Node) obey(now Time, d *download, span Span) {
	var from *Peer
	for _, s := range d.sources {
		p := s.peer
		if n.assignedFrom != 0 && uint32(hashName(p.Node.Name)) == n.assignedFrom {
			from = p
		}
		cost := func(p *Peer) time.Duration { return time.Duration(len(p.asks)+1) * max(p.latency, p.roundTrip) }
		if n.assignedFrom == 0 && s.has.word(span.Word)&span.Bits != 0 && (from == nil || cost(p) < cost(from)) {
			from = p
		}
	}
	if from != nil {
		from.send(now, Note{Kind: Ask, Slot: d.slot, Span: span})
		for piece := range span.pieces() {
			n.expect(from, ask{download: d, piece: int32(piece), bytes: int32(d.pieceBytes), at: now})
		}
	}
}

// stepTrackers also delivers the notes that a tracker and its own host pass to each other.
func (n *Node) stepTrackers(now Time) {
	for range 3 {
		notes := n.loopback.outbox
		n.loopback.outbox, n.loopback.flushAt = nil, Never
		for _, note := range notes {
			_ = n.Receive(now, n.loopback, note)
		}
		n.tracking = slices.DeleteFunc(n.tracking, func(b *build) bool { return !n.assign(now, b) })
	}
	n.loopback.flushAt = Never
}
