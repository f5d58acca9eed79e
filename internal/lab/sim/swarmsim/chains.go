package swarmsim

import (
	"cmp"
	"time"
)

// This file follows package cache in what a machine keeps of a build: its files, or a link, which is only the pieces that came.

const (
	// A base with this many links in its chain is assembled on disk. A host allows fewer if a reboot would replay more than replayBytesPerCore.
	storeLinks, hostLinks = 1, 16
	replayBytesPerCore    = 7_500_000_000
	// Unless the scenario sets the amount, builds of leastLargeBytes or more may have a quarter of 128 GiB, if three of them fit.
	defaultHostMemory = 32 << 30
	leastLargeBytes   = 64 << 20
)

func (m *Machine) isStore() bool { return m.uplink == nil }

func (m *Machine) memoryBytes() int64 {
	return cmp.Or(m.fleet.spec.HostMemoryBytes(), defaultHostMemory)
}

func (m *Machine) maxLinks(c *copyOf) int {
	switch size := c.Bytes(); {
	case m.isStore():
		return storeLinks
	case m.fleet.spec.HostMemoryMB > 0, size >= leastLargeBytes && 3*size <= defaultHostMemory:
		return int(min(max(replayBytesPerCore*int64(m.cores.Cores)/max(size, 1)-1, 0), hostLinks))
	}
	return 0
}

func (c *copyOf) links() (n int) {
	for ; c.restsOn != nil; c = c.restsOn {
		n++
	}
	return n
}

// reading is what it costs to read a build, beyond reading a file. Each chunk of a link takes about two of its base's.
func (c *copyOf) reading() Cost {
	if c == nil || c.restsOn == nil || c.inMemory {
		return 0
	}
	return c.effort(c.restsOn.ID).Decoding + 2*c.restsOn.reading()
}

// chooseForm makes a copy that is about to get its first piece a link, if that saves half the writing. A host must also have
// the memory to assemble it.
func (m *Machine) chooseForm(c, base *copyOf) {
	c.begun = true
	if base == nil || m.maxLinks(c) == 0 || c.DeltaBytes == nil {
		return
	}
	m.prepareAsBase(base)
	var deltaBytes, memory int64
	for piece := range c.Pieces {
		deltaBytes += int64(c.DeltaBytes(base.ID, piece))
	}
	for _, other := range m.copies {
		if other.inMemory || other == c {
			memory += other.Bytes()
		}
	}
	if base.links() <= m.maxLinks(c) && 2*deltaBytes <= c.Bytes() && (m.isStore() || memory <= m.memoryBytes()) {
		c.restsOn, c.inMemory = base, !m.isStore()
	}
}

// Accept queues the work on pieces that have arrived in so many bytes, and returns how long it is until they are stored. They
// were asked for as deltas against base, unless that is "".
func (m *Machine) Accept(b *Build, base string, pieces, bytes int) time.Duration {
	took, _ := m.accept(b, base, pieces, bytes)
	return took
}

func (m *Machine) accept(b *Build, base string, pieces, bytes int) (took, work time.Duration) {
	c, plain, cost := m.copies[b.ID], pieces*b.ChunkBytes, Hashing
	if c == nil {
		return 0, 0
	}
	if !c.begun {
		m.chooseForm(c, m.copies[base])
	}
	if bytes < plain {
		cost, c.deltasAgainst = b.effort(base).Decoding+2*m.copies[base].reading(), cmp.Or(base, c.deltasAgainst)
	}
	toFile, toDisk := plain, plain
	if c.restsOn != nil {
		toFile, toDisk = bytes, bytes
	}
	if c.inMemory {
		cost += Mapping
	}
	writing := Writing.Of(int64(toFile))
	work = cost.Of(int64(plain)) + writing
	return max(m.Compute(work), c.file.Run(m.clock.now, writing), m.write(toDisk)), work
}

// ExpectBases names the builds that a store assembles and indexes once they are whole.
func (m *Machine) ExpectBases(ids []string) {
	for _, id := range ids {
		if m.Holds(id) {
			m.prepareAsBase(m.copies[id])
		}
	}
}

// prepareAsBase assembles a build on disk if its chain is long, a piece at a time, so that other work gets its turn.
func (m *Machine) prepareAsBase(c *copyOf) {
	if c.preparing || c.links() < m.maxLinks(c) && !m.isStore() {
		return
	}
	c.preparing = true
	var assemble func(piece int)
	assemble = func(piece int) {
		if c.restsOn != nil && piece < c.Pieces {
			size := int64(c.ChunkBytes)
			took := max(m.Compute((c.reading() + Writing).Of(size)), Writing.Of(size), m.write(c.ChunkBytes))
			m.clock.After(took, func() { assemble(piece + 1) })
		} else if c.restsOn = nil; m.isStore() {
			m.Compute(Indexing.Of(c.Bytes()))
		}
	}
	assemble(0)
}

// InMemory reports whether a host has assembled a build in memory.
func (m *Machine) InMemory(id string) bool { return m.copies[id] != nil && m.copies[id].inMemory }

// IsPinned reports whether a host can start a build without reading it. One on the disk must fit beside those in memory.
func (m *Machine) IsPinned(id string) bool {
	c, room := m.copies[id], m.memoryBytes()
	for _, other := range m.copies {
		if other.inMemory {
			room -= other.Bytes()
		}
	}
	return c != nil && c.Bytes() >= leastLargeBytes && (c.inMemory || c.Bytes() <= room)
}
