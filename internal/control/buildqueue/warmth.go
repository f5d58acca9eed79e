package buildqueue

import (
	"maps"
	"time"
)

// warmCommits is how far back on a branch a builder's build may be, for its caches to count as warm.
const warmCommits = 200

// leftForWarmBuilder reports whether a builder that is warmer for a job is idle, and may take it. A cold builder has to clone the
// repository and build from nothing, so it is used only when the warm ones are busy.
func (q *Queue) leftForWarmBuilder(now time.Duration, j job, builder string) bool {
	if maps.DeleteFunc(q.idle, func(_ string, asked time.Duration) bool { return now >= asked+idleLife }); len(q.idle) == 0 {
		return false
	}
	warmth := warmthFor(j)
	for key, claim := range q.claims {
		if theirs, err := q.state.Service(key.service); err == nil {
			if other, found := theirs.Job(key.job); found && other.BuiltAt() == nil {
				delete(warmth, claim.Builder) // A second job would slow the first down.
			}
		}
	}
	for other := range q.idle {
		if warmth[other] > warmth[builder] && q.mayTake(now, other, j) && !q.reservedForAnother(now, j, other) {
			return true
		}
	}
	return false
}

// warmthFor scores the builders by how near to a job's tree they have built. An incremental build can start only from an ancestor.
func warmthFor(j job) map[string]int {
	claim, warmth := j.svc.BuildJob(j.Job), map[string]int{}
	position := j.svc.CommitByID(claim.Tree.GetCommit()).GetSeq()
	for _, built := range j.svc.Commits[max(0, len(j.svc.Commits)-warmCommits):] {
		if built.Build == "" {
			continue
		}
		distance := int(min(max(position, built.Seq)-min(position, built.Seq), warmCommits))
		if claim.MayBeIncremental && built.Seq > position {
			distance += warmCommits
		}
		warmth[built.Builder] = max(warmth[built.Builder], 1+2*warmCommits-distance)
	}
	return warmth
}
