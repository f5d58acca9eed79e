package check

import "slices"

// reconnectTime is how long after a fault a host may still be unheard.
const reconnectTime = 10 * second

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
		} else if r.wasLostAfterItsSwitch(hosts[i], o) {
			r.violation("P6", "rollout %s leaves %s out of the count, which fell silent after it had started the build", o.Id, name)
		}
	}
}

// wasLostAfterItsSwitch reports whether a host started a rollout's new build, and had been out of reach for some time when that ended.
func (r *record) wasLostAfterItsSwitch(h *instance, o *rollout) bool {
	started := slices.ContainsFunc(h.processes, func(p *process) bool {
		return p.Build == o.build() && o.ordered < p.started && p.started < o.ended
	})
	wasHeard := r.ever(o.ended-reconnectTime, o.ended, func(t moment) bool { return r.connected(h, t) })
	return started && !wasHeard && o.build() != o.Previous.GetBuild()
}

// mayHaveBeenUnheardFor reports whether a host was out of reach for some time on end, until the rollout had been ordered or later.
func (r *record) mayHaveBeenUnheardFor(h *instance, length moment, o *rollout) bool {
	unheard := func(t moment) bool {
		return r.ever(t-reconnectTime, t, func(t moment) bool { return !r.connected(h, t) })
	}
	return r.heldFor(max(r.began, o.ordered-length), o.ended, length, unheard) != never
}

// P6: a success leaves a slow host out of the count only under the service's rule, and not if the host had started the build in good time.
func (r *record) slowHostsWereBehind(o *rollout) {
	slow, rule, hosts := o.Ending.Slow, o.Policy.GetIgnoreSlow(), r.hostsOf(o.Service)
	most := min(int(rule.GetMax().GetHosts())+int(rule.GetMax().GetPercent()*float64(len(hosts))/100), len(hosts)/2-len(o.Ending.Ignored))
	if len(slow) > max(0, most) {
		r.violation("P6", "rollout %s leaves %v out of the count, which its rule {%v} does not allow", o.Id, slow, rule)
		return
	}
	for _, h := range hosts {
		prompt := slices.ContainsFunc(h.processes, func(p *process) bool {
			return p.Build == o.build() && o.ordered < p.started && p.started+freshness < o.ordered+millis(rule.GetAfterMs())
		})
		if prompt && slices.Contains(slow, h.Name) && !r.ever(o.ordered, o.ended, func(t moment) bool { return !r.connected(h, t) }) {
			r.violation("P6", "rollout %s calls %s slow, which had started its build in time", o.Id, h.Name)
		}
	}
}

// P6: the share that a success gives, with the hosts that were out of the count, leaves out none of them.
func (r *record) uncountedAddUp(o *rollout) {
	e := o.Ending
	all := int(o.HostCount) + len(e.Canaries) + len(e.Ignored) + len(e.Slow) + len(e.Left) + len(e.Excluded)
	if e.AllCount != 0 && int(e.AllCount) < all { // Version 0.4.0 gave no such count, and a status names only the first few hosts.
		r.violation("P6", "rollout %s gives its share of %d hosts, and there were %d", o.Id, e.AllCount, all)
	}
}
