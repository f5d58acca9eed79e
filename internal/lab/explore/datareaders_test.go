package explore

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// playWithTwoReaders gives a story a calm fleet of two shards with four replicas each. One of those may switch at a time, and one must stay.
// The program loads one kind of data in place, and is restarted for the others.
func playWithTwoReaders(t *testing.T, loadedInPlace string, story func(w *dataRun)) {
	t.Parallel()
	fits := func(w *dataRun) bool {
		leaf := w.truth(leafService).Spec
		for name, read := range leaf.Run.Reads {
			if fleet.ChangesInPlace(read) != (name == loadedInPlace) {
				return false
			}
		}
		return len(w.dataHosts) == 8 && leaf.Policy.MaxUnavailable == nil &&
			leaf.Policy.MaxUnavailablePer[shardLabel].Hosts == 1 && leaf.Policy.MinHealthy == nil
	}
	var w *dataRun
	for seed := uint64(0); w == nil || !fits(w); seed++ {
		w = newDataRun(seed, Mix{Shards: true}, nil)
		w.upsetsHosts = true
		w.startDataFleet(false)
	}
	w.setRollbackDeadline(fleet.MaxRollbackDeadline)
	w.convergeOnNewBuilds()
	w.convergeOnNewBuilds()
	w.pace.launch = []time.Duration{4 * time.Second}
	story(w)
	for _, violation := range w.violations {
		t.Error(violation)
	}
}

func (w *dataRun) demand(within time.Duration, what string, done func() bool) {
	if !w.passFor(within, done) && !w.failed() {
		w.violate("P9", "%v have passed without %s", within, what)
	}
}

func (w *dataRun) changeFile(service string, change func(*api.Service)) {
	spec := proto.CloneOf(w.truth(service).Spec)
	change(spec)
	w.orderFor(service, &api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	w.passFor(time.Second, func() bool { return false })
}

func (w *dataRun) everyHost(holds func(*dataHost) bool) func() bool {
	return func() bool { return !slices.ContainsFunc(w.dataHosts, func(h *dataHost) bool { return !holds(h) }) }
}

func servesWith(build string) func(*dataHost) bool {
	return func(h *dataHost) bool {
		p := h.Serving(leafService)
		return p.GetHealthy() && (p.Release.Build == build || slices.Contains(fleet.DataBuilds(p), build))
	}
}

func (w *dataRun) drainShard(shard string) {
	hosts := &api.Selector{Labels: map[string]*api.Values{shardLabel: {AnyOf: []string{shard}}}}
	change := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Hosts: hosts, Reason: "repairs", AllowStop: true}
	w.orderFor("", &api.Command{Kind: &api.Command_ChangeNode{ChangeNode: change}})
}

func TestAnotherReadersCrashRestartsReplicasInTurn(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.changeFile("model", func(s *api.Service) {
			s.Policy.WavesPercent, s.Policy.BakeMs = []float64{100}, time.Minute.Milliseconds()
		})
		build := w.shipTo("model", false)
		w.demand(w.patience, "the new model on every host", w.everyHost(servesWith(build)))
		w.crashNeighbours()
		w.passFor(10*time.Second, func() bool { return false })
		w.demand(2*w.patience, "an end, with every host on the stable model", func() bool {
			return w.truth("model").Running() == nil && w.everyHost(servesWith(w.truth("model").Stable().Build))()
		})
	})
}

func TestMovedHostsCountForTheirNewShardOnlyWithItsIndex(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.pace.leastFetch, w.pace.mostFetch = time.Minute, time.Minute
		w.move(w.dataHosts[0], "1")
		w.move(w.dataHosts[2], "1")
		w.passFor(20*time.Second, func() bool { return false })
		w.drainShard("1")
		w.demand(w.patience, "every moved host settled", func() bool { return w.truth(leafService).MovedHosts == nil })
	})
}

func TestHostsThatAreMovedTogetherRestartInTurn(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.pace.leastFetch, w.pace.mostFetch = 20*time.Second, 20*time.Second
		w.move(w.dataHosts[0], "1")
		w.move(w.dataHosts[2], "1")
		w.passFor(time.Second, func() bool { return false })
		w.demand(w.patience, "both hosts in their new shard", func() bool {
			return w.truth(leafService).MovedHosts == nil && w.everyHost(func(h *dataHost) bool { return h.servesItsShard(h.Serving(leafService)) })()
		})
	})
}

func TestCodeAndDataThatShipTogetherStopOneReplicaAtATime(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.changeFile(leafService, func(s *api.Service) { s.Policy.WavesPercent, s.Policy.BakeMs = []float64{100}, 1 })
		for _, lead := range []time.Duration{2 * time.Second, 5 * time.Second, 8 * time.Second} {
			code := w.shipTo(leafService, false)
			w.passFor(lead, func() bool { return false })
			index := w.shipTo("index-0", false)
			w.demand(w.patience, "both successes", func() bool {
				return w.truth(leafService).Stable().Build == code && w.truth("index-0").Stable().Build == index
			})
		}
	})
}

func TestDataThatStandsAsideGivesItsTurnBack(t *testing.T) {
	playWithTwoReaders(t, "index", func(w *dataRun) {
		w.changeFile("index-0", func(s *api.Service) { s.Policy.WavesPercent = []float64{100} })
		w.changeFile(leafService, func(s *api.Service) { s.Policy.WavesPercent, s.Policy.BakeMs = []float64{75, 100}, 30_000 })
		code := w.shipTo(leafService, false)
		w.demand(w.patience, "the first wave's bake", func() bool {
			waves := w.truth(leafService).Running().GetWaves()
			return len(waves) > 0 && waves[0].Reached != nil
		})
		w.behaviours[w.shipTo("index-0", false)] = scenario.Behaviour{Kind: scenario.NeverReady}
		w.demand(100*time.Second, "the success of the code", func() bool { return w.truth(leafService).Stable().Build == code })
	})
}

func TestALastReplicaThatWaitsToDrainKeepsItsData(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.changeFile(leafService, func(s *api.Service) { s.Run.Replace = api.Run_REPLACE_START_FIRST })
		w.convergeOnNewBuilds()
		w.convergeOnNewBuilds()
		w.drainShard("0")
		leaf := w.truth(leafService)
		w.demand(w.patience, "three drained replicas", func() bool { return fleet.Count(leaf.Drained()) == 3 })
		w.passFor(unseenLoss, func() bool { return false })
		last := w.dataHosts[slices.IndexFunc(w.dataHosts, func(h *dataHost) bool { return h.Labels[shardLabel] == "0" && !leaf.Drained().Contains(h.Number) })]
		for range 2 {
			last.CrashServing(leafService)
			w.passFor(20*time.Second, func() bool { return false })
			if !last.Serving(leafService).GetHealthy() || w.truth("flags").Drained().Contains(last.Number) {
				w.violate("P3", "after a crash, the last replica has lost its program or its data")
			}
		}
	})
}

func TestDataDrainsUnderItsReadersPresentBounds(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.changeFile(leafService, func(s *api.Service) { s.Policy.MinHealthy = map[string]uint32{shardLabel: 0} })
		if bounds := w.truth("model").Bounds(); fleet.KeepsReplicas(bounds) {
			w.violate("P9", "the data still has the bounds %v", bounds)
		}
		w.drainShard("0")
		w.demand(w.patience, "the drain of the index", func() bool { return fleet.Count(w.truth("index-0").Drained()) == 4 })
	})
}

func TestReplicasLeaveTheirFallbackInTurn(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		stable, fallback := w.truth(leafService).Good()[0].Build, w.truth(leafService).Good()[1].Build
		w.behaviours[stable] = scenario.Behaviour{Kind: scenario.CrashOnStart}
		for _, h := range w.dataHosts {
			h.CrashServing(leafService)
		}
		w.demand(50*time.Second, "every host on its fallback", w.everyHost(servesWith(fallback)))
		delete(w.behaviours, stable)
		w.demand(w.patience, "every host back on the stable build", w.everyHost(servesWith(stable)))
	})
}

func TestReplicasThatStartedAnOlderBuildWhileCutOffLeaveItInTurn(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.changeFile(leafService, func(s *api.Service) { s.Policy.WavesPercent, s.Policy.BakeMs = []float64{100}, 120_000 })
		old, code := w.truth(leafService).Stable().Build, w.shipTo(leafService, false)
		w.demand(w.patience, "the new code on every host", w.everyHost(servesWith(code)))
		cutOff := []*dataHost{w.dataHosts[0], w.dataHosts[2]}
		for _, h := range cutOff {
			h.Mute, h.Deaf = true, true
			h.CrashServing(leafService)
		}
		w.demand(time.Minute, "the older build", func() bool { return servesWith(old)(cutOff[0]) && servesWith(old)(cutOff[1]) })
		for _, h := range cutOff {
			h.Mute, h.Deaf = false, false
		}
		w.demand(time.Minute, "the new code again", w.everyHost(servesWith(code)))
	})
}

func TestADrainDuringARollbackLeavesASwitchingReaderItsData(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		w.changeFile(leafService, func(s *api.Service) { s.Policy.MinHealthy = map[string]uint32{shardLabel: 0} })
		w.convergeOnNewBuilds()
		w.rollBack(leafService)
		w.drainShard("0")
		w.demand(w.patience, "the end of both", func() bool {
			return w.truth(leafService).Turns == nil && fleet.Count(w.truth(leafService).Drained()) == 4 && fleet.Count(w.truth("flags").Drained()) == 4
		})
	})
}

// In the first a host was hurried for a rollback that it had finished, and in the second it got its data's turn while its program was down.
func TestStormsThatOnceStoppedTwoReplicas(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{20249, 20349} {
		for _, violation := range Run(seed, Mix{Data: true, Shards: true}, nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with data,shards --seed %d`", violation, seed)
		}
	}
}
