package state_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// These tests are about orders that must stand until another one names them.

func by(operator string, cmd *api.Command) *api.Command {
	cmd.By = operator
	return cmd
}

func TestTwoOperatorsPinsOfOneHostBothStand(t *testing.T) {
	for name, first := range map[string]*api.UnpinRequest{"bare": {All: false}, "by name": {Hosts: hostsCalled("h1", "h2")}} {
		t.Run(name, func(t *testing.T) {
			l := withStable(t, 6)
			l.Must(pinOrder("h1", "h2"))
			l.Must(by("bob", pinOrder("h1")))
			id := opened(l, "v2")
			l.Must(succeed(id, 6))
			if first.Hosts == nil {
				rejected(l, unpinOrder("ann", first), "bob has pinned h1")
				first = &api.UnpinRequest{Pin: l.Svc().Pins[0].Id}
			}
			l.Must(unpinOrder("ann", first))
			wantBuildOn(l, "h1", "v1")
			wantBuildOn(l, "h2", "v2")
			rejected(l, unpinOrder("ann", first), "add --all")
			l.Must(unpinOrder("bob", &api.UnpinRequest{}))
			wantBuildOn(l, "h1", "v2")
		})
	}
}

func TestTwoOperatorsDrainsOfOneHostBothStand(t *testing.T) {
	l := withStable(t, 8)
	order := func(operator string, action api.ChangeNodeRequest_Action, lasts time.Duration, hosts ...string) *api.Command {
		request := &api.ChangeNodeRequest{Action: action, Hosts: hostsCalled(hosts...), Reason: operator + "'s repair", ForMs: lasts.Milliseconds()}
		return &api.Command{By: operator, Kind: &api.Command_ChangeNode{ChangeNode: request}}
	}
	wantDrained := func(want string) {
		t.Helper()
		if got := strings.Join(l.HostNames(l.OrderedToDrain()), " "); got != want {
			t.Fatalf("%q are drained, and not %q", got, want)
		}
	}
	const drain, undrain = api.ChangeNodeRequest_ACTION_DRAIN, api.ChangeNodeRequest_ACTION_UNDRAIN
	l.Must(order("ann", drain, 0, "h1"))
	l.Must(order("bob", drain, 0, "h1", "h2"))
	l.Must(order("bob", undrain, 0, "h1", "h2"))
	wantDrained("h1")
	rejected(l, order("bob", undrain, 0, "h1", "h2"), "ann's repair")

	l.Must(order("bob", drain, time.Hour, "h1"))
	l.Must(order("ann", undrain, 0, "h1"))
	if wantDrained("h1"); l.Node("h1").Drain.UntilFleetMs == 0 {
		t.Error("the drain that is left has lost its end")
	}
	all := order("cy", undrain, 0, "h1")
	all.GetChangeNode().All = true
	l.Must(all)

	l.Must(order("ann", drain, 0, "h3"))
	l.Must(order("bob", undrain, 0, "h3")) // The next shift may end a drain that nobody shares.
	wantDrained("")
}

// fromCopy applies a copy of the file as the command does.
func fromCopy(l *Log, name string, change func(*api.Run)) *api.Command {
	spec := proto.CloneOf(l.Svc().Spec)
	change(spec.Run)
	return &api.Command{By: "admin", FileCopy: name, KeepOthersChanges: true, KeepHold: true, RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}}
}

func TestAnOlderCopyUnderTheSameKeyTakesNoChangeBack(t *testing.T) {
	l := withStable(t, 3)
	pool := func(name, size string) *api.Command { return fromCopy(l, name, withEnv("POOL", size)) }
	l.Must(pool("bob's", "small"))
	l.Must(pool("ann's", "large"))
	rejected(l, pool("bob's", "small"), "takes back run.env.POOL")
	rejected(l, pool("", "small"), "takes back run.env.POOL")
	l.Must(pool("ann's", "small")) // That copy has had the change, so this is an edit.

	l.Must(by("admin", setByTeam("POOL", "huge")))
	rejected(l, pool("ann's", "small"), "takes back run.env.POOL")
	planned := pool("a job's", "small")
	planned.IfFileVersion = new(l.Svc().FileVersion)
	l.Must(planned)

	settled(l)
	l.Must(pool("ann's", "wrong"))
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	l.Must(pool("another job's", "small")) // Hosts have that anyway.
}

func TestAHiddenLoginIsNeverStored(t *testing.T) {
	l := New(t, 1, nil)
	const real = "https://bot:token@git.example/web.git"
	editSource(l, func(src *api.Source) { src.Repository = real })
	printed := fleet.SpecWithoutLogins(l.Svc().Spec)
	if l.Must(fileOf(printed)); l.Svc().Spec.Source.Repository != real {
		t.Errorf("the repository is now %s", l.Svc().Spec.Source.Repository)
	}
	printed.Source.Repository = "https://***@elsewhere.example/web.git"
	rejected(l, fileOf(printed), "in place of a login")
}

func TestOnlyAnOrderThatNamesAHoldEndsIt(t *testing.T) {
	l := withStable(t, 3)
	applyRun(l, false, withEnv("A", "for the next build"))
	if l.Must(fromCopy(l, "printed", func(*api.Run) {})); isDue(l) {
		t.Fatal("the same file has ended the hold")
	}
	rejected(l, fromCopy(l, "printed", withEnv("B", "now")), "(env.A)")
	ending := fromCopy(l, "printed", withEnv("B", "now"))
	ending.KeepHold = false
	l.Must(ending)
	settled(l)
	wantEnv(l, "A:for the next build B:now")
}

func TestARetryLiftsOnlyVerdictsUnderAnotherFile(t *testing.T) {
	l := withPasswords(t)
	l.Must(fail(opened(l, "crashes"), api.Cause_CAUSE_VERDICT))
	shipped(l, "corrupts")
	undoStable(l)
	rotated(l, "main-2")
	if builds := l.Svc().BarredUnderOther(l.Svc().Spec.Run); builds != nil {
		t.Errorf("a new secret makes other settings for %v", builds)
	}
	other := proto.CloneOf(l.Svc().Spec.Run)
	withEnv("A", "1")(other)
	if builds := l.Svc().BarredUnderOther(other); len(builds) != 1 || builds[0] != BuildID("crashes") {
		t.Errorf("another file would lift the bars on %v", builds)
	}
}

func TestAWaitingVariableOutlastsTheSettingsBeforeIt(t *testing.T) {
	for name, c := range map[string]struct {
		end        func(id string) *api.Command
		name, want string
	}{
		"an abort":                          {abortOrder, "C", "C:off"},
		"a verdict":                         {func(id string) *api.Command { return fail(id, api.Cause_CAUSE_VERDICT) }, "C", "C:off"},
		"a verdict on a value that it sets": {func(id string) *api.Command { return fail(id, api.Cause_CAUSE_VERDICT) }, "A", "A:off"},
	} {
		t.Run(name, func(t *testing.T) {
			l := withStable(t, 3)
			l.Must(setByTeam("A", "bad"))
			l.Must(setByTeam("B", "bad"))
			id := settingsOpened(l)
			revision := l.Must(setByTeam(c.name, "off")).SettingsRevision
			l.Must(c.end(id))
			settled(l)
			if wantEnv(l, c.want); l.Svc().Stable().SettingsRevision != revision {
				t.Errorf("its author waits for revision %d, and hosts have %d", revision, l.Svc().Stable().SettingsRevision)
			}
			if pending := l.Svc().PendingSettings(); len(pending.GetRejected()) == 0 {
				t.Errorf("the settings that failed are shown as %v", pending)
			}
		})
	}
}

func TestAWaitingVariablePassesTheFreezeOfAnAbortedTrain(t *testing.T) {
	l := withLiveCommit(t)
	id := trainOf(l, "next")
	l.Must(setByTeam("B", "off"))
	l.Must(abortOrder(id))
	settled(l)
	if wantEnv(l, "B:off"); l.Svc().FrozenBecause == "" || l.Svc().Stable().Build != BuildID("live") {
		t.Error("the commit is not kept back")
	}
}

func TestAFastWallClockEndsNoFreezeOfTheFleet(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(fleetFreeze("ann", time.Hour))
	if l.WallOffset += 24 * time.Hour; l.EndOfFleetFreezes(l.Stamp()) != nil {
		t.Error("it ends at once")
	}
	if l.Time += time.Hour + time.Second; l.EndOfFleetFreezes(l.Stamp()) == nil {
		t.Error("it does not end")
	}
}

func TestATryoutEndsWithItsAuthorsRight(t *testing.T) {
	l := withStable(t, 6)
	allow := func(names ...string) { changeFile(l, func(s *api.Service) { s.Try = &api.TryPolicy{By: names} }) }
	allow("ann")
	listed := tryOrder(&api.TryRequest{Ref: "pr", Count: 1})
	listed.ByList = true
	id, admins := l.Must(listed).Rollout, l.Must(tryOrder(&api.TryRequest{Ref: "other", Count: 1})).Rollout
	allow("bob")
	wantTryout(l, id, api.Tryout_STATE_STOPPED, "no longer in try.by")
	wantTryout(l, admins, api.Tryout_STATE_BUILDING, "")
}

func TestTheReasonForANewSecretIsRecorded(t *testing.T) {
	l := withPasswords(t)
	order := setSecret("main", "main-2")
	order.Reason = "it has leaked"
	l.Must(order)
	if audit := l.Data().Audit; !strings.Contains(audit[len(audit)-1].String(), order.Reason) {
		t.Error(audit[len(audit)-1])
	}
}

func TestARollbackOfCodeGoesAheadWhileASecretRollsOut(t *testing.T) {
	for name, c := range map[string]struct {
		waves     []float64
		reached   bool
		rightAway string
	}{
		"in its last wave":                   {[]float64{100}, false, "v1/main-2"},
		"in an early bake":                   {[]float64{30, 100}, true, "v1/main-2"},
		"before any host is healthy with it": {[]float64{30, 100}, false, "v1/main-1"},
	} {
		t.Run(name, func(t *testing.T) {
			l := withPasswords(t)
			bad := shipped(l, "bad")
			changeFile(l, func(s *api.Service) { s.Policy.WavesPercent = c.waves })
			l.Must(setSecret("main", "main-2"))
			if id := settingsOpened(l); c.reached {
				l.Must(reach(id, 0))
			}
			l.Must(rollbackBy(&api.RollbackRequest{Rollout: bad}))
			wantRunning(l, c.rightAway)
			if due := isDue(l); due != (c.rightAway == "v1/main-1") || l.Svc().Barred(BuildID("bad")) == nil {
				t.Errorf("the secret is due: %t; the bars are %v", due, l.Svc().Bars)
			}
			if !isDue(l) {
				l.Must(aimed(l, rollbackBy(&api.RollbackRequest{Secret: "main"})))
				wantRunning(l, "v1/main-1")
			}
		})
	}
}

func TestARollbackOfCodeDoesNotMakeAnUntriedSecretStableInASingleWave(t *testing.T) {
	l := withPasswords(t)
	bad := shipped(l, "bad")
	changeFile(l, func(s *api.Service) { s.Policy.WavesPercent = []float64{100} })
	l.Must(setSecret("main", "main-2"))
	settingsOpened(l)
	order := rollbackBy(&api.RollbackRequest{Rollout: bad})
	order.NoHostHealthy = true
	l.Must(order)
	if wantRunning(l, "v1/main-1"); !isDue(l) {
		t.Error("the secret does not go out again")
	}
}

func TestAVersionThatWasStoredAsHeldOutlastsTheRollbackOfItsBuild(t *testing.T) {
	l := withPasswords(t)
	holdSecret(l, "held")
	l.Must(rollbackBy(&api.RollbackRequest{Rollout: opened(l, "v2")}))
	wantRunning(l, "v1/held")
}

func TestAVersionThatIsNotTextWaitsUntilNoVerdictCouldPutItInAVariable(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	applyRun(l, false, func(run *api.Run) { run.Secrets["PASSWORD"].AsFile = true })
	shipped(l, "v2")
	binary := setSecret("main", "main-2")
	binary.GetSetSecret().Binary = true
	if l.Must(binary); isDue(l) {
		t.Fatal("it goes to the first stage, which a verdict in the second would take it from")
	}
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	settled(l)
	wantRunning(l, "v2/main-2", "v2/main-2")
}

func TestSecretsThatWentOutTogetherGoBackTogether(t *testing.T) {
	for only, want := range map[bool]string{false: "b-1", true: "b-2"} {
		l := withPasswords(t)
		l.Must(setSecret("b", "b-2"))
		rotated(l, "main-2")
		l.Must(aimed(l, rollbackBy(&api.RollbackRequest{Secret: "main", OnlyThisSecret: only})))
		if wantRunning(l, "v1/main-1"); l.Svc().Stable().Run.Overrides[0].Secrets["PASSWORD"].Id != want || isDue(l) {
			t.Errorf("hosts have %v, and not %s", l.Svc().Stable().Run, want)
		}
	}
}

func TestATryoutsProgramCanBeStoppedFirst(t *testing.T) {
	for _, byFile := range []bool{true, false} {
		l := withStable(t, 6)
		changeFile(l, func(s *api.Service) { s.Policy.StopFirstOnRollback = byFile })
		id := tried(l)
		sequence := l.Svc().Rollout(id).Release.Sequence
		l.Must(tryOrder(&api.TryRequest{End: true}))
		if !byFile {
			l.Must(stopFirst(id))
		}
		if through := l.Svc().Goal.StopFirstThrough; through < sequence {
			t.Errorf("the goal has releases up to %d stopped first, and the tryout's is %d", through, sequence)
		}
		if opened(l, "v2"); !byFile && l.Svc().Goal.StopFirstThrough >= sequence {
			t.Error("the order holds for the next release too")
		}
	}
}

func TestAThawAnswersToTheLatestRollback(t *testing.T) {
	l := withLiveCommit(t)
	fault := trainOf(l, "fault")
	l.Must(succeed(fault, 3))
	l.Must(succeed(trainOf(l, "innocent"), 3))
	undoStable(l)
	l.Time += time.Minute
	l.Merge("unrelated")
	l.Time += time.Minute
	l.Must(rollbackBy(&api.RollbackRequest{Rollout: fault}))
	thaw := func() *api.Command { cmd := thawOf(false); cmd.OnlyIfMended = true; return cmd }
	rejected(l, thaw(), "since commit fault")
	l.Must(holdOrder("innocent"))
	rejected(l, thaw(), "since commit fault")
	l.Merge("fix")
	l.Must(thaw())
}

func TestHeldSettingsStayHeldWhenTheirBuildIsWithdrawn(t *testing.T) {
	l := withStable(t, 3)
	inStages(l, 2)
	applyRun(l, false, withEnv("B", "for v2"))
	shipped(l, "v2")
	l.Must(setByTeam("A", "off"))
	settled(l)
	l.Must(fail(entered(l, 1, l.Svc().Stable().Sequence), api.Cause_CAUSE_VERDICT))
	thawIfFrozen(l)
	settled(l)
	wantEnv(l, "A:off")
	shipped(l, "v3")
	wantEnv(l, "A:off B:for v2")
}

func TestAPauseOutlastsTheRollbackOfTheBuildBeneathIt(t *testing.T) {
	l := withStable(t, 3)
	changeFile(l, func(s *api.Service) { s.Source = nil })
	v2 := shipped(l, "v2")
	applyRun(l, true, withEnv("A", "1"))
	l.Must(steerBy("bob", settingsOpened(l), api.SteerRequest_ACTION_PAUSE))
	if l.Must(rollbackBy(&api.RollbackRequest{Rollout: v2})); !strings.Contains(l.Svc().FrozenBecause, "paused by bob") {
		t.Errorf("the service is frozen because %q", l.Svc().FrozenBecause)
	}
}

func TestASecretThatTheFirstStageHasDroppedStillChangesForOtherHosts(t *testing.T) {
	for _, pinned := range []bool{true, false} {
		l := withPasswords(t)
		if pinned {
			l.Must(pinOrder("h3"))
		} else {
			inStages(l, 2)
		}
		applyRun(l, false, func(run *api.Run) { run.Secrets = nil })
		shipped(l, "v2")
		wantPassword := func(want string) {
			t.Helper()
			if tendPins(l); assignedTo(l, "h3").Run.Secrets["PASSWORD"].Id != want {
				t.Fatalf("h3 is assigned %v, and not %s", assignedTo(l, "h3"), want)
			}
		}
		l.Must(setSecret("main", "main-2"))
		settled(l)
		wantPassword("main-2")
		l.Must(aimed(l, rollbackBy(&api.RollbackRequest{Secret: "main"})))
		wantPassword("main-1")
	}
}
