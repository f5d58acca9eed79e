package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A leader that inherits a round may have missed what came first: the parent's health, or the suspect's crash. The hosts can prove it.
// One of the parent's proves for how long it has been healthy, which the leader finds by bisection. The suspect's then prove that its
// first failure came within that time. A late or false answer can only keep the round from counting.

const (
	// hindsightPrecision is where the bisection stops.
	hindsightPrecision = 50 * time.Millisecond
	// hindsightPatience is how long after learning of the suspect's failure a leader waits for these proofs.
	hindsightPatience = 5 * time.Second
)

// hindsight is the search for the order of one round.
type hindsight struct {
	// host is the parent's host that is asked. It is zero until the search begins.
	host uint32
	// The parent seems to have become healthy between from and to. healthy asks about the middle.
	from, to time.Duration
	healthy  *proofs
	// healthyBy is a time by which it has proved that it was, or zero.
	healthyBy time.Duration
	// firstFailure asks whether the suspect first failed after that, and was made at askedAt.
	firstFailure *proofs
	askedAt      time.Duration
}

// inheritsACrash reports whether the run is a control that an earlier leader has opened, and its suspect has crashed.
func (r *canaryRun) inheritsACrash() bool {
	return r.suspect != nil && r.suspect.failures > 0 && fleet.Millis(r.record.Opened.FleetMs) < r.began
}

// lookBack takes the search one step further.
func (r *canaryRun) lookBack() {
	h := &r.hindsight
	if h.host == 0 {
		if !r.inheritsACrash() || r.healthy.IsEmpty() {
			return
		}
		h.host, h.from, h.to = r.healthy.Minimum(), fleet.Millis(r.record.Opened.FleetMs), r.now()
	}
	switch middle := (h.from + h.to) / 2; {
	case h.healthy == nil:
	case h.healthy.proven.Contains(h.host):
		// The proof was made before now, so the host was healthy no later than this.
		h.to, h.healthyBy = middle, r.now()-fleet.Millis(h.healthy.challenge.HealthyForMs)
	case h.healthy.answered.Contains(h.host):
		h.from = middle
	default:
		return
	}
	if h.healthy = nil; h.to-h.from > hindsightPrecision {
		h.healthy = r.askHealth(r.now() - (h.from+h.to)/2)
		h.healthy.want(roaring.BitmapOf(h.host))
		return
	}
	if h.healthyBy == 0 || r.provedReadyInTime() {
		return
	}
	if s := r.suspect; h.firstFailure == nil || r.now() >= h.askedAt+redateAfter {
		h.askedAt, h.firstFailure = r.now(), r.newProofs(&api.Challenge{
			Service: r.service, Release: s.release.Id, FailedIn: s.record.Id, Dated: true, FirstFailure: true,
			HealthyForMs: max(1, r.surelySince(h.healthyBy)),
		})
	}
	h.firstFailure.want(r.suspect.provenFailures())
}

// provedReadyInTime reports whether every host on which the suspect has failed has proved that it first did so after the control was healthy.
func (r *canaryRun) provedReadyInTime() bool {
	failed := r.suspect.provenFailures()
	return !failed.IsEmpty() && r.hindsight.firstFailure.provenAmong(failed).Equals(failed)
}
