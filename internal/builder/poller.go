package builder

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A poller asks one repository where its branches are, for all the services that follow one of them.
type poller struct {
	address  string
	watchers []*watcher // guarded by builder.mu, and replaced whole
	nudged   chan struct{}
	stop     context.CancelFunc
}

// A sighting is where a branch was at some moment after asked, or why that is not known.
type sighting struct {
	asked time.Time
	tip   string
	err   error
}

func (b *builder) keepPolling(ctx context.Context, p *poller) {
	for {
		b.mu.Lock()
		watchers := p.watchers
		b.mu.Unlock()
		asked := time.Now()
		var branches []string
		var periods []time.Duration
		for _, w := range watchers {
			branches, periods = append(branches, w.source.Branch), append(periods, fleet.Millis(w.source.PollMs))
		}
		slices.Sort(branches)
		tips, err := remoteBranches(ctx, b.dir, p.address, slices.Compact(branches)...)
		for _, w := range watchers {
			seen := sighting{asked: asked, err: err}
			if err == nil {
				seen.tip, seen.err = tips.of(w.source.Branch)
			}
			select { // A watcher that is busy needs only the latest.
			case <-w.sightings:
			default:
			}
			w.sightings <- seen
		}
		// The jitter spreads the polls of several builders, so that together they see a commit sooner.
		every := slices.Min(periods)
		if !wait.SleepUnless(ctx, every-rand.N(every/4+1)-time.Since(asked), p.nudged) {
			return
		}
	}
}
