package rollout

import "time"

// A round does not count if the suspect fails before its parent is ready. Where that keeps happening, the parent gets a head start, of just
// such a length that the two become ready together. A parent that had been ready for longer would be out of reach of an outage that ends only
// new programs, so such a round does not count either. Each round corrects the length for the next trial.
//
// Where start times vary, no length is right, and the parent is more often in time without one. So a round that needed none suspends it.

const (
	// lateReadyRounds is how often a parent must have become ready too late before it gets a head start.
	lateReadyRounds = 3
	// suspendedRounds is how often in a row that must happen again, once it has been in time by itself on the same hosts.
	suspendedRounds = 10
	// readyTogether is how much sooner than the suspect a parent with a head start may become ready.
	readyTogether = 250 * time.Millisecond
)

// The reasons with which a parent's run ends, if the two were not ready together.
const (
	readyTooLate  = "it was not running yet when the suspect failed"
	readyTooEarly = "it had a head start, and was ready long before the suspect"
)

// headStarts has those of one suspect's parent, by the first of the hosts that it runs on, since the cause may be a slow host.
// A new leader measures again.
type headStarts map[uint32]headStart

type headStart struct {
	// wait is how long the suspect should wait once its parent's program runs.
	wait time.Duration
	// suspended is how often in a row the parent must yet be too late, before there is a wait.
	suspended int
}

// A pace is the head start of one round's control.
type pace struct {
	// staggered means that the control is opened first for the sake of a head start, in this round or the other.
	staggered bool
	headStart
	// unknown means that an earlier leader may have given it one.
	unknown bool

	firstHost uint32
	next      headStarts
}

// pace returns the head start for a control that has been ready too late so often. An earlier leader has begun an inherited round.
func (h headStarts) pace(firstHost uint32, lateRounds int, inherited bool) pace {
	start, measured := h[firstHost]
	p := pace{firstHost: firstHost, next: h, headStart: headStart{suspended: start.suspended}}
	if lateRounds < lateReadyRounds {
		return p
	}
	var longest time.Duration
	for _, other := range h {
		longest = max(longest, other.wait)
	}
	if !measured {
		start.wait = longest
	}
	p.staggered, p.wait, p.unknown = longest > 0, start.wait, inherited
	return p
}

// judge returns why the round does not count, or is empty. The suspect had been healthy for lasted when it failed, and the parent became
// healthy late after it did, which may be negative.
func (p pace) judge(lasted, late time.Duration) string {
	if lasted == 0 {
		if !p.staggered && !p.unknown {
			return ""
		}
		clear(p.next) // An outage may have begun between the two starts. A suspect that fails to start needs no head start for its parent.
		return readyTooEarly
	}
	switch needed, aim := p.wait+late, min(0, (lasted-readyTogether)/2); {
	case needed < lasted:
		p.next[p.firstHost] = headStart{suspended: suspendedRounds}
	case p.suspended > 1:
		p.next[p.firstHost] = headStart{suspended: p.suspended - 1}
	default:
		p.next[p.firstHost] = headStart{wait: needed - aim}
	}
	switch {
	case late >= lasted:
		return readyTooLate // Whatever made the suspect fail may also have kept this program from becoming ready.
	case p.unknown || p.wait > 0 && late < -readyTogether:
		return readyTooEarly
	}
	return ""
}
