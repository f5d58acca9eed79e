package swarmsim

import (
	"sync"
	"time"
)

// parallelEvents is how busy a window must have been for the next to be worth spreading over the cores.
const parallelEvents = 2000

// A letter is an event for another clock.
type letter struct {
	to *Clock
	at time.Duration
	do func()
}

// Split gives the clock a part for each region. The parts run side by side, a window at a time, so what they Send each
// other must take at least that long. The clock's own events run between windows, and may touch anything.
//
// The order of events does not depend on the number of cores.
func (c *Clock) Split(regions []string, window time.Duration) {
	c.window, c.partOf = window, map[string]*Clock{}
	for _, region := range regions {
		c.partOf[region] = &Clock{now: c.now}
		c.parts = append(c.parts, c.partOf[region])
	}
}

// Of returns the clock on which things happen in a region.
func (c *Clock) Of(region string) *Clock {
	if part := c.partOf[region]; part != nil {
		return part
	}
	return c
}

// Send sets an event on another clock, or on this one.
func (c *Clock) Send(to *Clock, delay time.Duration, do func()) {
	if to == c {
		c.After(delay, do)
	} else {
		c.outbox = append(c.outbox, letter{to, c.now + delay, do})
	}
}

func (c *Clock) runWindow() {
	c.now += c.window
	before := c.eventsSet()
	var running sync.WaitGroup
	for _, part := range c.parts {
		if c.busy {
			running.Go(func() { part.runTo(c.now) })
		} else {
			part.runTo(c.now)
		}
	}
	running.Wait()
	c.busy = c.eventsSet()-before > parallelEvents

	for _, part := range c.parts {
		for _, l := range part.outbox {
			l.to.After(l.at-l.to.now, l.do)
		}
		clear(part.outbox)
		part.outbox = part.outbox[:0]
	}
	c.runTo(c.now)
}

func (c *Clock) runTo(end time.Duration) {
	for len(c.events) > 0 && c.events[0].at <= end {
		e := c.pop()
		c.now = max(c.now, e.at)
		e.do()
	}
	c.now = end
}

func (c *Clock) eventsSet() (sum uint64) {
	for _, part := range c.parts {
		sum += part.set
	}
	return sum
}
