package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
)

// This file keeps answers short in a fleet of many services. With --json they are always whole.

const (
	// fewServices is the most that each get a paragraph, and listedServices the most that each get a line.
	fewServices, listedServices = 3, 20
	listedProblems              = 10
)

// A group is some things that have the same said of them.
type group[T any] struct {
	said    string
	members []T
}

// groupBy returns the groups in the order of their first members.
func groupBy[T any](all []T, say func(T) string) (groups []*group[T]) {
	bySaying := map[string]*group[T]{}
	for _, member := range all {
		said := say(member)
		if bySaying[said] == nil {
			bySaying[said] = &group[T]{said: said}
			groups = append(groups, bySaying[said])
		}
		bySaying[said].members = append(bySaying[said].members, member)
	}
	return groups
}

// nameServices counts some services, and names the first few.
func nameServices[T any](members []T, name func(T) string) string {
	names := make([]string, len(members))
	for i, member := range members {
		names[i] = name(member)
	}
	return count(len(names), "service") + ": " + diagnosis.Names(&api.SomeHosts{Count: uint32(len(names)), Names: names})
}

// printCommit prints where a commit is in the services that have it. Those that ignore it are only counted, and so are the others if
// there are many, but for the one in which it has fared worst.
func (a *app) printCommit(found *api.GetCommitResponse) {
	var rest []*api.GetCommitResponse
	inFull := []*api.GetCommitResponse{found}
	for _, other := range found.Others {
		if other.Stage == fleet.CommitIgnored {
			rest = append(rest, other)
		} else {
			inFull = append(inFull, other)
		}
	}
	if len(inFull) > fewServices {
		inFull, rest = inFull[:1], found.Others
	}
	for i, in := range inFull {
		if i > 0 {
			a.printf("")
		}
		a.printCommitIn(in, len(found.Others) > 0)
	}
	if len(rest) == 0 {
		return
	}
	t, label := newTable(), "Elsewhere"
	for _, g := range groupBy(rest, (*api.GetCommitResponse).GetStage) {
		t.addf(label, "%s in %s", stageName(g.said), nameServices(g.members, (*api.GetCommitResponse).GetService))
		label = ""
	}
	if slices.ContainsFunc(rest, func(in *api.GetCommitResponse) bool { return in.Stage != fleet.CommitIgnored }) {
		t.addf("", "For one of those, run `fleetwave where SERVICE %s`.", short(found.Commit.GetId()))
	}
	a.printf("\n%s", t)
}

// printPlans prints each plan of a small file in full. Of a large one it prints those in full that change something, if they are few, and
// otherwise says each change once.
func (a *app) printPlans(path string, plans []*plan) {
	inFull := plans
	if len(plans) > fewServices {
		inFull = slices.DeleteFunc(slices.Clone(plans), (*plan).changesNothing)
	}
	if len(inFull) > fewServices {
		inFull = nil
	}
	for i, p := range inFull {
		if i > 0 {
			a.printf("")
		}
		a.printPlan(p)
	}
	rest := slices.DeleteFunc(slices.Clone(plans), func(p *plan) bool { return slices.Contains(inFull, p) })
	if len(rest) == 0 {
		return
	} else if len(inFull) > 0 {
		a.printf("")
	}
	// No change is left out, however many there are, since somebody may apply the file on the strength of this.
	t := newTable()
	for _, g := range groupBy(rest, (*plan).summary) {
		lines := strings.Split(g.said, "\n")
		t.add(lines[0], nameServices(g.members, func(p *plan) string { return p.Service }))
		for _, line := range lines[1:] {
			t.add("", line)
		}
	}
	a.printf("%s\n\nFor the whole plan of one, run `fleetwave plan %s --service SERVICE`.", t, shellWord(path))
}

func (p *plan) changesNothing() bool { return !p.New && len(p.Changes)+len(p.Settings) == 0 }

// summary has a word for what becomes of the service, and then a line for each thing that somebody must know before they apply its file.
func (p *plan) summary() string {
	lines := []string{"Changed"}
	if p.New {
		lines[0] = "New"
	} else if p.changesNothing() {
		lines[0] = "Unchanged"
	}
	note := func(applies bool, text string) {
		if applies {
			lines = append(lines, text)
		}
	}
	note(len(p.Changes) > 0, "with changes to "+strings.Join(p.Changes, ", "))
	for _, change := range p.Settings {
		lines = append(lines, change.String())
	}
	note(p.RejectedWith != "", "these settings were rejected, and stay out unless the file is applied with --retry")
	note(p.RejectedWith == "" && len(p.Settings) > 0 && p.Frozen, "these settings will roll out after a thaw")
	note(p.RejectedWith == "" && len(p.Settings) > 0 && !p.Frozen, "applying the file starts a rollout")
	note(p.Leaving+p.Joining > 0, p.hostMove.String())
	note(p.stopsMost(), "so apply needs --allow-stop")
	note(p.Hosts+p.Canaries == 0, "no host matches")
	note(p.Silent > p.MayBeMissing, "too many hosts are silent for a rollout to succeed")
	return strings.Join(append(lines, p.Warnings...), "\n")
}

// briefProblems says once what is wrong with many services alike, and returns no more than a screen can hold.
func briefProblems(problems []diagnosis.Problem) (brief []diagnosis.Problem, leftOut int) {
	alike := func(p diagnosis.Problem) string {
		if len(p.Services) != 1 {
			return p.Title
		}
		words := strings.Fields(p.Title)
		return fmt.Sprint(p.Kind, p.Grave, slices.DeleteFunc(words, func(word string) bool { return strings.Trim(word, ",:") == p.Services[0] }))
	}
	for _, g := range groupBy(problems, alike) {
		if len(g.members) <= fewServices {
			brief = append(brief, g.members...)
			continue
		}
		first, others := g.members[0], nameServices(g.members[1:], func(p diagnosis.Problem) string { return p.Subject })
		first.Title += ", and likewise " + others
		brief = append(brief, first)
	}
	return brief[:min(len(brief), listedProblems)], max(0, len(brief)-listedProblems)
}

// printServices lists every service of a small fleet. Of a large one it lists those that need a look, and counts the others.
func (a *app) printServices(services []*api.ServiceStatus, problems []diagnosis.Problem, nowMs int64, all bool) {
	services = slices.DeleteFunc(slices.Clone(services), (*api.ServiceStatus).GetDeleted)
	if all || len(services) <= listedServices {
		a.printf("%s", serviceTable(services, problems, nowMs))
		return
	}
	groups := groupBy(services, func(s *api.ServiceStatus) string { return activityOf(s, nowMs) })
	slices.SortFunc(groups, func(a, b *group[*api.ServiceStatus]) int {
		return cmp.Compare(slices.Index(activities, a.said), slices.Index(activities, b.said))
	})
	var listed []*api.ServiceStatus
	var counts []string
	for _, g := range groups {
		if counts = append(counts, fmt.Sprint(len(g.members), " ", g.said)); g.said != idleAndHealthy {
			listed = append(listed, g.members[:min(len(g.members), listedServices-len(listed))]...)
		}
	}
	if len(listed) > 0 {
		a.printf("%s\n", serviceTable(listed, problems, nowMs))
	}
	summary := fmt.Sprintf("%s: %s. `fleetwave status --all` lists every one.", count(len(services), "service"), strings.Join(counts, ", "))
	a.printf("%s", strings.Join(wrap(summary, screenColumns()), "\n"))
}

const idleAndHealthy = "idle and healthy"

// activities are what a service may be doing, with the most urgent first.
var activities = []string{"with hosts that are not healthy", "rolling out", "waiting", "frozen", "without a build", idleAndHealthy}

func activityOf(s *api.ServiceStatus, nowMs int64) string {
	switch running := s.Rollout != nil && s.Rollout.Ending == nil; {
	case s.StableBuild != "" && s.Health.GetHealthy() < s.Health.GetHosts() && (!running || s.Health.GetDown().GetCount() > 0):
		return activities[0]
	case running:
		return "rolling out"
	case s.FrozenBecause != "":
		return "frozen"
	case serviceState(s, nil, nowMs) != "idle":
		return "waiting"
	case s.StableBuild == "":
		return "without a build"
	}
	return idleAndHealthy
}
