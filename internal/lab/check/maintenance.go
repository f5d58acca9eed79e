package check

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// ofTask is the ID of the faults that the checker adds to represent the effects of maintenance.
const ofTask = -1

// A task is a maintenance step, which took effect between began and done.
type task struct {
	*history.Maintenance
	began, done moment
}

// firstTask finds the first maintenance step of a kind on a node. If there is none, its times are never.
func (r *record) firstTask(what, name string) task { return r.nextTask(what, name, 0) }

func (r *record) nextTask(what, name string, after moment) task {
	for _, c := range r.tasks {
		if c.Maintenance != nil && c.What == history.Replace {
			i := slices.Index([]string{history.Promote, history.Remove}, what)
			c.Maintenance = &history.Maintenance{What: what, Nodes: c.Nodes[max(i, 0) : i+1], Error: c.Error}
		}
		if c.What == what && slices.Contains(c.Nodes, name) && c.began >= after {
			if c.Error != "" {
				c.done = never
			}
			return c
		}
	}
	return task{began: never, done: never}
}

// addMaintenanceFaults treats a restart as a kill, and a revocation as an isolation, so that they excuse what those faults
// would. A change of keys or controllers adds no fault, because it must cause no disruption.
func (r *record) addMaintenanceFaults() {
	add := func(do string, role scenario.Role, nodes []string, began, placed, lifting, gone moment) {
		if role == scenario.Host && do == scenario.Kill {
			role = scenario.Agent
		}
		spec := scenario.Fault{Do: do, Target: scenario.Target{Role: role}}
		r.faults = append(r.faults, &fault{&history.Fault{ID: ofTask, Spec: spec, Nodes: nodes}, began, placed, lifting, gone})
	}
	for _, c := range r.tasks {
		for _, name := range c.Nodes {
			n, isNode := r.nodes[name]
			if c.What == history.Restart {
				add(scenario.Kill, n.Role, []string{name}, c.began, c.done, c.began, c.done)
			} else if back := r.nextTask(history.Enrol, name, c.done); c.What == history.Revoke && isNode {
				add(scenario.Isolate, n.Role, []string{name}, c.began, c.done, back.began, back.done)
			}
		}
	}
}

// members lists the controllers that may be in the member list at a moment, and counts those that surely have a vote.
func (r *record) members(all []node, t moment) (in []node, voters int) {
	for _, c := range all {
		added, removed := r.firstTask(history.Add, c.Name), r.firstTask(history.Remove, c.Name)
		founder := added.began == never
		if !founder && t < added.began || t > removed.done {
			continue
		}
		in = append(in, c)
		votes := founder || r.firstTask(history.Promote, c.Name).done < t
		for _, other := range r.tasks {
			// A restore takes the vote from all that do not answer, until they are promoted.
			if (other.What == history.Restore || other.What == history.Refound) && other.began <= t && c.booted < other.began {
				votes = r.nextTask(history.Promote, c.Name, other.done).done < t
			}
		}
		voters += count(votes && t < removed.began)
	}
	return in, voters
}

// excluded reports whether a host may have been excluded at some time in a range, and whether it certainly was throughout. The
// exclusion of a host that has been away may have ended by itself.
func (r *record) excluded(h *instance, from, until moment) (maybe, surely bool) {
	host := h.Name
	for out := r.firstTask(history.Exclude, host); out.began != never; out = r.nextTask(history.Exclude, host, out.done) {
		in := r.nextTask(history.Include, host, out.done)
		maybe = maybe || out.began <= until && from <= in.done
		wasAway := r.ever(out.began-reconnectTime, from, func(t moment) bool { return !r.connected(h, t) })
		surely = surely || out.done < from && until < in.began && !wasAway
	}
	return maybe, surely
}

// storeRevoked reports whether a store was revoked after some moment, and its copies may not have counted again by the time
// of a read.
func (r *record) storeRevoked(after moment, read *call) bool {
	return slices.ContainsFunc(r.tasks, func(c task) bool {
		return c.What == history.Revoke && r.nodes[c.Nodes[0]].Role == scenario.Store && after < c.done &&
			c.began <= read.returned && read.invoked <= r.nextTask(history.Enrol, c.Nodes[0], c.done).done+propagationTime
	})
}

// P11: once a key is revoked, or the keys that a certificate was forged with are retired, it gives no order.
func (r *record) thievesAreShutOut() {
	for _, c := range r.calls {
		if !strings.HasPrefix(c.Client, history.ThiefPrefix) || c.Fate != history.OK || c.Method != "ApplyService" {
			continue
		}
		if since := min(r.firstTask(history.Revoke, c.Client).done, r.firstTask(history.Retire, c.Client).done); c.invoked > since {
			r.violation("P11", "%s was shut out at %v, but %s carried out its order of %v", c.Client, since, c.Server, c.invoked)
		}
	}
}
