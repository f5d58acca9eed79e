package buildqueue

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// TooFew is a part of every problem that Shortage returns.
const TooFew = " are too few for the commits that are being merged: about "

const (
	// jobsPerCommit is how many builds, and how many canary runs, a crowded branch needs: a probe, and a share of the line and the rounds.
	jobsPerCommit = 1.5
	// busyFor is how long every builder must have been busy for them to count as too few.
	busyFor = time.Minute
	// rateWindow is the time over which merges are counted.
	rateWindow = 15 * time.Minute
)

// Shortage says that a crowded branch has too few builders or canaries, and how many would do. Otherwise it is empty.
func (q *Queue) Shortage(now time.Duration, svc *state.Service) string {
	head := svc.Line().Head()
	if head == nil || !head.NeedsProbe {
		return ""
	}
	base := svc.Line().ProbeBase()
	if base == nil || base == head {
		return ""
	}
	merges := 0
	for _, c := range slices.Backward(svc.Commits) {
		if c.Seen.FleetMs < (now - rateWindow).Milliseconds() {
			break
		}
		merges++
	}
	// The answer is rounded, so that it does not change with each commit.
	atOnce := func(eachMs int64) int {
		return 5 * int(math.Round(jobsPerCommit*float64(merges)*float64(eachMs)/float64(rateWindow.Milliseconds())/5))
	}
	isShort := func(have, need int) bool { return 5*have < 4*need }
	if need := atOnce(base.BuildTookMs); now > max(q.lastIdle, q.termBegan)+busyFor && isShort(len(q.claims), need) {
		return fmt.Sprintf("the builders%s%d jobs at once would do", TooFew, need)
	}
	if run := base.Canaries.Last; run.GetResult() == api.CanaryRun_RESULT_PASSED && run.LongBakeMs == 0 {
		if need := atOnce(run.Ended.FleetMs - run.Started.FleetMs); isShort(len(svc.CanaryGroups), need) {
			return fmt.Sprintf("the canaries%s%d groups would do", TooFew, need)
		}
	}
	return ""
}
