package leader

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file is the one place that refuses an order which an older agent or relay would get wrong: see fleet/features.go. It goes by the
// versions that the nodes state, so a fleet whose nodes all know a feature has it without any further step.

// checkNodesKnow refuses an order that would bring a feature to a node which does not know it.
func (l *Leader) checkNodesKnow(cmd *api.Command) error {
	features, concerns := l.featuresBroughtBy(cmd)
	if len(features) == 0 {
		return nil
	} else if _, answered := l.State.Answered(cmd); answered {
		return nil
	}
	for _, feature := range features {
		if l.cfg.RelaysBefore != nil && len(l.cfg.RelaysBefore(feature.Series)) > 0 {
			return rejection.Conflictf("some relays are too old for %s (%s): install the new package there first",
				feature.Name, fleet.FirstNames(l.cfg.RelaysBefore(feature.Series)))
		}
		if older := l.agentsThatLack(feature, concerns); !older.IsEmpty() {
			return rejection.Conflictf("the agents of some hosts are too old for %s (%s): first run `fleetwave upgrade`, or leave those hosts out",
				feature.Name, fleet.FirstNames(l.State.HostNames(older)))
		}
	}
	return nil
}

// featuresBroughtBy returns the features that an order brings to hosts, and says which hosts those are.
func (l *Leader) featuresBroughtBy(cmd *api.Command) (features []fleet.Feature, concerns func(*api.Node) bool) {
	svc, absent := l.State.Service(cmd.Service)
	switch spec, change := cmd.GetApplyService(), cmd.GetChangeNode(); {
	case spec != nil:
		spec = proto.CloneOf(spec)
		fleet.FillDefaults(spec)
		features = fleet.FeaturesOfFile(spec)
		if absent == nil && proto.Equal(svc.Spec.Hosts, spec.Hosts) { // To refuse what its hosts have already would only block other changes.
			features = slices.DeleteFunc(features, func(f fleet.Feature) bool { return slices.Contains(fleet.FeaturesOfFile(svc.Spec), f) })
		}
		return features, func(host *api.Node) bool { return fleet.Selects(spec.Hosts, host) }
	case cmd.GetRestart() != nil && !cmd.GetRestart().Cancel && absent == nil:
		if hosts, _, _, err := svc.HostsToRestart(cmd.GetRestart().Hosts); err == nil {
			return []fleet.Feature{fleet.Restarts}, func(host *api.Node) bool { return hosts.Contains(host.Number) }
		}
	case change.GetAction() == api.ChangeNodeRequest_ACTION_DRAIN:
		return []fleet.Feature{fleet.Drains}, func(host *api.Node) bool {
			return host.Name == change.Name || change.Hosts != nil && fleet.Selects(change.Hosts, host)
		}
	}
	return nil, nil
}

func (l *Leader) agentsThatLack(feature fleet.Feature, among func(*api.Node) bool) *roaring.Bitmap {
	older := roaring.New()
	for version := range l.Reports.CountHosts(api.Fact_KIND_AGENT_VERSION) {
		if feature.KnownTo(version) {
			continue
		}
		for number := range roaring.Values(l.Reports.Hosts("", api.Fact_KIND_AGENT_VERSION, version)) {
			if host := l.State.Host(number); host != nil && among(host) {
				older.Add(number)
			}
		}
	}
	return older
}
