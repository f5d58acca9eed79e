package agent

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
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

func TestAHostThatNeverHadABarredBuildRenewsTheTimesOfItsFiles(t *testing.T) {
	r := newRig(t)
	good, longAgo := r.serve("v1"), time.Now().Add(-time.Hour)
	dir := filepath.Join(r.data, servicesDir, "web")
	page := filepath.Join(dir, "last-build", "data")
	renewedAfter := func(barred ...string) bool {
		check(os.Chtimes(page, longAgo, longAgo))
		goal := r.nextGoal(good, nil)
		for _, build := range barred {
			goal.RecentBars = append(goal.RecentBars, fleet.BarDigest(build)...)
		}
		r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(goal)}, Neighbourhoods: []*api.Neighbourhood{r.place}})
		supervisortest.Eventually(t, "the bars have been seen", func() bool {
			seen, _ := os.ReadFile(filepath.Join(dir, "seen-bars"))
			return bytes.Equal(seen, goal.RecentBars)
		})
		return must(os.Stat(page)).ModTime().After(longAgo.Add(time.Minute))
	}
	if !renewedAfter("unknown") {
		t.Error(`a client that has the barred build's page is told that it is "not modified"`)
	}
	if renewedAfter("unknown", good.Build) {
		t.Error("every file was renewed for a build that the host could compare")
	}
}

func TestAHostThatMissedARolloutWhichBarredNothingRenewsTheTimesOfItsFiles(t *testing.T) {
	r := newRig(t)
	good, longAgo := r.serve("v1"), time.Now().Add(-time.Hour)
	page := filepath.Join(r.data, servicesDir, "web", "last-build", "data")
	var rollbacks []byte
	for _, rollout := range []string{"first try", "second try"} {
		check(os.Chtimes(page, longAgo, longAgo))
		rollbacks = append(rollbacks, fleet.RollbackDigest("unknown", rollout)...)
		goal := r.nextGoal(good, nil)
		goal.RecentRollbacks = rollbacks
		r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(goal)}, Neighbourhoods: []*api.Neighbourhood{r.place}})
		supervisortest.Eventually(t, "the file is newer", func() bool { return must(os.Stat(page)).ModTime().After(longAgo.Add(time.Minute)) })
	}
}
