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
		return b.ChunkBytes, 0
	case base == c.deltasAgainst:
		return b.DeltaBytes(base, piece), 0
	case m.uplink != nil || !m.Holds(base) || b.DeltaBytes(base, piece) == b.ChunkBytes:
		return b.ChunkBytes, 0
	}
	key := encoding{base, piece}
	if c.encodedAt[key] == 0 {
		if c.encodedAt == nil {
			c.encodedAt, c.encoders = map[encoding]time.Duration{}, map[string]*Processors{}
		}
		work := b.effort(base).Encoding.Of(int64(b.ChunkBytes))
		if c.encoders[base] == nil {
			c.encoders[base] = &Processors{Cores: (m.cores.Cores+1)/2 + 1}
		}
		c.encodedAt[key] = m.clock.now + max(m.Compute(work), c.encoders[base].Run(m.clock.now, work))
	}
	return b.DeltaBytes(base, piece), c.encodedAt[key]
}

type encoding struct {
	base  string
	piece int
}
