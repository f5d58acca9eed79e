package diagnosis

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const excludeCommand = "`fleetwave hosts exclude HOST --reason TEXT`"

// newLeader stands in for the silence of any nodes, for the few seconds in which they may only be looking for the leader.
var newLeader = Problem{
	Kind: Node, Subject: "leader", Title: "A controller has just begun to lead", Detail: "It has yet to hear from all the other nodes.",
}

func isNewLeader(p Problem) bool { return p.Title == newLeader.Title }

// silentHosts returns one problem for the silent hosts of all services, since a host usually belongs to several.
func silentHosts(services []*api.ServiceStatus) []Problem {
	p := Problem{Kind: Stuck, Subject: "hosts", Next: "start the agent"}
	// The services of which no host reports, whose rollout cannot finish, and whose next rollout could not succeed.
	var unseen, rolling, blocked []string
	var names, late, counted []string
	var absentees []*api.Absentees
	var total uint32
	for _, s := range services {
		silent := s.Health.GetSilent()
		blocks := tooMany(s, silent) || s.LacksHosts != "" && silent.GetCount() > 0
		// A later success has named those that are still missing from a rollback.
		justRolledBack := s.Unreturned != nil && (s.Rollout.GetEnding().GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || s.Rollout.Withdrawal != nil)
		if !blocks && s.Overdue.GetSilent() == 0 && !justRolledBack {
			continue
		} else if s.LeaderIsNew {
			return []Problem{newLeader}
		}
		p.Services, p.Grave = append(p.Services, s.Service), p.Grave || blocks
		absentees = append(absentees, s.Absentees...)
		stillCounted := slices.DeleteFunc(slices.Concat(silent.GetNames(), s.Overdue.GetSilentNames()), func(name string) bool {
			return slices.Contains(s.Excluded.GetNames(), name)
		})
		if counted = append(counted, stillCounted...); len(stillCounted) > 0 && (blocks || s.Overdue.GetSilent() > 0) {
			p.Order = "exclude"
		}
		names = slices.Concat(names, silent.GetNames(), s.Overdue.GetSilentNames(), s.Unreturned.GetNames())
		total = max(total, silent.GetCount(), s.Overdue.GetSilent(), s.Unreturned.GetCount())
		switch {
		case !blocks:
		case silent.Count == s.Health.Hosts && s.StableBuild != "":
			unseen = append(unseen, s.Service)
		case running(s) && int(s.Counts.GetHosts()-s.Counts.GetPresent()) > fleet.MayBeMissing(int(s.Rollout.HostCount)):
			rolling = append(rolling, s.Service)
		default:
			blocked = append(blocked, s.Service)
		}
		if s.LacksHosts != "" && blocks && !running(s) {
			p.HoldsUp = append(p.HoldsUp, s.Service)
		}
		if o := s.Overdue; o.GetSilent() > 0 {
			late = append(late, fmt.Sprintf("%s missed the rollback deadline of %s, and may still serve the bad release: %s",
				count(o.Silent, "host"), s.Service, list(o.SilentNames, o.Silent)))
		} else if s.Unreturned != nil {
			late = append(late, fmt.Sprintf("The release of %s that was rolled back may still be serving on %s", s.Service, Names(s.Unreturned)))
		}
	}
	if len(p.Services) == 0 {
		return nil
	}

	names = slices.Compact(slices.Sorted(slices.Values(names)))
	total = max(total, uint32(len(names)))
	// To exclude a host that is already out of the count would change nothing.
	if counted = slices.Compact(slices.Sorted(slices.Values(counted))); len(counted) > 0 {
		p.Hosts = counted[:min(len(counted), maxNamed)]
		p.Next += ", or take the host" + when(total > 1, "s") + " out of the count with " + cmp.Or(p.suggestExclusions(absentees), excludeCommand)
	}
	p.Title = "Host " + list(names, total) + " is silent"
	why := "Its agent does not report: the machine may be off, frozen or cut off"
	if total > 1 {
		p.Title = fmt.Sprintf("%d hosts are silent: %s", total, list(names, total))
		why, p.Next = "Their agents do not report: the machines may be off, frozen or cut off", "`fleetwave hosts --troubled`; "+p.Next
	}
	if len(unseen) > 0 {
		p.Kind, p.Title, why = Outage, all(unseen)+" may be down: every host is silent", sentences(p.Title, why)
	} else if len(rolling) > 0 {
		p.Title += ", which holds up the rollout of " + all(rolling)
	}
	p.Detail = sentences(append([]string{why, p.lostPlaces(), when(len(blocked) > 0, "No rollout of "+all(blocked)+" can succeed meanwhile")}, late...)...)
	return []Problem{p}
}

// departedHosts returns the problem of a rollout that counts hosts which will never report for it.
func departedHosts(s *api.ServiceStatus) []Problem {
	gone := s.Departed
	if gone == nil || int(gone.Count+s.Health.GetSilent().GetCount()) <= fleet.MayBeMissing(int(s.Rollout.GetHostCount())) {
		return nil
	}
	p := Problem{
		Kind: Stuck, Grave: true, Order: "exclude", Hosts: gone.Names[:min(len(gone.Names), maxNamed)],
		Title: fmt.Sprintf("The rollout of %s counts %s that the service no longer has: %s", s.Service, count(gone.Count, "host"), Names(gone)),
		Detail: sentences("A rollout goes on counting a host that its build may have driven away, or that the service file has dropped, " +
			"so this one cannot succeed"),
	}
	p.Next = cmp.Or(p.suggestExclusions(s.Absentees), excludeCommand)
	return []Problem{p}
}

// forgottenExclusions returns one problem for the excluded hosts that are healthy again.
func forgottenExclusions(services []*api.ServiceStatus) []Problem {
	p := Problem{Kind: Stuck, Subject: "exclusions", Order: "include", Next: "`fleetwave hosts include HOST`"}
	var names []string
	var total uint32
	for _, s := range services {
		if back := s.ExcludedButHealthy; back != nil {
			p.Services, names, total = append(p.Services, s.Service), append(names, back.Names...), max(total, back.Count)
		}
	}
	if total == 0 {
		return nil
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	total = max(total, uint32(len(names)))
	p.Hosts = names[:min(len(names), maxNamed)]
	p.Title = "Healthy, but still excluded: " + list(names, total)
	p.Detail = sentences("A rollout of " + all(p.Services) + " can succeed although it fails there")
	return []Problem{p}
}

// stuckRollouts returns the rollouts that have stopped moving, unless a grave problem of their service already says why.
func stuckRollouts(services []*api.ServiceStatus, known []Problem) (problems []Problem) {
	for _, s := range services {
		explains := func(p Problem) bool { return p.Grave && slices.Contains(p.Services, s.Service) }
		if s.StuckSinceFleetMs != 0 && !slices.ContainsFunc(known, explains) {
			problems = append(problems, Problem{
				Kind: Stuck, Grave: true, Subject: s.Service, Services: []string{s.Service},
				Title:  "The rollout of " + s.Service + " has stopped making progress",
				Detail: sentences("It is waiting for "+s.WaitingFor, "It is rolled back at its deadline, and later commits wait until then"),
				Next:   "repair what it waits for, or run `fleetwave abort " + s.Service + " --reason TEXT`",
			})
		}
	}
	return problems
}
