package play

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// capWindow is the period over which traffic is averaged before it is compared with the cap.
	capWindow = 5 * time.Second
	// capAllowance is for headers, retransmissions and the control traffic, which the kernel counts and the cap does not.
	capAllowance = 1.15
)

func (r *run) setCap(ctx context.Context) error {
	if r.Scenario.Fleet.WANCapMbit == 0 {
		return nil
	}
	_, err := r.API.SetLimits(ctx, &api.SetLimitsRequest{Limits: &api.Limits{WanMbit: r.Scenario.Fleet.WANCapMbit}})
	return err
}

// watchCap reports a violation if a region receives more than the sum of the caps on its links.
func (r *run) watchCap(ctx context.Context) {
	fleet := r.Scenario.Fleet
	allowed := fleet.WANCapMbit * float64(len(fleet.Regions)-1)
	if allowed == 0 {
		return
	}
	var most float64
	before, err := r.Network.Traffic()
	for since := clock.Boot(); err == nil && wait.Sleep(ctx, capWindow); {
		earlier, from := before, since
		before, err = r.Network.Traffic()
		since = clock.Boot()
		for region, bytes := range before.Since(earlier).IntoRegion {
			mbit := float64(bytes) * 8 / 1e6 / (since - from).Seconds()
			if most = max(most, mbit); mbit > allowed*capAllowance {
				r.Violation("the caps allow %.1f Mbit/s into %s, and it got %.1f from %.1f s to %.1f s",
					allowed, region, mbit, (from - r.zero).Seconds(), (since - r.zero).Seconds())
			}
		}
	}
	if err != nil {
		r.Violation("the cap on the links between regions cannot be watched: %v", err)
	}
	r.note("the caps allow %.1f Mbit/s into a region, and the most in any %v was %.1f", allowed, capWindow, most)
}
