package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// says has one host add a fact to its reports.
func (r *rig) says(host uint32, kind api.Fact_Kind, subject string) {
	earlier := r.lie
	r.lie = func(a *api.Aggregate) {
		earlier(a)
		a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: kind, Subject: subject}, Hosts: fleet.EncodeHosts(roaring.BitmapOf(host))})
	}
}

// afterAnAbortedRun returns a fleet in which h1 has had a run that was aborted and resolved. It returns that run's id too.
func afterAnAbortedRun(t *testing.T, result api.SingleRun_Result) (*rig, string) {
	r := newRig(t, 2, nil)
	spec := &api.Service{Name: service, Hosts: proto.CloneOf(r.Svc().Spec.Hosts), Run: &api.Run{Command: []string{"./migrate"}, Once: true}}
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	first := r.ship("m1").Id
	r.says(1, api.Fact_KIND_OFFERS_RUN, fleet.OfferOf(first, "ticket"))
	r.runUntil("a permit", func() bool { return r.Svc().PermittedRun() != nil })
	r.lie = func(*api.Aggregate) {}
	r.runFor(time.Minute)
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: first, Action: api.SteerRequest_ACTION_ABORT}}})
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Resolve{Resolve: &api.ResolveRequest{Run: first, Result: result, Reason: "checked"}}})
	return r, first
}

func TestNoRunStartsWhileTheLastMayStillBeAtWork(t *testing.T) {
	for name, shows := range map[string]func(r *rig, first string){
		"its host says that it has gone": func(r *rig, first string) { r.says(1, api.Fact_KIND_RUN_LOST, first) },
		"its host offers to run again": func(r *rig, _ string) {
			r.says(1, api.Fact_KIND_OFFERS_RUN, fleet.OfferOf(r.Svc().Running().Id, "again"))
		},
		"its time is up": func(r *rig, _ string) { r.runFor(fleet.Millis(r.Svc().SingleRun.OverByFleetMs) - r.Time) },
	} {
		t.Run(name, func(t *testing.T) {
			r, first := afterAnAbortedRun(t, api.SingleRun_RESULT_SKIPPED)
			r.says(2, api.Fact_KIND_OFFERS_RUN, fleet.OfferOf(r.ship("m2").Id, "ticket"))
			if r.runFor(time.Minute); r.Svc().PermittedRun() != nil || !strings.Contains(r.waitingFor(), "may still be at work on h1") {
				t.Fatalf("the run is %v, and the service waits for %s", r.Svc().SingleRun, r.waitingFor())
			}
			shows(r, first)
			if r.runFor(5 * time.Second); r.Svc().PermittedRun() == nil {
				t.Errorf("the service waits for %s", r.waitingFor())
			}
		})
	}
}

func TestARunThatIsSaidToBeDoneIsNotLiveWhileItMayStillBeAtWork(t *testing.T) {
	r, first := afterAnAbortedRun(t, api.SingleRun_RESULT_DONE)
	again := r.ship("m1")
	if r.runFor(time.Minute); r.Svc().Stable() != nil {
		t.Fatal("it is live")
	}
	r.says(1, api.Fact_KIND_RUN_LOST, first)
	if ending := r.ending(again); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("it has ended as %v", ending)
	}
}
