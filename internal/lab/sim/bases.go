package sim

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

// keptBases is as in package publish.
const keptBases = 3

// bases is one builder's publish.Bases for one service.
type bases struct {
	*builder
	// wanted is what the leader last named, and held is newest first.
	wanted []string
	held   []*build
	// fetching is the build that is being downloaded, or nil.
	fetching *build
	// begun is the build of the last download, which may have been broken off after so many pieces were received.
	begun    *build
	received int
}

func (b *bases) holds(id string) bool {
	return slices.ContainsFunc(b.held, func(held *build) bool { return held.ID == id })
}

// fetch makes sure that the first so many of the wanted bases are held, or on their way. It reports whether they are held.
func (b *bases) fetch(most int) bool {
	for _, id := range b.wanted[:min(most, len(b.wanted))] {
		if !b.holds(id) {
			return b.fetching == nil && !b.download(b.w.builds[id])
		}
	}
	return true
}

// download fetches a build from the best store, as deltas against the newest base. It is false if none answers.
func (b *bases) download(next *build) bool {
	s := b.bestStore()
	if s == nil {
		return false
	}
	base, lacks := "", next.Pieces
	if next == b.begun {
		lacks -= b.received
	} else {
		b.begun, b.received = next, 0
	}
	first, wanted := b.received, true // wanted belongs to the store's clock.
	if b.held = b.held[:min(len(b.held), keptBases-1)]; len(b.held) > 0 {
		base = b.held[0].ID
	}
	b.fetching = next
	life, file := s.Life(), &swarmsim.Processors{Cores: 1}
	b.While(uploadPatience, func() bool {
		if lacks > 0 && (s.Life() != life || !b.Talks(s.Process) || b.mustLeave(s)) {
			b.fetching, b.received, lacks = nil, next.Pieces-lacks, -1
			b.Send(s.Process, func() { wanted = false })
		}
		return lacks > 0
	})
	receive := func(bytes int) {
		size, cost := int64(next.ChunkBytes), swarmsim.Hashing
		if bytes < next.ChunkBytes {
			cost = next.Effort(base).Decoding
		}
		now := b.Now()
		took := max(b.cores.Run(now, (cost+swarmsim.Writing).Of(size)), file.Run(now, swarmsim.Writing.Of(size)),
			b.disk.Run(now, readTime(size, b.w.Fleet.DiskMBPerS)))
		b.After(took, func() {
			if lacks--; lacks == 0 {
				b.After(b.cores.Run(b.Now(), swarmsim.Indexing.Of(next.size)), func() {
					b.held, b.fetching, b.begun = slices.Insert(b.held, 0, next), nil, nil
				})
			}
		})
	}
	b.Send(s.Process, func() { s.serve(b.machine, next, base, first, &wanted, receive) })
	return true
}

// segmentBytes is how much of a publisher's bytes is put on a link at once, so that it shares that link with the swarm.
const segmentBytes = 4 << 20

// serve sends a publisher a build's pieces, from the given one onwards, for as long as they are wanted.
func (s *store) serve(to *machine, b *build, base string, piece int, wanted *bool, receive func(bytes int)) {
	if piece == b.Pieces || !*wanted {
		return
	}
	if !s.bytes.Holds(b.ID) {
		s.After(time.Second, func() { s.serve(to, b, base, piece, wanted, receive) })
		return
	}
	bytes, encoded := s.bytes.Piece(b.Build, piece, base)
	var send func(left int)
	send = func(left int) {
		if segment := min(left, segmentBytes); segment > 0 && *wanted {
			queued := max(s.bytes.Transmit(segment), s.w.swarm.Cross(s.Region, to.Region, segment))
			s.After(max(queued, transferTime(int64(segment), to.rateTo(s))), func() { send(left - segment) })
			return
		}
		s.Send(to.Process, func() { receive(bytes) })
		s.serve(to, b, base, piece+1, wanted, receive)
	}
	s.After(encoded, func() { send(bytes) })
}
