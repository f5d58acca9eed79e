// Package diagnosis answers one question: what is wrong now? The commands status and doctor, and the dashboard, all begin with
// its answer.
//
// A problem is something that is broken or stuck at this moment, and each cause is one problem, however many services it affects.
// What is over, such as a rollback, is history and is left out.
package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// A Kind says what is affected. Problems are listed in the order of kindOrder.
type Kind string

// The kinds.
const (
	// Outage means that a service's own clients suffer.
	Outage Kind = "outage"
	// Node means that one of Fleetwave's controllers, relays, stores or builders is not working.
	Node Kind = "node"
	// Stuck means that programs go on serving, but that changes do not reach them.
	Stuck Kind = "stuck"
	// Pending means that a rollback is on its way to the hosts, and is not late yet.
	Pending Kind = "pending"
)

var kindOrder = []Kind{Outage, Pending, Node, Stuck}

// A Problem is one cause of trouble.
type Problem struct {
	Kind Kind `json:"kind"`
	// Grave means that clients suffer, or that no rollout can succeed.
	Grave bool `json:"grave"`
	// Subject is the name of a service or a node, or a word for several, such as "hosts".
	Subject string `json:"subject"`
	// Title names the fault, and can stand alone. Detail gives the evidence and the consequences, in whole sentences.
	Title  string `json:"title"`
	Detail string `json:"detail"`
	// Next is what a person should do, with commands in backquotes.
	Next string `json:"next"`
	// Services are those that it affects. There are none if it is about the whole fleet.
	Services []string `json:"services"`
	// HoldsUp are the services whose wait it explains, so that the wait need not be shown as well.
	HoldsUp []string `json:"holdsUp"`
	// Order is set if one order ends the problem: resume, thaw, approve, exclude or include. Stage is the stage that an approval
	// is for, and Hosts are the first few of those to exclude or include.
	Order string   `json:"order,omitempty"`
	Stage string   `json:"stage,omitempty"`
	Hosts []string `json:"hosts,omitempty"`
	// Exclusions, if there are any, are the orders that together exclude all the hosts.
	Exclusions []Exclusion `json:"exclusions,omitempty"`
}

// Diagnose returns the problems of a fleet, most important first. The survey is nil if the nodes have not been asked yet.
func Diagnose(nodes *Survey, services []*api.ServiceStatus) []Problem {
	problems := append(nodes.problems(), leftOfDeleted(services)...)
	services = slices.DeleteFunc(slices.Clone(services), (*api.ServiceStatus).GetDeleted)
	if !nodes.lacksRelays() { // Without a relay every host is silent.
		problems = append(problems, silentHosts(services)...)
	}
	problems = append(problems, sourceProblems(services)...)
	problems = append(problems, shortages(services)...)
	problems = append(problems, frozenFleet(services)...)
	for _, s := range services {
		problems = append(problems, serviceProblems(s)...)
		problems = append(problems, stragglers(s)...)
	}
	problems = slices.Concat(problems, forgottenExclusions(services), stuckRollouts(services, problems))
	if slices.ContainsFunc(problems, isNewLeader) {
		problems = append(slices.DeleteFunc(problems, isNewLeader), newLeader) // It is said once.
	}
	slices.SortStableFunc(problems, func(a, b Problem) int { return cmp.Compare(a.rank(), b.rank()) })
	return problems
}

func (p Problem) rank() int {
	rank := 2 * slices.Index(kindOrder, p.Kind)
	if !p.Grave {
		rank++
	}
	return rank
}

// sentences joins the parts that are not empty, and ends each with a full stop.
func sentences(parts ...string) string {
	parts = slices.DeleteFunc(parts, func(part string) bool { return part == "" })
	for i, part := range parts {
		parts[i] = strings.TrimRight(part, ". \n") + "."
	}
	return strings.Join(parts, " ")
}

// when returns the text if the condition holds, and otherwise nothing.
func when(condition bool, text string) string {
	if !condition {
		return ""
	}
	return text
}

// maxNamed is the most hosts, nodes or services that one sentence names.
const maxNamed = 5

// list writes some names, in order, out of a total number.
func list(names []string, total uint32) string {
	names = slices.Sorted(slices.Values(names[:min(len(names), maxNamed)]))
	return strings.Join(names, ", ") + when(int(total) > len(names), fmt.Sprintf(" and %d more", int(total)-len(names)))
}

// Names writes the first few of some hosts, and how many more there are.
func Names(hosts *api.SomeHosts) string { return list(hosts.GetNames(), hosts.GetCount()) }

func all(names []string) string { return list(names, uint32(len(names))) }

func count[N int | uint32](n N, noun string) string {
	return fmt.Sprintf("%d %s%s", n, noun, when(n != 1, "s"))
}
