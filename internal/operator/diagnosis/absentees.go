package diagnosis

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An Exclusion is one order that takes hosts out of the count.
type Exclusion struct {
	// Labels select the hosts, as in api.Selector.
	Labels map[string][]string `json:"labels"`
	// Hosts says in words which they are.
	Hosts string `json:"hosts"`
	// AreMost means that the order must be confirmed.
	AreMost bool `json:"areMost"`
}

// suggestExclusions gives a problem the orders that its services' statuses suggest, and returns them as commands. That is empty if there are none.
func (p *Problem) suggestExclusions(absentees []*api.Absentees) string {
	var commands []string
	for _, a := range absentees {
		command := "`" + fleet.ExcludeCommand(a.Selector, "lost") + "`"
		if i := slices.Index(commands, command); i >= 0 {
			p.Exclusions[i].AreMost = p.Exclusions[i].AreMost || a.AreMost
		} else if len(commands) < maxNamed {
			labels := map[string][]string{}
			for key, values := range a.Selector.GetLabels() {
				labels[key] = values.AnyOf
			}
			commands, p.Exclusions = append(commands, command), append(p.Exclusions, Exclusion{labels, describeAbsentees(labels), a.AreMost})
		}
	}
	return strings.Join(commands, " and ")
}

func describeAbsentees(labels map[string][]string) string {
	switch racks := labels["rack"]; {
	case labels["name"] != nil:
		return all(labels["name"])
	case racks == nil:
		return "region " + all(labels["region"])
	default:
		return fmt.Sprintf("rack%s %s in %s", when(len(racks) > 1, "s"), all(racks), all(labels["region"]))
	}
}

// lostPlaces is a sentence about the racks and regions among a problem's exclusions, or is empty.
func (p *Problem) lostPlaces() string {
	var places []string
	for _, e := range p.Exclusions {
		if e.Labels["name"] == nil {
			places = append(places, e.Hosts)
		}
	}
	return when(len(places) > 0, "No host reports from "+strings.Join(places, ", or from "))
}

// stragglers returns the problem of the hosts that are far behind in a service's rollout, if they set its pace or a rule ignores them.
func stragglers(s *api.ServiceStatus) (problems []Problem) {
	for _, ignored := range []bool{false, true} {
		hosts := &api.SomeHosts{}
		var reasons []string
		for _, group := range s.Stragglers {
			if group.Ignored != ignored {
				continue
			}
			hosts.Count, hosts.Names = hosts.Count+group.Hosts.GetCount(), append(hosts.Names, group.Hosts.GetNames()...)
			stage := "Still fetching the build"
			if group.HoldBuild {
				stage = "Holding the build, but yet to start it"
			}
			reasons = append(reasons, stage+fleet.Suffix(", and held up by the ", fleet.BottleneckName(group.Bottleneck))+": "+Names(group.Hosts))
		}
		p := Problem{Kind: Stuck, Subject: s.Service, Services: []string{s.Service}}
		switch missing := int(hosts.Count + s.Health.GetSilent().GetCount()); {
		case hosts.Count == 0:
			continue
		case ignored:
			p.Title = fmt.Sprintf("The rollout of %s does not wait for %s: %s", s.Service, count(hosts.Count, "slow host"), Names(hosts))
			reasons = append(reasons, "A host that stays behind runs older code for as long as new builds keep coming")
			p.Next = "`fleetwave hosts show " + hosts.Names[0] + "`, and mend what holds it up"
		case missing > fleet.MayBeMissing(int(s.Rollout.GetHostCount())):
			p.Title = fmt.Sprintf("The rollout of %s waits for %s: %s", s.Service, count(hosts.Count, "slow host"), Names(hosts))
			byName := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: slices.Sorted(slices.Values(hosts.Names))}}}
			p.Next = "mend what holds them up, state rollout.ignore_slow, or run `" + fleet.ExcludeCommand(byName, "slow") + "`"
		default:
			continue
		}
		p.Detail = sentences(reasons...)
		problems = append(problems, p)
	}
	return problems
}
