package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// DescribePreview says in words what an order would change in one service. Every client shows these lines, and words nothing itself.
// With follows, the order names an earlier service.
func DescribePreview(change *api.RollbackPreview_Service, follows bool) (lines []*api.RollbackPreview_Line) {
	add := func(applies bool, label, text string) {
		if applies {
			lines = append(lines, &api.RollbackPreview_Line{Label: label, Text: text})
		}
	}
	build := func(id, commit string) string {
		if id == "" {
			return "no build"
		} else if commit == "" {
			return "build " + Short(id)
		}
		return fmt.Sprintf("build %s (commit %s)", Short(id), Short(commit))
	}
	add(!follows, "Service", change.Service)
	add(follows, "Service", change.Service+", which comes after it and goes back first")
	add(change.EndsRollout != "", "Ends", "rollout "+change.EndsRollout)
	add(change.FromBuild != change.ToBuild, "From", build(change.FromBuild, change.FromCommit))
	add(change.StaysBecause != "", "Stays", change.StaysBecause)
	add(change.StaysBecause == "" && change.ToBuild != "", "To", build(change.ToBuild, change.ToCommit))
	add(change.Hosts+change.Canaries > 0, "Hosts", describeWhoGoesBack(change))

	label := "Loses"
	if older := change.CommitCount - uint32(len(change.Commits)); older > 0 {
		add(true, label, howMany(older, "older commit", "older commits")+", and")
		label = ""
	}
	for _, c := range change.Commits {
		add(true, label, Short(c.Id)+" "+c.Subject)
		label = ""
	}
	add(change.Hotfix != "", label, "the hotfix "+change.Hotfix)
	add(len(change.Settings) > 0, "Settings", "these go back too: "+strings.Join(change.Settings, ", "))
	add(change.RejectsSettings, "Rejects", "the new settings, which then stay out unless they are applied with --retry")
	for _, name := range slices.Sorted(maps.Keys(change.RejectedSecrets)) {
		add(true, "Rejects", fmt.Sprintf("version %d of the secret %s, which then stays out unless it is set with --retry", change.RejectedSecrets[name], name))
	}
	add(change.MovedPins != "", "Pins", "these pinned hosts leave their release too: "+change.MovedPins)
	add(len(change.EndedTryouts) > 0, "Tryouts", "these end: "+strings.Join(change.EndedTryouts, ", "))
	add(change.StopsRunOn != "", "Stops", "the run on "+change.StopsRunOn+" wherever it has got to. Nothing is undone, and its outcome is unknown until `fleetwave resolve`")
	add(len(change.BarredBuilds) > 0, "Bars", ShortIDs(change.BarredBuilds))
	add(change.Freezes, "Freezes", "until `fleetwave thaw "+change.Service+"`")
	return lines
}

func describeWhoGoesBack(change *api.RollbackPreview_Service) string {
	var who []string
	if change.Hosts > 0 {
		who = append(who, howMany(change.Hosts, "host", "hosts")+Suffix(" of ", strings.Join(change.Stages, " and ")))
	}
	if change.Canaries > 0 {
		who = append(who, howMany(change.Canaries, "canary", "canaries"))
	}
	return strings.Join(who, " and ") + " will go back" + Suffix(", ", change.Pace)
}

// DescribePace says how many hosts a policy lets switch at a time, or is empty if it has no such bound.
func DescribePace(policy *api.Policy) string {
	var bounds []string
	if bound := policy.GetMaxUnavailable(); bound != nil {
		bounds = append(bounds, DescribeAmount(bound)+" at a time")
	}
	if bound := policy.GetMaxUnavailablePerRack(); bound != nil {
		bounds = append(bounds, DescribeAmount(bound)+" at a time in each rack")
	}
	for _, label := range slices.Sorted(maps.Keys(policy.GetMaxUnavailablePer())) {
		bounds = append(bounds, DescribeAmount(policy.MaxUnavailablePer[label])+" at a time for each "+label)
	}
	return Suffix("at most ", strings.Join(bounds, " and "))
}

func howMany(n uint32, one, several string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", several)
}
