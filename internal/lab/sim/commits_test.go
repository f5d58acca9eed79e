package sim

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestCulpritsAreNamedAndReverted(t *testing.T) {
	for name, want := range map[string]struct{ culprits, reverted []int }{
		"two-culprits":              {[]int{2, 3}, []int{2, 3, 4}},
		"leader-killed-at-a-revert": {[]int{2}, []int{2, 3}},
		"push-races-a-revert":       {[]int{2}, []int{2}},
	} {
		s, err := scenario.Load("../../../scenarios/faults/" + name + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		r, _, err := Run(s, Resolution{}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		got := r.Steps[0]
		if len(r.Violations) > 0 || got.HostsOnBadBuilds > 0 || !slices.Equal(got.Culprits, want.culprits) ||
			!slices.Equal(got.Reverted, want.reverted) {
			t.Errorf("want %+v, but got %s", want, r.Summary())
		}
	}
}
