package swarm

import (
	"math"
	"math/bits"
	"time"
)

// wordsToCompare bounds the work of one choice: the best piece is taken from this many words that offer any.
const wordsToCompare = 16

// pick chooses up to limit pieces to ask of the source. They are the best that it has, and equally good. It also
// says whether they are a last resort, which the usual rules forbid.
func (n *Node) pick(now Time, d *download, from *source, limit int) (best Span, lastResort bool) {
	tier := from.peer.tier
	if from.quiet || !from.trusted && !d.starving {
		return Span{}, false
	}
	var line *border
	if tier != sameRack {
		if line = n.border(d, tier); line.turn[0] == barred && !d.starving {
			return Span{}, false
		}
	}

	respite := n.respite(d, from)
	thrifty := tier == far && n.pace.canWaitForDoubtful(d)
	// A host asks a store only for what no other host can give it. That is left for the next build, and for other services.
	spareStore := from.peer.isStore() && !n.isStore()
	others := d.leftToOtherGatewayGroups(from.peer)
	words := uint32(min(len(from.has), len(d.missing)))
	start, bestScore, compared := uint32(n.roll()>>33), math.MaxInt, 0
	for i := uint32(0); i < words && compared < wordsToCompare; i++ {
		w := (start + i) % words
		offer := from.has[w] & d.missing[w] &^ d.asked.word(w)
		if offer&^others != 0 || !d.starving {
			offer &^= others
		}
		if offer == 0 {
			continue
		}
		// The pieces that more than 0, 1, 2 and 3 others of the source's tier have.
		var common [4]uint64
		for _, s := range d.sources {
			if s.peer.tier > tier || offer == 0 {
				break
			}
			switch has := s.has.word(w); {
			case !s.trusted && thrifty && s.peer.tier < far:
				offer &^= has | s.claimed.word(w)
			case !s.trusted || s == from:
			case s.peer.tier < tier:
				offer &^= has | s.claimed.word(w)
			case spareStore && !s.peer.isStore():
				offer &^= has
			default:
				common[3] |= common[2] & has
				common[2] |= common[1] & has
				common[1] |= common[0] & has
				common[0] |= has
			}
		}
		score := 0
		if line != nil {
			offer, score = n.myTurn(now, d, from.peer, Span{w, offer}, respite)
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
	return best, !from.trusted || best.Bits&others != 0 || line != nil && line.turn[0] == barred
}

// myTurn narrows an offer from beyond a border to the pieces that this node may import, and has the best seat for.
func (n *Node) myTurn(now Time, d *download, from *Peer, offer Span, respite time.Duration) (mine uint64, score int) {
	beyond := from.tier
	line, moment, bestSeat := &d.borders[beyond], n.pace.moment(d, beyond), uint8(math.MaxUint8)
	short := n.isStore() || line.backlog < n.pace.lead(d, beyond)/2
	for lane := range lanes {
		due := offer.Bits & laneBits(lane)
		if due == 0 || line.seat[lane] > bestSeat || line.turn[lane] > 0 && !short {
			continue
		}
		if wait := time.Duration(min(line.turn[lane], lanes))*moment + respite; wait > 0 {
			for piece := range (Span{offer.Word, due}).pieces() {
				if d.waited(now, from, piece) < wait {
					due &^= spanOf(piece).Bits
				}
			}
		}
		switch {
		case due == 0:
		case line.seat[lane] < bestSeat:
			mine, bestSeat = due, line.seat[lane]
		default:
			mine |= due
		}
	}
	return mine, 8 * int(bestSeat)
}

// someOf keeps at most limit of the bits, starting from an arbitrary one.
func someOf(set uint64, limit, start int) uint64 {
	set = bits.RotateLeft64(set, -start)
	for bits.OnesCount64(set) > limit {
		set &= set - 1
	}
	return bits.RotateLeft64(set, start)
}
