package fleet

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

const maxBoundedLabels = 8

// DrainedGroup is the group of the hosts that have had their turn to drain. Its one permit names no release, and lets a host stop its program.
const DrainedGroup = "drained"

// ForAnyRelease is the subject of a request for a turn from a host that waits for the grant even if a wave gives it a turn meanwhile.
const ForAnyRelease = "any"

// WholeService is the label under which all of a service's hosts form one shard.
const WholeService = ""

// A LabelBound is what rollout.max_unavailable and rollout.min_healthy say about one label.
// The hosts that have the same value of it are a shard, and are that shard's replicas.
type LabelBound struct {
	Label string
	// Most is how many replicas of a shard may be switching at once. It may be nil.
	Most *api.Amount
	// Keep is how many must stay healthy. If it is zero, the replicas that are down for other reasons count against Most instead.
	Keep int
	// Implied means that the file has not stated Keep.
	Implied bool
}

// KeptOf is how many replicas stay healthy in a shard of some size. A lone replica is kept only if the file says so, since it could never switch.
func (b LabelBound) KeptOf(replicas int) int {
	if b.Implied && replicas <= b.Keep {
		return 0
	}
	return b.Keep
}

// LabelBounds returns a policy's bounds, in order of label.
func LabelBounds(p *api.Policy) (bounds []LabelBound) {
	byLabel := map[string]LabelBound{}
	if most := p.GetMaxUnavailablePerRack(); most != nil {
		byLabel["rack"] = LabelBound{Label: "rack", Most: most}
	}
	for label, most := range p.GetMaxUnavailablePer() {
		byLabel[label] = LabelBound{Label: label, Most: most, Keep: 1, Implied: true}
	}
	for label, keep := range p.GetMinHealthy() {
		byLabel[label] = LabelBound{Label: label, Most: byLabel[label].Most, Keep: int(keep)}
	}
	for _, label := range slices.Sorted(maps.Keys(byLabel)) {
		bounds = append(bounds, byLabel[label])
	}
	return bounds
}

// BoundsSwitching reports whether a policy has hosts take turns to switch.
func BoundsSwitching(p *api.Policy) bool {
	return BoundsUnavailable(p) || len(p.GetMinHealthy()) > 0
}

// BoundsUnavailable reports whether a policy says how many hosts may be switching at once.
func BoundsUnavailable(p *api.Policy) bool {
	return p.GetMaxUnavailable() != nil || p.GetMaxUnavailablePerRack() != nil || len(p.GetMaxUnavailablePer()) > 0
}

// SwitchingBounds returns a policy that has only the bounds of another.
func SwitchingBounds(p *api.Policy) *api.Policy {
	bounds := &api.Policy{}
	CopyBounds(bounds, p)
	return bounds
}

// CopyBounds gives a policy the bounds of another.
func CopyBounds(to, from *api.Policy) {
	to.MaxUnavailable, to.MaxUnavailablePerRack = from.MaxUnavailable, from.MaxUnavailablePerRack
	to.MaxUnavailablePer, to.MinHealthy = from.MaxUnavailablePer, from.MinHealthy
}

// NamesLabels reports whether a policy has max_unavailable.per or min_healthy.
func NamesLabels(p *api.Policy) bool {
	return len(p.GetMaxUnavailablePer())+len(p.GetMinHealthy()) > 0
}

// KeepsReplicas reports whether a policy has some replicas of each shard stay healthy.
func KeepsReplicas(p *api.Policy) bool {
	return NamesLabels(p) && slices.ContainsFunc(LabelBounds(p), func(b LabelBound) bool { return b.Keep > 0 })
}

// ShardOf names a host's shard as a selector would, such as shard=17. It is empty if the host lacks the label.
func ShardOf(host *api.Node, label string) string {
	switch value := Label(host, label); {
	case label == WholeService:
		return "the service"
	case label == "rack": // Regions may use the same names for their racks.
		return "region=" + host.Region + " rack=" + value
	case value == "":
		return ""
	default:
		return label + "=" + value
	}
}

// Deferred reports whether a host needs a turn before it stops a healthy program.
func Deferred(g *api.Goal, host *api.Node) bool { return Lists(g.GetDeferral().GetHosts(), host) }

func checkBounds(p *api.Policy) error {
	var problems []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	const key, anAmount = "rollout.max_unavailable", " must be a number of hosts, or a share up to 100%%"
	bounds := LabelBounds(p)
	need(p.GetMaxUnavailable() == nil || validAmount(p.MaxUnavailable, 100), key+anAmount)
	need(len(bounds) <= maxBoundedLabels, key+" and min_healthy may name %d labels at most", maxBoundedLabels)
	need(p.GetMaxUnavailablePerRack() == nil || p.MaxUnavailablePer["rack"] == nil, key+" has both per_rack and per.rack: keep one")
	for _, b := range bounds[:min(len(bounds), maxBoundedLabels)] {
		subject := key
		if b.Most == nil {
			subject = "rollout.min_healthy"
		}
		if b.Label != WholeService || b.Most != nil {
			problems = append(problems, CheckName(subject+" has a label that", b.Label))
		}
		need(b.Label != "name", "%s cannot go by name, since no two hosts share one", subject)
		need(b.Keep <= MaxHostNumber, "rollout.min_healthy may be %d at most", MaxHostNumber)
		need(b.Most == nil || validAmount(b.Most, 100), key+anAmount)
	}
	return errors.Join(problems...)
}
