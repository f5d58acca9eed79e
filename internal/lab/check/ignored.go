package check

import "slices"

// P6: a success leaves a silent host out of the count only under the service's rule. The host has not been heard for as long as that
// asks, and there are no more of them than it allows.
func (r *record) ignoredHostsWereSilent(o *rollout) {
	ignored, rule := o.Ending.Ignored, o.Policy.GetIgnoreSilent()
	if len(ignored) == 0 {
		return
	}
	hosts := r.hostsOf(o.Service)
	most := min(int(rule.GetMax().GetHosts())+int(rule.GetMax().GetPercent()*float64(len(hosts))/100), len(hosts)/2)
	if rule == nil || len(ignored) > most {
		r.violation("P6", "rollout %s leaves %v out of the count, which its rule {%v} does not allow", o.Id, ignored, rule)
		return
	}
	for _, name := range ignored {
		i := slices.IndexFunc(hosts, func(h *instance) bool { return h.Name == name })
		if i < 0 || !r.mayHaveBeenUnheardFor(hosts[i], millis(rule.AfterMs), o) {
			r.violation("P6", "rollout %s leaves %s out of the count, which had not been silent for %v", o.Id, name, millis(rule.AfterMs))
		}
	}
}

// mayHaveBeenUnheardFor reports whether a host was out of reach for some time on end, until the rollout had been ordered or later. After
// a fault it may take a moment to be heard again.
func (r *record) mayHaveBeenUnheardFor(h *instance, length moment, o *rollout) bool {
	const reconnect = 10 * second
	unheard := func(t moment) bool {
		return r.ever(t-reconnect, t, func(t moment) bool { return !r.connected(h, t) })
	}
	return r.heldFor(max(r.began, o.ordered-length), o.ended, length, unheard) != never
}
