package state_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAnOrderChangesOnlyTheCapsThatItNames(t *testing.T) {
	l := New(t, 1, nil)
	links := []*api.WanLimit{{RegionA: "a", RegionB: "b", Mbit: 1}, {RegionA: "a", RegionB: "c", Mbit: 2}}
	for _, order := range []*api.Limits{
		{HostMbit: 100, Only: []string{"host"}}, {WanOverrides: links, Only: []string{"a,b", "a,c"}}, {WanMbit: 50, Only: []string{"wan", "b,a"}},
	} {
		l.Must(&api.Command{Kind: &api.Command_SetLimits{SetLimits: order}})
	}
	for _, order := range []*api.Limits{{Only: []string{"hots"}}, {WanOverrides: links, Only: []string{"host"}}} {
		rejected(l, &api.Command{Kind: &api.Command_SetLimits{SetLimits: order}}, "only")
	}
	if got := l.MemberList().Limits; !proto.Equal(got, &api.Limits{HostMbit: 100, WanMbit: 50, WanOverrides: links[1:]}) {
		t.Errorf("the caps are %v", got)
	}
}

func TestAnUpgradeHasItsOwnWaves(t *testing.T) {
	l := New(t, 3, nil)
	do := func(cmd *api.Command) string {
		cmd.Service, cmd.At = fleet.AgentService, l.Stamp()
		result := l.Apply(l.Index()+1, cmd)
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return result.Rollout
	}
	careful := fleet.AgentSpec([]float64{30, 100}, time.Minute)
	fleet.FillDefaults(careful)
	do(&api.Command{Kind: &api.Command_ApplyService{ApplyService: fleet.AgentSpec([]float64{100}, 0)}})
	do(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID("agent")}}})
	start := &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Build: l.Publish("agent"), Policy: careful.Policy}}
	if _, r, _ := l.FindRollout(do(&api.Command{Kind: start})); !proto.Equal(r.Policy, careful.Policy) {
		t.Errorf("it has the policy %v", r.Policy)
	}
	rejected(l, &api.Command{Kind: start}, "only an upgrade")
}

func accessWith(signOut bool, providers ...string) *api.Command {
	access := &api.Access{}
	for _, name := range providers {
		access.Providers = append(access.Providers, &api.Provider{Name: name, Issuer: "https://" + name + ".example", ClientId: "fleetwave"})
	}
	return &api.Command{Kind: &api.Command_SetAccess{SetAccess: &api.SetAccessRequest{Access: access, SignOut: signOut}}}
}

func TestTokensEndWithTheSessionsThatMadeThem(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(accessWith(false, "company"))
	for name, token := range map[string]*api.Token{
		"admin": {Role: api.Role_ROLE_ADMIN, BySession: true}, "host": {Role: api.Role_ROLE_HOST, BySession: true}, "by a key": {Role: api.Role_ROLE_ADMIN},
	} {
		token.Hash, token.TtlMs = Hash(name), time.Hour.Milliseconds()
		l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: token}})
	}
	works := func(name string) bool { _, err := l.Token(Hash(name)); return err == nil }
	if l.Must(accessWith(false)); works("admin") || !works("host") {
		t.Errorf("after roles were taken away, the token for admins works: %t, and that for hosts: %t", works("admin"), works("host"))
	}
	if l.Must(accessWith(true)); works("host") || !works("by a key") {
		t.Errorf("after a sign-out, the token for hosts works: %t, and a key file's: %t", works("host"), works("by a key"))
	}
}

func TestAccessThatWouldMisnameOrLockOutPeopleIsRefused(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(accessWith(false, "company"))
	rejected(l, accessWith(false, "partner", "company"), "keep company first")
	l.Must(accessWith(false, "company", "partner"))
	withPath := accessWith(false, "company")
	withPath.GetSetAccess().Access.Providers[0].Ca = "/etc/ssl/company.pem"
	rejected(l, withPath, "in PEM")
}

func TestAHostThatIsPutBackCountsInTheRunningRolloutAgain(t *testing.T) {
	l := New(t, 3, nil)
	change := func(name string, action api.ChangeNodeRequest_Action) uint32 {
		l.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{
			Name: name, Action: action, Reason: "r", Confirmed: action == api.ChangeNodeRequest_ACTION_EXCLUDE,
		}}})
		return l.Svc().Running().GetHostCount()
	}
	change("h2", api.ChangeNodeRequest_ACTION_EXCLUDE)
	opened(l, "v1")
	out, back := change("h1", api.ChangeNodeRequest_ACTION_EXCLUDE), change("h1", api.ChangeNodeRequest_ACTION_INCLUDE)
	if neverIn := change("h2", api.ChangeNodeRequest_ACTION_INCLUDE); out != 1 || back != 2 || neverIn != 2 {
		t.Errorf("the count went to %d, %d and %d, want 1, 2 and 2", out, back, neverIn)
	}
}

func TestASilentHostThatIsPutBackIsStillIgnored(t *testing.T) {
	l := New(t, 3, &api.Policy{IgnoreSilent: &api.IgnoreSilent{AfterMs: 10_000, Max: &api.Amount{Hosts: 1}}})
	silent := fleet.EncodeHosts(roaring.BitmapOf(l.Node("h1").Number))
	l.Must(&api.Command{Kind: &api.Command_IgnoreHosts{IgnoreHosts: silent}})
	opened(l, "v1")
	for _, action := range []api.ChangeNodeRequest_Action{api.ChangeNodeRequest_ACTION_EXCLUDE, api.ChangeNodeRequest_ACTION_INCLUDE} {
		l.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{Name: "h1", Action: action, Reason: "r"}}})
	}
	if count := l.Svc().Running().HostCount; count != 2 {
		t.Errorf("%d hosts count, want 2", count)
	}
}
