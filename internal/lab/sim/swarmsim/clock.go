package swarmsim

import "time"

// A Clock is a discrete-event scheduler in virtual time. Events that are due at the same time run in the order in which
// they were scheduled.
type Clock struct {
	now    time.Duration
	seq    uint64  // the sequence number of the last event that this clock scheduled
	events []event // a heap

	split *split // nil unless the clock has been split, or is a partition of one
	inbox
}

type event struct {
	at  time.Duration
	seq uint64
	action
}

// An action is what an event does. Frequent events implement it directly, to avoid allocating a closure for each.
type action interface{ run() }

type call func()

func (do call) run() { do() }

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.seq < o.seq }

// Now is the time since the clock was made.
func (c *Clock) Now() time.Duration { return c.now }

// After schedules a function.
func (c *Clock) After(delay time.Duration, do func()) { c.after(delay, call(do)) }

func (c *Clock) after(delay time.Duration, what action) { c.push(c.newEvent(delay, what)) }

// newEvent gives the event a sequence number that is unique across partitions: each counts in steps of maxParts from
// its own offset.
func (c *Clock) newEvent(delay time.Duration, what action) event {
	c.seq += maxParts
	return event{c.now + max(delay, 0), c.seq, what}
}

func (c *Clock) push(e event) {
	i := len(c.events)
	c.events = append(c.events, e)
	for ; i > 0 && e.before(&c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i] = c.events[(i-1)/2]
	}
	c.events[i] = e
}

// RunUntil runs events until done returns true or limit has passed, and reports whether done did.
func (c *Clock) RunUntil(limit time.Duration, done func() bool) bool {
	end := c.now + limit
	for !done() {
		if c.split != nil && c.now < end {
			c.runWindow()
			continue
		} else if c.split != nil {
			return false
		}
		if len(c.events) == 0 || c.events[0].at > end {
			c.now = end
			return false
		}
		e := c.pop()
		c.now = e.at
		e.run()
	}
	return true
}

// Run lets time pass.
func (c *Clock) Run(d time.Duration) { c.RunUntil(d, func() bool { return false }) }

func (c *Clock) pop() event {
	first, n := c.events[0], len(c.events)-1
	last, i := c.events[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && c.events[child+1].before(&c.events[child]) {
			child++
		}
		if !c.events[child].before(&last) {
			break
		}
		c.events[i], i = c.events[child], child
	}
	c.events[i], c.events[n] = last, event{}
	c.events = c.events[:n]
	return first
}
