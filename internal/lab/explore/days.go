package explore

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/told"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file plays an ordinary day, which has many orders and few faults. Package told judges it, in place of the checker.

const (
	// The fleet is at rest when nothing has been written for restsAfter or, if it says that settings are due, for longer than its pause
	// after a stall. One that keeps trying something may never be.
	restsAfter, restsAfterStall, longestRest = 20 * time.Second, 6 * time.Minute, 15 * time.Minute
	// downFor is how long a restart or a reboot takes.
	downFor = 3 * time.Second
)

// A dayRun is a run that plays a day.
type dayRun struct {
	*run
	team      *day.Team
	model     *told.Model
	operators map[string]*world.Process
	// given has every order that has been sent.
	given []told.Order
	// busyUntil is when the last entry was written, or a later time until which an order or a fault is under way.
	busyUntil time.Duration
	lastGoal  *api.Goal
	// counted says, for each rollout, what it was last counted as.
	counted map[string]string
	// backup is the last that was taken, and restores counts the times that one has been restored.
	backup   backup
	restores int
}

type backup struct {
	index uint64
	at    told.Moment
}

// A DayReport is the result of one day.
type DayReport struct {
	Report
	// Rule is the first that was broken, or empty.
	Rule string
}

// DrawDay returns a seed's day, with pins and hotfixes if the mix has those.
func DrawDay(seed uint64, mix Mix) day.Day {
	plan := day.Draw(seed)
	if mix[Shards] {
		plan = plan.WithDrains()
	}
	if mix[Pins] {
		plan = plan.WithPins()
	}
	if mix[Tryouts] {
		plan = plan.WithTryouts()
	}
	if mix[Teams] {
		plan = plan.WithTeams()
	}
	if mix[Restarts] {
		plan = plan.WithRestarts()
	}
	if mix[Hotfixes] {
		plan = plan.WithHotfixes()
	}
	return plan
}

// RunDay plays a day, until a rule is broken. If trace is not nil, it gets a line for everything that happens.
func RunDay(plan day.Day, trace io.Writer) DayReport {
	d := playUntilEvening(plan, trace)
	d.evening()
	return DayReport{d.report(plan.Seed), d.brokenRule()}
}

func playUntilEvening(plan day.Day, trace io.Writer) *dayRun {
	d := newDayRun(plan, trace)
	d.play(slices.Concat(day.Morning, plan.Steps, []day.Step{{Pause: time.Second, Act: day.Rest}})...)
	return d
}

func (d *dayRun) brokenRule() (rule string) {
	if d.failed() {
		rule, _, _ = strings.Cut(d.violations[0], " ")
	}
	return rule
}

// ShrinkDay returns a short day that breaks the same rule as another. One that breaks none stays as it is.
func ShrinkDay(plan day.Day) day.Day {
	beforeEvening := func(plan day.Day) string { return playUntilEvening(plan, nil).brokenRule() }
	atAnyTime := func(plan day.Day) string { return RunDay(plan, nil).Rule }
	for _, breaks := range []func(day.Day) string{beforeEvening, atAnyTime} {
		if rule := breaks(plan); rule != "" {
			return day.Shrink(plan, func(shorter day.Day) bool { return breaks(shorter) == rule })
		}
	}
	return plan
}

func newDayRun(plan day.Day, trace io.Writer) *dayRun {
	w := newRun(plan.Seed, stormPace, trace)
	w.spec.Run.Health = &api.Health{StartTimeoutMs: 5000}
	w.spec.Policy = &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 1000, DeadlineMs: deadline.Milliseconds()}
	w.spec.Source.Hold, w.spec.Source.Paths = plan.Hold, []string{"src/**"}
	w.source.digits = 3
	size := fleetSize{controllers: 3, relays: 2, hosts: 4, builders: 2}
	if plan.Stages {
		w.spec.Stages, size.hosts = stagesByRegion(2000), 3*regions
		w.checker.order.stages = w.spec.Stages
	}
	if plan.Canaries {
		w.spec.Policy.Canary, size.canaries = canaryRule(2), 4
	}
	if plan.Data {
		w.spec.Run.Data, w.spec.Run.Replace = "data", api.Run_REPLACE_STOP_FIRST
	}
	d := &dayRun{run: w, team: day.NewTeam(w.spec), model: told.New(trueRepository{w}), operators: map[string]*world.Process{}, counted: map[string]string{}}
	w.Observer, w.LosesEntries = dayObserver{d}, false
	w.startFleet(size, func() error { return nil })
	if slices.ContainsFunc(plan.Steps, func(step day.Step) bool { return step.Act == day.Hotfix }) {
		w.prepareHotfixes(0)
	}
	if slices.ContainsFunc(plan.Steps, func(step day.Step) bool { return step.Act == day.Try }) {
		w.prepareTryouts()
	}
	for _, name := range day.Operators {
		d.operators[name] = w.newProcess(&api.Node{Name: name})
	}
	return d
}

func (d *dayRun) play(steps ...day.Step) {
	for _, step := range steps {
		if d.wait(step.Pause); d.failed() {
			return
		}
		d.note("STEP %v", step)
		if step.Act.IsOrder() {
			d.order(step)
		} else {
			d.act(step)
		}
	}
}

func (d *dayRun) wait(length time.Duration) { d.Clock.RunUntil(length, d.failed) }

// waitUntil reports whether done came true within the limit.
func (d *dayRun) waitUntil(limit time.Duration, done func() bool) bool {
	for end := d.now() + limit; d.now() < end && !d.failed(); d.wait(time.Second) {
		if done() {
			return true
		}
	}
	return false
}

func (d *dayRun) busyFor(length time.Duration) { d.busyUntil = max(d.busyUntil, d.now()+length) }

// act carries out a step that is no order.
func (d *dayRun) act(step day.Step) {
	changes := d.source.tree().changes
	d.busyFor(downFor)
	switch step.Act {
	case day.Merge:
		d.merge(&commit{})
	case day.MergeBad:
		d.merge(&commit{defect: &defect{kind: scenario.CrashOnStart}})
	case day.MergeUnbuildable:
		d.merge(&commit{defect: &defect{kind: scenario.BuildFails}})
	case day.MergeFix:
		d.merge(&commit{fixes: d.source.tree().unfixed})
	case day.MergeDependant:
		d.merge(&commit{needs: []*commit{day.Choose(changes, step.Choice)}})
	case day.Revert:
		if reverted := day.Choose(changes[1:], step.Choice); reverted != nil {
			d.merge(&commit{reverts: []*commit{reverted}})
		}
	case day.MergeIgnored:
		d.merge(&commit{ignored: true})
	case day.ForcePush:
		d.drop(1 + step.Choice)
		d.merge(&commit{})
	case day.Rest:
		d.rest()
	case day.RestartLeader:
		if t := d.Log.Leader(); t != nil && len(d.Log.Electable()) == len(d.Log.Controllers) {
			t.Kill()
			d.after(downFor, t.Start)
		}
	case day.RebootHost:
		if h := day.Choose(d.hosts, step.Choice); h.Running() {
			h.PowerOff()
			h.Programs.PowerOff()
			d.after(downFor, h.boot)
		}
	case day.Backup:
		d.backup = backup{d.Log.Truth.Index(), d.model.Now()}
	case day.Restore:
		d.restore()
	}
}

// merge gives each commit a subject of its own, since after a force push the controllers go by those.
func (d *dayRun) merge(c *commit) {
	c.subject = fmt.Sprint("Change ", len(d.source.commits)+1)
	d.push("an author", c)
}

// drop takes the newest commits off the branch, but never the first.
func (d *dayRun) drop(count int) {
	for range min(count, len(d.source.branch)-1) {
		d.note("a force push drops %s", d.source.head.id)
		d.source.head.droppedAt = d.now()
		d.source.drop(1)
	}
}

// restore waits until the last goal has been given out, since the model takes every entry of the log as confirmed.
func (d *dayRun) restore() {
	if d.waitUntil(time.Minute, func() bool { return d.service().Loss != nil || d.service().Goal.Epoch == d.lastGoal.GetEpoch() }) {
		d.restores++
		d.counts[Restores]++
		d.Log.Restore(d.backup.index)
		d.model.Restored(d.backup.at, d.view())
	}
}

// rest shows the model the whole fleet, if that comes to rest.
func (d *dayRun) rest() {
	atRest := func() bool {
		quiet := restsAfter
		if pending := d.service().PendingSettings(); pending.GetRollOut() && !pending.Frozen || d.service().DueRotations() != nil {
			quiet = restsAfterStall
		}
		return d.service().Running() == nil && d.now() > d.busyUntil+quiet && d.Log.Leader() != nil
	}
	if !d.waitUntil(longestRest, atRest) {
		d.counts[RestsMissed]++
		return
	}
	d.counts[Rests]++
	leader := d.Log.Leader()
	reports := told.Reports{Status: leader.Status(serviceName)}
	for _, c := range d.source.lookUp(d.source.branch) {
		if where, err := leader.Where(c.id); err != nil {
			d.violate("commit-unknown", "%v", err)
		} else if c.reverts == nil {
			reports.Where = append(reports.Where, where)
		}
	}
	var hosts []told.Host
	for _, h := range d.hosts {
		host := told.Host{Name: h.Name, Stage: h.stage()}
		if h.serving().GetHealthy() {
			host.Serves = h.serving().Release
		}
		if !h.isCanary() {
			hosts = append(hosts, host)
		}
	}
	d.note("at rest, waiting for %q", reports.Status.WaitingFor)
	d.model.AtRest(d.view(), reports, hosts)
	d.reportViolations()
}

// evening puts right whatever the day has left. Every host must then get the whole branch, with the newest file and secrets.
func (d *dayRun) evening() {
	if d.failed() {
		return
	}
	d.play(day.Dusk...)
	if d.endDrains(); len(d.service().Pins) > 0 {
		d.play(day.Step{Act: day.UnpinAll})
	}
	if len(d.Log.Truth.FleetFreezes()) > 0 {
		d.play(day.Step{Act: day.ThawFleet})
	}
	if d.hotfixes != nil { // One may be pending, and another on the hosts.
		for i, h := range slices.Clone(d.service().Hotfixes) {
			if h.Displaced != "" { // Status says that hosts have lost it, and that commits wait for it.
				d.play(day.Step{Act: day.EndNamedHotfix, Choice: len(d.service().Hotfixes) - 1 - i})
				d.wait(5 * time.Second)
			}
		}
		d.play(day.Step{Act: day.EndHotfix, Choice: 1}, day.Step{Pause: 5 * time.Second, Act: day.EndHotfix})
	}
	for _, id := range d.source.branch {
		if held := d.heldCommits(); slices.Contains(held, id) {
			d.play(day.Step{Act: day.Free, Choice: len(held) - 1 - slices.Index(held, id)})
			d.wait(5 * time.Second)
		}
	}
	d.play(day.Mending...)
	arrived := func() bool {
		if stages := d.service().Stages; d.service().Running() == nil && len(stages[len(stages)-1].Waiting) > 0 {
			d.play(day.Step{Pause: time.Second, Act: day.ApproveBuild})
		}
		d.approveAsStatusAsks()
		return !slices.ContainsFunc(d.hosts, func(h *host) bool { return h.serving().GetRelease().GetBuild() != d.source.tree().id })
	}
	if !d.waitUntil(30*time.Minute, arrived) && !d.failed() {
		d.violate("commit-never-arrives", "%s is not on every host, and the service waits for %q", d.source.head.id, d.Log.Leader().Status(serviceName).WaitingFor)
	}
	d.play(day.Step{Pause: time.Second, Act: day.Rest})
}

// approveAsStatusAsks gives the approvals that naming the newest build does not: of new settings, and of an earlier build.
func (d *dayRun) approveAsStatusAsks() {
	waitingFor, rollouts := d.Log.Leader().Status(serviceName).WaitingFor, d.service().Rollouts
	named := slices.IndexFunc(rollouts, func(r *api.Rollout) bool {
		return strings.HasSuffix(waitingFor, "gets build "+fleet.Short(r.Release.Build))
	})
	switch {
	case strings.Contains(waitingFor, "gets new settings"):
		d.play(day.Step{Pause: time.Second, Act: day.Approve})
	case strings.Contains(waitingFor, "an approval") && named >= 0:
		choice := len(rollouts) - 1 - named
		d.play(day.Step{Pause: time.Second, Act: day.ApproveBuild, Choice: choice}, day.Step{Act: day.ApproveForLast, Choice: choice})
	}
}

func (d *dayRun) reportViolations() {
	for _, v := range d.model.Violations {
		d.violate(v.Rule, "%s", v.Text)
	}
	d.model.Violations = nil
}
