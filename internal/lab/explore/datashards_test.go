package explore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// playOnShardsWithData gives a story a calm fleet in which everything has succeeded twice, and whose programs are slow to start.
func playOnShardsWithData(t *testing.T, seeds []uint64, story func(w *dataRun)) {
	t.Parallel()
	total := Counts{}
	for _, seed := range seeds {
		w := newDataRun(seed, Mix{Shards: true, Tryouts: true}, nil)
		w.badShare = 0
		w.startDataFleet(true)
		w.convergeOnNewBuilds()
		w.convergeOnNewBuilds()
		w.pace.launch = []time.Duration{4 * time.Second}
		clear(w.counts)
		story(w)
		w.passFor(backWithin, func() bool { return false })
		for _, violation := range w.violations {
			t.Errorf("seed %d: %s", seed, violation)
		}
		total.Add(w.counts)
	}
	if total[DataReloads]+total[ReplicasStopped] == 0 {
		t.Errorf("the story had only %v", total)
	}
}

func (w *dataRun) setRollbackDeadline(d time.Duration) {
	for _, spec := range w.specs {
		spec = proto.CloneOf(spec)
		spec.Policy.RollbackDeadlineMs = d.Milliseconds()
		w.orderFor(spec.Name, &api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	}
}

func (w *dataRun) rollBack(services ...string) {
	for _, service := range services {
		w.orderFor(service, &api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: w.truth(service).Stable().Rollout}}})
	}
}

// In seed 0 the data has a host more than the program, and in seed 1 the program's file leaves min_healthy to its default.
func TestAHurriedRollbackOfDataKeepsAReplicaOfEachShard(t *testing.T) {
	const rollbackDeadline = 2 * time.Minute
	playOnShardsWithData(t, []uint64{0, 1}, func(w *dataRun) {
		w.setRollbackDeadline(rollbackDeadline)
		for _, h := range w.dataHosts[2:] { // One of each shard is left.
			h.PowerOff()
			h.Programs.PowerOff()
		}
		w.activeFaults++
		w.passFor(2*unseenLoss, func() bool { return false })
		w.rollBack("model", "flags")
		isWithdrawn := func(v *api.DataVersion) bool { return v.Release.Build != w.truth(v.Service).Stable().Build }
		isBehind := func(h *dataHost) bool {
			return h.Serving(leafService) == nil || slices.ContainsFunc(h.Serving(leafService).Data, isWithdrawn)
		}
		if w.passFor(rollbackDeadline, func() bool { return false }); slices.ContainsFunc(w.dataHosts[:2], isBehind) && !w.failed() {
			w.violate("P5", "a last replica has not gone back")
		}
	})
}

func TestATryoutAndNewDataShareTheirTurns(t *testing.T) {
	playOnShardsWithData(t, []uint64{0, 1}, func(w *dataRun) {
		for i := range 2 {
			w.shipTo("model", false)
			w.orderFor(leafService, &api.Command{Kind: &api.Command_Try{Try: &api.TryRequest{Ref: fmt.Sprint("pr-", i), Count: 2, DurationMs: dataBake.Milliseconds()}}})
			w.passFor(w.patience, func() bool { return w.counts[TryoutsPassed] > i && w.truth("model").Running() == nil })
		}
		if w.counts[TryoutsPassed] < 2 && !w.failed() {
			w.violate("P9", "a sound tryout has not passed")
		}
	})
}

func TestShardsStayUpInAStormOfDataAndTryouts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		for _, violation := range Run(seed, Mix{Data: true, Shards: true, Tryouts: true}, nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with data,shards,tryouts --seed %d`", violation, seed)
		}
	}
}

// The program cannot be started on data that has been taken back, so such a host needs both turns at once. In these seeds the two have the same hosts.
func TestRollbacksOfAProgramAndItsDataDoNotWaitForEachOther(t *testing.T) {
	playOnShardsWithData(t, []uint64{7, 12}, func(w *dataRun) {
		w.setRollbackDeadline(fleet.MaxRollbackDeadline)
		// The data would begin with these hosts, and the program begins with others.
		first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"host-1", "host-2"}}}}
		w.orderFor(leafService, &api.Command{Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: first}}})
		build := w.shipTo(leafService, false)
		w.passFor(w.patience, func() bool { return w.truth(leafService).Stable().Build == build })
		services := []string{leafService, "model"}
		w.rollBack(leafService)
		admitted := func() *roaring.Bitmap { return fleet.Hosts(w.truth(leafService).Turns.GetAdmitted()) }
		w.Clock.RunUntil(backWithin, func() bool { return !admitted().IsEmpty() })
		for number := range roaring.Values(admitted()) { // They hear of their turns only together with the data's rollback.
			h := w.dataHosts[number-1]
			h.Freeze(true)
			w.after(3*time.Second, func() { h.Freeze(false) })
		}
		w.rollBack("model")
		w.passFor(10*time.Second, func() bool { return false })
		isGoingBack := func(service string) bool { return w.truth(service).Turns != nil }
		if !w.passFor(90*time.Second, func() bool { return !slices.ContainsFunc(services, isGoingBack) }) && !w.failed() {
			w.violate("P5", "hosts are still waiting for their turns")
		}
	})
}

// One shard's index has only half of the hosts that the program counts. In seed 0 it changes by a restart.
func TestATurnForOneShardsDataIsTakenBackForTheWholeProgramsSake(t *testing.T) {
	playOnShardsWithData(t, []uint64{0}, func(w *dataRun) {
		leaf := proto.CloneOf(w.truth(leafService).Spec)
		leaf.Policy.MaxUnavailablePer, leaf.Policy.MinHealthy = nil, map[string]uint32{fleet.WholeService: uint32(len(w.dataHosts) - 1)}
		w.orderFor(leafService, &api.Command{Kind: &api.Command_ApplyService{ApplyService: leaf}})
		build := w.shipTo("index-0", false)
		admitted := func() *roaring.Bitmap { return fleet.Hosts(w.truth("index-0").Turns.GetAdmitted()) }
		w.Clock.RunUntil(time.Minute, func() bool { return !admitted().IsEmpty() })

		late, other := w.dataHosts[admitted().Minimum()-1], w.dataHosts[1]
		late.Freeze(true)
		other.PowerOff()
		other.Programs.PowerOff()
		w.passFor(2*unseenLoss, func() bool { return false })
		late.Freeze(false)
		if w.passFor(backWithin, func() bool { return false }); w.counts[ReplicasStopped] > 0 {
			w.violate("P3", "%s has used its turn, although the program could no longer spare it", late.Name)
		}
		other.Programs.Start()
		other.Start()
		if !w.passFor(w.patience, func() bool { return w.truth("index-0").Stable().Build == build }) && !w.failed() {
			w.violate("P9", "the index has not succeeded")
		}
	})
}
