package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestAHostThatMissedARolloutStartsTheFallbackOnlyAfterWaiting(t *testing.T) {
	// One host is down while the new build succeeds, and then starts the old one. The ending does not name that host,
	// which breaks P6 in both stories.
	restarts := func(at float64) *story {
		return newStory().fault(9, 10, scenario.Kill, scenario.Host, h1).fails(9).
			ship(10, "new").runs(11, "new", h2).succeeds(15, "new").runs(at, "old", h1).runs(at+5, "new", h1)
	}
	// Time for which the host was off is no wait.
	boots := newStory().fault(9, 28, scenario.Kill, scenario.Host, h1).fails(9).
		ship(10, "new").runs(11, "new", h2).succeeds(15, "new").runs(29, "old", h1).runs(34, "new", h1)
	judgeAll(t, map[string]telling{
		"as it boots":  {boots, "P4.*started build old.*\nP4.*\nP6.*\nP6"},
		"at once":      {restarts(20), "P4.*started build old.*\nP4.*\nP6.*\nP6"},
		"after a wait": {restarts(29), "P6.*\nP6"},
	})
}

func TestAFallbackMovesNoDataUserOrPort(t *testing.T) {
	shipsWith := func(run *api.Run) *story {
		s := newStory()
		o := s.accepts(10, "new", "new")
		o.Release.Run = run
		return s.call(10, "StartRollout", history.OK, &api.StartRolloutRequest{Key: "new", Build: "new"}, o).runs(11, "new", h1, h2).succeeds(15, "new")
	}
	fallsBack := func(s *story) *story { return s.fault(30, 30, scenario.Kill, scenario.Program, h1).runs(31, "old", h1) }
	movedBack := shipsWith(&api.Run{Data: "db"}).ship(16, "newer").runs(17, "newer", h1, h2).succeeds(21, "newer")
	const moved = "P4.*with other data.*\nP4"
	judgeAll(t, map[string]telling{
		"data":              {fallsBack(shipsWith(&api.Run{Data: "db"})), moved},
		"user":              {fallsBack(shipsWith(&api.Run{User: "web"})), moved},
		"address":           {fallsBack(shipsWith(&api.Run{Listen: ":81"})), moved},
		"named port":        {fallsBack(shipsWith(&api.Run{Ports: map[string]*api.Port{"admin": {Port: 82}}})), moved},
		"writable mount":    {fallsBack(shipsWith(&api.Run{Mounts: []string{"/srv:rw"}})), moved},
		"read-only mount":   {fallsBack(shipsWith(&api.Run{Mounts: []string{"/srv"}})), ""},
		"past one that did": {fallsBack(movedBack), ""},
	})
}
