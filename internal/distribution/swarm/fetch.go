package swarm

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// A peer that sends wrong bytes is not asked at all for shunFor, and then only as a last resort for distrustFor. It
	// may be mended by then, and be the only one with a piece.
	shunFor     = time.Second
	distrustFor = time.Minute
	// pauseFor is how long a download waits after the disk has refused a piece.
	pauseFor = time.Second
	// weighedPieces is about how many pieces the size of the next is judged from.
	weighedPieces = 32
	// manifestBytes is the room that a manifest is assumed to take in a window.
	manifestBytes = 64 << 10
)

// An ask is a request that has not been answered.
type ask struct {
	download   *download
	piece      int32 // or Manifest
	bytes      int32 // as expected
	at         Time
	received   int64 // by the node, before this was asked
	late       bool  // so others may be asked, and it takes no room
	lastResort bool
}

// Outcome is what came of an answer.
type Outcome uint8

const (
	Stored      Outcome = iota // it was right, whether or not it was still needed
	Refused                    // the peer does not have it after all
	Wrong                      // the peer lied
	Undecodable                // it is a delta, and the base is damaged here
	Unstorable                 // the disk here failed
)

// Expected names the peer's oldest unanswered request, if it has one.
func (p *Peer) Expected() (build string, piece int, ok bool) {
	if len(p.asks) == 0 {
		return "", 0, false
	}
	return p.asks[0].download.id, int(p.asks[0].piece), true
}

// Answered settles the peer's oldest request. If that brought a manifest or a piece, call Described or Holds first.
func (n *Node) Answered(now Time, p *Peer, outcome Outcome, bytes int) {
	full := p.askedBytes+int(p.asks[0].bytes) > p.window
	a := n.settle(p)
	d := a.download
	n.count(d.build, p, bytes)
	n.spend(now, d, p, bytes-int(a.bytes))
	n.arrivals.spend(now, bytes)
	if outcome == Stored && a.piece != Manifest {
		d.weigh(bytes)
		n.pace.answered(now, p, a, bytes, full)
		if a.lastResort && now >= p.shunUntil {
			p.restUntil = 0
		}
		if !a.lastResort {
			d.fedAt, d.starving = now, false
		}
	}
	if d.download != d {
		return
	}
	s := d.source(p)
	s.described = s.described || outcome != Refused
	switch {
	case outcome == Refused && a.piece == Manifest:
	case outcome == Refused:
		// An honest peer has found damage. Any other could go on offering pieces, and so keep them from being imported.
		s.lose(spanOf(int(a.piece)))
		p.restUntil, n.reviewAt = max(p.restUntil, now+2*n.pace.starvedAfter()), now
	case outcome == Undecodable && !d.plain.has(int(a.piece)):
		d.plain.add(spanOf(int(a.piece)))
	case outcome == Wrong || outcome == Undecodable:
		p.shunUntil, p.restUntil, n.reviewAt = now+shunFor, now+distrustFor, now
	case outcome == Unstorable:
		d.pausedUntil = now + pauseFor
		n.replan(now)
	}
	if outcome != Stored {
		d.refresh()
	}
}

// weigh keeps the mean size of the first pieces, and then of the latest.
func (d *download) weigh(bytes int) {
	d.weighed = min(d.weighed+1, weighedPieces)
	d.pieceBytes = max(1, d.pieceBytes+(bytes-d.pieceBytes)/d.weighed)
}

func (n *Node) count(b *build, from *Peer, bytes int) {
	counter := [tiers]*int64{&b.flow.RackBytes, &b.flow.RegionBytes, &b.flow.WanBytes}[from.tier]
	if from.isStore() && from.tier != far {
		counter = &b.flow.StoreBytes
	}
	*counter += int64(bytes)
}

// settle removes the peer's oldest request.
func (n *Node) settle(p *Peer) ask {
	a := p.asks[0]
	p.asks = p.asks[:copy(p.asks, p.asks[1:])]
	p.askedBytes -= int(a.bytes)
	if !a.late {
		n.release(p, a)
	}
	return a
}

// release lets others be asked for the piece.
func (n *Node) release(p *Peer, a ask) {
	n.pace.askedBytes[p.tier] -= int(a.bytes)
	if a.piece == Manifest {
		a.download.askedManifest--
	} else {
		a.download.asked.remove(spanOf(int(a.piece)))
	}
}

// chase gives up on the peer's requests if it has kept us waiting too long. Nothing is cancelled: by now the bytes are
// in some socket, and they are welcome if they come first.
func (n *Node) chase(now Time, p *Peer) {
	for i := range p.asks {
		a := &p.asks[i]
		if a.late {
			continue
		}
		d, waited := a.download, now-a.at
		if waited <= n.pace.patience(d, sameRack) && waited <= n.pace.patience(d, p.tier) {
			return
		}
		if waited <= n.pace.patience(d, p.tier) && !d.inRack(a.piece) {
			continue
		}
		a.late = true
		n.release(p, *a)
		n.pace.overdue(now, p, *a)
	}
}

// inRack says whether the piece has come into the rack by some other way.
func (d *download) inRack(piece int32) bool {
	return piece != Manifest &&
		slices.ContainsFunc(d.sources, func(s *source) bool { return s.peer.tier == sameRack && s.has.has(int(piece)) })
}

// trusts says whether the peer can be expected to deliver in good time. One that was slow gets another chance once it
// has rested for many times as long as it took.
func (n *Node) trusts(now Time, d *download, p *Peer) bool {
	if now < p.restUntil || now < p.shunUntil || len(p.asks) > 0 && p.asks[0].late {
		return false
	}
	return p.latency <= n.pace.patience(d, p.tier) || now-p.answeredAt > restFactor*p.latency
}

// fetch fills the windows. Unless a build is urgent, each request goes to the service that has had least, and to the
// first of its builds that anyone with room can supply.
func (n *Node) fetch(now Time) {
	for _, d := range n.downloads {
		d.stuck = now < d.pausedUntil
	}
	for {
		var next *download
		for _, d := range n.downloads {
			if !d.stuck && (next == nil || d.precedes(next)) {
				next = d
			}
		}
		if next == nil {
			return
		}
		next.stuck = !n.askOnce(now, next)
	}
}

func (d *download) precedes(o *download) bool {
	if d.urgent != o.urgent {
		return d.urgent
	}
	return d.service.spent < o.service.spent
}

func (n *Node) askOnce(now Time, d *download) bool {
	if !d.described {
		return n.askManifest(now, d)
	}
	if !d.opened {
		return false
	}
	size := d.pieceBytes
	for {
		// Imports come first, since all on this side of the border wait for them.
		var from *source
		for _, s := range d.sources {
			if !s.dry && (from == nil || s.before(from)) && n.room(now, d, s, size) > 0 {
				from = s
			}
		}
		if from == nil {
			return false
		}
		span, lastResort := n.pick(now, d, from, n.room(now, d, from, size))
		if span.Bits == 0 {
			from.dry = true
			continue
		}

		kind := Ask
		if span.Bits&d.plain.word(span.Word) != 0 {
			kind, size = AskPlain, d.chunkBytes
		}
		from.peer.send(now, Note{Kind: kind, Slot: d.slot, Span: span})
		d.asked.add(span)
		for piece := range span.pieces() {
			n.expect(from.peer, ask{download: d, piece: int32(piece), bytes: int32(size), at: now, lastResort: lastResort})
		}
		if from.peer.tier != sameRack {
			n.claim(now, d, from.peer.tier, span)
		}
		n.charge(d.service, size*bits.OnesCount64(span.Bits))
		return true
	}
}

func (n *Node) askManifest(now Time, d *download) bool {
	for _, s := range d.sources {
		p := s.peer
		if d.askedManifest > 0 && (!p.isStore() || now > d.startedAt) {
			continue
		}
		if s.described && len(p.asks) < MaxAsks && now >= p.shunUntil && (s.trusted || d.starving && len(p.asks) == 0) {
			p.send(now, Note{Kind: AskManifest, Slot: d.slot})
			n.expect(p, ask{download: d, piece: Manifest, bytes: manifestBytes, at: now})
			d.askedManifest++
			s.described = false
		}
	}
	return false
}

func (n *Node) expect(p *Peer, a ask) {
	a.received = n.pace.received
	p.asks = append(p.asks, a)
	p.askedBytes += int(a.bytes)
	n.pace.askedBytes[p.tier] += int(a.bytes)
	n.spend(a.at, a.download, p, int(a.bytes))
}

// charge counts bytes against a service's share. One that has had nothing to fetch saves up no credit.
func (n *Node) charge(s *service, bytes int) {
	n.spent = max(n.spent, s.spent)
	s.spent = n.spent + int64(bytes)
}

// before orders the peers that have room.
func (s *source) before(other *source) bool {
	p, o := s.peer, other.peer
	if p.tier != o.tier {
		return p.tier > o.tier
	}
	if p.tier != sameRack && s.ease() != other.ease() {
		return s.ease() > other.ease()
	}
	if p.askedBytes != o.askedBytes {
		return p.askedBytes < o.askedBytes
	}
	return p.answeredAt < o.answeredAt
}
