package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// askContainment asks some hosts how well they can contain programs.
func (a *app) askContainment(ctx context.Context, nodes []*api.Node) ([]*api.Containment, []error) {
	toHosts := wire.HTTPClient(a.id, api.Role_ROLE_HOST)
	defer toHosts.CloseIdleConnections()
	return probeAll(ctx, probeTimeout, nodes, func(ctx context.Context, n *api.Node) (*api.Containment, error) {
		agent := apiconnect.NewHostClient(wire.AnsweredBy(n, toHosts), "https://"+n.Address, connect.WithReadMaxBytes(fleet.MaxRequestBytes))
		return agent.GetContainment(ctx, &api.ContainmentRequest{})
	})
}

// hostsSentence makes what a host has said fit to print.
func hostsSentence(text string) string {
	return strings.Join(strings.Fields(printable(fleet.Clip(text, fleet.MaxTroubleBytes))), " ")
}

// limitWarnings asks some of a service's hosts, spread over the list, whether they can enforce its limits.
func (a *app) limitWarnings(ctx context.Context, limits *api.Resources, hosts []*api.HostStatus) (warnings []string) {
	set := map[string]bool{"memory": limits.GetMemoryBytes() != 0, "cpu": limits.GetCpuMillis() != 0, "processes": limits.GetProcesses() != 0}
	maps.DeleteFunc(set, func(_ string, isSet bool) bool { return !isSet })
	if len(set) == 0 {
		return nil
	}
	var nodes []*api.Node
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h *api.HostStatus) bool { return !h.Present })
	for some := range slices.Chunk(hosts, len(hosts)/(maxHostsAsked+1)+1) {
		nodes = append(nodes, some[0].Node)
	}
	answers, _ := a.askContainment(ctx, nodes)
	for _, key := range slices.Sorted(maps.Keys(set)) {
		var unable []int
		for i, answer := range answers {
			if answer.GetUnenforceableLimits()[key] != "" {
				unable = append(unable, i)
			}
		}
		if len(unable) > 0 {
			warnings = append(warnings, fmt.Sprintf("%d of %s asked cannot enforce run.limits.%s, and would not start the program. On %s, %s",
				len(unable), count(len(nodes), "host"), key, nodes[unable[0]].Name, hostsSentence(answers[unable[0]].UnenforceableLimits[key])))
		}
	}
	return warnings
}
