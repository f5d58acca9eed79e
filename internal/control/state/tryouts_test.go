package state_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func tryOrder(request *api.TryRequest) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Try{Try: request}}
}

// inTryout makes one of the leader's commands a tryout's.
func inTryout(id string, cmd *api.Command) *api.Command {
	cmd.Tryout = id
	return cmd
}

func reportTryout(l *Log, id, commit, build string) {
	l.T.Helper()
	l.Must(&api.Command{Kind: &api.Command_ReportTryout{ReportTryout: &api.TryoutReport{Tryout: id, Commit: commit, Build: build}}})
}

// tried plays the builder and the leader, until h1 and h2 are told to run the build "pr". It returns the tryout's id.
func tried(l *Log) string {
	l.T.Helper()
	id := l.Must(tryOrder(&api.TryRequest{Ref: "pr"})).Rollout
	l.Must(&api.Command{By: "builder", Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID("pr"), SizeBytes: 1000}}})
	reportTryout(l, id, "abcdef0123", l.Publish("pr"))
	l.Must(inTryout(id, &api.Command{Kind: &api.Command_PlaceTryout{PlaceTryout: hostsUpTo(2)}}))
	l.Must(inTryout(id, &api.Command{Kind: &api.Command_StartTryout{StartTryout: &api.Done{}}}))
	l.Must(inTryout(id, open(id, 0)))
	wantBuildOn(l, "h1", "pr")
	return id
}

func withStable(t *testing.T, hosts int) *Log {
	l := New(t, hosts, nil)
	shipped(l, "v1")
	return l
}

func changeFile(l *Log, change func(*api.Service)) {
	l.T.Helper()
	spec := proto.CloneOf(l.Svc().Spec)
	change(spec)
	l.Must(&api.Command{By: "ann", Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func wantTryout(l *Log, id string, state api.Tryout_State, outcome string) {
	l.T.Helper()
	for _, provisional := range l.Svc().ProvisionalEndings {
		l.Must(&api.Command{Kind: &api.Command_SettleEnding{SettleEnding: &api.SettleEnding{Rollout: provisional}}})
	}
	if t := l.Svc().Tryout(id).Tryout; t.State != state || !strings.Contains(t.Outcome, outcome) {
		l.T.Fatalf("the tryout is %v", t)
	}
}

func TestARefusedOrderLeavesATryoutAlone(t *testing.T) {
	l := New(t, 8, nil)
	rejected(l, tryOrder(&api.TryRequest{Ref: "pr"}), "none to compare with")
	shipped(l, "v1")
	id := tried(l)
	for because, request := range map[string]*api.TryRequest{
		"not the name of a ref":  {Ref: "--upload-pack=x"},
		"can spare 4":            {Ref: "pr", Count: 5},
		"can spare 2":            {Ref: "other", Count: 3},
		"may last":               {Ref: "pr", DurationMs: 2 * fleet.LongestTryout.Milliseconds()},
		"at least 7 digits":      {Ref: "pr", Commit: "abc"},
		"no node is called h99":  {Ref: "pr", Among: hostsCalled("h99")},
		"needs 2 hosts, and 1":   {Ref: "pr", Count: 2, Among: hostsCalled("h5")},
		"no tryout of other":     {Ref: "other", End: true},
		"names only its ref":     {Ref: "pr", End: true, Count: 1},
		"may have 100 hosts at ": {Ref: "pr", Count: 101},
	} {
		rejected(l, tryOrder(request), because)
	}
	rejected(l, pinOrder("h1"), "a tryout has h1")
	rejected(l, unpinOrder("ann", &api.UnpinRequest{All: true}), "no such pin")
	rejected(l, &api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: id, Action: api.SteerRequest_ACTION_ABORT}}}, "is a tryout")
	l.Must(freezeOf("a sale"))
	rejected(l, tryOrder(&api.TryRequest{Ref: "pr"}), "is frozen")
	wantBuildOn(l, "h1", "pr")
}

func TestNoOrderMakesATriedBuildStable(t *testing.T) {
	l := withStable(t, 4)
	id := tried(l)
	l.Must(inTryout(id, &api.Command{Kind: &api.Command_ReachWave{ReachWave: &api.ReachWave{Rollout: id}}}))
	rejected(l, inTryout(id, succeed(id, 2)), "has not baked")
	l.Time += fleet.DefaultTryout
	l.Must(inTryout(id, succeed(id, 2)))
	wantTryout(l, id, api.Tryout_STATE_PASSED, "2 of 2 hosts")
	wantBuildOn(l, "h1", "v1")

	l.Svc().Build(BuildID("pr")).ForShip = false // A builder has made it.
	tendPins(l)
	for range 12 {
		l.Must(tryOrder(&api.TryRequest{Ref: "other"}))
	}
	rejected(l, Start("pr"), "unmerged code")
	l.Must(succeed(opened(l, "v2"), 4))
	if l.Do(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: id}}}).Err == nil {
		t.Error("a rollback has gone to the tryout")
	}
}

func TestUnmergedCodeGetsNeitherDataNorSecretsUnasked(t *testing.T) {
	withSecret := func(s *api.Service) { s.Run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Name: "password"}} }
	for because, change := range map[string]func(*api.Service){
		"keeps data":  func(s *api.Service) { s.Run.Data, s.StartFirstStated = "db", true },
		"try.secrets": withSecret,
	} {
		l := withStable(t, 4)
		l.Must(&api.Command{Kind: &api.Command_SetSecret{SetSecret: &api.Secret{Service: l.Svc().Name(), Name: "password", Id: "1"}}})
		id := tried(l)
		changeFile(l, change)
		wantTryout(l, id, api.Tryout_STATE_STOPPED, because)
		wantBuildOn(l, "h1", "v1")
		rejected(l, tryOrder(&api.TryRequest{Ref: "pr"}), because)
		changeFile(l, func(s *api.Service) { s.Try = &api.TryPolicy{Secrets: true} })
		if err := l.Do(tryOrder(&api.TryRequest{Ref: "pr"})).Err; (err == nil) != (because == "try.secrets") {
			t.Errorf("with try.secrets, the answer is %v", err)
		}
	}
}

func TestATryoutOfAnotherCommitThanWasReadIsNotBuiltAndReplacesNone(t *testing.T) {
	l := withStable(t, 4)
	earlier := tried(l)
	id := l.Must(tryOrder(&api.TryRequest{Ref: "pr", Commit: "1234567"})).Rollout
	reportTryout(l, id, "abcdef0123", "")
	wantTryout(l, id, api.Tryout_STATE_STOPPED, "not at 1234567")
	wantBuildOn(l, "h1", "pr")
	reportTryout(l, l.Must(tryOrder(&api.TryRequest{Ref: "refs/heads/pr"})).Rollout, "abcdef0123", "")
	wantTryout(l, earlier, api.Tryout_STATE_STOPPED, "replaced by")
}

func TestARestoreEndsEveryTryoutAndFreesItsHosts(t *testing.T) {
	for _, request := range []*api.KeepRequest{{Thaw: true}, {Recorded: true}, {Build: BuildID("v1")}} {
		for _, onRecord := range []bool{false, true} {
			l, id := withStable(t, 4), ""
			if onRecord {
				id = tried(l)
			}
			last := restoredAfter(l, func() {
				if !onRecord {
					tried(l)
				}
			})
			rejected(l, tryOrder(&api.TryRequest{Ref: "pr"}), "fleetwave keep")
			l.Must(keepOf(last, request))
			if wantBuildOn(l, "h1", "v1"); onRecord {
				wantTryout(l, id, api.Tryout_STATE_STOPPED, "")
			}
			if tendPins(l); len(l.Svc().Pins) > 0 || len(l.Svc().Recalls) == 0 {
				t.Errorf("after %v, the pins are %v and the recalls %v", request, l.Svc().Pins, l.Svc().Recalls)
			}
		}
	}
}

func TestATryoutIsAnnouncedOnlyOnceItsEndingIsFinal(t *testing.T) {
	l := withStable(t, 4)
	changeFile(l, func(s *api.Service) { s.Notify = []string{"https://example.com/hook"} })
	id := tried(l)
	wantEvents := func(want string) {
		t.Helper()
		var events []string
		for _, notice := range l.Svc().Outbox {
			events = append(events, notice.Type+" "+l.Svc().Notification(notice).Tryout.Ref)
		}
		if fmt.Sprint(events) != want {
			t.Errorf("the webhooks are %v", events)
		}
	}
	l.Must(inTryout(id, fail(id, api.Cause_CAUSE_VERDICT)))
	wantEvents("[tryout.started pr]")
	wantTryout(l, id, api.Tryout_STATE_FAILED, "it crashed")
	wantEvents("[tryout.started pr tryout.failed pr]")
}

func TestTheTableRefusesASecondEndingOfATryout(t *testing.T) {
	l := withStable(t, 4)
	id := tried(l)
	l.Must(tryOrder(&api.TryRequest{End: true}))
	wantTryout(l, id, api.Tryout_STATE_STOPPED, "ended by ann")
	table, err := schema.Encode(l.Data())
	if err != nil {
		t.Fatal(err)
	}
	changed := schema.Copy(l.Data())
	encoder := schema.NewEncoder(table, changed)
	changed.Index++
	changed.Services[0].Tryouts[0].Track.Rollouts[0].Ending.Outcome = api.Outcome_OUTCOME_SUCCEEDED
	if _, err := encoder.UpdateOnly(changed, nil, changed.Services); err == nil {
		t.Error("the table has taken it")
	}
}

func TestDeletingAServiceEndsItsTryout(t *testing.T) {
	l := withStable(t, 4)
	id, svc := tried(l), l.Svc()
	l.Must(&api.Command{By: "ann", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
	l.Must(&api.Command{Kind: &api.Command_SettleEnding{SettleEnding: &api.SettleEnding{Rollout: id}}})
	if tried := svc.Tryout(id).Tryout; tried.State != api.Tryout_STATE_STOPPED || len(svc.Goal.Assignments) > 0 {
		t.Errorf("the tryout is %v, and the goal %v", tried, svc.Goal)
	}
}
