package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const barWidth = 20

func (a *app) statusCommand() *cobra.Command {
	var withRacks bool
	c := command("status [SERVICE]", "Show what each service runs, and what it waits for",
		a.connected(func(ctx context.Context, args []string) error {
			status, err := a.client.GetStatus(ctx, &api.StatusRequest{Service: optional(args), WithRacks: withRacks})
			if err != nil {
				return err
			}
			if age := fleet.Millis(status.AgeMs); age > fleet.LinkTimeout {
				a.notef("Warning: this status is %s old, because there has been no update from a leader. Try `fleetwave doctor`.",
					duration(age))
			}
			if len(args) > 0 && len(status.Services) == 0 {
				return fmt.Errorf("there is no service %s: `fleetwave status` lists the services", args[0])
			}
			return a.show(status, func() {
				switch {
				case len(status.Services) == 0:
					a.printf("There are no services yet. `fleetwave init NAME` writes the file for one.")
				case len(args) == 0:
					a.printf("%s", serviceTable(status.Services))
				default:
					a.printService(status.Services[0])
				}
			})
		}))
	c.Flags().BoolVar(&withRacks, "racks", false, "show each rack of the service")
	return a.onService(c)
}

func serviceTable(services []*api.ServiceStatus) *table {
	t := newTable("SERVICE", "BUILD", "COMMIT", "HEALTHY", "QUEUED", "STATE")
	for _, s := range services {
		if !s.Deleted {
			t.add(s.Service, short(s.StableBuild), short(s.StableCommit),
				fmt.Sprintf("%d/%d", s.Counts.GetHealthy(), s.Counts.GetHosts()), s.QueuedCommits, serviceState(s))
		}
	}
	return t
}

func serviceState(s *api.ServiceStatus) string {
	var parts []string
	if s.Incident != nil && !strings.Contains(s.WaitingFor, "incident") {
		parts = append(parts, "there is an incident")
	}
	if r := s.Rollout; r != nil && r.Ending == nil {
		parts = append(parts, fmt.Sprintf("rolling out %s, %s", describeChange(r.Release, r.Previous), phase(r)))
	}
	if s.FrozenBecause != "" {
		parts = append(parts, "frozen: "+s.FrozenBecause)
	}
	// A frozen service waits for a thaw, and that wait would repeat the reason.
	if waiting := waitingFor(s); waiting != "" && !strings.Contains(waiting, "("+s.FrozenBecause+")") {
		parts = append(parts, waiting)
	}
	if s.Canaries != nil && s.Canaries.LiveGroups == 0 {
		parts = append(parts, "no canary is alive, so the train goes on by its waves alone")
	}
	if s.SourceTrouble != "" {
		parts = append(parts, s.SourceTrouble)
	}
	if s.ForgeTrouble != "" {
		parts = append(parts, s.ForgeTrouble)
	}
	if s.PendingSettings != nil {
		parts = append(parts, describePending(s.PendingSettings))
	}
	if s.Overdue != nil {
		parts = append(parts, describeOverdue(s.Overdue))
	}
	if len(parts) == 0 && s.Rollout.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK {
		parts = append(parts, "idle; the last rollout was rolled back")
	}
	if c := s.Counts; len(parts) == 0 && c.GetHealthy() < c.GetHosts() && s.StableBuild != "" {
		parts = append(parts, fmt.Sprintf("idle; %d of %s silent or unhealthy", c.Hosts-c.Healthy, count(c.Hosts, "host")))
	}
	text := cmp.Or(strings.Join(parts, "; "), "idle")
	if s.LacksHosts != "" && !strings.Contains(text, s.LacksHosts) {
		text += "; " + s.LacksHosts
	}
	if command := nextCommand(s); command != "" && !strings.Contains(text, "`fleetwave ") {
		text += ". Next: "
		// After a thaw, any new commit would bring the withdrawn commit's fault back.
		if strings.HasPrefix(command, "thaw ") && s.Rollout.GetWithdrawal() != nil && s.QueuedCommits > 0 {
			text += "merge a fix or a revert, and then "
		}
		text += "`fleetwave " + command + "`"
	}
	return text
}

// nextCommand returns what a person should type about the most pressing trouble of a service, if it has any.
func nextCommand(s *api.ServiceStatus) string {
	r, c := s.Rollout, s.Counts
	running := r != nil && r.Ending == nil
	switch {
	case running && r.PausedBy != "":
		return "resume " + s.Service
	case running && c.GetFaltered() > 0:
		return "logs program " + s.Service + " --failing"
	case s.Overdue != nil || c.GetPresent() < c.GetHosts() || s.Canaries != nil && s.Canaries.LiveGroups == 0:
		return "hosts --troubled --service " + s.Service
	case s.FrozenBecause != "":
		return "thaw " + s.Service
	case s.SourceTrouble != "":
		return "doctor"
	case running:
		return ""
	case len(s.Culprits) > 0 && s.WaitingFor != "":
		return "where " + short(s.Culprits[0].Id)
	case r.GetEnding().GetCause() == api.Cause_CAUSE_VERDICT || s.StableBuild != "" && c.GetHealthy() < c.GetHosts():
		return "logs program " + s.Service + " --failing"
	case r.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK:
		return "show " + s.Service
	}
	return ""
}

func describePending(p *api.PendingSettings) string {
	outlook := "go out with the next rollout"
	if p.RollOut {
		outlook = "will roll out by themselves"
	}
	if p.WithdrawnWith != "" {
		outlook = "were withdrawn with rollout " + p.WithdrawnWith + " and stay out until they are applied again"
	}
	if len(p.Rejected) > 0 && p.WithdrawnWith == "" {
		outlook += fmt.Sprintf(", and rejected ones (%s), which stay out until they are applied again", strings.Join(p.Rejected, ", "))
	}
	return fmt.Sprintf("pending settings (revision %d: %s), which %s", p.Revision, strings.Join(p.Changes, ", "), outlook)
}

func describeOverdue(o *api.OverdueHosts) string {
	names := slices.Clone(o.PresentNames)
	for _, name := range o.SilentNames {
		names = append(names, name+" (silent)")
	}
	if more := int(o.Present+o.Silent) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return count(o.Present+o.Silent, "host") + " missed the rollback deadline: " + strings.Join(names, ", ")
}

func (a *app) printService(s *api.ServiceStatus) {
	t := newTable()
	t.add("Service", s.Service)
	t.add("State", serviceState(s))
	if s.Incident != nil {
		t.addf("Incident", "since %s, and nobody is blamed for it: %s", when(s.Incident.Began), s.Incident.Reason)
	}
	addStages(t, s.Stages)
	if s.StableBuild != "" && len(s.Stages) == 0 {
		t.add("Stable", describeRelease(&api.Release{Build: s.StableBuild, Commit: s.StableCommit}))
	}
	if r := s.Rollout; r.GetEnding() != nil {
		t.addf("Last rollout", "%s. %s", r.Id, describeEnding(r))
	} else if r != nil {
		t.addf("Rollout", "%s. %s", r.Id, waveLine(r))
	}
	if s.Traffic != "" {
		t.add("Traffic", s.Traffic)
	}
	if s.QueuedCommits > 0 {
		t.add("Queued", count(s.QueuedCommits, "commit"))
	}
	if canaries := s.Canaries; canaries != nil {
		t.addf("Canaries", "%s, out of the count; %d of %s alive", count(canaries.Hosts, "host"),
			canaries.LiveGroups, count(canaries.Groups, "group"))
		for _, run := range canaries.Running {
			subject := "commit " + short(run.Commit)
			if run.Commit == "" {
				subject = "the stable build"
			}
			t.addf("", "%s, %s", subject, describeCanaryRun(run))
		}
	}
	for _, c := range s.Suspects {
		t.addf("Suspect", "%s (%s): it failed where its parent did not, and is on trial beside it", short(c.Id), c.Subject)
	}
	for _, c := range s.Culprits {
		t.addf("Culprit", "%s (%s): %s", short(c.Id), c.Subject, c.CulpritBecause)
	}
	a.printf("%s\n\n%s", t, regionTable(s, false))
	if flow := describeFlow(s.Flow); flow != "" {
		a.printf("\n%s", flow)
	}
}

func regionTable(s *api.ServiceStatus, withBars bool) *table {
	t := newTable("REGION", "HOSTS", "SILENT", "HAVE BUILD", "SWITCHED", "HEALTHY", "FAILED")
	if withBars {
		(*t)[0] = append((*t)[0], "")
	}
	add := func(name string, c *api.Counts, flow *api.Flow) {
		cells := []any{name, c.GetHosts(), c.GetHosts() - min(c.GetPresent(), c.GetHosts()), c.GetHolding(),
			c.GetServing(), c.GetHealthy(), c.GetFaltered()}
		if withBars {
			hosts, bytes := float64(max(1, c.GetHosts())), float64(max(1, s.Rollout.GetRelease().GetSizeBytes()))
			cells = append(cells, progressBar(float64(c.GetHealthy())/hosts,
				max(float64(c.GetHolding()), float64(flow.GetDoneBytes())/bytes)/hosts))
		}
		t.add(cells...)
	}
	for _, region := range s.Regions {
		add(region.Region, region.Counts, region.Flow)
		for _, rack := range region.Racks {
			add("  "+cmp.Or(rack.Rack, "(no rack)"), rack.Counts, nil)
		}
	}
	add("all", s.Counts, s.Flow)
	return t
}

// progressBar is solid for the share of hosts that are healthy, and shaded for the share of the build that has arrived.
func progressBar(healthy, arrived float64) string {
	cells := func(share float64) int { return min(max(int(share*barWidth), 0), barWidth) }
	solid := cells(healthy)
	shaded := max(cells(arrived), solid)
	return strings.Repeat("█", solid) + strings.Repeat("▒", shaded-solid) + strings.Repeat("·", barWidth-shaded)
}

// waveSizes returns the size of every wave, including those that have not opened yet.
func waveSizes(r *api.Rollout) []int {
	sizes := make([]int, len(r.Policy.GetWavesPercent()))
	for i := range sizes {
		sizes[i] = state.WaveSize(r, i)
	}
	return sizes
}

// phase is where a rollout is, in two or three words.
func phase(r *api.Rollout) string {
	text := "staging"
	if open := len(r.Waves); open > 0 {
		text = fmt.Sprintf("wave %d/%d", open, len(r.Policy.GetWavesPercent()))
	}
	text += inStage(r)
	if r.PausedBy != "" {
		text += ", paused by " + r.PausedBy
	}
	return text
}

func waveLine(r *api.Rollout) string {
	var waves []string
	open := len(r.Waves)
	for i, hosts := range waveSizes(r) {
		state := ""
		switch {
		case i < open-1:
			state = " done"
		case i == open-1 && r.Waves[i].Reached != nil:
			state = " baking"
		case i == open-1:
			state = " switching"
		}
		if i < open && r.Waves[i].ExtraHosts > 0 {
			state = fmt.Sprintf(" (and %d extra)%s", r.Waves[i].ExtraHosts, state)
		}
		waves = append(waves, count(hosts, "host")+state)
	}
	return "Waves: " + strings.Join(waves, " > ")
}

func waitingFor(s *api.ServiceStatus) string {
	if s.WaitingFor == "" {
		return ""
	}
	text := "waiting for " + s.WaitingFor
	if left := s.WaitingUntilFleetMs - s.At.GetFleetMs(); s.WaitingUntilFleetMs > 0 && left > 0 {
		text += fmt.Sprintf(" (%s at most)", millis((left+999)/1000*1000))
	}
	return text
}

// describeFlow says how much of the build crossed the network, and from where.
func describeFlow(f *api.Flow) string {
	moved := f.GetRackBytes() + f.GetRegionBytes() + f.GetWanBytes() + f.GetStoreBytes()
	if moved == 0 || f.DoneBytes == 0 {
		return ""
	}
	// A tiny build can be smaller than its manifest, so cap the share.
	share := min(100, 100*float64(moved)/float64(f.DoneBytes))
	return fmt.Sprintf("%.3g%% of the build had to move: hosts received %s in all.\n"+
		"That was %s within racks, %s within regions, %s between regions and %s from stores.",
		share, size(moved), size(f.RackBytes), size(f.RegionBytes), size(f.WanBytes), size(f.StoreBytes))
}
