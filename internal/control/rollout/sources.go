package rollout

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// builderSilence is longer than a working builder ever goes without asking for a commit or extending a claim.
	builderSilence    = 15 * time.Second
	maxComplaintBytes = 300
)

// A complaint is a builder's word that it cannot follow a service's branch. It is shown, and decides nothing.
type complaint struct {
	builder, why string
	at           time.Duration
}

// Unreadable takes a builder's whole list of the services whose branch it cannot follow, with the reasons.
func (l *Leader) Unreadable(now *api.Stamp, builder string, reasons map[string]string) {
	l.now = now
	for _, svc := range l.state.Services() {
		lane := l.lane(svc.Name())
		// The first to complain keeps the floor, or two would take turns and the status would never rest.
		if c := lane.complaint; c.builder == builder || c.why == "" || l.time() > c.at+builderSilence {
			lane.complaint = complaint{builder, fleet.Line(reasons[svc.Name()], maxComplaintBytes), l.time()}
		}
	}
}

// sourceTrouble says why a service's commits may be going unseen, which otherwise looks just like a quiet branch.
func (l *Leader) sourceTrouble(svc *state.Service) string {
	switch c := l.lane(svc.Name()).complaint; {
	case svc.Spec.GetSource() == nil || svc.Deleted:
		return ""
	case l.time() > max(l.claims.heard, l.began)+builderSilence:
		return "no builder is working, so no commit is seen or built: start `fleetwave builder`"
	case c.why != "" && l.time() <= c.at+builderSilence:
		return fmt.Sprintf("%s cannot follow the branch, so check the service's source and that builder's access: %s",
			c.builder, c.why)
	}
	return ""
}
