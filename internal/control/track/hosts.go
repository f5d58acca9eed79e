package track

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Members returns the hosts that a service selects or, on a tryout's track, those of its pin. The caller must not change the set.
func (tr *Track) Members() *roaring.Bitmap {
	if tr.main != nil {
		return tr.members
	}
	mustChoose := false
	for _, n := range tr.nodesNewTo() {
		if n.Role == api.Role_ROLE_HOST {
			member := !n.Retired && fleet.Selects(tr.Spec.Hosts, n)
			members.Mark(tr.members, n.Number, member)
			for stage, hosts := range tr.selected {
				members.Mark(hosts, n.Number, member && fleet.StageOf(tr.Spec.Stages, n) == stage)
			}
			mayBeCanary := member && fleet.MayBeCanary(tr.Spec, n)
			mustChoose = mustChoose || mayBeCanary || tr.mayBeCanaries.Contains(n.Number)
			members.Mark(tr.mayBeCanaries, n.Number, mayBeCanary)
			members.Mark(tr.labelledCanaries, n.Number, member && fleet.IsCanaryByLabel(tr.Spec, n))
		}
	}
	if mustChoose {
		tr.chooseCanaries()
	}
	tr.membersVersion = tr.registry.NewestNodeVersion()
	return tr.members
}

func (tr *Track) chooseCanaries() {
	var regions []*roaring.Bitmap
	for _, region := range tr.registry.Regions() {
		regions = append(regions, roaring.And(region.Hosts, tr.mayBeCanaries))
	}
	tr.canaries = fleet.ChooseCanaries(tr.Spec, regions)
}

func (tr *Track) nodesNewTo() []*api.Node {
	switch tr.membersVersion {
	case tr.registry.NewestNodeVersion():
		return nil
	case 0:
		return tr.registry.MayMatch(tr.Spec.Hosts)
	}
	return tr.registry.NodesSince(tr.membersVersion)
}

// CopyHostsOf copies which hosts another track has found to be its own, which saves matching them all again.
func (tr Editor) CopyHostsOf(other *Track) {
	tr.members, tr.canaries, tr.membersVersion = other.members.Clone(), other.canaries.Clone(), other.membersVersion
	tr.mayBeCanaries, tr.labelledCanaries, tr.selected = other.mayBeCanaries.Clone(), other.labelledCanaries.Clone(), nil
	for _, hosts := range other.selected {
		tr.selected = append(tr.selected, hosts.Clone())
	}
}

// forgetMembers makes the next call of Members match every host against the service file again.
func (tr Editor) forgetMembers() {
	tr.members, tr.canaries, tr.membersVersion = roaring.New(), roaring.New(), 0
	tr.mayBeCanaries, tr.labelledCanaries, tr.selected = roaring.New(), roaring.New(), nil
	for range tr.Spec.GetStages() {
		tr.selected = append(tr.selected, roaring.New())
	}
}
