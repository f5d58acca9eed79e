package swarm

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// MaxAsks is how many answers a peer may be owed at once.
	MaxAsks = 512
	// maxWatches is how many builds a peer may watch, and a node fetch, at once.
	maxWatches = 128
)

// A tier says which boundaries lie between two nodes. A store is in no rack.
type tier uint8

const (
	sameRack tier = iota
	sameRegion
	far
	tiers
)

// A Peer is a neighbour, for as long as one pair of connections to it lasts.
type Peer struct {
	Node *api.Node
	// Link is for the caller's use.
	Link any
	tier tier
	wan  *budget // if it is far

	// What we ask of it.
	asks       []ask // unanswered, oldest first
	askedBytes int
	window     int           // how many bytes it may owe
	roundTrip  time.Duration // the least seen
	latency    time.Duration // from asking to having, smoothed
	answeredAt Time
	restUntil  Time // it is not trusted, after a lie or a broken claim
	shunUntil  Time // it is not asked, after a lie

	// What it asks of us.
	watchers []*watcher
	owed     []Upload

	outbox             []Note
	flushAt, flushedAt Time
	outboxWords        pieceWords // that its notes speak of
}

// A watcher is a peer's interest in one build.
type watcher struct {
	peer     *Peer
	build    *build
	slot     uint32
	base     string
	standing uint64
	hunger   uint8
}

// Connected adds a peer.
func (n *Node) Connected(now Time, node *api.Node) *Peer {
	p := &Peer{Node: node, tier: far, flushAt: Never, answeredAt: now}
	if node.Region == n.self.Region {
		p.tier = sameRegion
		if node.Rack == n.self.Rack && !p.isStore() && !n.isStore() {
			p.tier = sameRack
		}
	} else {
		p.wan = n.wanBudget(node.Region)
	}
	n.peers = append(n.peers, p)
	for _, d := range n.downloads {
		d.addSource(now, p)
	}
	return p
}

// Disconnected removes a peer. Whatever it owed is asked of others.
func (n *Node) Disconnected(now Time, p *Peer) {
	for len(p.asks) > 0 {
		n.settle(p)
	}
	for len(p.watchers) > 0 {
		n.unwatch(p.watchers[0])
	}
	for _, d := range n.downloads {
		d.sources = slices.DeleteFunc(d.sources, func(s *source) bool { return s.peer == p })
		d.unsettle(now, p)
	}
	n.peers = slices.DeleteFunc(n.peers, func(o *Peer) bool { return o == p })
}

// Measured records a round trip to the peer.
func (p *Peer) Measured(roundTrip time.Duration) {
	if p.roundTrip == 0 || roundTrip < p.roundTrip {
		p.roundTrip = max(roundTrip, 1)
	}
}

// Idle says whether neither side wants anything of the other.
func (p *Peer) Idle() bool { return len(p.asks) == 0 && len(p.watchers) == 0 }

// Receive takes a note from a peer. After an error the peer is to be disconnected.
func (n *Node) Receive(now Time, p *Peer, note Note) error {
	switch note.Kind {
	case Watch:
		return n.watch(now, p, note)
	case Unwatch:
		if w := p.watcher(note.Slot); w != nil {
			n.unwatch(w)
		}
	case Hunger:
		if w := p.watcher(note.Slot); w != nil {
			w.hunger = uint8(note.Bits)
			if w.hunger != 0 && len(p.outbox) > 0 {
				p.flushAt = min(p.flushAt, n.pace.announceBy(now, now, p))
			}
		}
	case AskManifest, Ask, AskPlain:
		return p.owe(note)
	case Spent:
		n.hearSpent(now, p, note)
	case Have, Lost, Claim, Progress:
		for _, d := range n.downloads {
			if d.slot == note.Slot {
				d.hear(now, d.source(p), note)
			}
		}
	}
	return nil
}

func (n *Node) watch(now Time, p *Peer, note Note) error {
	w := p.watcher(note.Slot)
	if w == nil {
		if len(p.watchers) == maxWatches {
			return fmt.Errorf("it watches more than %d builds", maxWatches)
		}
		w = &watcher{peer: p, build: n.build(note.Subject.Build), slot: note.Slot, hunger: allLanes}
		p.watchers = append(p.watchers, w)
		w.build.watchers = append(w.build.watchers, w)
		if w.build.described {
			p.send(now, Note{Kind: Have, Slot: w.slot})
			n.announceAll(now, w.build, []*watcher{w}, Have)
		}
	}
	w.base, w.standing = note.Subject.Base, note.Bits
	w.build.restand(p, w.standing)
	return nil
}

func (n *Node) unwatch(w *watcher) {
	is := func(o *watcher) bool { return o == w }
	w.peer.watchers = slices.DeleteFunc(w.peer.watchers, is)
	w.build.watchers = slices.DeleteFunc(w.build.watchers, is)
	w.build.restand(w.peer, 0)
	n.forgetIfIdle(w.build)
}

func (p *Peer) watcher(slot uint32) *watcher {
	for _, w := range p.watchers {
		if w.slot == slot {
			return w
		}
	}
	return nil
}

// owe queues the answers to a request.
func (p *Peer) owe(note Note) error {
	u := Upload{To: p, Piece: Manifest}
	if w := p.watcher(note.Slot); w != nil {
		u.Build = w.build.id
		if note.Kind == Ask {
			u.Base = w.base
		}
	}
	if note.Kind == AskManifest {
		p.owed = append(p.owed, u)
	} else {
		for u.Piece = range note.pieces() {
			p.owed = append(p.owed, u)
		}
	}
	if len(p.owed) > MaxAsks {
		return fmt.Errorf("it asks for more than %d pieces at once", MaxAsks)
	}
	return nil
}

// announce tells a build's watchers that pieces are held or lost. A write costs far more than the few bytes in it, so
// the news waits for other notes to travel with: a little if the watcher is waiting for it, and otherwise longer.
func (n *Node) announce(now Time, b *build, kind Kind, span Span) {
	for _, w := range b.watchers {
		by := n.pace.sometime(now, w.peer)
		if span.Bits&(uint64(w.hunger)*laneBits(0)) != 0 && b.isNewsTo(w.peer, span) || b.lacks == 0 {
			by = n.pace.announceBy(now, w.peer.flushedAt, w.peer)
		}
		w.peer.send(by, Note{Kind: kind, Slot: w.slot, Span: span})
	}
}

func (b *build) isNewsTo(p *Peer, span Span) bool {
	return b.download == nil || span.Bits&^b.download.source(p).has.word(span.Word) != 0
}

func (n *Node) announceAll(now Time, b *build, to []*watcher, kind Kind) {
	if !b.opened {
		return
	}
	for word, all := range allPieces(b.pieces) {
		if held := all &^ b.missing[word]; held != 0 {
			for _, w := range to {
				w.peer.send(now, Note{Kind: kind, Slot: w.slot, Span: Span{uint32(word), held}})
			}
		}
	}
}

// send queues a note, to leave by the given time.
func (p *Peer) send(by Time, note Note) {
	p.flushAt = min(p.flushAt, by)
	// Announcements may pass each other, but nothing else.
	announcement := func(n Note) bool { return n.Kind == Have || n.Kind == Progress || n.Kind == Claim }
	if len(p.outbox) == 0 {
		p.outboxWords = pieceWords{}
	}
	mayMerge := p.outboxWords.add(note.Word) && announcement(note)
	for i := len(p.outbox) - 1; i >= 0 && mayMerge && announcement(p.outbox[i]); i-- {
		if o := &p.outbox[i]; o.Kind == note.Kind && o.Slot == note.Slot && o.Word == note.Word {
			if note.Kind != Progress {
				note.Bits |= o.Bits
			}
			*o = note
			return
		}
	}
	p.outbox = append(p.outbox, note)
}

func (p *Peer) isStore() bool { return p.Node.Role == api.Role_ROLE_STORE }
