package explore

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// In some runs with data and shards, hosts have reasons of their own to restart the program. Another program reads the same data and
// crashes now and then, and hosts are moved to the other shard.

const (
	neighbourService = "neighbour"

	HostsMoved       = "hosts moved to another shard"
	NeighbourCrashes = "crashes of a second reader"
	TurnsGranted     = "turns that hosts asked for"
)

// addNeighbour adds a second reader of all data that is not sharded.
func (w *dataRun) addNeighbour(leaf *api.Service) {
	neighbour := &api.Service{
		Name: neighbourService, Hosts: leaf.Hosts, Run: proto.CloneOf(leaf.Run),
		Policy: &api.Policy{WavesPercent: []float64{100}, BakeMs: leaf.Policy.BakeMs, DeadlineMs: leaf.Policy.DeadlineMs},
	}
	delete(neighbour.Run.Reads, "index")
	neighbour.Run.Replace = api.Run_REPLACE_START_FIRST
	for _, data := range w.specs {
		if neighbour.Run.Reads[data.Name] != nil {
			data.Run.Readers = append(data.Run.Readers, neighbourService)
		}
	}
	w.specs = append(w.specs, neighbour)
}

// upsetHosts crashes the second reader everywhere, or has two hosts change shards.
func (w *dataRun) upsetHosts() {
	if w.chance(0.5) {
		w.crashNeighbours()
		return
	}
	one := pick(w.run, w.dataHosts)
	other := pick(w.run, slices.DeleteFunc(slices.Clone(w.dataHosts), func(h *dataHost) bool { return h.Labels[shardLabel] == one.Labels[shardLabel] }))
	if w.Log.Leader() != nil && w.activeFaults == 0 && w.truth(leafService).MovedHosts == nil {
		shard := one.Labels[shardLabel]
		w.move(one, other.Labels[shardLabel])
		w.move(other, shard)
	}
}

func (w *dataRun) crashNeighbours() {
	w.note("the second reader crashes on every host")
	w.counts[NeighbourCrashes]++
	w.lossAt, w.hasFaults = append(w.lossAt, w.now()), true
	for _, h := range w.dataHosts {
		if h.Programs.Running() {
			h.CrashServing(neighbourService)
		}
	}
}

func (w *dataRun) move(h *dataHost, shard string) {
	w.note("an operator moves %s to shard %s", h.Name, shard)
	change := &api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_LABEL, SetLabels: map[string]string{shardLabel: shard}}
	w.orderFor("", &api.Command{Kind: &api.Command_ChangeNode{ChangeNode: change}})
}

// followLabels gives each host the labels that are on record, as a renewed certificate would.
func (w *dataRun) followLabels() {
	for _, h := range w.dataHosts {
		if onRecord := w.Log.Truth.Host(h.Number); onRecord.Labels[shardLabel] != h.Labels[shardLabel] {
			w.counts[HostsMoved]++
			h.Node, h.movedAt = proto.CloneOf(onRecord), w.now()
		}
	}
}

// servesItsShard reports whether a host's program, which may be nil, has the index that the host's label names.
func (h *dataHost) servesItsShard(p *api.Program) bool {
	return slices.ContainsFunc(p.GetData(), func(v *api.DataVersion) bool {
		return v.Service == fleet.MemberName("index", h.Labels[shardLabel])
	})
}

// checkListing requires that a host is listed in a shard only while it has that shard's index.
func (w *dataRun) checkListing() {
	for _, h := range w.dataHosts {
		p := h.Serving(leafService)
		if p.GetHealthy() && !h.servesItsShard(p) && !w.truth(leafService).Moved().Contains(h.Number) {
			w.violate("P4", "%s is listed under %s, and has another index", h.Name, fmt.Sprint(shardLabel, "=", h.Labels[shardLabel]))
		}
	}
}
