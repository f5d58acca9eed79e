package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
)

const manyServices = 5000

// printsBriefly requires that something prints at most so many lines, and has some texts.
func printsBriefly(t *testing.T, lines int, print func(*app), texts ...string) {
	t.Helper()
	t.Setenv("COLUMNS", "200")
	var out strings.Builder
	print(&app{stdout: &out, stderr: &out})
	lacks := func(text string) bool {
		return !strings.Contains(strings.Join(strings.Fields(out.String()), " "), text)
	}
	if strings.Count(out.String(), "\n") > lines || slices.ContainsFunc(texts, lacks) {
		t.Errorf("it should have up to %d lines and %q, and is:\n%.4000s", lines, texts, &out)
	}
}

func TestWhereCountsTheServicesThatIgnoreACommit(t *testing.T) {
	found := &api.GetCommitResponse{Service: "web", Stage: fleet.CommitFailed, Commit: &api.Commit{Id: "abc"}}
	for i := range manyServices {
		found.Others = append(found.Others, &api.GetCommitResponse{Service: fmt.Sprint("s", i), Stage: fleet.CommitIgnored})
	}
	found.Others[0].Stage = fleet.CommitLive
	printsBriefly(t, 12, func(a *app) { a.printCommit(found) }, "of web", "of s0", "ignored in 4999 services: s1, s2")
	for _, other := range found.Others[:100] {
		other.Stage = fleet.CommitLive
	}
	printsBriefly(t, 10, func(a *app) { a.printCommit(found) }, "of web", "live in 100 services", "ignored in 4900 services")
}

func TestAPlanSaysEachChangeOnce(t *testing.T) {
	var plans []*plan
	for i := range manyServices {
		plans = append(plans, &plan{Service: fmt.Sprint("s", i), Hosts: 3})
	}
	change := func(p *plan, to string) {
		p.Changes, p.Settings = []string{"run"}, []settingChange{{"env.MODE", "old", to}}
	}
	change(plans[7], "odd")
	printsBriefly(t, 15, func(a *app) { a.printPlans("all.yaml", plans) }, "s7, with changes to run", "Unchanged 4999 services")
	for _, p := range plans[1000:] {
		change(p, "new")
	}
	printsBriefly(t, 12, func(a *app) { a.printPlans("all.yaml", plans) }, "Changed 1 service: s7", "old -> odd", "Changed 4000 services", "old -> new")
}

func TestStatusListsTheServicesThatNeedALook(t *testing.T) {
	var services []*api.ServiceStatus
	for i := range manyServices {
		services = append(services, &api.ServiceStatus{Service: fmt.Sprint("s", i), StableBuild: "b", Health: &api.ServiceHealth{Hosts: 3, Healthy: 3}})
	}
	services[4999].Health.Healthy, services[4999].Health.Down = 0, &api.SomeHosts{Count: 3}
	for _, s := range services[:1000] {
		s.FrozenBecause = "it is Friday"
	}
	printsBriefly(t, 35, func(a *app) {
		problems := diagnosis.Diagnose(nil, services)
		a.printProblems(problems, false)
		a.printServices(services, problems, 0, false)
	}, "STATE s4999 b - 0/3", "and likewise 999 services", "1 with hosts that are not healthy, 1000 frozen, 3999 idle and healthy")
}

func TestAVerdictFromTheTrafficIsATable(t *testing.T) {
	const figures = "failed on the new build: 41.2% of 398 requests, with 1 of 1 hosts failing (on the old: 0.0% of 2745 requests, with 0 of 8 hosts failing)"
	r := &api.Rollout{
		Release: &api.Release{}, Waves: []*api.Wave{{Findings: []string{"traffic: undecided: " + figures}}, {}},
		Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Reason: "its traffic is bad: " + figures},
	}
	printsBriefly(t, 15, func(a *app) { a.printRollout(r) }, "traffic: undecided Rolled back", "its traffic is bad TRAFFIC",
		"wave 1 failed 41.2% of 398 1 of 1 failing 0.0% of 2745 0 of 8 failing wave 2 failed")
}

func TestTheServiceMayComeFirstOrAsAFlag(t *testing.T) {
	for line, want := range map[string]string{
		"ship web out": "web [out]", "ship out -s web": "web [out]", "ship web --build b": "web []", "ship web --commit c": "web []",
		"publish web out --commit c": "web [out]", "publish web --commit c --failed why": "web []",
		"where c": " [c]", "where web c": "web [c]", "where c -s web": "web [c]", "logs build web c": "web [c]", "hold web c -m why": "web [c]",
		"ship out": "refused", "ship web out -s api": "refused", "where web c d": "refused", "publish out --commit c": "refused",
	} {
		a, got := &app{}, "refused"
		root := a.commands()
		c, _, _ := root.Find(strings.Fields(line))
		c.RunE = func(c *cobra.Command, args []string) error {
			got = fmt.Sprint(c.Flags().Lookup("service").Value, " ", args)
			return nil
		}
		takeServicesFirst(root)
		root.SetArgs(strings.Fields(line))
		if _ = root.Execute(); got != want {
			t.Errorf("`%s` is read as %q", line, got)
		}
	}
}

func TestEveryReasonCanBeGivenWithTheSameLetter(t *testing.T) {
	var check func(c *cobra.Command)
	check = func(c *cobra.Command) {
		if flag := c.Flags().Lookup("reason"); flag != nil && flag.Shorthand != "m" {
			t.Errorf("`%s` lacks -m", c.CommandPath())
		}
		for _, sub := range c.Commands() {
			check(sub)
		}
	}
	check(Commands())
}
