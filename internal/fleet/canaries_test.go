package fleet

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

// regionsOf numbers the hosts of some regions from 1.
func regionsOf(sizes ...uint64) (regions []*roaring.Bitmap) {
	next := uint64(1)
	for _, size := range sizes {
		hosts := roaring.New()
		hosts.AddRange(next, next+size)
		regions, next = append(regions, hosts), next+size
	}
	return regions
}

func withShare(name string, share *api.Amount) *api.Service {
	return &api.Service{Name: name, Policy: &api.Policy{Canary: &api.Canaries{Share: share, GroupSize: 2}}}
}

func TestAShareOfCanariesFitsAFleetOfAnySize(t *testing.T) {
	for hosts, want := range map[uint64]uint64{0: 0, 1: 0, 3: 1, 8: 4, 20: 4, 100: 10, 101: 12, 120_000: 2 * MaxCanaryGroups} {
		if got := ChooseCanaries(withShare("web", &api.Amount{Percent: 10}), regionsOf(hosts)).GetCardinality(); got != want {
			t.Errorf("a tenth of %d hosts gave %d canaries, want %d", hosts, got, want)
		}
	}
	for number, want := range map[uint32]uint64{2: 2, 5: 6, 99: 50} {
		if got := ChooseCanaries(withShare("web", &api.Amount{Hosts: number}), regionsOf(100)).GetCardinality(); got != want {
			t.Errorf("asking for %d of 100 hosts gave %d canaries, want %d", number, got, want)
		}
	}
}

func TestRegionsGiveCanariesByTheirSizes(t *testing.T) {
	regions := regionsOf(600, 0, 300, 100)
	chosen := ChooseCanaries(withShare("web", &api.Amount{Percent: 2}), regions)
	var got []uint64
	for _, hosts := range regions {
		got = append(got, hosts.AndCardinality(chosen))
	}
	if !slices.Equal(got, []uint64{12, 0, 6, 2}) {
		t.Errorf("the regions gave %v", got)
	}
}

func TestTheChoiceOfCanariesIsSteady(t *testing.T) {
	web, regions := withShare("web", &api.Amount{Hosts: 4}), regionsOf(1000)
	before := ChooseCanaries(web, regions)
	// Every release must choose these, or an upgrade of the controllers would cancel the runs.
	if got := before.ToArray(); !slices.Equal(got, []uint32{331, 493, 609, 660}) {
		t.Errorf("the canaries are %v", got)
	}
	if other := ChooseCanaries(withShare("mail", web.Policy.Canary.Share), regions); other.Intersects(before) {
		t.Errorf("two services have chosen %v and %v", before, other)
	}
	regions[0].Remove(before.Minimum())
	regions[0].Add(1001)
	if after := ChooseCanaries(web, regions); after.GetCardinality() != 4 || after.AndCardinality(before) != 3 {
		t.Errorf("one canary has left and a host has joined, and %v became %v", before, after)
	}
}

func TestAShareOfCanariesPassesNoGate(t *testing.T) {
	s := withShare("web", &api.Amount{Percent: 10})
	s.Stages = []*api.RolloutStage{{Hosts: &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"test"}}}}}, {}}
	if !MayBeCanary(s, &api.Node{Region: "test"}) || MayBeCanary(s, &api.Node{Region: "eu"}) || MayBeCanary(s, &api.Node{Region: "test", ExcludedBecause: "repair"}) {
		t.Error("only a host of the first stage that is not excluded may be chosen")
	}
}
