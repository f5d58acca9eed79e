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

// download fetches a build from the first store that answers, as deltas against the newest base. It is false if none does.
func (b *bases) download(next *build) bool {
	i := slices.IndexFunc(b.w.stores, func(s *store) bool { return b.Talks(s.Process) })
	if i < 0 {
		return false
	}
	s, base, lacks := b.w.stores[i], "", next.Pieces
	if b.held = b.held[:min(len(b.held), keptBases-1)]; len(b.held) > 0 {
		base = b.held[0].ID
	}
	b.fetching = next
	life, file := s.Life(), &swarmsim.Processors{Cores: 1}
	b.While(uploadPatience, func() bool {
		if lacks > 0 && (s.Life() != life || !b.Talks(s.Process)) {
			b.fetching, lacks = nil, -1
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
					b.held, b.fetching = slices.Insert(b.held, 0, next), nil
				})
			}
		})
	}
	b.Send(s.Process, func() { s.serve(b.machine, next, base, 0, receive) })
	return true
}

// downloadSegment is how much of a download is put on a store's link at once, so that it shares that link with the swarm.
const downloadSegment = 4 << 20

// serve sends a publisher a build's pieces, from the given one onwards.
func (s *store) serve(to *machine, b *build, base string, piece int, receive func(bytes int)) {
	if piece == b.Pieces {
		return
	}
	if !s.bytes.Holds(b.ID) {
		s.After(time.Second, func() { s.serve(to, b, base, piece, receive) })
		return
	}
	bytes, encoded := s.bytes.Piece(b.Build, piece, base)
	var send func(left int)
	send = func(left int) {
		if segment := min(left, downloadSegment); segment > 0 {
			s.After(max(s.bytes.Transmit(segment), transferTime(int64(segment), to.rateTo(s))), func() { send(left - segment) })
			return
		}
		s.Send(to.Process, func() { receive(bytes) })
		s.serve(to, b, base, piece+1, receive)
	}
	s.After(encoded, func() { send(bytes) })
}
