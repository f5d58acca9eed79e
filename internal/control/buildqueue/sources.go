package buildqueue

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// builderSilence is longer than a working builder ever goes without asking for a commit or extending a claim.
	builderSilence      = 15 * time.Second
	maxSourceErrorBytes = 300
)

// A sourceError is a builder's report that it cannot fetch a service's branch. It is shown to people, and decides nothing.
type sourceError struct {
	builder string
	message string // empty if the builder can fetch the branch
	at      time.Duration
}

// Unreadable takes a builder's complete list of the services whose branch it cannot fetch, each with the error.
func (q *Queue) Unreadable(at *api.Stamp, builder string, errors map[string]string) {
	now := fleet.Millis(at.FleetMs)
	for _, svc := range q.state.Services() {
		// One builder's error stays until that builder clears it or falls silent. Otherwise the status would alternate
		// between the builders' reports.
		if old := q.sourceErrors[svc.Name()]; old.builder == builder || old.message == "" || now > old.at+builderSilence {
			q.sourceErrors[svc.Name()] = sourceError{builder, fleet.Line(errors[svc.Name()], maxSourceErrorBytes), now}
		}
	}
}

// SourceProblem says why a service's new commits may be going unnoticed, or is empty. Without it, such a service would
// look just like one whose branch is quiet.
func (q *Queue) SourceProblem(now time.Duration, svc *state.Service) string {
	switch e := q.sourceErrors[svc.Name()]; {
	case svc.Spec.GetSource() == nil || svc.Deleted:
		return ""
	case now > max(q.lastCall, q.termBegan)+builderSilence:
		return "no builder is working, so no commit is seen or built: start `fleetwave builder`"
	case e.message != "" && now <= e.at+builderSilence:
		return fmt.Sprintf("%s cannot follow the branch, so check the service's source and that builder's access: %s",
			e.builder, e.message)
	}
	return ""
}
