package swarmsim

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// Each build has floor's worth of bytes, and a larger one of another service, with smaller pieces, is filling the links when it is asked for.
func TestTheBuildThatMattersMostGoesFirst(t *testing.T) {
	const (
		rollback, rolling = api.Stage_PRIORITY_ROLLBACK, api.Stage_PRIORITY_UNSPECIFIED
		next, spare       = api.Stage_PRIORITY_NEXT, api.Stage_PRIORITY_SPARE
		small, large      = 64 << 10, 256 << 10
	)
	for name, c := range map[string]struct {
		own, other api.Stage_Priority
		floors     float64
	}{
		"a rollback, before a rollout":         {rollback, rolling, 1.6},
		"a rollout, before the next train":     {rolling, next, 1.7},
		"the next train, before a spare build": {next, spare, 1.7},
		"the next train is not starved":        {next, rolling, 6},
		"two rollouts share":                   {rolling, rolling, 2.4},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTrialOf(t, strings.ReplaceAll(smallFleet, "racks: 2", "racks: 1"))
			f.Arrange("ranker", f.Hosts)
			want := func(service string, priority api.Stage_Priority, bytes int64, piece int) *Build {
				b := &Build{ID: service, Pieces: int(bytes) / piece, ChunkBytes: piece}
				f.ship(service, b, nil)
				for _, m := range f.all() {
					m.WantStages(service, []*api.Stage{{Build: b.ID, SizeBytes: b.Bytes(), Priority: priority}})
				}
				return b
			}
			bytes := newBuild("").Bytes()
			want("ranker", c.other, 8*bytes, small)
			f.Run(2 * time.Second)
			f.await(want("search", c.own, bytes, large), c.floors, f.all())
		})
	}
}
