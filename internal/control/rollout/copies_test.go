package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// findCopies has a relay say, after each step, that several machines run as a host.
func (r *rig) findCopies(of *host) {
	r.afterStep = func() {
		copies := &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_CLONED, Subject: of.Name + ": a, b"}, Hosts: fleet.EncodeHosts(roaring.BitmapOf(of.Number))}
		if err := r.leader.Summary(r.relays[0], &api.Summary{Aggregates: []*api.Aggregate{{Facts: []*api.FactSet{copies}}}}); err != nil {
			r.T.Fatal(err)
		}
	}
}

func TestARolloutThatNeedsACopiedHostWaitsAndSaysWhy(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	r.findCopies(r.hosts[0])
	r.runFor(time.Second)
	rollout := r.ship("v1")
	r.runFor(time.Minute)
	if why := r.waitingFor(); !strings.Contains(why, r.hosts[0].Name+": several machines") || len(r.exposed(rollout)) > 0 {
		t.Errorf("it has reached %d hosts, and waits for %q", len(r.exposed(rollout)), why)
	}
	if ending := r.ending(rollout); ending.Cause != api.Cause_CAUSE_DEADLINE || !strings.Contains(ending.Reason, "several machines") {
		t.Errorf("it ended with %v", ending)
	}
}

func TestASuccessListsACopiedHostAsMissing(t *testing.T) {
	r := newRig(t, 400, &api.Policy{})
	r.findCopies(r.hosts[0])
	ending := r.ending(r.ship("v1"))
	if ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || !strings.Contains(ending.String(), "several machines") {
		t.Errorf("it ended with %v", ending)
	}
}

func TestARolloutGoesOnOnceTheFindingOfCopiesHasLapsed(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	r.findCopies(r.hosts[0])
	rollout := r.ship("v1")
	r.runFor(10 * time.Second)
	r.afterStep = func() {}
	if err := r.leader.Summary(r.relays[0], &api.Summary{Aggregates: []*api.Aggregate{{}}}); err != nil {
		t.Fatal(err)
	}
	if ending := r.ending(rollout); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("it ended with %v", ending)
	}
}
