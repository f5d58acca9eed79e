package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// orderRefused applies an order as if its permits had run out.
func (r *rig) orderRefused(cmd *api.Command, want string) {
	r.T.Helper()
	cmd.Service, cmd.At = service, r.Stamp()
	state.MarkDrained(cmd, r.Revokes(cmd))
	if err := r.Do(cmd).Err; err == nil || !strings.Contains(err.Error(), want) {
		r.T.Errorf("the answer is %v, and should say %q", err, want)
	}
}

func TestAHoldKeepsNoCommitThatAHostIsOnlyTrying(t *testing.T) {
	r := newPinRig(t, 6, &api.Policy{BakeMs: 5000, WavesPercent: []float64{30, 100}})
	r.crashes = func(h *host, build string) bool { return !is("untried")(h, build) }
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	r.land("untried")
	r.runUntil("a host trying it", func() bool { return r.hostsOn("untried") == 1 })
	borrowed := slices.IndexFunc(r.hosts, func(h *host) bool { return h.serving.GetBuild() == statetest.BuildID("untried") })
	r.orderRefused(pinOrder(&api.PinRequest{}, r.hosts[borrowed].Name), "in place of canaries")
}

func TestTheEndOfAPinInTheLastWaveLeavesNoSuccessToAFewHosts(t *testing.T) {
	r := newPinRig(t, 4, &api.Policy{BakeMs: 5000})
	r.land("next")
	r.runUntil("the last wave", func() bool { return r.hostsOn("next") == 4 })
	r.pinned(&api.PinRequest{}, "name!=h1")
	r.runFor(10 * time.Second)
	r.unpin()
	if ending := r.ending(r.Svc().Latest()); ending.HealthyCount != 4 {
		t.Errorf("the rollout ended as %v", ending)
	}
}

func TestAPinEndsIfItsBuildFailsOnTheCanaries(t *testing.T) {
	for name, inForce := range map[string]bool{"in its waves": false, "in force": true} {
		t.Run(name, func(t *testing.T) {
			r := newCanaryRig(t, 4, 2)
			pin := r.pin(&api.PinRequest{Ref: "pull", Count: 1})
			r.runUntil("a host on the pin", func() bool { return r.hostsOn("pull") == 1 && (pin.Settled != nil) == inForce })
			r.crashes = func(h *host, build string) bool { return is("pull")(h, build) && r.Svc().PinOf(h.Number) == nil }
			r.land("pull") // It has the same bytes.
			if r.runFor(20 * canaryBake); r.hostsOn("pull") > 0 || (pin.Settled != nil) != inForce {
				t.Errorf("the build has gone on outside the canaries, under %v", pin)
			}
		})
	}
}
