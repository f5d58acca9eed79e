package controller

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An endpointList is all that ListEndpoints reads under the lock. Balancers ask every second, so it has the hosts only if they have changed.
type endpointList struct {
	*api.ListEndpointsResponse
	groups []rollout.Endpoints
	hosts  [][]*api.Node // of each group
	// moved has, by label, the hosts whose programs do not serve yet what that label says.
	moved map[string]*roaring.Bitmap
}

func (control) ListEndpoints(ctx context.Context, req *api.ListEndpointsRequest) (*api.ListEndpointsResponse, error) {
	list, err := read(ctx, readService(req.Service, func(t *term, svc *state.Service) *endpointList {
		list := &endpointList{groups: t.leader.Endpoints(svc)}
		list.ListEndpointsResponse = &api.ListEndpointsResponse{Version: versionOf(list.groups, t.state.NewestNodeVersion(), svc.Goal.GetMovedHosts())}
		list.LeaderIsNew = t.leader.IsNew() || svc.Loss != nil // Until keep, the record is no better than a balancer's last list.
		if list.Version == req.KnownVersion {
			return list
		}
		list.moved = svc.MovedByLabel()
		for _, group := range list.groups {
			var hosts []*api.Node
			for number := range roaring.Values(roaring.Or(group.Healthy, group.Doubtful)) {
				hosts = append(hosts, t.state.Host(number))
			}
			list.hosts = append(list.hosts, hosts)
		}
		return list
	}))
	if connect.CodeOf(err) == connect.CodeNotFound && termOf(ctx).mayHaveLost(req.Service) {
		return nil, errLostService(req.Service)
	} else if err != nil {
		return nil, err
	}
	for i, hosts := range list.hosts {
		for _, host := range hosts {
			labels := map[string]string{"region": host.Region, "rack": host.Rack}
			maps.Copy(labels, host.Labels)
			maps.DeleteFunc(labels, func(label, _ string) bool { return list.moved[label] != nil && list.moved[label].Contains(host.Number) })
			list.Endpoints = append(list.Endpoints, &api.Endpoint{
				Host: host.Name, Address: fleet.ClientAddress(list.groups[i].Run, host), Labels: labels, Doubtful: list.groups[i].Doubtful.Contains(host.Number),
			})
		}
	}
	return list.ListEndpointsResponse, nil
}

func versionOf(groups []rollout.Endpoints, directory uint64, moved []byte) string {
	digest := sha256.New()
	fmt.Fprintln(digest, directory, moved)
	for _, group := range groups {
		fmt.Fprintln(digest, group.Run.Listen)
		digest.Write(fleet.EncodeHosts(group.Healthy))
		digest.Write(fleet.EncodeHosts(group.Doubtful))
	}
	return hex.EncodeToString(digest.Sum(nil)[:12])
}
