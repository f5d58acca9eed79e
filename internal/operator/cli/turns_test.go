package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/servicefile"
)

func TestAPlanSaysWhenTheTurnsCannotFit(t *testing.T) {
	var hosts []*api.HostStatus
	for i := range 10 {
		hosts = append(hosts, &api.HostStatus{Node: &api.Node{Number: uint32(i + 1), Labels: map[string]string{"shard": fmt.Sprint(i / 5)}}})
	}
	startsIn := func(minutes int64) []*api.Rollout {
		return []*api.Rollout{{
			Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED},
			Waves:  []*api.Wave{{Opened: &api.Stamp{}, Reached: &api.Stamp{FleetMs: minutes * 60_000}}},
		}}
	}
	for _, c := range []struct {
		run, rollout string
		past         []*api.Rollout
		turns        int
		want         string
	}{
		{"", "max_unavailable: {per: {shard: 1}}", startsIn(1), 5, ""},
		{"", "max_unavailable: {per: {shard: 1}}", startsIn(10), 5, "cannot fit"},
		{"", "max_unavailable: {per: {shard: 3}}, min_healthy: {shard: 3}", startsIn(10), 3, "A rollback will switch more"},
		{"", "max_unavailable: {per: {shard: 1}}, deadline: 2m", nil, 5, "all of its start_timeout"},
		{"advertise: {lead: 15s}", "max_unavailable: {per: {shard: 1}}, deadline: 2m", nil, 5, "cannot fit"},
		{"", "min_healthy: {shard: 5}", nil, 5, "No healthy host can switch in shard=0"},
		{"", "max_unavailable: {per: {shrad: 1}}", nil, 10, "The label shrad is missing from 10 hosts"},
		{"", "max_unavailable: {per: {name: 1}}", nil, 0, "cannot go by name"},
		{"", "max_unavailable: {per: {shard: 0}}", nil, 0, "per.shard"},
		{"", "max_unavailable: {per: 1}", nil, 0, "max_unavailable.per"},
		{"", "min_healthy: {shard: -1}", nil, 0, "min_healthy.shard"},
		{"", "min_healthy: 8", startsIn(1), 5, ""},
		{"", "min_healthy: 10", nil, 10, "No healthy host can switch in the service"},
		{"", "min_healthy: {}", nil, 0, "min_healthy"},
		{"", "min_healthy: 50%", nil, 0, "min_healthy"},
		{"advertise: {path: ready}", "", nil, 0, "run.advertise.path"},
		{"advertise: {lead: 1h}", "", nil, 0, "run.advertise.lead"},
	} {
		file := fmt.Sprintf("name: leaf\nrun: {command: x, listen: ':80', front: http, replace: stop-first, drain: 10s, %s}\nrollout: {waves: [100], bake: 0s, %s}\n", c.run, c.rollout)
		services, err := servicefile.ParseAll("leaf.yaml", []byte(file))
		turns, said := 0, fmt.Sprint(err)
		if err == nil {
			p := planTurns(services[0], hosts, c.past)
			turns, said = p.Count, strings.Join(p.warnings(), "; ")
		}
		if turns != c.turns || !strings.Contains(said, c.want) || (c.want == "" && said != "") {
			t.Errorf("%s %s: %d turns, and %q", c.run, c.rollout, turns, said)
		}
	}
}
