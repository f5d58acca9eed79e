package explore

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// `explore --with data` plays a fleet of its own: one program that reads a sharded index, a model and flags. People ship all of them at once,
// and some of each are bad. datacheck.go has what must hold.

const (
	leafService = "leaf"
	// A bad build that gets ready fails within longestDefect, and every bake is longer.
	longestDefect, dataBake = 3 * time.Second, 6 * time.Second
	dataDeadline            = 3 * time.Minute
)

// A dataRun borrows a run's clock, servers and chance, and is its world's Model and Observer in that run's place.
type dataRun struct {
	*run
	specs     []*api.Service // data services first
	dataHosts []*dataHost
	// behaviours is by build. Those that are absent are sound.
	behaviours map[string]scenario.Behaviour
	made       int
	// badShare is the chance that a build of a storm is bad, and patience how long sound builds of everything may take together.
	badShare float64
	patience time.Duration
	// triedBuilds is by tryout.
	triedBuilds map[string]string
	// upsetsHosts says that the run has what datareaders.go adds.
	upsetsHosts bool
	dataChecks
}

func newDataRun(seed uint64, mix Mix, trace io.Writer) *dataRun {
	w := &dataRun{run: newRun(seed, stormPace, trace), behaviours: map[string]scenario.Behaviour{}, dataChecks: newDataChecks()}
	w.has, w.Model, w.Observer = Mix{Data: true, Shards: mix[Shards], Tryouts: mix[Tryouts]}, w, w
	w.pace.launch, w.badShare, w.patience = []time.Duration{100 * ms, time.Second}, 0.3, dataDeadline
	if w.has[Shards] && seed%4 == 0 { // Any failure excuses some stops.
		w.badShare = 0
	}
	return w
}

func runWithData(seed uint64, mix Mix, trace io.Writer) Report {
	w := newDataRun(seed, mix, trace)
	w.upsetsHosts = w.has[Shards] && seed%8 >= 4
	w.startDataFleet(seed%3 == 0)
	w.convergeOnNewBuilds()

	w.storming, w.hasFaults = true, seed%2 == 1
	w.note("the storm begins, with faults: %t", w.hasFaults)
	w.keepShipping()
	w.passFor(stormLength, func() bool { return false })
	w.storming = false
	w.note("the storm is over")
	w.passFor(maxFaultLength, func() bool { return w.activeFaults == 0 })
	w.convergeOnNewBuilds()
	return w.report(seed)
}

func (w *dataRun) startDataFleet(keepsReplicas bool) {
	policy := func() *api.Policy {
		return &api.Policy{WavesPercent: pick(w.run, [][]float64{{100}, {30, 100}}), BakeMs: dataBake.Milliseconds(), DeadlineMs: dataDeadline.Milliseconds()}
	}
	data := func(name string) *api.Service {
		return &api.Service{Name: name, Run: &api.Run{Readers: []string{leafService}}, Policy: policy()}
	}
	read := func(by string) *api.Read {
		if w.chance(0.5) {
			return &api.Read{By: by}
		}
		return &api.Read{By: by, Reload: api.Read_RELOAD_SIGNAL, Signal: "SIGHUP", ConfirmCommand: []string{"./versions"}}
	}
	leaf := &api.Service{Name: leafService, Policy: policy(), Run: &api.Run{
		Command: []string{"./server"}, Health: &api.Health{StartTimeoutMs: 5000}, Home: api.Run_HOME_READ_ONLY,
		Reads: map[string]*api.Read{"index": read("shard"), "model": read(""), "flags": read("")},
	}}
	if w.chance(0.4) {
		leaf.Run.Replace = api.Run_REPLACE_STOP_FIRST
	}
	if w.chance(0.4) {
		leaf.Policy.MaxUnavailable = &api.Amount{Hosts: 2}
	}
	if keepsReplicas {
		leaf.Policy.MinHealthy = map[string]uint32{"shard": 1}
	}
	w.specs = []*api.Service{fleet.FamilyMember(data("index"), "shard", "0"), fleet.FamilyMember(data("index"), "shard", "1"), data("model"), data("flags"), leaf}
	var spare []*api.Node
	if w.has[Shards] {
		spare = w.prepareDataShards(leaf)
	}
	if w.upsetsHosts {
		w.addNeighbour(leaf)
	}
	if w.has[Tryouts] {
		w.prepareDataTryouts(leaf)
	}
	w.note("the program is %v, with %v", leaf.Run, leaf.Policy)

	w.startFleet(fleetSize{controllers: 3, relays: 2}, func() error {
		var hosts []*api.Node
		replicas := 2 + w.Random.IntN(3)
		if w.has[Shards] {
			replicas = max(replicas, replicasPerShard)
		}
		for i := range 2 * replicas {
			hosts = append(hosts, &api.Node{
				Name: fmt.Sprint("host-", i+1), Role: api.Role_ROLE_HOST, Region: fmt.Sprint("region-", i%regions), Rack: "rack",
				Labels: map[string]string{"shard": fmt.Sprint(i % 2)},
			})
		}
		err := w.Enrol(slices.Concat(hosts, spare))
		for _, spec := range w.specs {
			if err == nil {
				err = w.Log.Insert(&api.Command{Service: spec.Name, Kind: &api.Command_ApplyService{ApplyService: spec}})
			}
		}
		for i := range len(hosts) + len(spare) {
			h := &dataHost{w: w, memories: map[string]*api.HostMemory{}, builds: map[string]bool{}}
			if i < len(hosts) {
				w.dataHosts = append(w.dataHosts, h)
			}
			h.Host = w.AddHost(w.newProcess(w.Log.Truth.Host(uint32(i+1))), h)
		}
		return err
	})
}

func (w *dataRun) Behaviour(_ *world.Host, r *api.Release) scenario.Behaviour {
	if b, isBad := w.behaviours[r.Build]; isBad {
		return b
	}
	return scenario.Behaviour{Kind: scenario.Healthy}
}

func (w *dataRun) truth(name string) *state.Service {
	svc, _ := w.Log.Truth.Service(name)
	return svc
}

// passFor reports whether done came true within the limit.
func (w *dataRun) passFor(limit time.Duration, done func() bool) bool {
	for end := w.now() + limit; w.now() < end && !w.failed(); {
		w.Clock.RunUntil(time.Second, w.failed)
		if w.checkDataInUse(); done() {
			return true
		}
	}
	return false
}

// keepShipping has each service get a build soon after its last rollout has ended, and now and then one that overtakes or undoes that.
func (w *dataRun) keepShipping() {
	gap := pick(w.run, []time.Duration{2 * time.Second, 8 * time.Second})
	rollbacks := 0.05
	if w.has[Shards] {
		rollbacks = 0.15
	}
	var next func()
	next = func() {
		if !w.storming {
			return
		}
		w.after(w.between(0, 2*gap), next)
		switch svc := w.truth(pick(w.run, w.specs).Name); {
		case w.hasFaults && w.chance(0.25):
			w.breakSomething()
		case w.upsetsHosts && w.chance(0.1):
			w.upsetHosts()
		case w.has[Tryouts] && w.chance(0.2):
			w.orderDataTryout()
		case w.chance(rollbacks) && len(svc.Good()) > 1:
			w.note("an operator rolls back %s", svc.Name())
			rollout := svc.Stable().Rollout
			if svc.Running() != nil {
				rollout = svc.Running().Id
			}
			w.orderFor(svc.Name(), &api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: rollout}}})
		case svc.Running() == nil || w.chance(0.05):
			w.shipTo(svc.Name(), w.chance(w.badShare))
		}
	}
	next()
}

func (w *dataRun) makeBuild(bad bool) (build string) {
	w.made++
	build = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, w.made)))
	if bad {
		kinds := []scenario.Behaviour{{Kind: scenario.CrashOnStart}, {Kind: scenario.NeverReady}, {Kind: scenario.CrashAfter}, {Kind: scenario.UnhealthyAfter}}
		b := pick(w.run, kinds)
		b.S = scenario.Seconds(w.between(0, longestDefect).Seconds())
		w.behaviours[build] = b
	}
	return build
}

func (w *dataRun) upload(service, build string) {
	w.sendFor(service, &api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: build}}})
	w.after(300*ms, func() { pick(w.run, w.stores).add(build) })
}

func (w *dataRun) shipTo(service string, bad bool) (build string) {
	build = w.makeBuild(bad)
	w.note("somebody ships build %s to %s: %v", fleet.Short(build), service, w.Behaviour(nil, &api.Release{Build: build}))
	w.upload(service, build)
	if w.truth(service).FrozenBecause != "" {
		thaw := &api.Command{Service: service, Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ReplaceHotfix: true}}}
		if w.Log.Truth.Aim(thaw, w.Log.Truth.FleetTime()) == nil {
			w.orderFor(service, thaw)
		}
	}
	w.after(600*ms, func() {
		w.orderFor(service, &api.Command{Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Build: build}}})
	})
	return build
}

func (w *dataRun) orderFor(service string, cmd *api.Command) {
	w.people.orders++
	cmd.By, cmd.Key = "operator", fmt.Sprint("key-", w.people.orders)
	w.sendFor(service, cmd)
}

func (w *dataRun) sendFor(service string, cmd *api.Command) {
	cmd.Service = service
	for _, c := range w.Log.Controllers {
		if c.Term != nil {
			c.Term.Order(cmd, func(leaderdriver.Outcome) {})
		}
	}
}

// breakSomething strikes a server or a host for a while.
func (w *dataRun) breakSomething() {
	h := pick(w.run, w.dataHosts)
	what, undo := pick(w.run, []fault{
		killController, killRelay,
		func(*run) (string, func()) { return kill(h.Process, h.Kill, func() { h.Programs.After(0, h.Start) }) },
		func(*run) (string, func()) {
			return kill(h.Programs, func() { h.PowerOff(); h.Programs.PowerOff(); w.lossAt = append(w.lossAt, w.now()) }, func() { h.Programs.Start(); h.Start() })
		},
		func(*run) (string, func()) {
			h.Mute, h.Deaf = true, true
			return "cut off " + h.Name, func() { h.Mute, h.Deaf = false, false }
		},
		func(*run) (string, func()) {
			if !h.Programs.Running() {
				return "", nil
			}
			h.CrashServing(leafService)
			w.lossAt = append(w.lossAt, w.now())
			return "crash the program on " + h.Name, func() {}
		},
		func(*run) (string, func()) {
			if !h.Running() {
				return "", nil
			}
			freeze := func(frozen bool) { h.Freeze(frozen); h.Programs.Freeze(frozen) }
			freeze(true)
			return "freeze " + h.Name, func() { freeze(false) }
		},
	})(w.run)
	if undo == nil {
		return
	}
	w.counts[Faults]++
	w.activeFaults++
	w.note("fault: %s", what)
	w.after(w.between(100*ms, pick(w.run, []time.Duration{3 * time.Second, 40 * time.Second})), func() {
		w.note("undone: %s", what)
		if undo(); strings.Contains(what, h.Name) {
			h.troubledAt = w.now()
		}
		w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
	})
}

// convergeOnNewBuilds waits for what is running, ships a sound build of everything at once, and demands that all hosts end up on those.
func (w *dataRun) convergeOnNewBuilds() {
	w.passFor(w.patience, func() bool {
		isBusy := func(s *api.Service) bool { return w.truth(s.Name).Running() != nil || len(w.truth(s.Name).Pins) > 0 }
		return w.Log.Leader() != nil && !slices.ContainsFunc(w.specs, isBusy)
	})
	w.passFor(30*time.Second, func() bool { return false })
	wanted := map[string]string{}
	for _, spec := range w.specs {
		wanted[spec.Name] = w.shipTo(spec.Name, false)
	}
	lacking := func() string {
		for _, spec := range w.specs {
			if w.truth(spec.Name).Stable().GetBuild() != wanted[spec.Name] {
				return "the new build of " + spec.Name + " has not succeeded"
			}
		}
		for _, h := range w.dataHosts {
			p := h.Serving(leafService)
			isOld := func(v *api.DataVersion) bool { return v.Release.Build != wanted[v.Service] || v.Loading }
			if !p.GetHealthy() || p.Release.Build != wanted[leafService] || slices.ContainsFunc(p.Data, isOld) {
				return h.Name + " is not healthy on the new builds"
			}
		}
		return ""
	}
	if !w.passFor(w.patience, func() bool { return lacking() == "" }) && !w.failed() {
		w.violate("P9", "%v after sound builds were shipped, %s", w.patience, lacking())
	}
}

// A dataHost is a world.Host, and its world.Disk.
type dataHost struct {
	*world.Host
	dataReplica
	w        *dataRun
	memories map[string]*api.HostMemory
	builds   map[string]bool
	// These belong to the present agent.
	wanted   map[string][]*api.Stage
	fetching map[string]bool
}

func (h *dataHost) Load() (memories []*api.HostMemory) {
	h.wanted, h.fetching = map[string][]*api.Stage{}, map[string]bool{}
	for _, service := range slices.Sorted(maps.Keys(h.memories)) {
		memories = append(memories, h.memories[service])
	}
	return memories
}

func (h *dataHost) Want(service string, stages []*api.Stage) {
	h.wanted[service] = stages
	for _, stage := range stages {
		if build := stage.Build; !h.builds[build] && !h.fetching[build] {
			h.fetching[build] = true
			h.After(h.w.between(h.w.pace.leastFetch, h.w.pace.mostFetch), func() {
				delete(h.fetching, build)
				if slices.ContainsFunc(h.w.stores, func(s *store) bool { return s.holds(build) && s.Talks(h.Process) }) {
					h.builds[build] = true
					h.BuildsChanged()
				}
				h.Want(service, h.wanted[service])
			})
		}
	}
}

func (h *dataHost) Keep(builds []string) {
	maps.DeleteFunc(h.builds, func(build string, _ bool) bool { return !slices.Contains(builds, build) })
}

func (h *dataHost) Verify(build string) error {
	if !h.builds[build] {
		return fmt.Errorf("build %s is not here", fleet.Short(build))
	}
	return nil
}

func (h *dataHost) Holding(build string) reconcile.Holding {
	return reconcile.Holding{Whole: h.builds[build]}
}

func (h *dataHost) Save(service string, memory *api.HostMemory) { h.memories[service] = memory }
func (h *dataHost) VerifyTime(string) time.Duration             { return h.w.between(5*ms, 300*ms) }
func (h *dataHost) Drop(service string)                         { h.Want(service, nil) }
func (h *dataHost) Flow(string) *api.Flow                       { return nil }
func (h *dataHost) SetLimits(*api.Limits)                       {}
func (h *dataHost) SetHosts(string, *api.Selector)              {}
func (h *dataHost) SetNeighbourhood(*api.Neighbourhood)         {}
