package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxNamesInRefusal is how many nodes are named for each thing that is left to do.
const maxNamesInRefusal = 5

// FinishUpgrade checks before it proposes, so that an order which comes too early can be repeated with its key.
func (c control) FinishUpgrade(ctx context.Context, req *api.FinishUpgradeRequest) (*api.Done, error) {
	olderServers := c.server.OlderServers()
	_, err := readUnconfirmed(ctx, func(t *term) (*api.Done, uint64, error) {
		if t.state.UpgradeIsFinished(fleet.ReleaseSeries) {
			return nil, 0, nil
		}
		if left := t.leftToUpgrade(olderServers); len(left) > 0 {
			return nil, 0, &rejection.Error{Kind: rejection.Conflict, Message: fmt.Sprintf("the upgrade to %s cannot be finished yet:\n  %s",
				fleet.ReleaseSeries, strings.Join(left, "\n  "))}
		}
		return nil, 0, nil
	})
	if err != nil {
		return nil, err
	}
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_FinishUpgrade{FinishUpgrade: fleet.ReleaseSeries}})
}

// leftToUpgrade has a line for each thing that must be done first, with the nodes that need it.
func (t *term) leftToUpgrade(olderServers []string) (lines []string) {
	if t.state.Version() < state.SupportedVersion() {
		lines = append(lines, "the state has yet to be migrated, which waits until every controller runs the new package")
	}
	if agents, err := t.state.Service(fleet.AgentService); err == nil && agents.Running() != nil {
		lines = append(lines, "a rollout of "+fleet.AgentService+" is running")
	}
	for _, svc := range t.state.Services() {
		if svc.LacksDrain() {
			lines = append(lines, "the service "+svc.Name()+" has data, and a program of it that hangs would keep its host from a rollback: "+
				"apply its file with a run.drain, and with `home: data` if it keeps files there")
		}
	}
	nodes := map[string][]string{}
	if len(olderServers) > 0 {
		nodes["install the new package"] = olderServers
	}
	for number := range roaring.Values(t.state.AllHosts()) {
		if host := t.state.Host(number); host.ExcludedBecause == "" {
			for _, what := range t.leader.LeftToUpgrade(host) {
				nodes[what] = append(nodes[what], host.Name)
			}
		}
	}
	for _, what := range slices.Sorted(maps.Keys(nodes)) {
		names := nodes[what]
		if more := len(names) - maxNamesInRefusal; more > 0 {
			names = append(names[:maxNamesInRefusal], fmt.Sprintf("and %d more", more))
		}
		lines = append(lines, strings.Join(names, ", ")+": "+what)
	}
	return lines
}
