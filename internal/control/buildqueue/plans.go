package buildqueue

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/control/state"
)

// This file keeps the services' plans, so that to make one costs the same however many others there are.

// An exactSum is in fixed point, so that it does not depend on the order in which terms have come and gone.
type exactSum int64

const exactOne = 1 << 32

func exactly(term float64) exactSum { return exactSum(term * exactOne) }

func (s exactSum) value() float64 { return float64(s) / exactOne }

func (q *Queue) replacePlan(now time.Duration, svc *state.Service, p plan) {
	if now >= q.forgetPlansAt {
		q.forgetPlansAt = now + planLife
		for name, old := range q.plans {
			if now > old.madeAt+arrivalsLife {
				q.arrivals -= exactly(old.arrivals)
				delete(q.plans, name)
			}
		}
	}
	q.arrivals += exactly(p.arrivals) - exactly(q.plans[svc.Name()].arrivals)
	q.plans[svc.Name()] = p
}

func (q *Queue) outdatePlan(svc *state.Service) {
	if p, known := q.plans[svc.Name()]; known {
		p.outdated = true
		q.plans[svc.Name()] = p
	}
}
