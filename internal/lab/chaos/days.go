package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/fault"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/lab/told"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/goalcall"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// This file plays an ordinary day on real processes and real git. Package told judges it, from views that are read twice a second and
// around each order. Orders are sent one at a time, so that the model knows in which sequence they took effect.

const (
	dayService = "shop"
	// hurry divides the pauses of a day.
	hurry = 3
	// lookEvery is the pause between views, and downFor is how long a restart or a reboot takes.
	lookEvery, downFor = 500 * time.Millisecond, 3 * time.Second
	// The fleet is at rest when nothing has changed for restsAfter. One that keeps trying something may never be.
	restsAfter, longestRest = 6 * time.Second, 45 * time.Second
	// patience is how long a fleet at rest may take to become right, or the evening's commit to arrive. It is longer than the pause after a stall.
	patience = 7 * time.Minute
)

// A realDay is a day that is being played. One goroutine uses it.
type realDay struct {
	*maintainer
	plan day.Day
	// file is the first that is applied.
	file   *api.Service
	port   uint16
	branch *dayBranch
	team   *day.Team
	model  *told.Model
	goals  *goalcall.Client
	// reader is not recorded, because its answers are too many for the history.
	reader    *client.Client
	operators map[string]*client.Client
	// view is the last that the model was given, and waiting has the commits that were shown as held then.
	view    told.View
	waiting []string
	// outline changes with the view, and busyUntil is when it last did, or a later time until which something is under way.
	outline   string
	busyUntil time.Time
	// agenda has what is to happen later, soonest first.
	agenda []appointment
	// builds is in the order in which they were made or first rolled out.
	builds []string
	// values has the text of each version of a secret, by its id, and confirmed has the keys of confirmed orders.
	values    map[string]string
	confirmed map[string]told.Moment
	backupAt  told.Moment
	counts    map[string]int
	// err is the first broken rule, or what has kept the day from going on.
	err error
}

type appointment struct {
	at time.Time
	do func()
}

// RunDay plays a day until a rule is broken. Its fleet is the scenario's, without that one's services, and has no canaries.
func RunDay(ctx context.Context, c testbed.Config, plan day.Day) (*result.Result, error) {
	c.Scenario.Services, c.Scenario.Steps = nil, nil
	c.Scenario.Fleet.WAN.RTTMs = 2 // A view takes several calls, and is of use only if the service stands still meanwhile.
	bed, err := testbed.Open(ctx, c)
	if err != nil {
		return nil, err
	}
	defer bed.Close()
	d := &realDay{
		maintainer: &maintainer{bed: bed, faults: fault.New(bed), during: ctx, rng: c.Scenario.Rand("day"), folder: bed.Admin.Dir()},
		plan:       plan, port: bed.Network.Port(8080), branch: newDayBranch(bed.Scratch()), goals: goalcall.NewClient(bed.Admin), reader: client.New(bed.Admin),
		operators: map[string]*client.Client{}, values: map[string]string{}, confirmed: map[string]told.Moment{}, counts: map[string]int{},
	}
	defer d.goals.Close()
	if err := d.begin(ctx); err != nil {
		return nil, err
	}
	var author sync.WaitGroup
	defer author.Wait()
	accepting, stop := context.WithCancel(ctx)
	defer stop()
	author.Go(func() { bed.AcceptForcePushes(accepting, dayService) })
	d.play(ctx, slices.Concat(day.Morning, plan.Steps, []day.Step{{Pause: time.Second, Act: day.Rest}})...)
	d.evening(ctx)

	r := &result.Result{
		Scenario: fmt.Sprint("day ", plan.Seed), Mode: "real", Shaped: bed.Network.Shaped(), Hosts: len(c.Scenario.Fleet.Hosts()),
		Notes: []string{fmt.Sprint(d.counts)},
	}
	if d.failed(ctx) {
		r.Violations = []string{d.err.Error()}
	}
	return r, nil
}

func (d *realDay) begin(ctx context.Context) error {
	for _, name := range day.Operators {
		folder, err := d.login(ctx, name)
		if err != nil {
			return err
		}
		id, err := identity.Load(folder)
		if err != nil {
			return err
		}
		d.operators[name] = client.New(id)
	}
	build, run := d.bed.OrdinaryCommands()
	file := &api.Service{
		Name: dayService,
		Source: &api.Source{
			Repository: d.branch.origin, Branch: "main", BuildCommand: build, Output: "out", PollMs: 500, Hold: d.plan.Hold, Paths: []string{"src/**"},
		},
		Run: &api.Run{
			Command: run, Listen: fmt.Sprint(":", d.port), Front: api.Run_FRONT_TCP, DrainMs: 2000, DrainStated: true,
			Health: &api.Health{HttpPath: "/", StartTimeoutMs: 30_000},
		},
		Hosts:  &api.Selector{},
		Policy: &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 1000, DeadlineMs: 90_000, RollbackDeadlineMs: 40_000},
	}
	if os.Geteuid() == 0 {
		file.Run.User = "root" // Another may not be able to reach the lab's binary.
	}
	if d.plan.Data {
		file.Run.Data, file.Run.Replace = "data", api.Run_REPLACE_STOP_FIRST
	}
	if regions := d.bed.Scenario.Fleet.Regions; d.plan.Stages {
		for _, region := range regions {
			hosts := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{region.Name}}}}
			file.Stages = append(file.Stages, &api.RolloutStage{Name: region.Name, Hosts: hosts})
		}
		file.Stages[1].SoakMs, file.Stages[2].Approval = 2000, true
	}
	d.file, d.team, d.model = file, day.NewTeam(file), told.New(d.branch)
	return d.branch.err
}

func (d *realDay) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *realDay) failed(ctx context.Context) bool {
	d.fail(errors.Join(d.branch.err, context.Cause(ctx)))
	return d.err != nil
}

func (d *realDay) play(ctx context.Context, steps ...day.Step) {
	for _, step := range steps {
		if d.waitUntil(ctx, step.Pause/hurry, func() bool { return false }); d.failed(ctx) {
			return
		}
		d.bed.Log.Info(fmt.Sprint("STEP ", step))
		if step.Act.IsOrder() {
			d.give(ctx, step)
		} else {
			d.act(ctx, step)
		}
	}
}

// waitUntil watches the fleet and keeps the agenda. It reports whether done came true within the limit.
func (d *realDay) waitUntil(ctx context.Context, limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); !d.failed(ctx); wait.Sleep(ctx, min(lookEvery, time.Until(end))) {
		for len(d.agenda) > 0 && time.Now().After(d.agenda[0].at) && !d.failed(ctx) {
			next := d.agenda[0]
			d.agenda = d.agenda[1:]
			next.do()
		}
		if d.look(ctx); done() {
			return true
		} else if time.Now().After(end) {
			break
		}
	}
	return false
}

func (d *realDay) after(delay time.Duration, do func()) {
	d.agenda = append(d.agenda, appointment{time.Now().Add(delay), do})
	slices.SortStableFunc(d.agenda, func(a, b appointment) int { return a.at.Compare(b.at) })
}

func (d *realDay) nothingIsDue() bool { return len(d.agenda) == 0 }

// act carries out a step that is no order.
func (d *realDay) act(ctx context.Context, step day.Step) {
	d.busyUntil = time.Now()
	switch step.Act {
	case day.Rest:
		d.rest(ctx)
	case day.RestartLeader:
		d.waitUntil(ctx, time.Minute, d.nothingIsDue) // The last one to be killed may still be down.
		d.fail(d.awaitControllers(ctx))
		leader, err := d.bed.Leader(ctx)
		if d.fail(err); err == nil {
			d.reboot(leader)
		}
	case day.RebootHost:
		d.reboot(day.Choose(d.bed.Nodes(host), step.Choice))
	case day.Backup:
		d.look(ctx)
		d.backupAt = d.model.Now()
		_, err := d.run(ctx, "backup", d.backupFile())
		d.fail(err)
	case day.Restore:
		d.restoreBackup(ctx)
	default:
		d.branch.play(step)
	}
}

func (d *realDay) reboot(n *testbed.Node) {
	d.counts["faults"]++
	restart, err := n.Kill(machine.Everything, nil, nil)
	if d.fail(err); err == nil {
		d.after(downFor, func() { d.fail(restart()) })
	}
}

func (d *realDay) backupFile() string { return d.bed.Scratch(fmt.Sprint("backup-", d.backupAt)) }

func (d *realDay) restoreBackup(ctx context.Context) {
	d.counts["restores"]++
	d.waitUntil(ctx, time.Minute, d.nothingIsDue)
	all := d.bed.Nodes(controller)
	d.fail(d.awaitControllers(ctx))
	d.look(ctx)
	restart, err := d.destroy(all)
	if d.fail(err); d.failed(ctx) {
		return
	}
	d.fail(errors.Join(restart(), d.restoreOnly(ctx, history.Restore, all[0], nil, "--backup", d.backupFile())))
	for key, at := range d.confirmed {
		if at > d.backupAt {
			delete(d.confirmed, key)
		}
	}
	if d.read(ctx) {
		d.model.Restored(d.backupAt, d.view)
	}
}

// rest shows the model the whole fleet, if that comes to rest. What is wrong then must stay so for long to count, since hosts may be slow.
func (d *realDay) rest(ctx context.Context) {
	atRest := func() bool {
		return d.view.Running() == nil && d.nothingIsDue() && time.Since(d.busyUntil) > restsAfter
	}
	if !d.waitUntil(ctx, longestRest, atRest) {
		d.counts["rests that did not come"]++
		return
	}
	d.counts["rests"]++
	var wrong error
	if !d.waitUntil(ctx, patience, func() bool { wrong = d.inspect(ctx); return wrong == nil }) {
		d.fail(wrong)
	}
}

// evening puts right whatever the day has left. Every host must then serve the whole branch, with the newest file and secrets.
func (d *realDay) evening(ctx context.Context) {
	d.play(ctx, day.Dusk...)
	for _, id := range d.branch.commits {
		if i := slices.Index(d.waiting, id); i >= 0 {
			d.play(ctx, day.Step{Act: day.Free, Choice: len(d.waiting) - 1 - i})
		}
	}
	d.play(ctx, day.Mending...)
	arrived := func() bool {
		if len(day.Choose(d.view.Service.GetStages(), 0).GetWaiting()) > 0 && d.view.Running() == nil {
			d.play(ctx, day.Step{Pause: hurry * time.Second, Act: day.ApproveBuild})
		}
		return !slices.ContainsFunc(d.bed.Nodes(host), func(n *testbed.Node) bool {
			return !slices.Equal(d.ask(ctx, n).Files, d.branch.files(d.branch.head()))
		})
	}
	if !d.waitUntil(ctx, patience, arrived) {
		d.fail(fmt.Errorf("commit-never-arrives: %s is not on every host", d.branch.head()))
	}
	d.play(ctx, day.Step{Act: day.Rest})
}
