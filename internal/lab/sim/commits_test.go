package sim

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// Here no fix waits, so each revert must come before the scenario's fix does.
func TestCulpritsAreNamedAndReverted(t *testing.T) {
	for name, want := range map[string]struct{ culprits, reverted []int }{
		"two-culprits":              {[]int{2, 3}, []int{2, 3, 4}},
		"leader-killed-at-a-revert": {[]int{2}, []int{2, 3}},
		"push-races-a-revert":       {[]int{2}, []int{2}},
		"incidents":                 {[]int{30}, []int{30}},
		"ci-out-of-order":           {[]int{4}, []int{4}},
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

func TestARelinkCostsWhatItsBaseTheCoresAndTheMemoryMakeIt(t *testing.T) {
	const steps = `
steps:
  - commits: {service: search, count: 8, mean_gap_s: 3, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}}
`
	large := strings.NewReplacer("mbit: 100", "mbit: 10000", "mbit: 200", "mbit: 20000", "size_mb: 50", "size_mb: 1000").Replace(smallFleet)
	with := func(old, new string) *result.Commits {
		r, _ := play(t, parse(t, strings.Replace(large+steps, old, new, 1)), Resolution{Pieces: 64})
		return r.Steps[0].Commits
	}
	plain := with("", "")
	if *plain.WholeUploads != 0 || *plain.HostWrittenCopies > 0.1 || *plain.StoreWrittenCopies >= 1 {
		t.Errorf("%v whole uploads, and %v and %v copies written", *plain.WholeUploads, *plain.HostWrittenCopies, *plain.StoreWrittenCopies)
	}
	if got := *with("disk_mb_s", "host_memory_mb: 5000\n  disk_mb_s").HostWrittenCopies; got > 0.1 {
		t.Errorf("a host with memory wrote %v copies", got)
	}
	if got := *with("disk_mb_s", "host_memory_mb: 10\n  disk_mb_s").HostWrittenCopies; got < 1 {
		t.Errorf("a host with too little memory wrote %v copies", got)
	}
	// On one core, hashing and encoding 1 GB take 2.85 s at least.
	if got := *with("disk_mb_s", "cores: {builder: 1}\n  disk_mb_s").BuiltToReady; got < 2.85 || *plain.BuiltToReady > 2 {
		t.Errorf("a build is ready after %v s on one core, and after %v s on 32", got, *plain.BuiltToReady)
	}
	if got := *with("bake_s: 3", "bake_s: 15").BuilderCopies; got <= *plain.BuilderCopies {
		t.Errorf("an older base made an upload of %v copies, where a newer one made %v", got, *plain.BuilderCopies)
	}
}
