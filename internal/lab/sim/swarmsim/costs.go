package swarmsim

import (
	"time"
)

// A Cost is the processor time of one pass over some bytes, in seconds for each GB.
type Cost float64

// Of returns the processor time for so many bytes.
func (c Cost) Of(bytes int64) time.Duration { return time.Duration(float64(c) * float64(bytes)) }

// The costs of the product's code. journal/simulator.md says how each was measured.
const (
	// Hashing includes reading from the page cache, and takes 16 chunks at a time.
	Hashing Cost = 0.85
	// Verifying hashes a build that is not pinned again, through a mapping.
	Verifying Cost = 0.7
	// Indexing makes a build usable as a base for the encoder.
	Indexing Cost = 0.5
	// Writing is into the page cache. Linux lets one thread at a time write to a file.
	Writing Cost = 0.58
	// Mapping takes the place of Writing for what a host puts in memory. All its cores can do that at once.
	Mapping Cost = 0.2
)

// swarmThreads is how many pieces from the swarm a machine works on at once: one in the reader, and the rest in its helpers.
const swarmThreads = 9

// Effort is what the deltas of one build against one base cost. Decoding includes hashing the result.
type Effort struct{ Encoding, Decoding Cost }

// Processors is some cores, which take their work in turn and all share in each piece of it.
type Processors struct {
	Cores  int
	freeAt time.Duration
}

// Run queues processor time, and returns how long it is until that has been served.
func (p *Processors) Run(now, work time.Duration) time.Duration {
	p.freeAt = max(p.freeAt, now) + work/time.Duration(p.Cores)
	return p.freeAt - now
}

// Compute is Processors.Run on the machine's cores.
func (m *Machine) Compute(work time.Duration) time.Duration { return m.cores.Run(m.clock.now, work) }

func (b *Build) effort(base string) Effort {
	if b.Effort == nil {
		return Effort{Decoding: Hashing}
	}
	return b.Effort(base)
}
