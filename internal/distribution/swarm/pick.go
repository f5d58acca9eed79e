package swarm

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// wordsToCompare bounds the work in pick, which compares at most this many words that have a candidate piece.
const wordsToCompare = 16

// pick chooses up to limit pieces to request from the source. It leaves out pieces that a nearer peer has or has
// claimed, and those that it is not this node's turn to import. Of the rest it prefers this node's own stripes, and
// then the rarest. lastResort reports that the choice breaks the usual rules, which only a starving download may do.
func (n *Node) pick(now Time, d *download, from *source, limit int) (best Span, lastResort bool) {
	tier := from.peer.tier
	if from.quiet || !from.trusted && !d.starving {
		return Span{}, false
	}
	preferStores := d.amongStores && !from.peer.isStore() || n.keepsDeserting(now, from.peer)
	if preferStores && slices.ContainsFunc(d.sources, func(s *source) bool { return d.storeSupplies(now, s) }) {
		return Span{}, false
	}
	var line *border
	if tier != sameRack {
		line = n.border(d, tier)
		if line.turn[0] == mayNotImport && !d.starving {
			return Span{}, false
		}
	}

	holdOff := n.holdOff(d, from)
	waitForDistrusted := tier == otherRegion && n.est.canWaitForDistrusted(d)
	// A host requests from a store only what no other host offers, to keep the store's link free for other builds. It
	// disregards hosts that are much busier than the store.
	spareStore := from.peer.isStore() && !n.isStore()
	others := d.leftToOtherGatewayGroups(from.peer)
	words := uint32(min(len(from.has), len(d.missing)))
	start := uint32(n.nextRandom() >> 33)
	bestScore, compared := math.MaxInt, 0
	for i := uint32(0); i < words && compared < wordsToCompare; i++ {
		w := (start + i) % words
		offer := from.has[w] & d.missing[w] &^ d.requested.word(w)
		if offer&^others != 0 || !d.starving {
			offer &^= others
		}
		if offer == 0 {
			continue
		}
		// common[i] holds the pieces that more than i other peers of the source's tier have.
		var common [4]uint64
		candidates := offer
		for _, s := range d.sources {
			if s.peer.tier > tier || offer == 0 {
				break
			}
			switch has := s.has.word(w); {
			case !s.trusted && waitForDistrusted && s.peer.tier < otherRegion && !n.keepsDeserting(now, s.peer):
				offer &^= has | s.claimed.word(w)
			case !s.trusted || s == from:
			case s.peer.tier < tier:
				offer &^= has | s.claimed.word(w)
			case spareStore && !s.peer.isStore() && !s.peer.isBusierThan(from.peer):
				offer &^= has
			default:
				common[3] |= common[2] & has
				common[2] |= common[1] & has
				common[1] |= common[0] & has
				common[0] |= has
			}
		}
		if from.peer.trunk {
			d.leftToHosts.add(Span{w, candidates &^ offer})
			offer |= candidates & d.overdue.word(w)
		}
		score := 0
		if line != nil {
			offer, score = n.myTurn(now, d, from.peer, Span{w, offer}, holdOff)
		}
		if offer == 0 {
			continue
		}
		for _, c := range common {
			if offer&^c != 0 {
				offer &^= c
				break
			}
			score++
		}
		compared++
		if score < bestScore {
			best, bestScore = Span{w, offer}, score
		}
		if score == 0 {
			break
		}
	}

	if plain := best.Bits & d.plain.word(best.Word); plain != 0 {
		best.Bits = plain
	}
	best.Bits = someOf(best.Bits, limit, int(start>>20))
	return best, !from.trusted || best.Bits&others != 0 || line != nil && line.turn[0] == mayNotImport
}

// storeSupplies reports whether the source is a store that is answering, and has a piece that is missing here.
func (d *download) storeSupplies(now Time, s *source) bool {
	if !s.peer.isStore() || !s.trusted && now > s.peer.answeredAt+stalledAfter {
		return false
	}
	for w, missing := range d.missing {
		if missing&s.has.word(uint32(w)) != 0 {
			return true
		}
	}
	return false
}

// myTurn narrows an offer from beyond a border to the pieces that this node may import now, in the stripes where its
// rank is lowest. A lower score is better, and rank outweighs rarity in it.
func (n *Node) myTurn(now Time, d *download, from *Peer, offer Span, holdOff time.Duration) (mine uint64, score int) {
	beyond := from.tier
	line := &d.borders[beyond]
	turnDelay := n.est.turnDelay(d, beyond)
	bestRank := uint8(math.MaxUint8)
	short := n.isStore() || line.backlog < n.est.maxBacklog(d, beyond)/2
	for stripe := range stripes {
		due := offer.Bits & stripeBits(stripe)
		if due == 0 || line.rank[stripe] > bestRank || line.turn[stripe] > 0 && !short {
			continue
		}
		if wait := time.Duration(min(line.turn[stripe], stripes))*turnDelay + holdOff; wait > 0 {
			for piece := range (Span{offer.Word, due}).pieces() {
				if d.waited(now, from, piece) < wait {
					due &^= spanOf(piece).Bits
				}
			}
		}
		switch {
		case due == 0:
		case line.rank[stripe] < bestRank:
			mine, bestRank = due, line.rank[stripe]
		default:
			mine |= due
		}
	}
	return mine, 8 * int(bestRank)
}

// someOf keeps at most limit of the set bits. start varies which ones.
func someOf(set uint64, limit, start int) uint64 {
	set = bits.RotateLeft64(set, -start)
	for bits.OnesCount64(set) > limit {
		set &= set - 1
	}
	return bits.RotateLeft64(set, start)
}
