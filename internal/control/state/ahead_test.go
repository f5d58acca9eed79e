package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// wantAssigned takes the build and the password of each host, in order.
func wantAssigned(l *Log, hosts ...string) {
	l.T.Helper()
	for i, want := range hosts {
		host := l.Host(uint32(i + 1))
		build, password, _ := strings.Cut(want, "/")
		r := fleet.Assign(l.Svc().Goal, host).Release
		refs := fleet.SecretsOn(r.Run, host)
		if r.Build != BuildID(build) || refs[0].Id != password || len(l.SecretsFor(host, ServiceName, []string{password})) != 1 {
			l.T.Fatalf("%s is assigned %v, and not %s", host.Name, r, want)
		}
	}
}

// withEarlyWave returns a service whose first host is baking v2, with a new password.
func withEarlyWave(t *testing.T, change func(*api.Service)) (l *Log, rollout string) {
	l = New(t, 3, nil)
	l.Must(setSecret("main", "old"))
	applyRun(l, false, func(run *api.Run) { run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Name: "main"}} })
	shipped(l, "v0")
	shipped(l, "v1")
	if err := applyChanged(l, func(spec *api.Service) { spec.Policy.WavesPercent = []float64{30, 100}; change(spec) }); err != nil {
		t.Fatal(err)
	}
	holdSecret(l, "new")
	return l, baking(l, "v2")
}

func asItIs(*api.Service) {}

func TestAnEarlyWaveKeepsItsSecretWhenAnOperatorEndsItsRollout(t *testing.T) {
	for _, end := range []func(string) *api.Command{
		func(string) *api.Command { return rollback() },
		func(string) *api.Command { return rollbackBy(&api.RollbackRequest{To: BuildID("v1")}) },
		abortOrder,
	} {
		l, rollout := withEarlyWave(t, asItIs)
		l.Must(end(rollout))
		wantAssigned(l, "v1/new", "v1/old", "v1/old")
		goal := l.Svc().Goal
		if a := fleet.Assign(goal, l.Host(1)); fleet.HasCandidate(goal, a) || a.Fallback != l.Svc().Stable() || a.Release.Rollout == a.Fallback.Rollout {
			t.Errorf("the first host has %v", a)
		}
		if pending := l.Svc().PendingSettings(); pending.HostsAhead != 1 || !pending.RollOut {
			t.Errorf("the service has %v", pending)
		}
	}
}

func TestWhatBecomesOfHostsThatAreAhead(t *testing.T) {
	for name, story := range map[string]func(*Log){
		"the secret rolls out": func(l *Log) {
			rollout := settingsOpened(l)
			l.Must(reach(rollout, 0))
			l.Must(open(rollout, 1))
			l.Must(succeed(rollout, 3))
			if wantAssigned(l, "v1/new", "v1/new", "v1/new"); len(l.Svc().Goal.Assignments) > 0 {
				l.T.Errorf("the goal still has %v", l.Svc().Goal.Assignments)
			}
		},
		"the secret fails by itself": func(l *Log) {
			l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
			wantAssigned(l, "v1/old", "v1/old", "v1/old")
		},
		"its own rollout is aborted": func(l *Log) {
			l.Must(abortOrder(settingsOpened(l)))
			wantAssigned(l, "v1/old", "v1/old", "v1/old")
		},
		"an operator names it": func(l *Log) {
			l.Must(rollbackBy(&api.RollbackRequest{Secret: "main"}))
			if wantAssigned(l, "v1/old", "v1/old", "v1/old"); l.Svc().DueChanges() != nil {
				l.T.Error("it is due again")
			}
		},
		"the next build fails": func(l *Log) {
			l.Must(fail(opened(l, "v3"), api.Cause_CAUSE_VERDICT))
			wantAssigned(l, "v1/new", "v1/old", "v1/old")
		},
		"the stable build is rolled back": func(l *Log) {
			l.Time += time.Hour
			l.Must(rollbackBy(&api.RollbackRequest{Rollout: l.Svc().Stable().Rollout}))
			wantAssigned(l, "v0/new", "v0/old", "v0/old")
		},
		"a newer value is set": func(l *Log) {
			holdSecret(l, "newer")
			wantAssigned(l, "v1/new", "v1/old", "v1/old")
			l.Must(abortOrder(baking(l, "v3")))
			wantAssigned(l, "v1/newer", "v1/old", "v1/old")
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, _ := withEarlyWave(t, asItIs)
			l.Must(rollback())
			thawIfFrozen(l)
			story(l)
		})
	}
}

func TestOnlyHostsThatWereHealthyKeepTheSecretOfAWaveThatWasNotReached(t *testing.T) {
	l, rollout := withEarlyWave(t, asItIs)
	l.Must(open(rollout, 1))
	order := rollback()
	order.HealthyHosts = hostsUpTo(2)
	l.Must(order)
	wantAssigned(l, "v1/new", "v1/new", "v1/old")
}

func TestAHostThatIsAheadWaitsForItsTurnAsItIs(t *testing.T) {
	l, _ := withEarlyWave(t, func(spec *api.Service) { spec.Policy.MaxUnavailable = &api.Amount{Hosts: 1} })
	l.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: hostsUpTo(1)}})
	l.Must(rollback())
	if wantAssigned(l, "v1/new", "v1/old", "v1/old"); len(fleet.Assign(l.Svc().Goal, l.Host(1)).Leaving) != 1 {
		t.Error("the first host has no turn to wait for")
	}
	opened(l, "v3")
	wantAssigned(l, "v1/new", "v1/old", "v1/old")
}

func TestAnAbortInALaterStageLeavesANewSecretWithTheHostsThatMayHaveIt(t *testing.T) {
	l := New(t, 3, nil)
	onlyFor := func(regions ...string) {
		hosts := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: regions}}}
		applyRun(l, false, func(run *api.Run) {
			run.Overrides = []*api.Override{{Hosts: hosts, Secrets: map[string]*api.SecretRef{"PASSWORD": {Name: "main"}}}}
		})
	}
	holdSecret(l, "old")
	onlyFor("a", "b", "c")
	shipped(l, "v1")
	inStages(l, 2)
	onlyFor("a", "b")
	holdSecret(l, "new")
	shipped(l, "v2")
	running := entered(l, 1, l.Svc().Stable().Sequence)
	l.Must(reach(running, 0))
	l.Must(abortOrder(running))
	if wantAssigned(l, "v2/new", "v1/new", "v1/old"); l.SecretsFor(l.Host(3), ServiceName, []string{"new"}) != nil {
		t.Error("the host that is shut out can fetch the new value")
	}
}

func TestHostsStayAheadThroughARestore(t *testing.T) {
	l, _ := withEarlyWave(t, asItIs)
	l.Must(keepOf(restoredAfter(l, func() { l.Must(rollback()) }), &api.KeepRequest{}))
	wantAssigned(l, "v1/new", "v1/old", "v1/old")
}
