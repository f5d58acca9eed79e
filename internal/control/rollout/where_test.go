package rollout_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func TestACommitIsNotLiveWhileAServiceOfItsBranchHasYetToSeeIt(t *testing.T) {
	r := newRig(t, 3, nil)
	r.mergeAndBuild("aaaaaaa1", "aaaaaaa2", "aaaaaaa3")
	r.runUntil("a success", func() bool { return r.Svc().Stable() != nil })

	apply := func(cmd *api.Command) {
		t.Helper()
		if cmd.At = r.Stamp(); r.Apply(r.Index()+1, cmd).Err != nil {
			t.Fatalf("the replicated state rejected %v", cmd)
		}
	}
	follow := func(name, branch, head string) {
		spec := proto.CloneOf(r.Svc().Spec)
		spec.Name, spec.Source.Branch = name, branch
		apply(&api.Command{Service: name, Kind: &api.Command_ApplyService{ApplyService: spec}})
		seen := &api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: head}}}
		apply(&api.Command{Service: name, Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	}
	follow("behind", r.Svc().Spec.Source.Branch, "aaaaaaa1")
	follow("began-later", r.Svc().Spec.Source.Branch, "aaaaaaa3")
	follow("other-branch", "other", "aaaaaaa1")

	where, err := r.leader.WhereInAll(r.Stamp(), r.Services(), "aaaaaaa2")
	if err != nil || where.Service != "behind" || where.Stage != "waiting" ||
		len(where.Others) != 1 || where.Others[0].Stage != "live" {
		t.Errorf("the answer is %v, %v", where, err)
	}
}
