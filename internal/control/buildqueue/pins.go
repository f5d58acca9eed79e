package buildqueue

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// claimPinJob gives a builder the ref of a pin, or returns nil. A person is waiting for that, so it goes before any commit.
func (q *Queue) claimPinJob(now time.Duration, builder string) *api.ClaimCommitResponse {
	if now < q.termBegan+reclaimTime {
		return nil
	}
	for _, svc := range q.busyServices().pinning {
		for _, job := range svc.PinJobs() {
			if part := q.freePartOfPin(now, builder, svc, job.Job); part != "" {
				delete(q.idle, builder)
				q.claims[claimKey{svc.Name(), part}] = &Claim{Builder: builder, Since: now, expires: now + claimLife}
				return forPart(job, part)
			}
		}
	}
	return nil
}

// freePartOfPin returns a part of a pin's job that a builder may take, or is empty.
func (q *Queue) freePartOfPin(now time.Duration, builder string, svc *state.Service, id string) string {
	for _, part := range wantedParts(svc, id) {
		if q.holderOf(now, svc, part) == "" && q.mayTake(now, builder, job{svc: svc, id: part}) {
			return part
		}
	}
	return ""
}

func (q *Queue) holderOf(now time.Duration, svc *state.Service, part string) string {
	if claim := q.claims[claimKey{svc.Name(), part}]; claim != nil && claim.expires > now {
		return claim.Builder
	}
	return ""
}

// pinAwaitsBuilder reports whether the ref of a pin has waited long enough to take this builder from a job that can wait.
func (q *Queue) pinAwaitsBuilder(now time.Duration, builder string) bool {
	for _, svc := range q.busyServices().pinning {
		for _, pin := range svc.Pins {
			overdue := now > max(fleet.Millis(pin.Ordered.FleetMs), q.lastPreempted, q.termBegan+reclaimTime)+preemptAfter
			if overdue && svc.AwaitsBuild(pin) && q.freePartOfPin(now, builder, svc, fleet.PinPrefix+pin.Id) != "" {
				return true
			}
		}
	}
	return false
}

// extendPinJob is ExtendClaim for such a job.
func (q *Queue) extendPinJob(now time.Duration, builder string, svc *state.Service, id string) bool {
	key := claimKey{svc.Name(), id}
	claim := q.claims[key]
	if claim == nil || claim.expires <= now {
		claim = &Claim{Builder: builder, Since: now}
	}
	pin := svc.Pin(fleet.PinOfJob(id))
	wanted := pin != nil && svc.AwaitsBuild(pin) && svc.WantsPart(id)
	if !wanted || claim.Builder != builder {
		return false
	}
	claim.expires, q.claims[key] = now+claimLife, claim
	return true
}

// BuilderOfPin names the builder that is building a pin's ref, or is empty.
func (q *Queue) BuilderOfPin(now time.Duration, svc *state.Service, pin *api.Pin) string {
	for _, part := range wantedParts(svc, fleet.PinPrefix+pin.Id) {
		if builder := q.holderOf(now, svc, part); builder != "" {
			return builder
		}
	}
	return ""
}
