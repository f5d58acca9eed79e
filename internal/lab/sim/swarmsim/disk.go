package swarmsim

import (
	"maps"
	"slices"
	"time"
)

// SetDiskRate changes how fast the machine's disk writes. Zero is no limit.
func (m *Machine) SetDiskRate(mbPerS float64) { m.disk.rate = mbPerS * 1e6 }

// write queues bytes for the disk, and returns how long it is until they are on it.
func (m *Machine) write(bytes int) time.Duration {
	if m.disk.rate == 0 {
		m.disk.carried += int64(bytes)
		return max(m.disk.freeAt-m.clock.now, 0)
	}
	_, left := m.disk.carry(m.clock.now, bytes)
	return left
}

// Written is all that the disk has been given to write.
func (m *Machine) Written() int64 { return m.disk.carried }

// Keep removes from the disk every build for which keep returns false.
func (m *Machine) Keep(keep func(*Build) bool) {
	m.do(func() {
		for _, id := range slices.Sorted(maps.Keys(m.copies)) {
			if !keep(m.copies[id].Build) {
				delete(m.copies, id)
				delete(m.bases, id)
				m.core.Closed(m.clock.now, id)
			}
		}
	})
}

// Whole lists the builds that are whole on the disk.
func (m *Machine) Whole() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.copies)), func(id string) bool { return !m.Holds(id) })
}

// Holds says whether a build is whole on the disk.
func (m *Machine) Holds(id string) bool {
	c := m.copies[id]
	return c != nil && c.lacks == 0
}

// delta returns the size of a piece against the base, and when it can be sent. A store encodes each piece once. A host
// only passes on the deltas that it got.
func (m *Machine) delta(c *copyOf, piece int, base string) (bytes int, readyAt time.Duration) {
	b := c.Build
	switch {
	case base == "" || b.DeltaBytes == nil:
		return b.ChunkBytes, m.decoded(c)
	case base == c.deltasAgainst:
		return b.DeltaBytes(base, piece), 0
	case !m.isStore() || !m.Holds(base) || b.DeltaBytes(base, piece) == b.ChunkBytes:
		return b.ChunkBytes, m.decoded(c)
	}
	if m.prepareAsBase(m.copies[base]); m.copies[base].restsOn != nil {
		return b.ChunkBytes, m.decoded(c) // It has no index yet.
	}
	// The first request starts a pass over the whole build, on half the cores. It is queued piece by piece, so that it
	// shares the cores with other work.
	pass := c.encodings[base]
	if pass == nil {
		pass = &encoding{readyAt: make([]time.Duration, b.Pieces), threads: Processors{Cores: (m.cores.Cores+1)/2 + 1}}
		if c.encodings == nil {
			c.encodings = map[string]*encoding{}
		}
		c.encodings[base] = pass
		m.encodeAhead(c, base, 0)
	}
	return b.DeltaBytes(base, piece), m.encode(c, base, piece)
}

// decoded returns when a plain chunk of a build can be sent. One of a link must be made first.
func (m *Machine) decoded(c *copyOf) time.Duration {
	if cost := c.reading(); cost > 0 {
		return m.clock.now + m.Compute(cost.Of(int64(c.ChunkBytes)))
	}
	return 0
}

// An encoding is the making of one build's deltas against one base.
type encoding struct {
	readyAt []time.Duration // by piece; zero until it has been queued
	threads Processors
}

// encode returns when a piece will have been encoded.
func (m *Machine) encode(c *copyOf, base string, piece int) time.Duration {
	pass := c.encodings[base]
	if pass.readyAt[piece] == 0 {
		work := (c.reading() + c.effort(base).Encoding).Of(int64(c.ChunkBytes))
		pass.readyAt[piece] = m.clock.now + max(m.Compute(work), pass.threads.Run(m.clock.now, work))
	}
	return pass.readyAt[piece]
}

func (m *Machine) encodeAhead(c *copyOf, base string, piece int) {
	for piece < c.Pieces && (!c.has(piece) || c.encodings[base].readyAt[piece] != 0) {
		piece++
	}
	if piece < c.Pieces {
		m.clock.After(m.encode(c, base, piece)-m.clock.now, func() { m.encodeAhead(c, base, piece+1) })
	}
}

// Piece returns the size of a piece for somebody who holds base, and how long it is until it can be sent.
func (m *Machine) Piece(b *Build, piece int, base string) (bytes int, wait time.Duration) {
	bytes, readyAt := m.delta(m.copies[b.ID], piece, base)
	return bytes, max(0, readyAt-m.clock.now)
}

// Transmit queues bytes that are not the swarm's on the machine's link, and returns how long it is until they have left.
func (m *Machine) Transmit(bytes int) time.Duration {
	_, left := m.link.out.carry(m.clock.now, bytes)
	return left
}
