package swarmsim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxParts = 1 << 20
	// A round uses one worker for every eventsPerWorker events that the previous round ran.
	eventsPerWorker = 200
)

// A split is the set of a clock's partitions. They run in parallel, one round at a time, and do not affect each other
// within a round.
type split struct {
	window, round time.Duration
	byRack        bool
	parts         []*Clock
	partOf        map[place]*Clock

	rounds  int
	endsAt  time.Duration // when the current round ends
	lastRan int64         // how many events the last round had
}

type place struct{ region, within string }

// An inbox holds the events that other partitions have scheduled on this one, for the current round and the previous
// one.
type inbox struct {
	lock    sync.Mutex
	pending [2][]event
}

// Split partitions the clock by region, so that a large fleet can use several cores. An event that one partition Sends
// to another runs no sooner than the end of the round. The clock's own events run between windows, and may touch
// anything.
//
// If lag is zero, a round lasts one window, so no event is delayed if the latency between regions is at least that.
// Otherwise each rack is a partition too, and a round lasts for lag. Traffic that leaves a rack may then be up to lag
// late, but is never early.
//
// The order of events does not depend on the number of cores.
func (c *Clock) Split(window, lag time.Duration) {
	c.split = &split{window: window, round: window, partOf: map[place]*Clock{}}
	if lag > 0 {
		c.split.window, c.split.round, c.split.byRack = max(window/lag, 1)*lag, lag, true
	}
}

// Of returns the partition for a region, or for a rack or machine within it. Call it only on the clock that was split.
func (c *Clock) Of(region, within string) *Clock {
	s := c.split
	if s == nil {
		return c
	}
	if !s.byRack {
		within = ""
	}
	key := place{region, within}
	if s.partOf[key] == nil {
		s.partOf[key] = &Clock{now: c.now, seq: uint64(len(s.parts) + 1), split: s}
		s.parts = append(s.parts, s.partOf[key])
	}
	return s.partOf[key]
}

// Send schedules a function on another partition, or on this one.
func (c *Clock) Send(to *Clock, delay time.Duration, do func()) { c.send(to, delay, call(do)) }

func (c *Clock) send(to *Clock, delay time.Duration, what action) {
	if to == c {
		c.after(delay, what)
		return
	}
	e := c.newEvent(max(delay, c.split.endsAt-c.now), what)
	to.lock.Lock()
	box := &to.pending[c.split.rounds%2]
	*box = append(*box, e)
	to.lock.Unlock()
}

func (c *Clock) runWindow() {
	s := c.split
	for end := c.now + s.window; c.now < end; {
		c.now += s.round
		s.runRound(c.now)
		c.collect(s.rounds)
	}
	c.runTo(c.now)
}

func (s *split) runRound(end time.Duration) {
	s.rounds, s.endsAt = s.rounds+1, end
	workers := min(int(s.lastRan/eventsPerWorker), runtime.GOMAXPROCS(0), len(s.parts))
	var taken, ran atomic.Int64
	work := func() {
		events := 0
		for i := taken.Add(1); i <= int64(len(s.parts)); i = taken.Add(1) {
			part := s.parts[i-1]
			part.collect(s.rounds - 1)
			events += part.runTo(end)
		}
		ran.Add(int64(events))
	}
	var running sync.WaitGroup
	for range workers - 1 {
		running.Go(work)
	}
	work()
	running.Wait()
	s.lastRan = ran.Load()
}

// collect moves the events of a finished round from the inbox to the heap. Their order of arrival does not matter.
func (c *Clock) collect(round int) {
	if box := &c.pending[round%2]; len(*box) > 0 {
		for _, e := range *box {
			c.push(e)
		}
		clear(*box)
		*box = (*box)[:0]
	}
}

func (c *Clock) runTo(end time.Duration) (events int) {
	for ; len(c.events) > 0 && c.events[0].at <= end; events++ {
		e := c.pop()
		c.now = max(c.now, e.at)
		e.run()
	}
	c.now = end
	return events
}
