package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAHomeThatOneHostKeepsBecomesDataOnAllWithoutARollout(t *testing.T) {
	r := newRig(t, 3, nil)
	shipped := r.ship("v1")
	r.ending(shipped)
	if r.runFor(time.Minute); r.goal.DataHomeThrough != 0 {
		t.Fatal("it is data although no host has files")
	}
	r.lie = func(a *api.Aggregate) {
		a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_KEEPS_HOME}, Hosts: fleet.EncodeHosts(roaring.BitmapOf(2))})
	}
	r.runUntil("hosts are told", func() bool { return r.goal.DataHomeThrough == fleet.EveryRelease })
	if !r.goal.ForbidsSharing || r.Svc().Latest().Id != shipped.Id || !r.leader.Status(r.Svc()).Health.GetHomeIsDataUnstated() {
		t.Errorf("the goal is {%v}, and the status {%v}", r.goal, r.leader.Status(r.Svc()))
	}
}
