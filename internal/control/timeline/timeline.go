// Package timeline answers the question: what has happened, and on which hosts? It keeps nothing. It reads orders, rollouts, canary runs and
// incidents off the replicated state, and puts what the relays have heard from hosts in between.
//
// Orders are the sentences of the audit record, so a new kind of order needs no code here.
package timeline

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// fewNames is how many hosts an event names, unless all are asked for.
const fewNames = 10

// A Query says which events are wanted.
type Query struct {
	*api.ListEventsRequest
	// Services are those whose events are wanted, and WithFleet says that the orders about no one service are too.
	Services  []*state.Service
	WithFleet bool
	// OnHosts has the hosts that the request selects, or is nil if it has no selector.
	OnHosts *roaring.Bitmap
	// Events of the state are wanted after the first of these fleet times, and up to the second.
	AfterMs, ThroughMs int64
	Most               int
}

// NewQuery narrows some services to those that have hosts which a request selects.
func NewQuery(s *state.State, req *api.ListEventsRequest, services []*state.Service, most int) (*Query, error) {
	q := &Query{ListEventsRequest: req, Services: services, AfterMs: math.MinInt64, ThroughMs: math.MaxInt64, Most: most}
	if req.After.GetFleetMs() != 0 {
		q.AfterMs = req.After.FleetMs
	}
	if req.Hosts == nil {
		return q, nil
	}
	var err error
	if q.OnHosts, _, err = s.SelectHosts(req.Hosts); err != nil {
		return nil, err
	}
	q.Services = slices.DeleteFunc(services, func(svc *state.Service) bool { return !svc.Members().Intersects(q.OnHosts) })
	return q, nil
}

// An entry is an event that has yet to be put in words. Of a large fleet's, most are beyond the limit and never are.
type entry struct {
	at    *api.Stamp
	event func() *api.Event
}

// A collector gathers the entries that a query wants.
type collector struct {
	*Query
	state   *state.State
	entries []entry
}

func (c *collector) wants(at *api.Stamp) bool {
	return at != nil && !c.isEarlier(at) && at.FleetMs <= c.ThroughMs && (c.UntilUnixMs == 0 || at.WallUnixMs < c.UntilUnixMs)
}

// isEarlier reports whether a time, which may be nil, is before all that is wanted.
func (c *collector) isEarlier(at *api.Stamp) bool {
	return at != nil && (at.WallUnixMs < c.SinceUnixMs || at.FleetMs <= c.AfterMs)
}

func (c *collector) add(at *api.Stamp, event func() *api.Event) {
	if c.wants(at) {
		c.entries = append(c.entries, entry{at, event})
	}
}

// Decisions returns the newest events that the state shows, oldest first, and whether older ones are wanted too.
func (q *Query) Decisions(s *state.State) (events []*api.Event, more bool) {
	c := &collector{Query: q, state: s}
	c.addOrders()
	for _, svc := range q.Services {
		c.addRollouts(svc)
		c.addCanaryRuns(svc)
		c.addIncidents(svc)
	}
	slices.SortStableFunc(c.entries, func(a, b entry) int { return cmp.Compare(a.at.FleetMs, b.at.FleetMs) })
	for _, entry := range c.entries[max(0, len(c.entries)-q.Most):] {
		event := entry.event()
		event.UnixMs, event.LastUnixMs = entry.at.WallUnixMs, entry.at.WallUnixMs
		events = append(events, event)
	}
	return events, len(c.entries) > q.Most
}

func (c *collector) addOrders() {
	wanted := map[string]bool{"": c.WithFleet}
	for _, svc := range c.Services {
		wanted[svc.Name()] = true
	}
	everyService := c.WithFleet && c.Service == "" && c.OnHosts == nil // A secret may be set for one that does not exist yet.
	for _, records := range [][]*api.AuditRecord{c.state.Data().Audit, c.state.Data().RoutineAudit} {
		var found []*api.AuditRecord
		for _, record := range slices.Backward(records) {
			if c.isEarlier(record.At) || len(found) > c.Most {
				break
			} else if (everyService || wanted[record.Service]) && c.wants(record.At) && c.isOfInterest(record) {
				found = append(found, record)
			}
		}
		for _, record := range slices.Backward(found) {
			c.add(record.At, func() *api.Event {
				return &api.Event{Service: record.Service, Kind: "order", By: record.By, Text: record.By + " " + record.What}
			})
		}
	}
}

// isOfInterest leaves out the registration of a build, which `ship` repeats while it uploads. If a service or hosts are named, it also leaves
// out what other machines have done, such as their enrolment.
func (c *collector) isOfInterest(record *api.AuditRecord) bool {
	author := c.state.Node(record.By)
	switch {
	case strings.HasPrefix(record.What, "ordered register build"):
		return false
	case record.Service != "" || author == nil || fleet.IsOperator(author.Role) || c.Service == "" && c.OnHosts == nil:
		return true
	case author.Role != api.Role_ROLE_HOST:
		return author.Role == api.Role_ROLE_CONTROLLER
	case c.OnHosts != nil:
		return c.OnHosts.Contains(author.Number)
	}
	return len(c.Services) > 0 && c.Services[0].Members().Contains(author.Number)
}

// recent returns the end of a list from which wanted events may come. The list is in the order in which its elements have ended.
func recent[T any](c *collector, list []T, began, ended func(T) *api.Stamp) []T {
	first, found := len(list), 0
	for ; first > 0 && found <= c.Most && !c.isEarlier(ended(list[first-1])); first-- {
		if c.wants(began(list[first-1])) {
			found++
		}
	}
	return list[first:]
}

func (c *collector) addRollouts(svc *state.Service) {
	ended := func(r *api.Rollout) *api.Stamp { return r.Ending.GetEnded() }
	for _, r := range slices.Concat(recent(c, svc.Rollouts, (*api.Rollout).GetAccepted, ended), svc.TryoutRollouts()) {
		add := func(at *api.Stamp, kind string, text func() string) {
			c.add(at, func() *api.Event {
				return &api.Event{Service: r.Service, Kind: kind, Rollout: r.Id, Build: r.Release.GetBuild(), Text: text()}
			})
		}
		add(r.Accepted, "rollout", func() string { return describeBeginning(r) })
		for i, wave := range r.Waves {
			add(wave.Opened, "wave", func() string {
				return fmt.Sprintf("wave %d of %d opened, for %s in all", i+1, len(r.Policy.GetWavesPercent()), countHosts(int(wave.Size)))
			})
		}
		add(ended(r), "rollout", func() string { return describeEnding(r) })
	}
}

// describeBeginning gives no number of hosts, since that changes as hosts leave the count, and an event must stay as it was.
func describeBeginning(r *api.Rollout) string {
	began := "began" + fleet.Suffix(" in stage ", r.Stage)
	if fleet.IsRestart(r) {
		return fmt.Sprintf("rollout %s %s: a restart%s", r.Id, began, fleet.Suffix(" of the hosts with ", r.RestartSelector))
	} else if r.TryoutOf != "" {
		return fmt.Sprintf("tryout %s of %s %s", r.Id, r.TryoutOf, began)
	}
	commit := fleet.Short(cmp.Or(r.Release.GetBuiltFrom(), r.Release.GetCommit()))
	return fmt.Sprintf("rollout %s %s: %s%s", r.Id, began, fleet.DescribeRelease(r.Release, r.Previous), fleet.Suffix(", of commit ", commit))
}

func describeEnding(r *api.Rollout) string {
	switch {
	case r.TryoutOf != "":
		return fmt.Sprintf("tryout %s of %s ended, and its hosts were sent back: %s", r.Id, r.TryoutOf, r.Ending.Reason)
	case r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		return fmt.Sprintf("rollout %s succeeded on %d of %s", r.Id, r.Ending.HealthyCount, countHosts(int(r.HostCount))+fleet.DescribeUncounted(r))
	case fleet.IsRestart(r):
		return fmt.Sprintf("rollout %s stopped restarting hosts: %s", r.Id, r.Ending.Reason)
	}
	return fmt.Sprintf("rollout %s was rolled back: %s", r.Id, r.Ending.Reason)
}

func (c *collector) addCanaryRuns(svc *state.Service) {
	for _, run := range slices.Concat(recent(c, svc.CanaryRuns, (*api.CanaryRun).GetOpened, (*api.CanaryRun).GetEnded), svc.CurrentCanaryRuns()) {
		if run.Opened == nil || c.OnHosts != nil && !c.state.HostsNamed(run.Hosts).Intersects(c.OnHosts) {
			continue // It has not reached these hosts.
		}
		add := func(at *api.Stamp, text func() string) {
			c.add(at, func() *api.Event {
				names := run.Hosts
				if !c.AllNames {
					names = names[:min(len(names), fewNames)]
				}
				return &api.Event{
					Service: svc.Name(), Kind: "canary", Rollout: run.Id, Build: run.Build, HostCount: uint32(len(run.Hosts)), Hosts: slices.Clone(names),
					Text: "run " + run.Id + " " + text(),
				}
			})
		}
		add(run.Opened, func() string {
			return "began: build " + fleet.Short(run.Build) + fleet.Suffix(", for commit ", fleet.Short(run.Commit))
		})
		add(run.Ended, func() string { return canaryResults[run.Result] + fleet.Suffix(": ", run.Reason) })
	}
}

var canaryResults = map[api.CanaryRun_Result]string{
	api.CanaryRun_RESULT_PASSED: "passed", api.CanaryRun_RESULT_FAILED: "failed", api.CanaryRun_RESULT_CANCELLED: "was cancelled",
}

func (c *collector) addIncidents(svc *state.Service) {
	for _, incident := range svc.Incidents {
		c.add(incident.Began, func() *api.Event {
			return &api.Event{Service: svc.Name(), Kind: "incident", Text: "an incident began: " + incident.Reason}
		})
		c.add(incident.Ended, func() *api.Event {
			return &api.Event{Service: svc.Name(), Kind: "incident", Text: "the incident ended"}
		})
	}
}

func countHosts(n int) string {
	if n == 1 {
		return "1 host"
	}
	return fmt.Sprint(n, " hosts")
}
