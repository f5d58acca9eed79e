package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/buildqueue"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func running(s *api.ServiceStatus) bool { return s.Rollout != nil && s.Rollout.Ending == nil }

// tooMany reports whether a rollout could not do without so many of a service's hosts. A large fleet always lacks a few.
func tooMany(s *api.ServiceStatus, hosts *api.SomeHosts) bool {
	if s.RunsOnce { // One host is enough.
		return hosts.GetCount() >= max(1, s.Health.GetHosts())
	}
	return int(hosts.GetCount()) > fleet.MayBeMissing(int(s.Health.GetHosts()))
}

// sourceProblems returns one problem for each reason why commits go unseen. Services that share a repository share the reason.
func sourceProblems(services []*api.ServiceStatus) (problems []Problem) {
	indexOf := map[string]int{}
	for _, s := range services {
		if i, seen := indexOf[s.SourceTrouble]; seen {
			problems[i].Services = append(problems[i].Services, s.Service)
		} else if s.SourceTrouble != "" {
			indexOf[s.SourceTrouble] = len(problems)
			problems = append(problems, Problem{Kind: Stuck, Subject: s.Service, Services: []string{s.Service}, Detail: sentences(s.SourceTrouble)})
		}
	}
	for trouble, i := range indexOf {
		p := &problems[i]
		services := all(p.Services)
		p.Title = "New commits of " + services + " go unseen"
		if strings.Contains(trouble, buildqueue.CannotBuild) {
			p.Title, p.Next = "A builder cannot build "+services, "repair what the error names, and read that builder's log"
		} else if strings.Contains(trouble, buildqueue.CannotRevert) {
			p.Title, p.Next = "A builder cannot revert a culprit of "+services, "repair what the error names, or revert the commit yourself"
		} else if trouble == buildqueue.NoBuilder {
			p.Kind, p.Subject, p.Title, p.Next = Node, "builders", "No builder is working", "start `fleetwave builder`"
			p.Detail, p.HoldsUp = sentences("No commit of "+services+" is seen or built"), p.Services
		}
	}
	return problems
}

// serviceProblems returns the problems that belong to one service alone.
func serviceProblems(s *api.ServiceStatus) []Problem {
	problems := slices.Concat(programsFailing(s), departedHosts(s), rollingBack(s), lateForRollback(s), blockedRollback(s), deadCanaries(s), badCommits(s), forgeProblems(s), lostBuild(s),
		droppedWebhooks(s), waitingForOrders(s), rejectedSettings(s), repeatedInVain(s), dataProblems(s))
	problems = slices.Concat(problems, neededReplicas(s), blockedDrain(s), orderProblems(s), unresolvedRun(s))
	for i := range problems {
		problems[i].Subject, problems[i].Services = s.Service, []string{s.Service}
	}
	return problems
}

func droppedWebhooks(s *api.ServiceStatus) []Problem {
	if s.DroppedWebhooks == 0 {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Title: fmt.Sprintf("%s has dropped %s", s.Service, count(s.DroppedWebhooks, "webhook")),
		Detail: sentences("A receiver has taken none for so long that there is no room for more. It will be told how many it has missed"),
		Next:   "mend the receiver, which the leader's log names, or take it out of `notify`",
	}}
}

func lostBuild(s *api.ServiceStatus) []Problem {
	if s.LostBuild == "" {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Title: fmt.Sprintf("No store has build %s, which the hosts of %s are to run", fleet.Short(s.LostBuild), s.Service),
		Detail: sentences("A host that lacks it cannot start the service. A store that has just started may still be checking its copy"),
		Next:   "ship the program again or, after a restore, a later build with `fleetwave ship --build ID --service " + s.Service + "`",
	}}
}

// programsFailing returns the problem of hosts that serve nothing, and that of an incident. They are one problem if the incident
// is what keeps the programs down.
func programsFailing(s *api.ServiceStatus) (problems []Problem) {
	health, incident := s.Health, s.Incident
	logs := "`fleetwave logs program " + s.Service + " --failing`"
	down, fallenBack := health.GetDown(), health.GetFallenBack()
	isDown := tooMany(s, down) || s.LacksHosts != "" && down.GetCount() > 0
	ofPrograms := incident.GetKind() == api.Incident_KIND_PROGRAMS
	switch {
	case health != nil && health.Hosts == 0 && cmp.Or(s.Drained, s.AwaitingDrain) != nil:
		problems = append(problems, Problem{
			Kind: Outage, Grave: true, Title: s.Service + " has no hosts but drained ones",
			Detail: sentences("An operator has drained " + Names(cmp.Or(s.Drained, s.AwaitingDrain))), Next: "run `fleetwave hosts undrain HOST`",
		})
	case health != nil && health.Hosts == 0 && s.StableBuild != "":
		problems = append(problems, Problem{
			Kind: Outage, Grave: true, Title: s.Service + " has no hosts",
			Detail: "It has a stable build, but no host counts for it: its hosts section matches none, or all are excluded, pinned or canaries.",
			Next:   "compare its hosts section with `fleetwave hosts`, or `fleetwave delete " + s.Service + " --reason TEXT`",
		})
	case isDown:
		p := Problem{Kind: Outage, Grave: true, Next: logs, Detail: sentences(
			when(down.Count < health.Hosts, "Nothing healthy runs on "+list(down.Names, down.Count)), when(health.Error != "", "On "+health.Error),
			when(ofPrograms, "The build had passed before, so this is an incident: no commit is blamed, and commits wait until it is over"),
			when(s.LacksHosts != "", "No rollout can succeed until those hosts are mended, or excluded with "+excludeCommand),
		)}
		if p.Title = fmt.Sprintf("%s is down on %d of its %s", s.Service, down.Count, count(health.Hosts, "host")); health.Healthy == 0 {
			p.Title = fmt.Sprintf("%s is down: no host is healthy (0 of %d)", s.Service, health.Hosts)
		}
		if !running(s) && (ofPrograms || s.LacksHosts != "") {
			p.HoldsUp = []string{s.Service}
		}
		problems = append(problems, p)
	case tooMany(s, fallenBack) && !ofPrograms:
		problems = append(problems, Problem{
			Kind: Stuck, Grave: 2*fallenBack.Count > health.Hosts, Next: logs + ", and then merge a fix or run `fleetwave rollback " + s.Service + " --reason TEXT`",
			Title:  fmt.Sprintf("%s runs an earlier build on %d of its %s", s.Service, fallenBack.Count, count(health.Hosts, "host")),
			Detail: sentences("The stable build has failed on "+list(fallenBack.Names, fallenBack.Count), when(health.Error != "", "On "+health.Error)),
		})
	}
	if incident != nil && !(ofPrograms && isDown) {
		problems = append(problems, incidentProblem(s))
	}
	return problems
}

func incidentProblem(s *api.ServiceStatus) Problem {
	what := "even builds that had passed now fail on hosts"
	if s.Incident.SpoiltBuilds {
		what = "even commits that had passed are now built into programs that fail"
	} else if s.Incident.Kind == api.Incident_KIND_BUILDS {
		what = "even commits that had been built now fail to build"
	}
	p := Problem{
		Kind: Stuck, Grave: true, Title: "Incident in " + s.Service + ": " + what,
		Detail: sentences("Something that they need is probably down, so no commit is blamed",
			"Healthy programs keep running, and commits ship by themselves once it is over", "The evidence: "+s.Incident.Reason),
		Next: "repair what the error names, and do not restart healthy programs meanwhile",
	}
	if s.Incident.SpoiltBuilds && s.FrozenBecause != "" {
		p.Title = "Incident in " + s.Service + ", which may be over: commits that had passed were built into programs that fail"
		p.Detail = sentences("Only a run of a new build can show whether that is still so, and a frozen service starts none",
			"The evidence: "+s.Incident.Reason)
		p.Next = "repair what the error names, and then `fleetwave thaw " + s.Service + "`"
	}
	if !running(s) {
		p.HoldsUp = []string{s.Service}
	}
	return p
}

// rollingBack names the hosts that a rollback has yet to reach, unless a graver problem says why.
func rollingBack(s *api.ServiceStatus) []Problem {
	returning := s.Health.GetReturning()
	if returning.GetCount() <= max(s.Overdue.GetPresent(), s.Health.GetKept().GetHosts().GetCount()) {
		return nil
	}
	release := "The release of " + s.Service + " that was rolled back"
	if ReturningFromTryouts(s) {
		release = "A tryout of " + s.Service + " has ended, and"
	}
	return []Problem{{
		Kind: Pending, Next: "`fleetwave hosts --troubled --service " + s.Service + "`",
		Title:  fmt.Sprintf("%s still serves on %s: %s", release, count(returning.Count, "host"), Names(returning)),
		Detail: "A host goes on serving it until it has had its turn, and its next program is ready.",
	}}
}

// ReturningFromTryouts reports whether the hosts that are going back are those of tryouts that have ended.
func ReturningFromTryouts(s *api.ServiceStatus) bool {
	var hosts []string
	for _, t := range s.Tryouts {
		if t.HoldsHosts {
			hosts = append(hosts, t.Hosts...)
		}
	}
	returning := s.Health.GetReturning()
	return returning != nil && int(returning.Count) <= len(hosts) &&
		!slices.ContainsFunc(returning.Names, func(name string) bool { return !slices.Contains(hosts, name) })
}

// lateForRollback leaves out the hosts that are silent or down, which other problems name.
func lateForRollback(s *api.ServiceStatus) []Problem {
	late, down := s.Overdue, s.Health.GetDown()
	allDown := tooMany(s, down) && !slices.ContainsFunc(late.GetPresentNames(), func(name string) bool { return !slices.Contains(down.Names, name) })
	if late.GetPresent() == 0 || allDown {
		return nil
	}
	return []Problem{{
		Kind: Outage, Grave: true, Next: "`fleetwave hosts --troubled --service " + s.Service + "`",
		Title:  fmt.Sprintf("%s missed the rollback deadline of %s: %s", count(late.Present, "host"), s.Service, list(late.PresentNames, late.Present)),
		Detail: "The release that was rolled back may still be serving there.",
	}}
}

func deadCanaries(s *api.ServiceStatus) []Problem {
	if s.Canaries == nil || s.Canaries.LiveGroups > 0 || s.Incident != nil || s.Health.GetHosts() > 0 && s.Health.Silent.GetCount() == s.Health.Hosts {
		return nil
	}
	p := Problem{
		Kind: Stuck, Title: "No canary of " + s.Service + " is alive", Detail: "Commits ship untried, and only their waves judge them.",
		Next: "`fleetwave hosts --troubled --service " + s.Service + "`",
	}
	if s.Canaries.Hosts == 0 {
		p.Title = "No host of " + s.Service + " is a canary"
		p.Next = "add hosts, since a share takes half of them at most, or give two the labels in rollout.canary.hosts with `fleetwave hosts label HOST --set KEY=VALUE`"
	}
	return []Problem{p}
}

// badCommits returns the commits that a person must fix. Those that Fleetwave is trying or reverting need nobody.
func badCommits(s *api.ServiceStatus) (problems []Problem) {
	// With run.once a fix alone ships nothing, and the train's wait says what does.
	waitSaysMore := s.RunsOnce && s.NeedsFix && !running(s) && s.WaitingFor != ""
	for _, c := range s.Culprits {
		fixIsRollingOut := running(s) && s.Rollout.ToSeq > c.Seq && !s.NeedsFix
		if c.RevertedBy != "" || c.Revert != nil && c.Revert.Refusal == "" || fixIsRollingOut || waitSaysMore {
			continue
		}
		problems = append(problems, Problem{
			Kind: Stuck, Next: "`fleetwave where " + fleet.Short(c.Id) + "`",
			Title:  fmt.Sprintf("Commit %s of %s, by %s, needs a fix or a revert", fleet.Short(c.Id), s.Service, c.Author),
			Detail: sentences(fmt.Sprintf("%q is blamed because %s", c.Subject, c.CulpritBecause), when(c.Revert != nil, "It was not reverted: "+c.Revert.GetRefusal())),
		})
	}
	if s.NeedsFix && len(problems) == 0 && s.Incident == nil {
		detail := "They are waiting for " + s.WaitingFor
		if running(s) || s.WaitingFor == "" {
			detail = "The newest has failed, and needs a fix. Older ones are still being tried"
		}
		problems = []Problem{{
			Kind: Stuck, Title: "The commits of " + s.Service + " have stopped shipping", Detail: sentences(detail),
			Next: "`fleetwave commits " + s.Service + "`",
		}}
	}
	inTheWay := func(c *api.Commit) bool { return c.Hold == nil || c.Hold.Guard != api.Hold_GUARD_UNSPECIFIED }
	allLeftOut := len(s.Culprits) > 0 && !slices.ContainsFunc(s.Culprits, inTheWay)
	if s.NeedsFix && len(problems) > 0 && !allLeftOut {
		problems[0].HoldsUp = []string{s.Service}
	}
	return problems
}

// forgeProblems returns the reverts that wait for somebody to merge them, and the failure to reach the forge.
func forgeProblems(s *api.ServiceStatus) (problems []Problem) {
	for _, c := range s.Culprits {
		if proposal := c.Revert.GetProposal(); proposal.GetState() == api.Proposal_STATE_OPEN && c.RevertedBy == "" && c.Revert.Refusal == "" {
			problems = append(problems, Problem{
				Kind: Stuck, Next: "review and merge " + proposal.Url,
				Title:  fmt.Sprintf("The revert of commit %s of %s, by %s, has yet to be merged", fleet.Short(c.Id), s.Service, c.Author),
				Detail: sentences(fmt.Sprintf("%q is blamed because %s", c.Subject, c.CulpritBecause)),
			})
		}
	}
	if s.ForgeTrouble != "" {
		problems = append(problems, Problem{
			Kind: Stuck, Title: "The forge of " + s.Service + " may lack statuses or pull requests", Detail: sentences("The reason: " + s.ForgeTrouble),
		})
	}
	return problems
}

func waitingForOrders(s *api.ServiceStatus) (problems []Problem) {
	if running(s) && s.Rollout.PausedBy != "" {
		problems = append(problems, Problem{
			Kind: Stuck, Order: "resume", Title: "The rollout of " + s.Service + " is paused until someone resumes it",
			Detail: sentences("It was paused by " + s.Rollout.PausedBy), Next: "`fleetwave resume " + s.Service + "`",
		})
	}
	if s.AwaitsKeep {
		problems = append(problems, Problem{
			Kind: Stuck, Grave: true, Title: "The hosts of " + s.Service + " get no goal until someone says what they are to run", HoldsUp: []string{s.Service},
			Detail: sentences("The controllers were restored or overruled, and may name other builds than those that run"), Next: "`fleetwave keep`",
		})
	} else if s.FrozenBecause != "" && s.FrozenBecause != fleet.FrozenWithFleet {
		p := Problem{
			Kind: Stuck, Order: "thaw", Title: s.Service + " is frozen until someone thaws it", Detail: sentences("The reason: " + s.FrozenBecause),
			// After a thaw, any new commit would bring the withdrawn commit's fault back.
			Next: when(s.Rollout.GetWithdrawal() != nil && s.QueuedCommits > 0, "merge a fix or a revert, and then ") + "`fleetwave thaw " + s.Service + "`",
		}
		if !running(s) {
			p.HoldsUp = []string{s.Service}
		}
		problems = append(problems, p)
	}
	for _, stage := range s.Stages {
		i := slices.IndexFunc(stage.Waiting, func(gate *api.GateStatus) bool { return gate.NeedsApproval && gate.ApprovedBy == "" })
		if i < 0 {
			continue
		}
		gate := stage.Waiting[i]
		problems = append(problems, Problem{
			Kind: Stuck, Order: "approve", Stage: stage.Name, Title: "A release of " + s.Service + " needs an approval to enter " + stage.Name,
			Detail: sentences("It brings " + fleet.DescribeDifference("build "+fleet.Short(gate.Build), "new", gate.Build == stage.StableBuild, gate.ChangedSettings)),
			Next:   "`fleetwave approve " + s.Service + " --stage " + stage.Name + "`",
		})
	}
	return problems
}

func rejectedSettings(s *api.ServiceStatus) []Problem {
	pending := s.PendingSettings
	if len(pending.GetRejected()) == 0 {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Title: fmt.Sprintf("New settings of %s (%s) were rejected", s.Service, strings.Join(pending.Rejected, ", ")),
		Detail: sentences(when(pending.WithdrawnWith != "", "They were withdrawn with rollout "+pending.WithdrawnWith),
			"Hosts keep the earlier ones, and these stay out until they are applied again with --retry"),
		Next: "correct them, with `fleetwave apply` or `fleetwave secret set`",
	}}
}

// repeatedInVain returns what the leader keeps trying without getting anywhere.
func repeatedInVain(s *api.ServiceStatus) (problems []Problem) {
	if s.RefusedStep != "" {
		problems = append(problems, Problem{
			Kind: Stuck, Title: "The controllers keep refusing a step of " + s.Service, Detail: sentences("The reason: " + s.RefusedStep),
			Next: "restart the leading controller, and report this as a bug with its log",
		})
	}
	ending := s.Rollout.GetEnding()
	unanswered := ending.GetCause() == api.Cause_CAUSE_STALLED || fleet.TimedOut(ending.GetCause())
	if unanswered && s.PendingSettings.GetRollOut() && s.LacksHosts == "" {
		problems = append(problems, Problem{
			Kind: Stuck, Title: "New settings of " + s.Service + " have not reached its hosts",
			Detail: sentences("The last rollout ended without a verdict, and they will be tried again", "The reason: "+ending.Reason),
			Next:   "repair or exclude the hosts that it names, or correct the settings",
		})
	}
	return problems
}
