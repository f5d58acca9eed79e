package rollout

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host keeps a healthy program that was rolled back if the stable release fails to start beside it. The program may be in the way, or
// the release may no longer start anywhere. The leader finds out which: it challenges other hosts of the stage to start the release
// afresh, and while one has just done so, permits tell the keepers that they may stop their programs.
//
// What works on other hosts may still fail on the keepers, and a stop cannot be undone. So only one is released at first, and more as
// those get back to health.

const (
	// startProofLife is how long a start counts as having just happened. The next is asked for when half of that is over.
	startProofLife = 30 * time.Second
	// startWitnesses is how many hosts are challenged at a time.
	startWitnesses = 2
	// Each released host that is healthy again releases this many more.
	releasedPerRecovery = 4
)

// wayBack holds the inquiries of one service.
type wayBack struct {
	*term
	inquiries []*inquiry
}

// An inquiry concerns the hosts of one stage that cannot start its stable release.
type inquiry struct {
	stage    int
	release  *api.Release
	began    time.Duration
	released *roaring.Bitmap

	round     *proofs
	rounds    int
	roundEnds time.Duration
	// keptBefore has the keepers at the round's beginning. Its proof is for those only, since it must come after their failures.
	keptBefore *roaring.Bitmap

	// Until shownUntil the hosts of shownFor have a proof. mayStop encodes those of them that have been released, and still keep their programs.
	shownFor   *roaring.Bitmap
	shownUntil time.Duration
	mayStop    []byte
}

// step returns the challenges that are due.
func (w *wayBack) step(svc *state.Service) (challenges []*api.Challenge) {
	earlier := w.inquiries
	w.inquiries = nil
	for stage := range svc.Stages {
		stable := svc.StableIn(stage)
		keepers := w.reports.hosts(svc.Name(), api.Fact_KIND_KEEPS_ROLLED_BACK, stable.GetId())
		if stable == nil || keepers.IsEmpty() {
			continue
		}
		inStage := w.state.HostsIn(svc, stage)
		if keepers = roaring.And(keepers, inStage); keepers.IsEmpty() {
			continue
		}
		q := &inquiry{stage: stage, release: stable, began: w.now(), released: roaring.New(), shownFor: roaring.New()}
		if i := slices.IndexFunc(earlier, func(q *inquiry) bool { return q.stage == stage && q.release.Id == stable.Id }); i >= 0 {
			q = earlier[i]
		}
		w.inquiries = append(w.inquiries, q)

		healthy := roaring.And(inStage, w.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, stable.Id))
		q.releaseMore(keepers, healthy, w.reports.Present())
		waiting := roaring.And(keepers, q.released)
		q.mayStop = nil
		if shown := roaring.And(waiting, q.shownFor); !shown.IsEmpty() {
			q.mayStop = fleet.EncodeHosts(shown)
		}
		if waiting.IsEmpty() {
			continue
		}
		if w.now() >= q.roundEnds && !healthy.IsEmpty() {
			w.beginRound(svc, q, keepers, healthy)
		}
		if q.round != nil && !q.round.wanted.Intersects(healthy) {
			q.round, q.roundEnds = nil, 0 // Its witnesses have gone.
		}
		challenges = append(challenges, q.round.due(w.now())...)
	}
	return challenges
}

func (q *inquiry) releaseMore(keepers, healthy, present *roaring.Bitmap) {
	recovered := int(q.released.AndCardinality(healthy))
	allowed := 1 + releasedPerRecovery*recovered - int(q.released.AndCardinality(present))
	for host := range roaring.Values(roaring.AndNot(keepers, q.released)) {
		if allowed--; allowed < 0 {
			break
		}
		q.released.Add(host)
	}
}

// beginRound challenges the next of the healthy hosts. Rounds that show nothing grow longer.
func (w *wayBack) beginRound(svc *state.Service, q *inquiry, keepers, healthy *roaring.Bitmap) {
	if !q.released.Intersects(healthy) {
		healthy = w.nearest(healthy, roaring.And(keepers, q.released))
	}
	witnesses := roaring.New()
	for i := range startWitnesses {
		host, _ := healthy.Select(uint32((q.rounds*startWitnesses + i) % count(healthy)))
		witnesses.Add(host)
	}
	q.round = w.newProofs(&api.Challenge{Service: svc.Name(), Release: q.release.Id, StartAfresh: true})
	q.round.want(witnesses)
	q.rounds, q.keptBefore = q.rounds+1, keepers
	q.roundEnds = w.now() + fleet.Millis(q.release.GetRun().GetHealth().GetStartTimeoutMs()) + fleet.RetryPause(w.now()-q.began)
}

// nearest returns the witnesses of the keepers' region, or all of them if it has none. Until a stop has helped somebody, the fault may be
// in a database that only this region uses.
func (w *wayBack) nearest(witnesses, keepers *roaring.Bitmap) *roaring.Bitmap {
	for _, region := range w.state.Regions() {
		if region.Hosts.Intersects(keepers) && region.Hosts.Intersects(witnesses) {
			return roaring.And(region.Hosts, witnesses)
		}
	}
	return witnesses
}

func (w *wayBack) takeProofs(batch *api.ProofBatch) {
	for _, q := range w.inquiries {
		if q.round.take(w.term, batch); q.round != nil && w.now() < q.roundEnds && q.round.proven.Intersects(q.round.wanted) {
			q.shownFor, q.shownUntil, q.mayStop = q.keptBefore, w.now()+startProofLife, nil
			q.round, q.roundEnds = nil, w.now()+startProofLife/2
		}
	}
}

// addTo tells the hosts that ask for an activation whether they are to start it afresh, or may stop their programs for it.
func (w *wayBack) addTo(grant *api.Grant, want *api.Activation) {
	for _, q := range w.inquiries {
		if q.release.Id == want.Release && q.round != nil {
			grant.Witnesses = append(grant.Witnesses, &api.Witnesses{Service: want.Service, Hosts: q.round.wanted.ToArray()})
		}
		if q.release.Id != want.Release || q.mayStop == nil || w.now() >= q.shownUntil {
			continue
		}
		said := slices.ContainsFunc(grant.StartsElsewhere, func(s *api.StartsElsewhere) bool {
			return s.Service == want.Service && slices.Equal(s.Hosts, q.mayStop)
		})
		if !said {
			grant.StartsElsewhere = append(grant.StartsElsewhere, &api.StartsElsewhere{Service: want.Service, Release: want.Release, Hosts: q.mayStop})
		}
	}
}

// keptPrograms names the keepers of releases that a rollback has recalled, or returns nil if there are none.
func (s statusReader) keptPrograms(svc *state.Service) *api.KeptPrograms {
	if len(svc.Recalls) == 0 {
		return nil
	}
	keepers, hosts, newest := s.reports.hostsWithAny(svc.Name(), api.Fact_KIND_KEEPS_ROLLED_BACK), roaring.New(), ""
	for _, recall := range svc.Recalls {
		if serving := roaring.And(keepers, s.reports.hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release)); !serving.IsEmpty() {
			hosts.Or(serving)
			newest = recall.Rollout
		}
	}
	if hosts.IsEmpty() {
		return nil
	}
	return &api.KeptPrograms{
		Hosts: &api.SomeHosts{Count: uint32(count(hosts)), Names: s.someNames(hosts)}, Rollout: newest, Error: s.firstError(svc.Name(), hosts),
	}
}
