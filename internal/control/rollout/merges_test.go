package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestACommitInsideAMergeCanBeRevertedByItself(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 1000})
	for _, c := range []*api.Commit{{Id: "merge", Merged: []string{"kept", "unwanted"}}, {Id: "revert", Reverts: []string{"unwanted"}}} {
		seen := &api.ObserveCommitsRequest{After: r.Svc().Head, Commits: []*api.Commit{c}}
		r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
		r.Built(c.Id)
		r.untilShipped(c.Id)
	}
	r.runFor(time.Second)
	for id, want := range map[string]string{"merge": "live", "kept": "live", "unwanted": "reverted"} {
		where, err := r.leader.WhereInAll(r.Stamp(), r.Services(), id)
		if err != nil || where.Stage != want || (where.LiveHosts == 0) != (want == "reverted") {
			t.Errorf("of %s, where says %v, with the error %v", id, where, err)
		}
	}
}
