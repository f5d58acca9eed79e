package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugT27AnIncidentOfSpoiltBuildsOutlastsItsCauseWhileFrozen(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	broken, spoilt := true, map[string]bool{}
	r.crashes = func(_ *host, build string) bool { return spoilt[build] }
	r.buildWith(func(word string) string {
		word += r.Time.String()
		spoilt[statetest.BuildID(word)] = broken
		return word
	})
	r.Merge("a")
	r.runUntil("an incident", func() bool { return r.Svc().Incident(api.Incident_KIND_BUILDS) != nil })
	r.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "the mirror is broken"}}})
	broken = false
	if r.runFor(5 * time.Minute); r.Svc().Incident(api.Incident_KIND_BUILDS) != nil {
		t.Error("the mirror has been mended for five minutes, and the incident is still shown")
	}
}
