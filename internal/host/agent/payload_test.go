package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAHostThatOnlyFetchedABadBuildHasNoOlderFilesAfterItsRollback(t *testing.T) {
	r := newRig(t)
	good, bad, longAgo := r.serve("v1"), r.publish("v2"), time.Now().Add(-time.Hour)
	page := filepath.Join(r.data, servicesDir, "web", "last-build", "data")
	check(os.Chtimes(page, longAgo, longAgo))
	goal := r.nextGoal(good, nil)
	goal.Stage = []*api.Stage{{Build: bad.Build, SizeBytes: bad.SizeBytes}}
	r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(goal)}, Neighbourhoods: []*api.Neighbourhood{r.place}})
	r.await(api.Fact_KIND_HOLDS, bad.Build)
	r.assign(good, nil)
	supervisortest.Eventually(t, "the file is newer", func() bool { return must(os.Stat(page)).ModTime().After(longAgo.Add(time.Minute)) })
}
