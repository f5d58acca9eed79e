package play

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const footprintEvery = time.Minute

func (r *run) takeFootprints(ctx context.Context) {
	for wait.Sleep(ctx, footprintEvery) {
		f := result.Footprint{
			At: result.Seconds(clock.Boot() - r.zero), RSSMB: map[string]float64{}, DiskMB: map[string]float64{},
		}
		for _, n := range r.Nodes() {
			role := string(n.Role)
			f.RSSMB[role] = max(f.RSSMB[role], float64(n.Usage().RSSBytes/1e5)/10)
			f.DiskMB[role] = max(f.DiskMB[role], float64(diskBytes(n.DataDir)/1e5)/10)
		}
		r.Result.Footprints = append(r.Result.Footprints, f)
	}
}

// diskBytes returns the space that a folder uses. It skips files that are removed during the walk.
func diskBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}
