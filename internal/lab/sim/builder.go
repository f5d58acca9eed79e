package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/state"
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
	// attempts are in the order in which they asked for a slot. The first ones have one.
	attempts []*attempt
	// life is that of the process to which the bases and the attempts belong.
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

// forgetLastLife drops what an earlier process on this machine had.
func (b *builder) forgetLastLife() {
	if b.bases == nil || b.life != b.Life() {
		b.bases, b.attempts, b.life = map[string]*bases{}, nil, b.Life()
	}
}

// followBases fetches the service's base and the next one for as long as a job lasts.
func (b *builder) followBases(job *world.Job) {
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
