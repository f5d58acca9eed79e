package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// forewarnTime is the most notice that the hosts of a wave get. With more, it would more often be drawn otherwise.
	forewarnTime = time.Minute
	// changeoverTime is roughly from the end of a last bake until the next train's first wave opens.
	changeoverTime = 500 * time.Millisecond
)

// A foretold wave is one whose hosts have been forewarned.
type foretold struct {
	build string
	wave  int
}

// forewarn tells the hosts of the next wave, once, when it will open: this rollout's next, or the next train's first.
// A host must read a build back just before it starts it, which for a large one takes seconds. So it can do that during
// the end of the bake.
func (l *Leader) forewarn(v view) *api.Forewarning {
	ends, reached := state.BakedAt(v.Rollout)
	left := ends - l.time()
	if !reached || left <= 0 || left > forewarnTime || v.PausedBy != "" {
		return nil
	}
	r, next, assigned := v.Rollout, foretold{v.Release.Build, len(v.Waves)}, v.assigned
	if state.InLastWave(r) {
		r = &api.Rollout{Policy: v.svc.Spec.Policy, HostCount: v.HostCount}
		next, assigned = foretold{v.svc.NextBuild().GetId(), 0}, roaring.New()
		left += changeoverTime
	}
	if next.build == "" || next == v.foretold {
		return nil
	}
	v.foretold = next

	hosts := roaring.AndNot(v.counted, assigned)
	if next.wave < len(r.Policy.WavesPercent)-1 {
		hosts = l.draw(next.build, v.present, assigned, state.WaveSize(r, next.wave)-count(assigned))
	}
	return &api.Forewarning{
		Service: v.Service, Build: next.build, OpensInMs: left.Milliseconds(), Hosts: fleet.EncodeHosts(hosts),
	}
}
