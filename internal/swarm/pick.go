package swarm

import (
	"math"
	"math/bits"
)

// wordsToCompare bounds the work of one choice: the best piece is taken from this many words that offer any.
const wordsToCompare = 16

// pick chooses up to limit pieces to ask of the source. They are the best that it has, and equally good. It also
// says whether they are a last resort, which the usual rules forbid.
func (n *Node) pick(now Time, d *download, from *source, limit int) (best Span, lastResort bool) {
	tier := from.peer.tier
	if !from.trusted && !d.starving {
		return Span{}, false
	}
	n.findParents(d)
	isBarred := tier != sameRack && n.border(d, tier).turn[0] == barred
	if isBarred && !d.starving {
		return Span{}, false
	}
	terms := n.terms(now, d, from)
	if terms.any == 0 {
		return Span{}, false
	}

	words := uint32(min(len(from.has), len(d.missing)))
	start, bestScore, compared := uint32(n.roll()>>33), math.MaxInt, 0
	for i := uint32(0); i < words && compared < wordsToCompare; i++ {
		w := (start + i) % words
		offer := from.has[w] & d.missing[w] &^ d.asked.word(w) & terms.any
		if offer == 0 {
			continue
		}
		// The pieces that more than 0, 1, 2 and 3 others of the source's tier have.
		var common [4]uint64
		for _, s := range d.sources {
			if s.peer.tier > tier {
				break
			}
			switch has := s.has.word(w); {
			case !s.trusted || s == from:
			case s.peer.tier < tier:
				offer &^= has | s.claimed.word(w)
			default:
				common[3] |= common[2] & has
				common[2] |= common[1] & has
				common[1] |= common[0] & has
				common[0] |= has
			}
		}
		offer, score := terms.narrow(d, Span{w, offer})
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
		if compared++; score < bestScore {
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
	return best, !from.trusted || isBarred
}

// terms say which pieces may be asked of one source now.
type terms struct {
	any uint64 // the lanes that are not ruled out
	// sightedBy is the latest that a piece of the lane may have been first seen in the source's tier, or Never.
	sightedBy [lanes]Time
	score     [lanes]int
	line      *border
}

func (n *Node) terms(now Time, d *download, from *source) (t terms) {
	tier := from.peer.tier
	t.line = &d.borders[tier]
	moment, mean, most := n.pace.moment(tier), 0, 0
	for _, need := range d.needs {
		mean, most = mean+need, max(most, need)
	}
	mean /= lanes
	lead := n.lead(d, tier)
	for lane, need := range d.needs {
		parent, fed := from.feeds>>lane&1 == 1, d.fed>>lane&1 == 1
		turn := 0
		if !parent {
			if turn = int(min(t.line.turn[lane], lanes)); fed && turn == 0 {
				turn = 1
			}
		}
		if !d.starving && tier != sameRack && !n.isStore() {
			if mean-need > lead/lanes || !parent && t.line.turn[lane] > 0 && t.line.backlog > lead/2 {
				continue
			}
		}
		t.sightedBy[lane] = Never
		if turn > 0 {
			t.sightedBy[lane] = now - Time(turn)*moment
			if t.sightedBy[lane] < max(d.unsettledAt, d.startedAt) {
				continue
			}
			// A store is always ahead, so that says nothing of our parent.
			if from.peer.isStore() && (need-mean > turn*lead/lanes || now-d.movedAt > Time(turn)*moment) {
				t.sightedBy[lane] = Never
			}
		}
		t.any |= laneBits(lane)
		t.score[lane] = min(most-need, 7) * 8
		if !parent {
			t.score[lane] += 64 + 64*int(t.line.seat[lane])
		}
	}
	return t
}

// narrow keeps the best of the pieces that the terms allow.
func (t *terms) narrow(d *download, offer Span) (best uint64, score int) {
	score = math.MaxInt
	for lane := range lanes {
		due := offer.Bits & laneBits(lane)
		if due == 0 || t.score[lane] > score {
			continue
		}
		if t.sightedBy[lane] != Never {
			for piece := range (Span{offer.Word, due}).pieces() {
				if d.sightedAt(t.line, piece) > t.sightedBy[lane] {
					due &^= spanOf(piece).Bits
				}
			}
		}
		switch {
		case due == 0:
		case t.score[lane] < score:
			best, score = due, t.score[lane]
		default:
			best |= due
		}
	}
	return best, score
}

// someOf keeps at most limit of the bits, starting from an arbitrary one.
func someOf(set uint64, limit, start int) uint64 {
	set = bits.RotateLeft64(set, -start)
	for bits.OnesCount64(set) > limit {
		set &= set - 1
	}
	return bits.RotateLeft64(set, start)
}
