package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// gitTime is how long a fetch or a checkout takes.
const gitTime = 50 * ms

// A builder is the world.Repository of one machine that builds.
type builder struct {
	*machine
	// diskFreeAt is when the jobs so far will have read their output. They share one disk, and take turns.
	diskFreeAt time.Duration
	// outputs has each service's latest two builds, newest first, against which the next can be sent as a delta.
	outputs map[string][]*build
}

func (w *run) addBuilder(m *machine) {
	var services []string
	for _, svc := range w.services {
		if w.HasSource(svc.Service) {
			services = append(services, svc.Name)
		}
	}
	w.world.AddBuilder(m.Process, &builder{machine: m, outputs: map[string][]*build{}}, services)
}

func (b *builder) Branch(service string) (merged []string) {
	for _, c := range b.w.service(service).branch.Commits[1:] {
		if c.Began > b.Now()-gitTime {
			break
		}
		merged = append(merged, c.Commit)
	}
	return merged
}

func (b *builder) Reverts(service, commit string) []string {
	return b.w.service(service).commits[commit].reverts
}

func (b *builder) PushRevert(by *world.Process, service, culprit, tip string, then func()) {
	svc := b.w.service(service)
	push := func() {
		if svc.branch.Head().Commit == tip {
			svc.revert(culprit)
		}
	}
	b.w.inDirector(by, push, func() { by.After(gitTime, then) })
}

func (b *builder) Build(job *world.Job) {
	svc, began := b.w.service(job.Service), b.Now()
	c := svc.commits[job.Commit]
	finish := func(done *api.FinishCommitRequest) {
		done.Service, done.Commit, done.TookMs = svc.Name, job.Commit, (b.Now() - began).Milliseconds()
		cmd := &api.Command{Service: svc.Name, Kind: &api.Command_FinishCommit{FinishCommit: done}}
		b.Order(cmd, func(state.Result) { job.End() })
	}
	output, outage := c.build, job.Fails()
	run := func() {
		switch {
		case job.Over:
		case output == nil:
			finish(&api.FinishCommitRequest{Conflicts: true, Attempt: job.Attempt})
		case outage, output.behaviour.Kind == scenario.BuildFails, output.behaviour.Kind == scenario.BuildFlaky && !c.flaked.Swap(true):
			finish(&api.FinishCommitRequest{Failure: "exit status 1", Attempt: job.Attempt})
		default:
			b.publish(job, output, func() { finish(&api.FinishCommitRequest{Build: output.ID, Attempt: job.Attempt}) })
		}
	}
	if len(job.Without) == 0 {
		b.After(gitTime+svc.Build.Duration(), run)
		return
	}
	b.w.inDirector(b.Process, func() { output = svc.buildWithout(c, job.Without) }, func() { b.After(svc.Build.Duration(), run) })
}

// publish reads a job's output, registers it, and uploads it.
func (b *builder) publish(job *world.Job, output *build, then func()) {
	output.builtAt = cmp.Or(output.builtAt, b.Now())
	b.diskFreeAt = max(b.diskFreeAt, b.Now()) + readTime(output.size, b.w.Fleet.DiskMBPerS)
	store := func() {
		bases := b.outputs[output.service]
		b.outputs[output.service] = append([]*build{output}, bases[:min(len(bases), 1)]...)
		b.register(output, bases, job.Commit, "", func(r state.Result) {
			if r.Err != nil {
				job.End()
			} else if !job.Over {
				b.AskForBase(output.service, output.ID, func(chosen string) {
					b.upload(output, slices.DeleteFunc(slices.Clone(bases), func(base *build) bool { return base.ID != chosen }), then)
				})
			}
		})
	}
	b.After(b.diskFreeAt-b.Now(), func() { job.AwaitTurn(store) })
}
