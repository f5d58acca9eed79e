package agent

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAHostStopsNothingForAReleaseWhoseDataIsMissing(t *testing.T) {
	r := newRig(t)
	dir := filepath.Join(t.TempDir(), "db")
	v1, v2 := r.publish("v1"), r.publish("v2")
	for _, release := range []*api.Release{v1, v2} {
		release.Run.Data, release.Run.Replace = dir, api.Run_REPLACE_STOP_FIRST
		release.Id = fleet.ReleaseID(release.Build, release.Run)
	}
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)

	check(os.Rename(dir, dir+".away"))
	r.assign(v1, v2)
	supervisortest.Eventually(t, "the host says what is missing", func() bool { return strings.Contains(r.report().GetTrouble(), dir+" is missing") })
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if r.starts("v1") != 1 || r.starts("v2") != 0 {
		t.Fatalf("v1 was started %d times, and v2 %d", r.starts("v1"), r.starts("v2"))
	}
	check(os.Rename(dir+".away", dir))
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
}
