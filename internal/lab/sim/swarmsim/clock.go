package swarmsim

import "time"

// A Clock runs events in order of time, and those of the same time in the order in which they were set.
type Clock struct {
	now    time.Duration
	set    uint64
	events []event // a heap

	split *split // if it has been split, or is a part of one that has
	post
}

type event struct {
	at  time.Duration
	set uint64
	happening
}

// A happening is what an event does. The frequent ones are not closures, which would each be allocated.
type happening interface{ happen() }

type call func()

func (do call) happen() { do() }

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.set < o.set }

// Now is the time since the clock was made.
func (c *Clock) Now() time.Duration { return c.now }

// After sets an event.
func (c *Clock) After(delay time.Duration, do func()) { c.after(delay, call(do)) }

func (c *Clock) after(delay time.Duration, what happening) { c.push(c.newEvent(delay, what)) }

// newEvent numbers the event so that no other clock's can have the same number.
func (c *Clock) newEvent(delay time.Duration, what happening) event {
	c.set += maxParts
	return event{c.now + max(delay, 0), c.set, what}
}

func (c *Clock) push(e event) {
	i := len(c.events)
	c.events = append(c.events, e)
	for ; i > 0 && e.before(&c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i] = c.events[(i-1)/2]
	}
	c.events[i] = e
}

// RunUntil runs events until done says so, which it returns, or for at most limit.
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
		e.happen()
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
