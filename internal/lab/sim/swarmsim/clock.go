package swarmsim

import "time"

// A Clock runs events in order of time, and those of the same time in the order in which they were set.
type Clock struct {
	now    time.Duration
	set    uint64
	events []event // a heap

	// If it has been split, or is a part of one that has.
	parts  []*Clock
	partOf map[string]*Clock
	window time.Duration
	busy   bool
	outbox []letter
}

type event struct {
	at  time.Duration
	set uint64
	do  func()
}

func (e event) before(o event) bool { return e.at < o.at || e.at == o.at && e.set < o.set }

// Now is the time since the clock was made.
func (c *Clock) Now() time.Duration { return c.now }

// After sets an event.
func (c *Clock) After(delay time.Duration, do func()) {
	c.set++
	e, i := event{c.now + max(delay, 0), c.set, do}, len(c.events)
	c.events = append(c.events, e)
	for ; i > 0 && e.before(c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i] = c.events[(i-1)/2]
	}
	c.events[i] = e
}

// RunUntil runs events until done says so, which it returns, or for at most limit.
func (c *Clock) RunUntil(limit time.Duration, done func() bool) bool {
	end := c.now + limit
	for !done() {
		if c.parts != nil && c.now < end {
			c.runWindow()
			continue
		} else if c.parts != nil {
			return false
		}
		if len(c.events) == 0 || c.events[0].at > end {
			c.now = end
			return false
		}
		e := c.pop()
		c.now = e.at
		e.do()
	}
	return true
}

// Run lets time pass.
func (c *Clock) Run(d time.Duration) { c.RunUntil(d, func() bool { return false }) }

func (c *Clock) pop() event {
	first, n := c.events[0], len(c.events)-1
	last, i := c.events[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && c.events[child+1].before(c.events[child]) {
			child++
		}
		if !c.events[child].before(last) {
			break
		}
		c.events[i], i = c.events[child], child
	}
	c.events[i], c.events[n] = last, event{}
	c.events = c.events[:n]
	return first
}
