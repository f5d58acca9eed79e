package check

// An operation is a read or a write of a register, which begins empty. No two writes have the same value.
type operation struct {
	isWrite           bool
	value             string
	invoked, returned moment
}

// A reign is the time for which one value must be in the register, as its write and its reads show.
type reign struct {
	// The write was invoked at written. The value was there by the first return, and was still there after the last invocation.
	written, firstReturn, lastInvocation moment
}

// notLinearizableAt returns a moment near which no order of the operations explains their answers, or never if some order does.
//
// Since each read names its write, this needs no search. There is an order unless a value is read before it is written, or each
// of two values has to be in the register before the other (Gibbons and Korach, "Testing Shared Memories", 1997).
func notLinearizableAt(operations []operation) moment {
	reigns := map[string]*reign{"": {-never, -never, -never}}
	for _, o := range operations {
		if reigns[o.value] == nil {
			reigns[o.value] = &reign{never, never, -never}
		}
		r := reigns[o.value]
		r.firstReturn, r.lastInvocation = min(r.firstReturn, o.returned), max(r.lastInvocation, o.invoked)
		if o.isWrite {
			r.written = o.invoked
		}
	}
	at := never
	for _, a := range reigns {
		if a.firstReturn < a.written {
			at = min(at, a.firstReturn)
		}
		for _, b := range reigns {
			if a != b && a.firstReturn < b.lastInvocation && b.firstReturn < a.lastInvocation {
				at = min(at, max(a.firstReturn, b.firstReturn))
			}
		}
	}
	return at
}
