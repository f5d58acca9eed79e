package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
)

const barWidth = 20

func (a *app) statusCommand() *cobra.Command {
	var withRacks, all bool
	c := command("status [SERVICE]", "Show what is wrong now, what each service runs, and what it waits for",
		a.connected(func(ctx context.Context, args []string) error {
			surveyed := make(chan *diagnosis.Survey, 1)
			if !a.json {
				go func() { surveyed <- diagnosis.TakeSurvey(ctx, a.id, optionalCallTimeout) }()
			}
			status, err := a.client.GetStatus(ctx, &api.StatusRequest{Service: optional(args), WithRacks: withRacks})
			if connect.CodeOf(err) == connect.CodeUnavailable && !a.json {
				a.printProblems(diagnosis.Diagnose(<-surveyed, nil), all)
			}
			if err != nil {
				return err
			}
			if age := fleet.Millis(status.AgeMs); age > fleet.LinkTimeout {
				a.notef("Warning: this status is %s old, because there has been no update from a leader, or none that is safe to show. Try `fleetwave doctor`.",
					duration(age))
			}
			if len(args) > 0 && len(status.Services) == 0 {
				return fmt.Errorf("there is no service %s: `fleetwave status` lists the services", args[0])
			}
			return a.show(status, func() {
				problems := diagnosis.Diagnose(<-surveyed, status.Services)
				a.printProblems(problems, all || len(args) > 0)
				switch {
				case len(status.Services) == 0:
					a.printf("There are no services yet. `fleetwave init NAME` writes the file for one.")
				case len(args) == 0:
					a.printServices(status.Services, problems, status.FleetMs, all)
				default:
					a.printService(status.Services[0], problems, status.FleetMs)
				}
			})
		}))
	c.Flags().BoolVar(&withRacks, "racks", false, "show each rack of the service")
	c.Flags().BoolVar(&all, "all", false, "list every service and every problem, however many there are")
	return a.onService(c)
}

// printProblems prints what is wrong now, if anything is, and then an empty line.
func (a *app) printProblems(problems []diagnosis.Problem, all bool) {
	if brief, leftOut := briefProblems(problems); !all {
		if problems = brief; leftOut > 0 {
			defer a.printf("`fleetwave status --all` has %d more, of which none is more urgent.\n", leftOut)
		}
	}
	for _, p := range problems {
		t := newTable()
		t.add(levelOf(p), p.Title)
		if p.Detail != "" {
			t.add("", p.Detail)
		}
		if p.Next != "" {
			t.add("", "Next: "+p.Next)
		}
		a.printf("%s\n", t)
	}
}

func serviceTable(services []*api.ServiceStatus, problems []diagnosis.Problem, nowMs int64) *table {
	t := newTable("SERVICE", "BUILD", "COMMIT", "HEALTHY", "QUEUED", "STATE")
	for _, s := range services {
		if !s.Deleted {
			healthy := fmt.Sprintf("%d/%d", s.Health.GetHealthy(), s.Health.GetHosts())
			if s.Excluded != nil {
				healthy += fmt.Sprintf(", %d excluded", s.Excluded.Count)
			}
			if s.Drained != nil {
				healthy += fmt.Sprintf(", %d drained", s.Drained.Count)
			}
			if n := s.Health.GetIgnored(); n > 0 {
				healthy += fmt.Sprintf(", %d ignored", n)
			}
			if n := s.Health.GetPinned(); n > 0 {
				healthy += fmt.Sprintf(", %d pinned", n)
			}
			t.add(s.Service, short(s.StableBuild), commitColumn(stableOf(s)), healthy, s.QueuedCommits, serviceState(s, problems, nowMs)+describeOldPrograms(s.Health.GetOldPrograms()))
		}
	}
	return t
}

// serviceState says what a service is doing. It does not repeat the problems, which come before it.
func serviceState(s *api.ServiceStatus, problems []diagnosis.Problem, nowMs int64) string {
	var parts []string
	if s.Health.GetHealthy() == 0 && s.Health.GetDown().GetCount() > 0 {
		parts = append(parts, "down")
	}
	if returning := s.Health.GetReturning(); diagnosis.ReturningFromTryouts(s) {
		parts = append(parts, "ending a tryout, with "+count(returning.Count, "host")+" to go")
	} else if returning != nil {
		parts = append(parts, "rolling back, with "+count(returning.Count, "host")+" to go")
	}
	restarting := fleet.IsRestart(s.Rollout) && s.Rollout.Ending == nil
	if r := s.Rollout; restarting {
		parts = append(parts, fmt.Sprintf("restarting %s, %s", count(r.HostCount, "host"), phase(r)))
	} else if r != nil && r.Ending == nil {
		parts = append(parts, fmt.Sprintf("rolling out %s, %s", describeChange(r.Release, r.Previous), phase(r)))
	}
	if s.Restart != nil && !restarting {
		parts = append(parts, describeWaitingRestart(s.Restart))
	}
	explained := slices.ContainsFunc(problems, func(p diagnosis.Problem) bool { return slices.Contains(p.HoldsUp, s.Service) })
	switch {
	case s.FrozenBecause != "" && explained:
		parts = append(parts, "frozen")
	case s.WaitingFor != "" && explained:
		parts = append(parts, "held up (see above)")
	case s.WaitingFor != "":
		parts = append(parts, waitingFor(s, nowMs))
	}
	if p := s.PendingSettings; p != nil && p.WithdrawnWith == "" {
		parts = append(parts, describePending(p))
	}
	switch ending := s.Rollout.GetEnding(); {
	case len(parts) > 0:
		return strings.Join(parts, "; ")
	case fleet.IsRestart(s.Rollout) && ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK:
		return "idle; the last restart was stopped: `fleetwave show " + s.Rollout.Id + "`"
	case ending.GetCause() == api.Cause_CAUSE_VERDICT:
		return "idle; the last rollout failed: `fleetwave logs program " + s.Service + " --failing`"
	case ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK:
		return "idle; the last rollout was rolled back"
	}
	return "idle"
}

func describePending(p *api.PendingSettings) string {
	outlook := "go out with the next rollout"
	if p.RollOut && p.Frozen {
		if outlook = "wait until the service is thawed"; len(p.DueSecrets) > 0 {
			outlook = fmt.Sprintf("will roll out by themselves if they are secrets (%s), and otherwise %s", strings.Join(p.DueSecrets, ", "), outlook)
		}
	} else if p.RollOut {
		outlook = "will roll out by themselves"
	}
	if p.WithdrawnWith != "" {
		outlook = "were withdrawn with rollout " + p.WithdrawnWith + " and stay out until they are applied again with --retry"
	}
	if len(p.Rejected) > 0 && p.WithdrawnWith == "" {
		outlook += fmt.Sprintf(", and rejected ones (%s), which stay out until they are applied again with --retry", strings.Join(p.Rejected, ", "))
	}
	if len(p.RejectedSecrets) > 0 {
		outlook += fmt.Sprintf("; a secret (%s) must be set again for that, to another value or with --retry", strings.Join(p.RejectedSecrets, ", "))
	}
	if len(p.WithheldSecrets) > 0 {
		outlook += fmt.Sprintf("; a secret (%s) goes out only after the newest file, which gives it to fewer hosts or as a file", strings.Join(p.WithheldSecrets, ", "))
	}
	return fmt.Sprintf("pending settings (revision %d: %s), which %s", p.Revision, strings.Join(p.Changes, ", "), outlook)
}

func (a *app) printService(s *api.ServiceStatus, problems []diagnosis.Problem, nowMs int64) {
	t := newTable()
	t.add("Service", s.Service)
	t.add("State", serviceState(s, problems, nowMs)+describeOldPrograms(s.Health.GetOldPrograms()))
	if s.Health.GetHomeIsDataUnstated() {
		t.add("Home", homeIsDataUnstated)
	}
	addOrder(t, s)
	addData(t, s)
	addStages(t, s.Stages)
	if s.StableBuild != "" && len(s.Stages) == 0 {
		t.add("Stable", describeRelease(stableOf(s)))
	}
	if s.StableBuiltFrom != "" || slices.ContainsFunc(s.Stages, func(stage *api.StageStatus) bool { return stage.StableBuiltFrom != "" }) {
		t.add("", "A build that leaves commits out is not of the branch. Get its source with `git fetch origin '+refs/fleetwave/*:refs/fleetwave/*'`.")
	}
	if r := s.Rollout; r.GetEnding() != nil {
		t.addf("Last rollout", "%s, which ended at %s: %s", r.Id, when(r.Ending.Ended), withoutFigures(outcome(r)))
	} else if r != nil {
		t.addf("Rollout", "%s. %s", r.Id, waveLine(r))
	}
	for _, h := range s.Hotfixes {
		t.add("Hotfix", h.Description)
	}
	addPins(t, s.Pins)
	addTryouts(t, s.Tryouts)
	addDrains(t, s)
	if s.Excluded != nil {
		t.add("Excluded", diagnosis.Names(s.Excluded))
	}
	var figures trafficTable
	defer a.printTraffic(&figures)
	if s.Traffic != "" {
		t.add("Traffic", figures.take("so far", s.Traffic))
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
		t.addf("Suspect", "%s (%s): it failed where the branch without it did not, and is on trial", short(c.Id), c.Subject)
	}
	for _, c := range s.Culprits {
		t.addf("Culprit", "%s (%s): %s", short(c.Id), c.Subject, briefReason(c))
	}
	for _, c := range s.Held {
		t.addf("Held", "%s (%s): %s; see `fleetwave where %[1]s`", short(c.Id), c.Subject, strings.TrimPrefix(holdState(c), "held: "))
	}
	if more := int(s.HeldCommits) - len(s.Held); more > 0 {
		t.addf("", "and %d more: see `fleetwave commits %s`", more, s.Service)
	}
	if s.RunsOnce { // No host switches or stays healthy.
		a.printf("%s", t)
		return
	}
	a.printf("%s\n\n%s", t, regionTable(s, false))
	if flow := describeSources(s.Flow); flow != "" && bringsBuild(s.Rollout) && s.Rollout.Ending == nil {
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
		sizes[i] = track.WaveSize(r, i)
	}
	return sizes
}

// phase is where a rollout is, in two or three words.
func phase(r *api.Rollout) string {
	text := "prefetching"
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

// waitingFor takes the fleet's time from the answer, since a status is stamped only when it changes.
func waitingFor(s *api.ServiceStatus, nowMs int64) string {
	if s.WaitingFor == "" {
		return ""
	}
	text := "waiting for " + s.WaitingFor
	if left := s.WaitingUntilFleetMs - max(nowMs, s.At.GetFleetMs()); s.WaitingUntilFleetMs > 0 && left > 0 {
		text += fmt.Sprintf(" (%s at most)", millis((left+999)/1000*1000))
	}
	return text
}

// bringsBuild reports whether hosts fetch anything for a rollout. If they do not, their counts of bytes are from an earlier one.
func bringsBuild(r *api.Rollout) bool {
	return r.GetPrevious() == nil || r.Release.GetBuild() != r.Previous.Build
}

func movedBytes(f *api.Flow) int64 {
	return f.GetRackBytes() + f.GetRegionBytes() + f.GetWanBytes() + f.GetStoreBytes()
}

// describeShare says how much of the build crossed the network.
func describeShare(f *api.Flow) string {
	if movedBytes(f) <= 0 || f.DoneBytes <= 0 {
		return ""
	}
	// A tiny build can be smaller than its manifest, so cap the share.
	percent := min(100, 100*float64(movedBytes(f))/float64(f.DoneBytes))
	share := fmt.Sprintf("%.3g%%", percent)
	if percent < 0.01 {
		share = "Under 0.01%"
	}
	return fmt.Sprintf("%s of the build had to move: hosts received %s in all.", share, size(movedBytes(f)))
}

// describeSources says where the hosts got the build from.
func describeSources(f *api.Flow) string {
	if movedBytes(f) <= 0 {
		return ""
	}
	return fmt.Sprintf("Received: %s within racks, %s within regions, %s between regions, %s from stores.",
		size(f.RackBytes), size(f.RegionBytes), size(f.WanBytes), size(f.StoreBytes))
}
