package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// This is what a store says if its disk is empty and it cannot list its bucket, which still has the build.
func TestBugX21ABuildInBucketsThatAreOutOfReachCanBeReplaced(t *testing.T) {
	r, id := newCIRig(t), commits(1, 1)[0]
	r.Merge(id)
	r.publish(id)
	first := r.Svc().CommitByID(id).Results[0].Build
	for _, inventory := range []*api.Inventory{{Builds: []string{first}}, {Failing: true}} {
		r.leader.Inventory("store-a", inventory)
		r.leader.Inventory("store-b", inventory)
		r.runFor(2 * time.Minute)
	}
	order := &api.PublishRequest{Commit: id, Build: r.Register("other")}
	if r.Do(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: order}}).Err == nil {
		t.Error("the commit was given another build, although no store has lost its first")
	}
}
