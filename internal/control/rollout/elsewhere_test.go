package rollout_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// newCIRig returns a fleet with canaries that reverts culprits, and gets its builds from CI.
func newCIRig(t *testing.T) *rig {
	r := newCanaryRig(t, 4, 2)
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Source.BuildCommand, spec.Source.Output, spec.Source.OnCulprit = "", "", api.Source_ON_CULPRIT_REVERT
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	return r
}

func (r *rig) publish(ids ...string) {
	r.T.Helper()
	for _, id := range ids {
		r.Must(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: id, Build: r.Publish(id)}}})
	}
}

func (r *rig) revertsWanted() (ids []string) {
	for _, c := range r.Svc().Commits {
		if r.Svc().RevertWanted(c) {
			ids = append(ids, c.Id)
		}
	}
	return ids
}

func (r *rig) explain(id string) string {
	return r.leader.Where(r.Stamp(), r.Svc(), r.Svc().CommitByID(id)).Explanation
}

// Any of six commits may bring a fault, and builds come in any order, twice or never.
func TestWhateverCIPublishesTheNewestSoundBuildShips(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random, ids := newCIRig(t), rand.New(rand.NewPCG(seed, 0)), commits(1, 6)
			bad := random.IntN(len(ids) + 1)
			r.crashes = is(ids[bad:]...)
			r.Merge(ids...)
			published := map[int]bool{-1: true}
			for range 7 {
				i := random.IntN(len(ids))
				published[i] = true
				r.publish(ids[i])
				r.runFor(time.Duration(random.IntN(8000)) * time.Millisecond)
			}
			r.runFor(3 * time.Minute)

			newestSound, firstBad := bad-1, bad
			for ; !published[newestSound]; newestSound-- {
			}
			for ; firstBad < len(ids) && !published[firstBad]; firstBad++ {
			}
			if want := append([]string{"base"}, ids...)[newestSound+1]; r.Svc().Stable().Commit != want {
				t.Errorf("%s is live, and not %s", r.Svc().Stable().Commit, want)
			}
			var culprits []string
			if firstBad < len(ids) {
				culprits = ids[firstBad : firstBad+1]
				others := ids[newestSound+1 : firstBad]
				if named := r.Svc().CommitByID(culprits[0]).OtherCandidates; !slices.Equal(named, others) {
					t.Errorf("the other candidates are %v, and not %v", named, others)
				}
			}
			if r.wantCulprits(culprits...); r.revertsWanted() != nil {
				t.Errorf("%v are to be reverted", r.revertsWanted())
			}
			if c := r.leader.Claim(r.Stamp(), "builder").GetCommit(); c != nil {
				t.Errorf("a builder was given %v", c)
			}
		})
	}
}

func TestOfTwoFaultsThatOverlapTheSecondIsOnlyNamed(t *testing.T) {
	r := newCIRig(t)
	r.crashes = is("first", "second", "revert")
	r.Merge("first", "second")
	r.publish("first", "second")
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
	r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{
		After: "second", Commits: []*api.Commit{{Id: "revert", Reverts: []string{"first"}}},
	}}})
	r.publish("revert")
	r.settle("first", "revert")
	if named := r.Svc().CommitByID("revert").OtherCandidates; !slices.Equal(named, []string{"second"}) || r.revertsWanted() != nil {
		t.Errorf("the other candidates are %v, and %v are to be reverted", named, r.revertsWanted())
	}
}

func TestAFailureThatCIReportsNamesTheCommitAndRevertsNothing(t *testing.T) {
	r := newCIRig(t)
	r.Merge("broken", "on-top")
	if r.runFor(time.Second); !strings.Contains(r.explain("broken"), "CI") || !strings.Contains(r.waitingFor(), "CI") {
		t.Errorf("the commit says %q, and the service %q", r.explain("broken"), r.waitingFor())
	}
	for _, id := range []string{"on-top", "broken"} {
		r.Must(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: id, Failure: "tests failed"}}})
	}
	if r.settle("broken"); r.revertsWanted() != nil || !strings.Contains(r.explain("broken"), "tests failed") {
		t.Errorf("%v are to be reverted, and the commit says %q", r.revertsWanted(), r.explain("broken"))
	}
	r.publish("broken") // The job was run again.
	r.untilShipped("broken")
}

// A mirror that the CI uses may have spoilt the build. The parent would then fail too if it were built again, but nobody can be asked for that.
func TestACommitIsNeitherHeldNorRevertedForABuildFromCI(t *testing.T) {
	r := newCIRig(t)
	r.crashes = is("sound", "later")
	r.Merge("sound", "later")
	r.publish("sound", "later")
	if r.runFor(15 * time.Minute); r.revertsWanted() != nil || r.Entry("later").Lacks != nil || !strings.Contains(r.explain("sound"), "revert it yourself") {
		t.Errorf("%v are to be reverted, and the commit says: %s", r.revertsWanted(), r.explain("sound"))
	}
}

func TestNoBuildIsAwaitedWithoutASuspect(t *testing.T) {
	r := newCIRig(t)
	r.crashes = is("bad", "on-top")
	r.Merge("bad", "on-top")
	r.publish("bad", "on-top")
	if r.runFor(time.Minute); r.Svc().CommitByID("on-top").Without != nil {
		t.Errorf("only a builder could make %v", r.Svc().CommitByID("on-top"))
	}
}

func TestAPublishedBuildCanBeReplacedOnlyAMinuteAfterItsLoss(t *testing.T) {
	r, id := newCIRig(t), commits(1, 1)[0]
	r.Merge(id)
	r.publish(id)
	other := r.Register("other")
	replace := func() error {
		return r.Do(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: id, Build: other}}}).Err
	}
	r.Time += time.Hour
	r.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: r.Svc().CommitByID(id).Results[0].Build}}})
	if replace() == nil {
		t.Fatal("it was replaced at once")
	}
	if r.Time += 2 * time.Minute; replace() != nil {
		t.Error("it cannot be replaced")
	}
}

func TestABuildIsNotLostWhileAStoreThatHadItHasYetToListItsBucket(t *testing.T) {
	r, id := newCIRig(t), commits(1, 1)[0]
	r.Merge(id)
	r.publish(id)
	first := r.Svc().CommitByID(id).Results[0].Build
	storesSay := func(inventory *api.Inventory) {
		r.leader.Inventory("store-a", inventory)
		r.leader.Inventory("store-b", inventory)
		r.runFor(2 * time.Minute)
	}
	replace := func() error {
		return r.Do(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: id, Build: r.Register("other")}}}).Err
	}
	storesSay(&api.Inventory{Builds: []string{first}})
	storesSay(&api.Inventory{Incomplete: true})
	r.elect()
	storesSay(&api.Inventory{Incomplete: true, Failing: true})
	if b := r.Svc().Build(first); replace() == nil || b.Ready != nil {
		t.Fatalf("the build is ready, or has been replaced: %v", b)
	}
	storesSay(&api.Inventory{Failing: true}) // The buckets are empty, and the disks are full.
	if err := replace(); err != nil {
		t.Errorf("a build that is lost cannot be replaced: %v", err)
	}
}

// A mirror that the CI uses spoils every new build. The parent would fail too if it were built again, but nobody can be asked for that.
func TestABuildFromCIGetsNoCommitReverted(t *testing.T) {
	r := newCIRig(t)
	r.crashes = is("sound")
	r.Merge("sound")
	r.publish("sound")
	if r.runFor(15 * time.Minute); r.revertsWanted() != nil {
		t.Errorf("%v is to be reverted, although its parent was not built again", r.revertsWanted())
	}
}

func TestALateFailureBlamesNoCommitThatIsLive(t *testing.T) {
	r := newCIRig(t)
	r.Merge("slow", "next")
	r.publish("next")
	r.untilShipped("next")
	r.Must(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: "slow", Failure: "the job timed out"}}})
	if r.runFor(time.Second); r.Svc().CommitByID("slow").CulpritBecause != "" || strings.Contains(r.explain("slow"), "fix") {
		t.Errorf("the commit is %v, and `where` says %q", r.Svc().CommitByID("slow"), r.explain("slow"))
	}
}
