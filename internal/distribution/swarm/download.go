package swarm

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// strandedAfter is how long a download makes no progress before its host turns to the stores. If the stores are the
	// cause, the whole fleet is in that state. So each host adds a random wait, of up to strandedStagger for every host
	// in its region.
	strandedAfter   = 4 * time.Second
	strandedStagger = 100 * time.Millisecond
	// maxClaims bounds the claims that are remembered of one peer. To forget one costs at most a duplicate.
	maxClaims = 2 * MaxAsks
)

// A download is the fetching of one build.
type download struct {
	*build
	service *service
	urgent  bool
	slot    uint32
	told    Note // the Watch that peers last had

	sources []*source // one for each peer, nearest first
	asked   pieceSet  // and still expected in good time
	plain   pieceSet  // whose delta could not be decoded here
	// askedManifest counts such requests for the manifest.
	askedManifest int
	pieceBytes    int           // what a piece weighs lately
	progress      int           // how many pieces the hosts of its rack have, on average
	doubtful      int           // how many missing pieces are in the region, but only with peers that are not trusted
	queue         time.Duration // how long its requests are meant to wait
	weighed       int           // how many that is judged from

	borders     [tiers]border // of the rack and of the region, under the tier that lies beyond
	startedAt   Time
	unsettledAt Time // when a peer that others relied on last failed

	seenInRegion, seenInStore, seenAbroad sightings

	movedAt, fedAt     Time // when a piece last came at all, and when one last came by the usual rules
	starving, stranded bool
	pausedUntil        Time
	stuck              bool // nothing more can be asked for in this step
}

// A source is what one peer has of a download.
type source struct {
	peer      *Peer
	described bool
	has       pieceSet
	holds     int // how many that is
	progress  int // of its rack, as it last told
	claimed   pieceSet
	claims    []claim // oldest first
	standing  uint64
	hunger    uint8 // as it was last told
	trusted   bool  // to deliver in good time what it has or has claimed
	quiet     bool  // it is heard, and not asked
	dry       bool  // it had nothing for us when last looked at
}

type claim struct {
	Span
	at Time
}

// replan starts and ends downloads to match what is wanted and held, and tells the peers.
func (n *Node) replan(now Time) {
	before := n.downloads
	n.downloads = nil
	for _, s := range n.services {
		for _, stage := range s.wants {
			if len(n.downloads) == maxWatches/2 {
				break
			}
			b := n.build(stage.Build)
			if b.opened && b.lacks == 0 || slices.Contains(n.downloads, b.download) {
				continue
			}
			if !b.opened {
				b.base = stage.Base
			}
			if b.download == nil {
				n.lastSlot++
				b.download = &download{build: b, slot: n.lastSlot, startedAt: now, movedAt: now, fedAt: now}
			}
			b.download.service, b.download.urgent = s, stage.Urgent
			n.downloads = append(n.downloads, b.download)
		}
	}
	for _, d := range before {
		if !slices.Contains(n.downloads, d) {
			d.download = nil
			d.tell(now, Note{Kind: Unwatch, Slot: d.slot})
			n.forgetIfIdle(d.build)
		}
	}
	for _, d := range n.downloads {
		if d.weighed == 0 {
			d.pieceBytes = max(d.chunkBytes, 1)
		}
		standing := n.standing(d)
		if d.told.Subject == nil || d.told.Bits != standing || d.told.Subject.Base != d.base {
			d.told = Note{Kind: Watch, Slot: d.slot, Span: Span{Bits: standing}, Subject: &Subject{d.id, d.base}}
			d.tell(now, d.told)
		}
		if !slices.Contains(before, d) {
			for _, p := range n.peers {
				d.addSource(now, p)
			}
		}
	}
	n.reviewAt = now
}

func (n *Node) standing(d *download) (standing uint64) {
	if slices.Contains(d.service.place.GetRackGateways(), n.self.Name) {
		standing |= isRackGateway
	}
	if slices.Contains(d.service.place.GetGateways(), n.self.Name) || n.isStore() {
		standing |= isGateway
	}
	if d.opened && d.pausedUntil == 0 {
		standing |= isReady
	}
	if d.base != "" {
		standing |= hasBase
	}
	return standing
}

func (d *download) tell(now Time, note Note) {
	for _, s := range d.sources {
		s.peer.send(now, note)
	}
}

func (d *download) addSource(now Time, p *Peer) {
	// A store is asked for the manifest on the chance that it has it, which saves a round trip.
	s := &source{peer: p, trusted: true, hunger: allLanes, described: p.isStore() && !d.described}
	for _, w := range p.watchers {
		if w.build == d.build {
			s.standing = w.standing
		}
	}
	i := slices.IndexFunc(d.sources, func(o *source) bool { return o.peer.tier > p.tier })
	if i < 0 {
		i = len(d.sources)
	}
	d.sources = slices.Insert(d.sources, i, s)
	d.linesStale()
	p.send(now, d.told)
}

func (d *download) source(p *Peer) *source {
	return d.sources[slices.IndexFunc(d.sources, func(s *source) bool { return s.peer == p })]
}

func (b *build) restand(p *Peer, standing uint64) {
	if d := b.download; d != nil {
		d.source(p).standing = standing
		d.linesStale()
	}
}

// hear takes a peer's news of the build.
func (d *download) hear(now Time, s *source, note Note) {
	switch note.Kind {
	case Have:
		s.described, s.dry = true, false
		s.holds += bits.OnesCount64(note.Bits &^ s.has.word(note.Word))
		s.has.add(note.Span)
		d.sighted(now, s.peer, note.Span)
	case Lost:
		s.lose(note.Span)
	case Progress:
		s.progress = int(min(note.Bits, MaxPieces))
	case Claim:
		if s.peer.tier != far && len(s.claims) < maxClaims {
			s.claimed.add(note.Span)
			s.claims = append(s.claims, claim{note.Span, now})
		}
	}
}

func (s *source) lose(span Span) {
	s.holds -= bits.OnesCount64(span.Bits & s.has.word(span.Word))
	s.has.remove(span)
}

// changed notes that a piece was gained or lost.
func (d *download) changed(now Time, gained bool) {
	if gained {
		d.movedAt = now
		d.borders[sameRegion].backlog--
		d.borders[far].backlog--
	} else {
		d.refresh()
	}
}

// refresh has every source looked at again.
func (d *download) refresh() {
	for _, s := range d.sources {
		s.dry = false
	}
}

// unsettle notes that the peer can no longer be relied on. Those who relied on it all learn so at once, and must take
// their turns afresh.
func (d *download) unsettle(now Time, p *Peer) {
	if p.tier != far {
		d.unsettledAt = now
		d.linesStale()
	}
}

// review does all that depends on time passing: it gives up on what is late, and notices a download that is stuck.
func (n *Node) review(now Time) {
	n.reviewAt = n.pace.reviews(now, 1)
	for _, p := range n.peers {
		n.chase(now, p)
	}
	resumed := false
	for _, d := range n.downloads {
		for _, s := range d.sources {
			n.expireClaims(now, d, s)
			trusted := n.trusts(now, d, s.peer)
			if s.trusted && !trusted {
				d.unsettle(now, s.peer)
			}
			s.trusted, s.quiet = trusted, n.isQuiet(d, s)
		}
		d.starving = now-d.fedAt > n.pace.starvedAfter()
		stagger := uint64(strandedStagger) * uint64(max(1, d.service.place.GetRegionHosts()))
		d.stranded = d.stranded && d.starving ||
			now-d.movedAt > strandedAfter+Time(hashName(n.self.Name+d.id)%stagger) && d.pausedUntil == 0
		if d.pausedUntil != 0 && now >= d.pausedUntil {
			d.pausedUntil, resumed = 0, true
		}
		d.refresh()
		d.linesStale()
		n.survey(now, d)
		for _, s := range d.sources {
			n.tellHunger(now, d, s)
		}
		d.queue = n.pace.queue(d)
	}
	if resumed {
		n.replan(now)
	}
}

// isQuiet says whether to leave what the source has to come by way of others. Only asking shows that a peer crawls or
// hangs, with pieces that nobody else will import. So it is asked after all if it is far behind, and near the end.
func (n *Node) isQuiet(d *download, s *source) bool {
	lead := n.pace.lead(d, sameRegion)
	return d.lacks > lead/8 && d.pieces-d.lacks-s.holds < lead/2 && !d.starving &&
		slices.Contains(d.service.place.GetQuiet(), s.peer.Node.Name)
}

// tellHunger lets the source know which news can wait: that of lanes which others are to import, and all of it while the
// source has plenty for us anyway.
func (n *Node) tellHunger(now Time, d *download, s *source) {
	if !d.opened {
		return
	}
	hunger, others := uint8(allLanes), d.leftToOtherGatewayGroups(s.peer)
	if s.quiet {
		hunger = 0
	} else if s.peer.tier != sameRack {
		for lane, turn := range n.border(d, s.peer.tier).turn {
			if turn > 0 {
				hunger &^= 1 << lane
			}
		}
	}
	offers, enough := 0, max(plenty, plenty*minWindowBytes/d.pieceBytes)
	if s.hunger == 0 {
		enough /= 2 // So that it does not change at every review.
	}
	for w := uint32(0); int(w) < len(d.missing) && offers < enough && hunger != 0; w++ {
		offer := s.has.word(w) & d.missing[w] &^ d.asked.word(w) &^ others & (uint64(hunger) * laneBits(0))
		for _, o := range d.sources {
			if offer != 0 && o.peer.tier < s.peer.tier {
				offer &^= o.has.word(w) | o.claimed.word(w)
			}
		}
		offers += bits.OnesCount64(offer)
	}
	if offers >= enough {
		hunger = 0
	}
	if hunger != s.hunger {
		by := n.pace.sometime(now, s.peer)
		if hunger&^s.hunger != 0 {
			by = now
		}
		s.hunger = hunger
		s.peer.send(by, Note{Kind: Hunger, Slot: d.slot, Span: Span{Bits: uint64(hunger)}})
	}
}

// expireClaims forgets the claims that are settled or overdue.
func (n *Node) expireClaims(now Time, d *download, s *source) {
	beyond := far
	if s.peer.tier == sameRack && s.standing&isGateway == 0 {
		beyond = sameRegion
	}
	patience := 2 * n.pace.patience(d, beyond)
	s.claims = slices.DeleteFunc(s.claims, func(c claim) bool {
		unmet := c.Bits & d.missing.word(c.Word) &^ s.has.word(c.Word)
		if unmet != 0 && now-c.at < patience {
			return false
		}
		s.claimed.remove(c.Span)
		if unmet != 0 {
			d.unsettle(now, s.peer)
			s.peer.restUntil = max(s.peer.restUntil, now+patience)
		}
		return true
	})
}
