package explore

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A failure is one of a release on a host. A save that ends after knownBy must know of it.
type failure struct {
	release     string
	at, knownBy time.Duration
}

func (h *host) noteFailure(e world.ProgramEvent) {
	takes := delays[world.HearSupervisor].most + delays[world.SaveMemory].most
	if check := e.Program.Release.Run.Health; e.Change == world.TurnsUnhealthy {
		takes += fleet.Millis(check.IntervalMs * int64(check.Failures))
	}
	h.failures = append(h.failures, failure{e.Program.Release.Id, h.w.now(), h.w.now() + takes})
}

// forgetUnsavedFailures is called as a host boots. To the host, a failure that its disk lacks looks just like the power cut.
func (h *host) forgetUnsavedFailures() {
	h.failures = slices.DeleteFunc(h.failures, func(f failure) bool { return f.knownBy > h.disk.savedAt })
}

// hasBaked reports whether a host was healthy on a rollout's release when the success was decided, and had served a whole bake on it:
// either without a break until then, or in this rollout before a power cut, and without a failure since.
func (c *checker) hasBaked(h *host, r *api.Rollout) bool {
	seen := c.watching(r.Id)
	var bakedUntil time.Duration
	bake := fleet.Millis(c.w.spec.Policy.BakeMs)
	if seen.isTryout {
		bake = fleet.Millis(c.w.service().Tryout(r.Id).Tryout.DurationMs)
	}
	for _, s := range c.periods[h] {
		if s.to = cmp.Or(s.to, c.w.now()); s.release != r.Release.Id && s.restartOf != r.Release.Id {
			continue
		}
		sinceBake := func(at time.Duration) bool { return bakedUntil <= at && at <= s.from }
		stands := bakedUntil > seen.acceptedAt && slices.ContainsFunc(c.cutAt[h.Name], sinceBake) &&
			!slices.ContainsFunc(h.failures, func(f failure) bool { return f.release == s.release && sinceBake(f.at) })
		if s.to-s.from >= bake*98/100 {
			stands, bakedUntil = true, s.to
		}
		if stands && s.to >= seen.successAt-freshWithin {
			return true
		}
	}
	return false
}
