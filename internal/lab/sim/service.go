package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

// A service is one of the scenario's, with its builds and its branch.
type service struct {
	*scenario.Service
	w *run
	// hosts leaves out the canaries.
	hosts, canaries []*host
	// offGoal is the index of the host that was last found not to be on its goal.
	offGoal int

	first *build
	// latest is the payload of the last build that the scenario plans, and starts has the fresh payloads and the files.
	latest   program.Payload
	starts   map[string]*payload
	payloads int
	branch   branch.Branch
	commits  map[string]*commit
	// flaked has what has failed its first build already, and fates draws how each build goes.
	flaked map[string]bool
	fates  *rand.Rand
	// shown are the rollouts as people have seen them. They belong to the leader's clock.
	shown  []*shown
	orders int
}

// A build is one version of a service. If confined lists any hosts, only those show its behaviour.
type build struct {
	*swarmsim.Build
	*payload
	service   string
	behaviour scenario.Behaviour
	confined  []string
	// gains has, by region, when its hosts came to hold the build.
	gains map[string]*moments
	// builtAt is when a build command first made it, and readyAt is when it was first shown as ready.
	builtAt, readyAt time.Duration
	uploadedBytes    atomic.Int64
}

// moments is a list of times, which may be added to from any clock.
type moments struct {
	lock sync.Mutex
	all  []time.Duration
}

func (m *moments) add(at time.Duration) {
	m.lock.Lock()
	defer m.lock.Unlock()
	m.all = append(m.all, at)
}

func (m *moments) sorted() []time.Duration { return slices.Sorted(slices.Values(m.all)) }

// A shown is a rollout as people have seen it, with the times at which they first could see its start and its ends.
type shown struct {
	*api.Rollout
	at, endedAt, withdrawnAt time.Duration
}

func (w *run) service(name string) *service {
	if i := slices.IndexFunc(w.services, func(s *service) bool { return s.Name == name }); i >= 0 {
		return w.services[i]
	}
	return nil
}

// next makes the service's next build.
func (svc *service) next(content scenario.Content, behaviour scenario.Behaviour, step int) (*build, error) {
	recipe := program.Recipe{Payload: svc.nextPayload(content), Behaviour: behaviour, Hosts: svc.w.Confined(svc.Name, behaviour)}
	return svc.buildOf(recipe, content, step)
}

func (svc *service) nextPayload(content scenario.Content) program.Payload {
	svc.latest = svc.latest.Next(content)
	if content.Kind == scenario.Fresh || content.Kind == scenario.File {
		// A real run's keys are random, and a simulated run must repeat.
		svc.payloads++
		svc.latest.Key = fmt.Sprint(svc.payloads)
	}
	return svc.latest
}

// payloadOf returns the model of a real payload.
func (svc *service) payloadOf(of program.Payload) (*payload, error) {
	if svc.starts[of.Key] == nil {
		size := cmp.Or(of.SizeBytes, svc.SizeBytes())
		if of.Path != "" {
			info, err := os.Stat(of.Path)
			if err != nil {
				return nil, err
			}
			size = info.Size()
			svc.w.note("a file is simulated as that many fresh, random bytes")
		}
		svc.starts[of.Key] = svc.fresh(size)
	}
	p := svc.starts[of.Key]
	for _, e := range of.AllEdits() {
		if p.after[e] == nil {
			p.after[e] = svc.edited(p, e)
		}
		p = p.after[e]
	}
	return p, nil
}

// buildOf returns the build of a recipe, which a step made with some content.
func (svc *service) buildOf(recipe program.Recipe, content scenario.Content, step int) (*build, error) {
	w, behaviour := svc.w, recipe.Behaviour
	p, err := svc.payloadOf(recipe.Payload)
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(fmt.Append(nil, svc.Name, p.number, behaviour))
	id := hex.EncodeToString(sum[:])
	if w.builds[id] != nil {
		return w.builds[id], nil
	}
	b := &build{
		payload: p, service: svc.Name, behaviour: behaviour, confined: recipe.Hosts,
		gains: map[string]*moments{},
	}
	// The first build is on the disks already.
	pieces := w.cut(svc.Name, p.size, isWhole(content) && step > 0)
	b.Build = &swarmsim.Build{ID: id, Pieces: pieces, ChunkBytes: int(max(1, p.size/int64(pieces)))}
	b.DeltaBytes = func(base string, piece int) int { return b.delta(w.builds[base].payload, piece) }
	b.Effort = func(base string) swarmsim.Effort { return b.effort(w.builds[base].payload) }
	for _, r := range w.Fleet.Regions {
		b.gains[r.Name] = &moments{}
	}
	w.builds[id] = b
	w.swarm.Publish(b.Build)
	w.record(history.Event{Program: &history.Program{
		ID: id, Service: svc.Name, Step: step, Build: id, Behaviour: behaviour, Hosts: b.confined,
	}})
	return b, nil
}

// cut says how many pieces a build has.
func (w *run) cut(service string, size int64, whole bool) int {
	all, kind := truePieces(size), "fresh builds"
	pieces := min(all, w.res.Pieces)
	// Small pieces cross a link as several segments, as they do in life. Large ones would take too many events.
	if bytes := int(size / int64(pieces)); bytes > artifact.MaxChunkBytes/4 || w.res.Lag > 0 {
		w.swarm.SegmentBytes = max(w.swarm.SegmentBytes, bytes+segmentSlack)
	}
	if !whole {
		pieces, kind = min(all, w.res.DeltaPieces), "other builds"
	}
	if pieces < all {
		w.note("%s of %s are cut into %d pieces in place of %d", kind, service, pieces, all)
	}
	return pieces
}

// segmentSlack is room in a segment for a piece's header.
const segmentSlack = 64

// definition is the order that defines the service, as in a real run. The first build goes out in one wave, with no bake.
func (svc *service) definition(afterWarmUp bool) *api.Command {
	millis := func(s scenario.Seconds) int64 { return s.Duration().Milliseconds() }
	longestStart := svc.Start
	for _, st := range svc.w.Steps {
		for _, b := range st.Behaviours() {
			longestStart = max(longestStart, b.Start)
		}
	}
	spec := &api.Service{
		Name: svc.Name,
		Run: &api.Run{
			Command: []string{"./server"}, DrainMs: millis(min(max(svc.RollbackDeadline/10, 1), 30)),
			Health: &api.Health{StartTimeoutMs: millis(min(max(svc.Deadline/9, 10), 60) + longestStart)},
		},
		Hosts:  program.Selector(&svc.w.Fleet, svc.Service),
		Policy: &api.Policy{WavesPercent: []float64{100}, DeadlineMs: millis(svc.Deadline), RollbackDeadlineMs: millis(svc.RollbackDeadline)},
	}
	if afterWarmUp {
		spec.Policy = program.Policy(svc.Service)
	}
	if svc.w.HasSource(svc.Service) {
		spec.Source = &api.Source{Repository: "repository", BuildCommand: "make", Output: "server"}
		program.SetOnCulprit(spec.Source, svc.Service)
	}
	return &api.Command{Service: svc.Name, Kind: &api.Command_ApplyService{ApplyService: spec}}
}

func (svc *service) key() string {
	svc.orders++
	return fmt.Sprint(svc.Name, "-", svc.orders)
}

// ship does as `fleetwave ship`: it reads the build, registers it, and then starts the rollout and the upload at once.
func (svc *service) ship(b *build, shipper scenario.Shipper, then func(rollout string, refusal error)) {
	p, start := svc.w.operator, &api.StartRolloutRequest{Service: svc.Name, Build: b.ID}
	registerKey, startKey := svc.key(), svc.key()
	reading := svc.w.shippersRead(b, shipper)
	if shipper.Dies > 0 {
		p.After(shipper.Dies.Duration(), func() { then("", errors.New("the shipper was killed while it read the program")) })
		return
	}
	p.After(reading, func() {
		p.register(b, nil, nil, registerKey, func(r state.Result) {
			if r.Err != nil {
				then("", r.Err)
				return
			}
			p.upload(b, nil, func() {})
			p.Order(&api.Command{Key: startKey, Service: svc.Name, Kind: &api.Command_StartRollout{StartRollout: start}},
				func(r state.Result) { then(r.Rollout, r.Err) })
		})
	})
}

func (w *run) shippersRead(b *build, shipper scenario.Shipper) time.Duration {
	return max(hashTime(b.size, w.Fleet.Cores.Builder), readTime(b.size, w.Fleet.DiskMBPerS), shipper.Read.Duration())
}

// show notes what people can now see of the service.
func (svc *service) show(site *site, now time.Duration, record *state.Service) {
	for _, known := range record.Builds {
		if b := svc.w.builds[known.Id]; known.Ready != nil && b.readyAt == 0 {
			b.readyAt = now
		}
	}
	recordsCulprits := svc.Canary.Groups > 0 || svc.OnCulprit == scenario.OnCulpritRevert
	for _, known := range record.Commits {
		if recordsCulprits && known.CulpritBecause != "" && !svc.commits[known.Id].named {
			shown, _ := protojson.Marshal(known)
			svc.commits[known.Id].named = true
			site.events = append(site.events, history.Event{At: now, Commit: &history.Commit{Invoked: now, Service: svc.Name, Shown: shown}})
		}
	}
	for _, r := range record.Rollouts {
		s := svc.rollout(r.Id)
		if s == nil {
			s = &shown{at: now}
			svc.shown = append(svc.shown, s)
		}
		if s.Rollout = r; s.endedAt == 0 && r.Ending != nil {
			s.endedAt = now
		}
		if s.withdrawnAt == 0 && r.Withdrawal.GetCommitted() != nil {
			s.withdrawnAt = now
		}
	}
}

func (svc *service) rollout(id string) *shown {
	for _, s := range slices.Backward(svc.shown) {
		if s.Id == id {
			return s
		}
	}
	return nil
}

// outcome is empty until the rollout has been seen to end.
func (s *shown) outcome() string {
	switch {
	case s == nil || s.endedAt == 0:
		return ""
	case s.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		return scenario.Succeeded
	}
	return scenario.RolledBack
}

// undoneAt is when a rollback was seen, during the rollout or after it, or else zero.
func (s *shown) undoneAt() time.Duration {
	switch {
	case s == nil:
		return 0
	case s.outcome() == scenario.RolledBack:
		return s.endedAt
	}
	return s.withdrawnAt
}

func (svc *service) machines() (all []*swarmsim.Machine) {
	for _, h := range slices.Concat(svc.hosts, svc.canaries) {
		all = append(all, h.bytes)
	}
	return all
}

// count says of how many of the service's hosts something is true.
func (svc *service) count(is func(*host) bool) (n int) {
	for _, h := range svc.hosts {
		if is(h) {
			n++
		}
	}
	return n
}

func (svc *service) serves(h *host, build string) bool {
	return h.Serving(svc.Name).GetRelease().GetBuild() == build
}
