package state_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func hostsUpTo(n int) []byte {
	set := roaring.New()
	set.AddRange(1, uint64(n)+1)
	return fleet.EncodeHosts(set)
}

func open(id string, wave int) *api.Command {
	return &api.Command{
		Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: id, Wave: uint32(wave), AddHosts: hostsUpTo(1)}},
	}
}

func reach(id string, wave int) *api.Command {
	return &api.Command{Kind: &api.Command_ReachWave{ReachWave: &api.ReachWave{Rollout: id, Wave: uint32(wave)}}}
}

func succeed(id string, proven int) *api.Command {
	return &api.Command{Kind: &api.Command_Succeed{Succeed: &api.Succeed{Rollout: id, ProvenHosts: hostsUpTo(proven)}}}
}

func fail(id string, cause api.Cause) *api.Command {
	return &api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: id, Cause: cause, Reason: "it crashed"}}}
}

func rollback() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}}
}

func change(name string, action api.ChangeNodeRequest_Action) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_ChangeNode{
		ChangeNode: &api.ChangeNodeRequest{Name: name, Action: action, Reason: "repairs"},
	}}
}

// opened starts a rollout of a ready build, and opens its first wave.
func opened(l *Log, build string) string {
	l.Publish(build)
	id := l.Must(Start(build)).Rollout
	l.Must(open(id, 0))
	return id
}

// shipped takes a build all the way through a policy of one wave and no bake.
func shipped(l *Log, build string) string {
	id := opened(l, build)
	l.Must(succeed(id, int(l.Svc().Running().HostCount)))
	return id
}

func rejected(l *Log, cmd *api.Command, because string) {
	l.T.Helper()
	if err := l.Do(cmd).Err; err == nil || !strings.Contains(err.Error(), because) {
		l.T.Fatalf("%v: got %v, want a rejection because %q", cmd, err, because)
	}
}

func TestHalfAPercentMayBeMissingAndNoMore(t *testing.T) {
	for hosts, mayMiss := range map[int]int{1: 0, 199: 0, 200: 1, 432: 2, 120_000: 600} {
		l := New(t, hosts, nil)
		id := opened(l, "v1")
		rejected(l, succeed(id, hosts-mayMiss-1), "proven healthy")
		l.Must(succeed(id, hosts-mayMiss))
		missing := l.Svc().Latest().Ending.Missing
		if len(missing) != mayMiss || mayMiss > 0 && missing[mayMiss-1].Name != fmt.Sprint("h", hosts) {
			t.Errorf("of %d hosts the ending names %d as missing, want the last %d", hosts, len(missing), mayMiss)
		}
	}
}

func TestOnlyTheHostsCountedAtTheStartCount(t *testing.T) {
	l := New(t, 3, nil)
	id := opened(l, "v1")
	l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "late", Region: "a"})
	lateForThird := succeed(id, 0)
	lateForThird.GetSucceed().ProvenHosts = fleet.EncodeHosts(roaring.BitmapOf(1, 2, 4))
	rejected(l, lateForThird, "2 hosts proven")

	l.Must(change("h3", api.ChangeNodeRequest_ACTION_EXCLUDE))
	l.Must(succeed(id, 2))
	if what := l.Audit()[len(l.Audit())-1].What; what != "excluded h3: repairs" {
		t.Errorf("the audit says %q", what)
	}
}

func TestASuccessNeedsEveryWaveAndBake(t *testing.T) {
	l := New(t, 10, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 5000})
	l.Register("v1", "store-a", "store-a2")
	id := l.Must(Start("v1")).Rollout
	rejected(l, open(id, 0), "two regions")
	l.Publish("v1")
	rejected(l, open(id, 1), "not the next")
	l.Must(open(id, 0))
	rejected(l, succeed(id, 10), "in the last")
	rejected(l, open(id, 1), "not baked")
	l.Must(reach(id, 0))
	l.Time += 4999 * time.Millisecond
	rejected(l, open(id, 1), "not baked")
	l.Time += time.Millisecond
	l.Must(open(id, 1))
	l.Must(reach(id, 1))
	rejected(l, succeed(id, 10), "not baked")
	l.Time += 5 * time.Second
	l.Must(succeed(id, 10))
	rejected(l, fail(id, api.Cause_CAUSE_VERDICT), "has ended")
}

func TestTheDeadlineCutsBothWays(t *testing.T) {
	l := New(t, 3, nil)
	id := opened(l, "v1")
	rejected(l, fail(id, api.Cause_CAUSE_DEADLINE), "no grounds")
	l.Time += 44 * time.Minute
	rejected(l, succeed(id, 3), "out of time")
	l.Must(fail(id, api.Cause_CAUSE_DEADLINE))
	shipped(l, "v1") // It only ran out of time, so it may be tried again.
}

func TestARejectedBuildIsBarred(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	l.Must(fail(opened(l, "v2"), api.Cause_CAUSE_VERDICT))
	opened(l, "v3")
	l.Must(rollback())
	rejected(l, Start("v2"), "barred (it crashed)")
	rejected(l, Start("v3"), "barred (rolled back by ann)")
	if goal := l.Svc().Goal; len(goal.Assignments) > 0 || goal.Stable.Build != BuildID("v1") {
		t.Errorf("the goal is %v, want only v1", goal)
	}

	// The stable build is never barred, or the fleet would have nothing to return to.
	l.Must(fail(opened(l, "v1"), api.Cause_CAUSE_VERDICT))
	shipped(l, "v1")
}

func TestUndoingASuccessIsANewRecord(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	rejected(l, rollback(), "no earlier good build")
	id := shipped(l, "v2")
	ending, epoch := proto.Clone(l.Svc().Latest().Ending), l.Svc().Goal.Epoch

	if undone := l.Must(rollback()).Rollout; undone != id {
		t.Fatalf("undid %s, want %s", undone, id)
	}
	svc := l.Svc()
	if !proto.Equal(svc.Latest().Ending, ending) || svc.Latest().Withdrawal.GetOrderedBy() != "ann" || svc.FrozenBecause == "" {
		t.Errorf("want the ending kept, a withdrawal by ann and a freeze; got %v", svc.ServiceRecord)
	}
	if g := svc.Goal; g.Epoch <= epoch || g.Stable.Build != BuildID("v1") || g.Fallback != nil ||
		!slices.Contains(g.Withdrawn, BuildID("v2")) {
		t.Errorf("the goal is %v", g)
	}
	rejected(l, Start("v2"), "barred")
}

func TestAbortingATrainFreezesItButAbortingAShipDoesNot(t *testing.T) {
	l := New(t, 3, nil)
	abort := func(id string) {
		l.Must(&api.Command{By: "ann", Kind: &api.Command_Steer{
			Steer: &api.SteerRequest{Rollout: id, Action: api.SteerRequest_ACTION_ABORT},
		}})
	}
	if abort(opened(l, "v1")); l.Svc().FrozenBecause != "" {
		t.Fatalf("frozen because %s", l.Svc().FrozenBecause)
	}
	l.Merge("c1")
	l.Built("c1")
	depart := &api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 1, Because: "it is the newest"}}}
	abort(l.Must(depart).Rollout)
	rejected(l, depart, "frozen")
}

func TestNoReleaseIsTakenAwayBeforeItsPermitsHaveRunOut(t *testing.T) {
	l := New(t, 3, nil)
	id := opened(l, "v1")
	cmd := fail(id, api.Cause_CAUSE_VERDICT)
	cmd.Service, cmd.Drained = ServiceName, []*api.PermitScope{{Release: "another"}}
	if l.Apply(l.Index()+1, cmd).Err == nil {
		t.Fatal("a rollback went through although the leader had waited for the permits of another release")
	}
}

func TestAKeyGetsItsFirstAnswer(t *testing.T) {
	l := New(t, 3, nil)
	keyed := func(key string) *api.Command { cmd := Start("v1"); cmd.Key = key; return cmd }
	rejected(l, keyed("early"), "no build")
	l.Publish("v1")
	rejected(l, keyed("early"), "no build")
	first := l.Must(keyed("k")).Rollout
	if again := l.Must(keyed("k")).Rollout; again != first || len(l.Svc().Rollouts) != 1 {
		t.Fatalf("a retry started rollout %s beside %s", again, first)
	}
	l.Must(keyed("other"))
	if cause := l.Svc().Rollouts[0].Ending.GetCause(); cause != api.Cause_CAUSE_OVERTAKEN {
		t.Errorf("the first rollout ended by %v", cause)
	}
}

func TestAnAmnesicTermRepeatsARollbackThatAFastClockBroughtForward(t *testing.T) {
	l := New(t, 3, &api.Policy{DeadlineMs: 300_000})
	opened(l, "v1")
	amnesic := &api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}}
	l.WallOffset = 200 * time.Second // The first leader's clock is fast, so it gives up after 70 s.
	l.Must(amnesic)
	l.WallOffset = 80 * time.Second // The next one's is right, and 80 s of entries are lost.
	if l.Must(amnesic); l.Svc().Running() != nil {
		t.Error("the rollout goes on, though its rollback may have been shown")
	}
}

func TestAnAmnesicTermTrustsNoClockAlone(t *testing.T) {
	for wallOffset, survives := range map[time.Duration]bool{
		0: true, time.Minute: true, time.Hour: false, -3 * time.Hour: false,
	} {
		l := New(t, 3, nil)
		opened(l, "v1")
		epoch := l.Svc().Goal.Epoch
		l.WallOffset = wallOffset
		l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
		if running := l.Svc().Running() != nil; running != survives || l.Svc().Goal.Epoch < epoch+1_000_000 {
			t.Errorf("with the wall clock %v off: running is %v, and the epoch went from %d to %d",
				wallOffset, running, epoch, l.Svc().Goal.Epoch)
		}
	}
}

func TestAnAmnesicTermThatKnowsHowFarItIsBehindAsksNoWallClock(t *testing.T) {
	for _, wallOffset := range []time.Duration{0, time.Hour, -3 * time.Hour} {
		l := New(t, 3, &api.Policy{DeadlineMs: 300_000})
		opened(l, "v1")
		l.WallOffset = wallOffset
		for _, survives := range []bool{true, true, false} { // It is given up after 270 s.
			l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, BehindMs: new(int64(100_000))}}})
			if running := l.Svc().Running() != nil; running != survives {
				t.Errorf("with the wall clock %v off and %d ms lost, running is %v", wallOffset, l.Svc().Latest().LostMs, running)
			}
		}
	}
}

func TestANameHasOneKeyAndOneNumber(t *testing.T) {
	l := New(t, 3, nil)
	enrol := func(token, name, key string) members.Enrolled {
		e := &api.Enrolment{
			TokenHash: Hash(token), Node: &api.Node{Name: name, Region: "a", Address: "x:1", PublicKey: Hash(key)},
		}
		return l.Must(&api.Command{
			Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{e}}},
		}).Enrolled[0]
	}
	if again := enrol("ROLE_HOST", "h2", "h2"); again.Node.GetNumber() != 2 {
		t.Errorf("a retry gave %v", again)
	}
	if posing := enrol("ROLE_HOST", "h2", "thief"); posing.Err == nil {
		t.Error("an ordinary token took over a name")
	}
	l.Must(&api.Command{Kind: &api.Command_CreateToken{
		CreateToken: &api.Token{Hash: Hash("named"), Role: api.Role_ROLE_HOST, Name: "h2", TtlMs: 1000},
	}})
	if rekeyed := enrol("named", "h2", "new"); rekeyed.Node.GetNumber() != 2 || !l.Revoked(Hash("h2")) {
		t.Errorf("replacing a key gave %v, and must revoke the old one", rekeyed)
	}
	l.Time += time.Minute
	if late := enrol("ROLE_HOST", "h9", "h9"); late.Err == nil {
		t.Error("an expired token was taken")
	}
}

func TestTheFirstCommitThatDoesNotBuildIsTheCulprit(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("c1", "c2", "c3", "c4")
	l.Broke("c3", "c2")
	l.Built("c4")
	if named := l.Culprits(); named != nil {
		t.Fatalf("named %v before c1 was built", named)
	}
	if l.Built("c1"); l.Culprits() != nil {
		t.Fatalf("named %v before a trial", l.Culprits())
	}
	l.Broke("c2")
	if named := l.Culprits(); !slices.Equal(named, []string{"c2"}) {
		t.Fatalf("named %v", named)
	}
}

func TestCommitsAreQueuedOnceAndForcePushesDropThem(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("c1", "c2", "c3")
	l.Built("c1", "c2", "c3")
	observe := func(seen *api.ObserveCommitsRequest) *api.Command {
		return &api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}}
	}
	rejected(l, observe(&api.ObserveCommitsRequest{After: "c1", Commits: []*api.Commit{{Id: "c2"}}}), "newest commit")
	l.Must(observe(&api.ObserveCommitsRequest{After: "c3", Rewritten: true, Fork: "c1", Commits: []*api.Commit{{Id: "d2"}}}))
	depart := func(seq uint64) *api.Command {
		return &api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: seq}}}
	}
	rejected(l, depart(3), "dropped")

	l.Built("d2")
	id := l.Must(depart(4)).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	rejected(l, depart(1), "shipped")
	for _, c := range l.Svc().Commits {
		if (c.ShippedIn == id) == c.Dropped {
			t.Errorf("commit %v", c)
		}
	}
}

func TestNothingGrowsWithoutBound(t *testing.T) {
	l := New(t, 1, nil)
	size := map[int]int{}
	for i := range 6001 {
		commit := fmt.Sprintf("c%04d", i)
		l.Time += 2 * time.Minute // A rollback can go back two days, and the commits since then are kept.
		l.Merge(commit)
		l.Built(commit)
		id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: uint64(i + 1)}}}).Rollout
		l.Must(open(id, 0))
		l.Must(succeed(id, 1))
		if i%3000 == 0 {
			snapshot, _ := l.Snapshot()
			size[i] = len(snapshot)
		}
	}
	if size[6000] > size[3000]*101/100 {
		t.Errorf("the snapshot grew from %d to %d bytes", size[3000], size[6000])
	}
	for _, release := range l.Svc().Good() {
		if l.Svc().Build(release.Build) == nil {
			t.Errorf("build %s was collected, and a rollback may need it", release.Build)
		}
	}
}

// FuzzApply plays any sequence of plausible commands, sensible or not, on two replicated states, of which one is restored from a
// snapshot before every command.
func FuzzApply(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 16, 17, 2, 3, 4, 7, 32, 33, 2, 5, 9, 10, 11, 2, 4, 12, 13, 8, 14, 15})
	f.Add([]byte{9, 10, 11, 2, 4, 25, 26, 27, 2, 5, 41, 42, 43, 1, 6, 8, 6, 7, 7})
	f.Add([]byte{0, 1, 2, 4, 16, 17, 2, 4, 17, 7, 17, 151, 17, 2, 4, 32, 33, 2, 5, 167, 33})
	f.Fuzz(func(t *testing.T, script []byte) {
		l, twin := New(t, 4, nil), New(t, 4, nil)
		endings, last := map[string]*api.Ending{}, l.Svc().Goal
		for _, step := range script[:min(len(script), 200)] {
			snapshot, _ := twin.Snapshot()
			twin.State, _ = state.Restore(snapshot)
			play(l, step)
			play(twin, step)

			a, _ := l.Snapshot()
			b, _ := twin.Snapshot()
			if !bytes.Equal(a, b) {
				t.Fatal("a restored replicated state went another way")
			}
			svc := l.Svc()
			if svc.Goal.Epoch < last.Epoch || svc.Goal.Epoch == last.Epoch && !proto.Equal(svc.Goal, last) {
				t.Fatalf("goal %v followed %v", svc.Goal, last)
			}
			last = proto.CloneOf(svc.Goal)
			for _, release := range fleet.Releases(svc.Goal) {
				if svc.Barred(release.Build) != nil {
					t.Fatalf("the goal names the barred build %s", release.Build)
				}
			}
			for i, r := range svc.Rollouts {
				if old := endings[r.Id]; old != nil && !proto.Equal(old, r.Ending) ||
					r.Ending == nil && i < len(svc.Rollouts)-1 {
					t.Fatalf("rollout %v, whose ending was %v", r, old)
				}
				endings[r.Id] = proto.CloneOf(r.Ending)
			}
		}
	})
}

func play(l *Log, step byte) {
	word, id := fmt.Sprint("v", step>>4%4), l.Svc().Latest().GetId()
	switch step % 16 {
	case 0:
		l.Do(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID(word)}}})
		l.Do(&api.Command{Kind: &api.Command_BuildStored{
			BuildStored: &api.BuildStored{Build: BuildID(word), Stores: []string{"store-a", "store-b"}},
		}})
	case 1:
		l.Do(Start(word))
	case 2:
		l.Do(open(id, int(step>>7)))
	case 3:
		l.Do(reach(id, int(step>>7)))
	case 4:
		l.Do(succeed(id, 4-int(step>>7)))
	case 5:
		l.Do(fail(id, api.Cause_CAUSE_VERDICT))
	case 6:
		l.Do(fail(id, api.Cause_CAUSE_DEADLINE))
	case 7:
		if step > 127 {
			l.Do(liftBar(word))
		} else {
			l.Do(rollback())
		}
	case 8:
		l.Time += time.Duration(step) * time.Minute
	case 9:
		l.Do(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{
			After: l.Svc().Head, Rewritten: step > 127, Fork: "v0", Commits: []*api.Commit{{Id: word}},
		}}})
	case 10:
		l.Do(&api.Command{
			Kind: &api.Command_FinishCommit{FinishCommit: &api.FinishCommitRequest{Commit: word, Build: BuildID(word)}},
		})
	case 11:
		l.Do(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: uint64(step >> 4)}}})
	case 12:
		l.Do(&api.Command{Kind: &api.Command_Steer{
			Steer: &api.SteerRequest{Rollout: id, Action: api.SteerRequest_Action(step >> 4 % 5)},
		}})
	case 13:
		l.Do(change(fmt.Sprint("h", step>>6+1), api.ChangeNodeRequest_Action(step>>4%4+1)))
	case 14:
		l.Do(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
	case 15:
		if step > 127 {
			l.Do(&api.Command{Kind: &api.Command_DeleteService{}})
		} else {
			l.Do(&api.Command{Kind: &api.Command_ApplyService{ApplyService: l.Svc().Spec}})
		}
	}
}
