package check

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// ofTask is the ID of the faults that the checker adds to represent the effects of maintenance.
const ofChore = -1

// A task is a maintenance step, which took effect between began and done.
type chore struct {
	*history.Chore
	began, done moment
}

// firstTask finds the first maintenance step of a kind on a node. If there is none, its times are never.
func (r *record) did(what, name string) chore { return r.next(what, name, 0) }

func (r *record) next(what, name string, after moment) chore {
	for _, c := range r.chores {
		if c.Chore != nil && c.What == history.Replace {
			i := slices.Index([]string{history.Promote, history.Remove}, what)
			c.Chore = &history.Chore{What: what, Nodes: c.Nodes[max(i, 0) : i+1], Error: c.Error}
		}
		if c.What == what && slices.Contains(c.Nodes, name) && c.began >= after {
			if c.Error != "" {
				c.done = never
			}
			return c
		}
	}
	return chore{began: never, done: never}
}

// addMaintenanceFaults treats a restart as a kill, and a revocation as an isolation, so that they excuse what those faults
// would. A change of keys or controllers adds no fault, because it must cause no disruption.
func (r *record) allowForChores() {
	add := func(do string, role scenario.Role, nodes []string, began, placed, lifting, gone moment) {
		if role == scenario.Host && do == scenario.Kill {
			role = scenario.Agent
		}
		spec := scenario.Fault{Do: do, Target: scenario.Target{Role: role}}
		r.faults = append(r.faults, &fault{&history.Fault{ID: ofChore, Spec: spec, Nodes: nodes}, began, placed, lifting, gone})
	}
	for _, c := range r.chores {
		for _, name := range c.Nodes {
			n, isNode := r.nodes[name]
			if c.What == history.Restart {
				add(scenario.Kill, n.Role, []string{name}, c.began, c.done, c.began, c.done)
			} else if back := r.next(history.Enrol, name, c.done); c.What == history.Revoke && isNode {
				add(scenario.Isolate, n.Role, []string{name}, c.began, c.done, back.began, back.done)
			}
		}
	}
}

// members lists the controllers that may be in the member list at a moment, and counts those that surely have a vote.
func (r *record) members(all []node, t moment) (in []node, voters int) {
	for _, c := range all {
		added, removed := r.did(history.Add, c.Name), r.did(history.Remove, c.Name)
		founder := added.began == never
		if !founder && t < added.began || t > removed.done {
			continue
		}
		in = append(in, c)
		votes := founder || r.did(history.Promote, c.Name).done < t
		for _, other := range r.chores {
			// A restore takes the vote from all that do not answer, until they are promoted.
			if (other.What == history.Restore || other.What == history.Refound) && other.began <= t && c.booted < other.began {
				votes = r.next(history.Promote, c.Name, other.done).done < t
			}
		}
		voters += count(votes && t < removed.began)
	}
	return in, voters
}

// excluded reports whether a host may have been excluded at some time in a range, and whether it certainly was throughout.
func (r *record) excluded(host string, from, until moment) (maybe, surely bool) {
	for out := r.did(history.Exclude, host); out.began != never; out = r.next(history.Exclude, host, out.done) {
		in := r.next(history.Include, host, out.done)
		maybe = maybe || out.began <= until && from <= in.done
		surely = surely || out.done < from && until < in.began
	}
	return maybe, surely
}

// storeRevoked reports whether a store was revoked after some moment, and its copies may not have counted again by the time
// of a read.
func (r *record) storeShutOut(after moment, read *call) bool {
	return slices.ContainsFunc(r.chores, func(c chore) bool {
		return c.What == history.Revoke && r.nodes[c.Nodes[0]].Role == scenario.Store && after < c.done &&
			c.began <= read.returned && read.invoked <= r.next(history.Enrol, c.Nodes[0], c.done).done+settling
	})
}

// P11: once a key is revoked, or the keys that a certificate was forged with are retired, it gives no order.
func (r *record) thievesAreShutOut() {
	for _, c := range r.calls {
		if !strings.HasPrefix(c.Client, history.ThiefPrefix) || c.Fate != history.OK || c.Method != "ApplyService" {
			continue
		}
		if since := min(r.did(history.Revoke, c.Client).done, r.did(history.Retire, c.Client).done); c.invoked > since {
			r.broken("P11", "%s was shut out at %v, but %s carried out its order of %v", c.Client, since, c.Server, c.invoked)
		}
	}
}
