package sim

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/result"
)

func playCommits(t *testing.T, serviceKeys, commitsKeys string) *result.Commits {
	fleet := strings.NewReplacer("size_mb: 50, build_s: 2,", "size_mb: 1, build_s: 10,"+serviceKeys, "hosts_per_rack: 4", "hosts_per_rack: 1").Replace(smallFleet)
	r, _ := play(t, parse(t, fleet+"steps: [{commits: {service: search, content: {kind: relink}, "+commitsKeys+"}}]"), Resolution{})
	return r.Steps[0].Commits
}

func TestEveryRunOfTheBuildCommandIsCounted(t *testing.T) {
	t.Parallel()
	if got := playCommits(t, "", "gaps_s: [1, 30, 30]"); got.Builds != 3 || got.BuildsCutShort != 0 {
		t.Errorf("three sound commits took %d builds, and %d were cut short", got.Builds, got.BuildsCutShort)
	}
	// It fails once, and then loses two rounds, each of which builds two trees.
	got := playCommits(t, "on_culprit: revert,", "gaps_s: [1, 30], fixed_after: 9, bad: {2: {kind: build_fails}}")
	if got.Builds < 1+1+2*2 || got.MergeToRevert.Max == nil || *got.MergeToRevert.Max < 3*10 {
		t.Errorf("a commit that does not build took %d builds, and its revert %v", got.Builds, got.EachRevert)
	}
}

func TestBuildsVaryAndFailByAccident(t *testing.T) {
	t.Parallel()
	const commits = "gaps_s: [1, 40, 40, 40, 40, 40]"
	if got := playCommits(t, "build_spread_percent: 50,", commits).MergeToHealthy; *got.Max-*got.P50 < 1 || *got.Max-*got.P50 > 10 {
		t.Errorf("commits took %v s in the median, and %v s at most", *got.P50, *got.Max)
	}
	if got := playCommits(t, "build_accidents_percent: 25,", "count: 24, mean_gap_s: 15"); got.BuildsPerCommit == nil || got.Builds <= 24 {
		t.Errorf("24 commits took %d builds", got.Builds)
	}
}

func TestTheLeaderSaysWhenBuildersAndCanariesAreTooFew(t *testing.T) {
	t.Parallel()
	fleet := strings.NewReplacer("size_mb: 50, build_s: 2,", "size_mb: 1, build_s: 150,", "bake_s: 3, deadline_s: 120", "bake_s: 30, deadline_s: 900",
		"hosts_per_rack: 4", "hosts_per_rack: 1", "disk_mb_s: 1000", "builders: 1").Replace(smallFleet)
	gaps := strings.Repeat("10, ", 29) + "10"
	r, _ := play(t, parse(t, fleet+"steps: [{commits: {service: search, content: {kind: relink}, gaps_s: ["+gaps+"]}}]"), Resolution{})
	// The leader has seen 27 to 29 merges, in less than the ten minutes that it counts at least.
	said := strings.Join(r.Notes, "\n")
	if !strings.Contains(said, "the fleet has 1, and 6 would do") || !strings.Contains(said, "search has 0 groups, and 5 would do") {
		t.Errorf("the notes are %q", said)
	}
}
