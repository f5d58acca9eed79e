package swarmsim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxParts = 1 << 20
	// eventsPerWorker is how busy a round must have been for the next to be worth one more core.
	eventsPerWorker = 200
)

// A split is a clock's parts. They run side by side, a round at a time, and see nothing of each other within a round.
type split struct {
	window, round time.Duration
	byRack        bool
	parts         []*Clock
	partOf        map[place]*Clock

	rounds  int
	endsAt  time.Duration // this round
	lastRan int64         // how many events the last round had
}

type place struct{ region, within string }

// A post holds the events that other clocks have set on this one: those of this round, and those of the last.
type post struct {
	lock    sync.Mutex
	letters [2][]event
}

// Split gives the clock a part for each region. The parts run side by side, and what one Sends to another arrives no
// sooner than the end of the round. The clock's own events run between windows, and may touch anything.
//
// With no lag a round is a window, so nothing is late if the regions are at least that far apart. With a lag, each rack
// is a part too, and a round is that long. Then what leaves a rack is up to that much late, and never early.
//
// The order of events does not depend on the number of cores.
func (c *Clock) Split(window, lag time.Duration) {
	c.split = &split{window: window, round: window, partOf: map[place]*Clock{}}
	if lag > 0 {
		c.split.window, c.split.round, c.split.byRack = max(window/lag, 1)*lag, lag, true
	}
}

// Of returns the clock on which things happen in a region, or within some rack or machine of it. Only the clock that
// was split may call it.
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
		s.partOf[key] = &Clock{now: c.now, set: uint64(len(s.parts) + 1), split: s}
		s.parts = append(s.parts, s.partOf[key])
	}
	return s.partOf[key]
}

// Send sets an event on another clock, or on this one.
func (c *Clock) Send(to *Clock, delay time.Duration, do func()) { c.send(to, delay, call(do)) }

func (c *Clock) send(to *Clock, delay time.Duration, what happening) {
	if to == c {
		c.after(delay, what)
		return
	}
	e := c.newEvent(max(delay, c.split.endsAt-c.now), what)
	to.lock.Lock()
	box := &to.letters[c.split.rounds%2]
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

// collect takes the letters of a round that is over. The order in which they came does not matter.
func (c *Clock) collect(round int) {
	if box := &c.letters[round%2]; len(*box) > 0 {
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
		e.happen()
	}
	c.now = end
	return events
}
