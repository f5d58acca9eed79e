package branch

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// CopyRecord returns a copy of the service's record for a dry run, which has no goal yet. A service's history is long, so the copy shares
// what a command cannot change: ended rollouts and canary runs and, unless allCommits is set, the commits that shipped long ago or
// were ignored.
func (br *Branch) CopyRecord(allCommits bool) *api.ServiceRecord {
	shallow := fleet.ShallowCopy(br.ServiceRecord)
	shallow.Rollouts, shallow.CanaryRuns, shallow.Goal, shallow.Delivery = nil, nil, nil, nil
	shallow.Commits = nil
	record := proto.CloneOf(shallow)

	record.Commits = slices.Clone(br.Commits)
	first := lists.At(br.window(), 0).GetSeq()
	for i, c := range record.Commits {
		if allCommits || c.Seq > br.ShippedSeq || c.Seq >= first && !c.Ignored || br.overtaken(c) || c.ShipsAgain {
			record.Commits[i] = proto.CloneOf(c)
		}
	}
	record.Rollouts, record.CanaryRuns = slices.Clone(br.Rollouts), slices.Clip(br.CanaryRuns)
	if r := br.hosts.Running(); r != nil {
		record.Rollouts[len(record.Rollouts)-1] = proto.CloneOf(r)
	}
	return record
}

// FollowCopy is Follow for a record that another branch's CopyRecord has returned. It shares the lookups that a dry run does not change.
func (br Editor) FollowCopy(record *api.ServiceRecord, original *Branch) {
	br.ServiceRecord, br.runsOf, br.seqOf = record, original.runsOf, original.seqOf
	br.indexBars()
}
