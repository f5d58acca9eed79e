package program

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestAnOutageFailsOnlyWhatItIsOf(t *testing.T) {
	const hour = scenario.Seconds(3600)
	for _, c := range []struct {
		name                    string
		spec                    scenario.Fault
		ago                     time.Duration
		health, requests, start bool // whether each fails
	}{
		{name: "health", spec: scenario.Fault{Of: scenario.OfHealth}, health: true},
		{name: "requests", spec: scenario.Fault{Of: scenario.OfRequests}, requests: true},
		{name: "start", spec: scenario.Fault{Of: scenario.OfStart}, start: true},
		{name: "builds", spec: scenario.Fault{Of: scenario.OfBuilds}},
		{name: "this region", spec: scenario.Fault{Of: scenario.OfHealth, Target: scenario.Target{Region: "here"}}, health: true},
		{name: "another region", spec: scenario.Fault{Of: scenario.OfHealth, Target: scenario.Target{Region: "there"}}},
		{name: "flapping, and up", spec: scenario.Fault{Of: scenario.OfHealth, Flap: hour}, ago: time.Hour},
		{name: "flapping, and down again", spec: scenario.Fault{Of: scenario.OfHealth, Flap: hour}, ago: 2 * time.Hour, health: true},
	} {
		outages := Outages(t.TempDir())
		t.Setenv(EnvOutages, string(outages))
		t.Setenv(EnvRegion, "here")
		failing := func() [3]bool {
			fails := func(path string) bool {
				answer := httptest.NewRecorder()
				new(server).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
				return answer.Code != http.StatusOK
			}
			return [3]bool{fails(HealthPath), fails("/"), new(server).checkSurroundings() != nil}
		}
		c.spec.Do = scenario.Outage
		end, err := outages.Begin(1, c.spec, clock.Boot()-c.ago)
		if got, want := failing(), [3]bool{c.health, c.requests, c.start}; err != nil || got != want {
			t.Errorf("%s: the health check, requests and starts fail: %v, want %v (%v)", c.name, got, want, err)
		}
		if err := end(); err != nil || failing() != [3]bool{} {
			t.Errorf("%s: after its end, %v fail (%v)", c.name, failing(), err)
		}
	}
}
