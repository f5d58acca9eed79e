package agent

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/volume"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const lookForLeftFilesEvery = 5 * time.Second

// watchWhatIsLeft returns a function that says what must be done on this host before an upgrade can be finished. That function never waits for a disk.
func watchWhatIsLeft(ctx context.Context, config Config, volumes *volume.Keeper) func() []string {
	var filesAreOut atomic.Bool
	go func() {
		for {
			filesAreOut.Store(!volumes.HasFilesInDataFolder())
			if !wait.Sleep(ctx, lookForLeftFilesEvery) {
				return
			}
		}
	}()
	return func() (left []string) {
		// The installed agent runs whenever the rolled-out one is lost with the data folder.
		if config.Launcher != nil && !fleet.IsOfSeries(config.Launcher.Installed, fleet.ReleaseSeries) {
			left = append(left, "install the new package")
		}
		if !filesAreOut.Load() {
			left = append(left, "a program has files under the agent's --data: drain the host once, and move any that stay in users or volumes there")
		}
		return left
	}
}
