package state_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func setSecret(name, id string) *api.Command {
	return &api.Command{By: "ann", RollOut: true, Kind: &api.Command_SetSecret{SetSecret: &api.Secret{Service: ServiceName, Name: name, Id: id}}}
}

// withPasswords returns a service of three hosts, in which region b has a password of its own.
func withPasswords(t *testing.T) *Log {
	l := New(t, 3, nil)
	l.Must(setSecret("main", "main-1"))
	l.Must(setSecret("b", "b-1"))
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Name: "main"}}
	spec.Run.Overrides = []*api.Override{{
		Hosts:   &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"b"}}}},
		Secrets: map[string]*api.SecretRef{"PASSWORD": {Name: "b"}},
	}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	shipped(l, "v1")
	return l
}

func secretIDs(secrets []*api.Secret) string {
	var ids []string
	for _, secret := range secrets {
		ids = append(ids, secret.Id)
	}
	return fmt.Sprint(ids)
}

// nextSettings returns the command with which the leader would start the rollout of new secrets or, if none is due, of a file.
func nextSettings(l *Log) *api.Command {
	if due := l.Svc().DueRotations(); len(due) > 0 {
		return &api.Command{Kind: &api.Command_Rotate{Rotate: &api.Rotate{Stage: uint32(due[0].Stage), Revision: l.Svc().SettingsRevision}}}
	}
	return &api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: l.Svc().SettingsRevision}}
}

// settingsOpened starts that rollout, and opens its first wave.
func settingsOpened(l *Log) string {
	l.T.Helper()
	id := l.Must(nextSettings(l)).Rollout
	l.Must(open(id, 0))
	return id
}

func isDue(l *Log) bool { return l.Svc().DueRotations() != nil || l.Svc().DueChanges() != nil }

// settled takes every new secret through all stages, and a new file through the first.
func settled(l *Log) {
	l.T.Helper()
	for isDue(l) {
		l.Must(succeed(settingsOpened(l), 3))
	}
}

func TestAHostGetsOnlyTheSecretsThatItsOwnVariablesUse(t *testing.T) {
	l := withPasswords(t)
	l.Must(setSecret("unused", "unused-1"))
	for _, c := range []struct {
		caller *api.Node
		want   string
	}{
		{l.Node("h1"), "[main-1]"},
		{l.Node("h2"), "[b-1]"},
		{&api.Node{Name: "h1", Region: "b", PublicKey: l.Node("h1").PublicKey}, "[main-1]"},
		{&api.Node{Name: "h1", PublicKey: Hash("another key")}, "[]"},
		{l.Node("store-a"), "[]"},
	} {
		if got := secretIDs(l.SecretsFor(c.caller, ServiceName, []string{"main-1", "b-1", "unused-1"})); got != c.want {
			t.Errorf("%v gets %s, want %s", c.caller, got, c.want)
		}
	}
}

func TestAnOldCertificateGetsNoSecretByItsLabels(t *testing.T) {
	l := withPasswords(t)
	label := func(change *api.ChangeNodeRequest) {
		change.Name, change.Action = "h1", api.ChangeNodeRequest_ACTION_LABEL
		l.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: change}})
	}
	label(&api.ChangeNodeRequest{SetLabels: map[string]string{"tier": "db"}})
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Hosts = &api.Selector{Labels: map[string]*api.Values{"tier": {AnyOf: []string{"db"}}}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	certificate := l.Node("h1")
	if got := secretIDs(l.SecretsFor(certificate, ServiceName, []string{"main-1"})); got != "[main-1]" {
		t.Fatalf("with the label, the host gets %s", got)
	}
	label(&api.ChangeNodeRequest{RemoveLabels: []string{"tier"}})
	if got := l.SecretsFor(certificate, ServiceName, []string{"main-1"}); got != nil {
		t.Errorf("the old certificate gets %s", secretIDs(got))
	}
}

func TestAGoodSecretReplacesARejectedOneButBringsNothingElseBack(t *testing.T) {
	l := withPasswords(t)
	l.Must(setSecret("main", "main-2"))
	if l.Svc().Goal.UpcomingSecrets.GetSecrets()["PASSWORD"].GetId() != "main-2" {
		t.Errorf("hosts are not told to fetch the new version: %v", l.Svc().Goal)
	}
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	if l.Svc().DueChanges() != nil || l.Svc().Barred(BuildID("v1")) != nil {
		t.Fatal("the rejected secret is tried again, or the build is barred for it")
	}
	l.Must(setSecret("main", "main-3"))
	l.Must(succeed(settingsOpened(l), 3))
	// The first version is kept for a rollback, and the rejected one is not.
	l.Must(setSecret("main", "main-4"))
	if got := secretIDs(l.Secrets()); got != "[main-1 b-1 main-3 main-4]" {
		t.Errorf("the versions that are kept are %s", got)
	}

	// A variable and a secret fail together. Each then has a try by itself, and only the variable stays out.
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Run.Env = map[string]string{"MODE": "bad"}
	l.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	for tries := 0; l.Svc().DueChanges() != nil; tries++ {
		if id := settingsOpened(l); tries == 3 {
			t.Fatal("the changes keep rolling out")
		} else if l.Svc().Running().Release.Run.Env["MODE"] == "bad" {
			l.Must(fail(id, api.Cause_CAUSE_VERDICT))
		} else {
			l.Must(succeed(id, 3))
		}
	}
	if got := l.Svc().Stable().Run.Secrets["PASSWORD"].Id; got != "main-4" {
		t.Errorf("the variable took the secret with it, and hosts have %s", got)
	}
	l.Must(setSecret("main", "main-5"))
	settingsOpened(l)
	if run := l.Svc().Running().Release.Run; run.Env["MODE"] == "bad" || run.Secrets["PASSWORD"].Id != "main-5" {
		t.Errorf("setting a secret rolls out %v", run)
	}
}
