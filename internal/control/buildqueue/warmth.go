package buildqueue

import (
	"maps"
	"time"
)

// warmCommits is how far back on a branch a builder's build may be, for its caches to count as warm.
const warmCommits = 200

// leftForWarmBuilder reports whether a builder that is warmer for a job is idle, and may take it. The nearer its last builds are to the
// job's tree, the less there is to write and to compile. A cold builder has to clone the repository and build from nothing, so it is used
// only when the warm ones are busy. See journal/shared-cache.md.
func (q *Queue) leftForWarmBuilder(now time.Duration, j job, builder string) bool {
	if maps.DeleteFunc(q.idle, func(_ string, asked time.Duration) bool { return now >= asked+idleLife }); len(q.idle) == 0 {
		return false
	}
	warmth := j.warmth()
	for key, claim := range q.claims {
		if theirs, err := q.state.Service(key.service); err == nil {
			if other, found := theirs.Job(key.job); found && other.BuiltAt() == nil {
				delete(warmth, claim.Builder) // A second job would slow the first down.
			}
		}
	}
	for other := range q.idle {
		if warmth[other] > warmth[builder] && !q.backsOff(now, other, j.svc) && !q.reservedForAnother(now, j, other) {
			return true
		}
	}
	return false
}

// warmth scores the builders by how near on the branch to the job's tree they have built. One that has built nothing lately has zero.
func (j job) warmth() map[string]uint64 {
	position, commits, warmth := j.position(), j.svc.Commits, map[string]uint64{}
	for _, built := range commits[max(0, len(commits)-warmCommits):] {
		if built.Build != "" {
			distance := max(position, built.Seq) - min(position, built.Seq)
			warmth[built.Builder] = max(warmth[built.Builder], 1+warmCommits-min(distance, warmCommits))
		}
	}
	return warmth
}

// position is the place on the branch whose files the job's tree is most like.
func (j job) position() uint64 {
	switch {
	case j.IsProbe: // It is a few commits on top of what has shipped.
		return j.svc.ShippedSeq
	case j.Round != nil:
		return j.svc.CommitByID(j.Round.Suspect.Tree.Commit).GetSeq()
	}
	return j.Seq
}
