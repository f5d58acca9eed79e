package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	// gitTime is how long a fetch or a checkout takes.
	gitTime = 50 * ms
	// listEvery is how often a builder asks which bases it should have.
	listEvery = time.Second
	// hashingCores is as many as have been seen to speed up the hashing of one build: 4 GB took 0.5 s on 32 (journal/passes.md).
	hashingCores = 12
)

func hashTime(bytes int64, cores int) time.Duration {
	return swarmsim.Hashing.Of(bytes) / time.Duration(min(cores, hashingCores))
}

// A builder is the world.Repository of one machine that builds.
type builder struct {
	*machine
	// disk takes the writes of the bases, one after another.
	disk  swarmsim.Processors
	bases map[string]*bases
	// life is that of the process to which the bases belong.
	life int
}

func (w *run) addBuilder(m *machine) {
	var services []string
	for _, svc := range w.services {
		if w.HasSource(svc.Service) {
			services = append(services, svc.Name)
		}
	}
	w.world.AddBuilder(m.Process, &builder{machine: m, disk: swarmsim.Processors{Cores: 1}}, services)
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
	svc, done := b.w.service(job.Service), &api.FinishCommitRequest{}
	b.followBases(job)
	c, parent := svc.commits[job.Tip], svc.commits[job.Control]
	finish := func() { b.Order(job.Finish(done), func(state.Result) { job.End() }) }
	output, outage := c.build, job.Lacks(scenario.OfBuilds)
	var control *build
	if parent != nil {
		control = parent.build
	}
	run := func() {
		if job.Control != "" && (outage || control != nil && control.behaviour.Kind == scenario.BuildFails) {
			done.ControlFailure = "exit status 1"
		}
		switch {
		case job.Over:
		case output == nil || parent != nil && control == nil:
			done = &api.FinishCommitRequest{Conflicts: true, ConflictsWith: done.ConflictsWith}
			finish()
		case outage, output.behaviour.Kind == scenario.BuildFails, output.behaviour.Kind == scenario.BuildFlaky && !c.flaked.Swap(true):
			done.Failure = "exit status 1"
			finish()
		case job.PublishControl && done.ControlFailure == "":
			done.Build, done.ControlBuild = output.ID, control.ID
			b.publish(job, control, func() { b.publish(job, output, finish) })
		default:
			done.Build = output.ID
			b.publish(job, output, finish)
		}
	}
	if len(job.Without)+len(job.ControlWithout) == 0 {
		b.After(gitTime+svc.Build.Duration(), run)
		return
	}
	b.w.inDirector(b.Process, func() {
		if parent != nil && len(job.ControlWithout) > 0 {
			control, _ = svc.buildWithout(parent, job.ControlWithout)
		}
		if len(job.Without) > 0 {
			if output, done.BuiltFrom = svc.buildWithout(c, job.Without); output == nil {
				_, done.ConflictsWith = svc.branch.Undo(c.Commit, job.Without)
			}
		}
	}, func() {
		if output == nil || parent != nil && control == nil {
			run() // Git finds a conflict before anything is built.
		} else {
			b.After(svc.Build.Duration(), run)
		}
	})
}

// followBases fetches the service's base and the next one for as long as a job lasts.
func (b *builder) followBases(job *world.Job) {
	if b.bases == nil || b.life != b.Life() {
		b.bases, b.life = map[string]*bases{}, b.Life()
	}
	if b.bases[job.Service] == nil {
		b.bases[job.Service] = &bases{builder: b}
	}
	own := b.bases[job.Service]
	follow := func() bool {
		b.AskForBases(job.Service, func(wanted []string) {
			own.wanted = wanted
			own.fetch(2)
		})
		return !job.Over
	}
	follow()
	b.While(listEvery, follow)
}

// publish hashes a job's output, waits for its base and its turn, registers it, and uploads it.
func (b *builder) publish(job *world.Job, output *build, then func()) {
	output.builtAt = cmp.Or(output.builtAt, b.Now())
	own := b.bases[job.Service]
	store := func(held []*build) {
		b.register(output, held, job, "", func(r state.Result) {
			if r.Err != nil {
				job.End()
			} else if !job.Over {
				b.AskForBase(output.service, output.ID, func(chosen string) {
					var base *build
					if i := slices.IndexFunc(held, func(base *build) bool { return base.ID == chosen }); i >= 0 {
						base = held[i]
					}
					b.upload(output, base, then)
				})
			}
		})
	}
	var awaitBase func()
	awaitBase = func() {
		if own.fetch(1) {
			held := slices.Clone(own.held)
			job.AwaitTurn(func() { store(held) })
		} else if !job.Over {
			b.After(uploadStep, awaitBase)
		}
	}
	// The output has just been written, and is in the page cache.
	b.After(max(b.cores.Run(b.Now(), swarmsim.Hashing.Of(output.size)), hashTime(output.size, b.cores.Cores)), awaitBase)
}
