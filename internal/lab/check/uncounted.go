package check

import "slices"

// outByARule reports whether a success names a host as silent or slow. It is a violation if the rule cannot have applied.
func (r *record) outByARule(h *instance, o *rollout) bool {
	silent, slow := slices.Contains(o.Ending.Ignored, h.Name), slices.Contains(o.Ending.Slow, h.Name)
	mayBeUnheard := func(from, until moment) bool {
		return r.affected(h.Name, from, until, harmsNodes...) || r.mayBeCutOff(h, max(from, r.began), until)
	}
	switch {
	case !silent:
	case !mayBeUnheard(o.ordered-recoveryTime, o.ended):
		r.violation("P6", "rollout %s calls %s silent, which nothing had kept from reporting", o.Id, h.Name)
	case !mayBeUnheard(0, o.ended-millis(o.Policy.GetIgnoreSilent().GetAfterMs())):
		r.violation("P6", "rollout %s calls %s silent before the rule's time is over", o.Id, h.Name)
	}
	after := millis(o.Policy.GetIgnoreSlowAfterMs())
	prompt := slices.ContainsFunc(h.processes, func(p *process) bool {
		return p.Build == o.build() && o.ordered < p.started && p.started+freshness < o.ordered+after
	})
	if slow && (after == 0 || (prompt && !mayBeUnheard(o.ordered, o.ended))) {
		r.violation("P6", "rollout %s calls %s slow, which no rule allows", o.Id, h.Name)
	}
	return silent || slow
}

// uncountedAddUp requires that the rules stay within their limit, and that the share with all hosts counted leaves out none.
func (r *record) uncountedAddUp(o *rollout) {
	e, limit := o.Ending, o.Policy.GetIgnoreSilent().GetMax()
	byRules := len(e.Ignored) + len(e.Slow)
	countable := int(o.HostCount) + byRules
	if 2*byRules > countable || float64(byRules) > float64(limit.GetHosts())+limit.GetPercent()*float64(countable)/100 {
		r.violation("P6", "rollout %s ignored %d of %d hosts, which is over its limit {%v}", o.Id, byRules, countable, limit)
	}
	// Version 0.1.1 gave no such count.
	if all := countable + len(e.Excluded) + len(e.Left) + len(e.Canaries); e.AllCount != 0 && int(e.AllCount) < all {
		r.violation("P6", "rollout %s gives its share of %d hosts, and there were %d", o.Id, e.AllCount, all)
	}
}
