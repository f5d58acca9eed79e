package controller

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

type countingHistogram struct {
	prometheus.Histogram
	observations int
}

func (h *countingHistogram) Observe(float64) { h.observations++ }

func TestACommitThatShipsAfterLaterOnesIsTimedToo(t *testing.T) {
	record := &api.ServiceRecord{Spec: &api.Service{Name: "app"}, Commits: []*api.Commit{{Seq: 1}, {Seq: 2}}, ShippedSeq: 2}
	svc := state.Load(&api.Snapshot{Services: []*api.ServiceRecord{record}}).Services()[0]
	n, timed := newTotals("app"), &countingHistogram{}
	n.mergeToLive = timed
	for i, id := range []string{"around it", "with it"} {
		svc.Rollouts = append(svc.Rollouts, &api.Rollout{Id: id, Ending: &api.Ending{}})
		svc.Commits[1-i].ShippedIn, svc.Commits[1-i].Shipped = id, &api.Stamp{}
		n.catchUp(svc)
		n.catchUp(svc)
	}
	if timed.observations != 2 {
		t.Errorf("%d commits are counted", timed.observations)
	}
}
