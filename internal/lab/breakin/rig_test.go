package breakin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	service  = "vault"
	patience = time.Minute

	controller, relay, store, host = api.Role_ROLE_CONTROLLER, api.Role_ROLE_RELAY, api.Role_ROLE_STORE, api.Role_ROLE_HOST
	view, deploy                   = api.Role_ROLE_VIEW, api.Role_ROLE_DEPLOY
)

// A target is a fleet with one service, whose program writes down each of its starts.
type target struct {
	devtest.Fleet
	t      *testing.T
	admin  *client.Client
	starts string
}

func newTarget(t *testing.T) *target {
	t.Parallel()
	f := &target{Fleet: devtest.Start(t), t: t, starts: filepath.Join(t.TempDir(), "starts")}
	f.admin = client.New(f.load(identity.FirstAdmin))
	f.admin.Patience = patience
	f.apply(0)
	return f
}

func (f *target) apply(deadline time.Duration) {
	must(f.admin.ApplyService(f.t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}, User: devtest.Me(f.t)},
		Policy: &api.Policy{WavesPercent: []float64{100}, DeadlineMs: deadline.Milliseconds()},
	}}))(f.t)
}

// must returns a value that comes with an error, as in must(f())(t).
func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (f *target) eventually(what string, done func() bool) {
	f.t.Helper()
	waittest.Poller(20*time.Millisecond, patience)(f.t, what, done)
}

func (f *target) load(name string) *identity.Identity {
	return must(identity.Load(f.IdentityDir(name)))(f.t)
}

// steal copies the credentials of the first node of a role, or of a new operator.
func (f *target) steal(role api.Role) *identity.Identity {
	if len(f.Of(role)) == 0 {
		return must(client.Enrol(f.t.Context(), "", f.token(role, ""), &api.Node{Name: fleet.RoleName(role)}))(f.t)
	}
	return f.load(f.Of(role)[0].Name)
}

func (f *target) token(role api.Role, name string) string {
	return must(f.admin.CreateToken(f.t.Context(), &api.CreateTokenRequest{Role: role, Name: name, AnyHost: role == host}))(f.t).Token
}

func (f *target) haltAll(role api.Role) {
	for _, n := range f.Of(role) {
		f.Halt(n)
	}
}

func (f *target) ship(version string, flags ...string) {
	f.t.Helper()
	build := f.t.TempDir()
	script := "#!/bin/sh\necho $FLEETWAVE_HOST " + version + " >> " + f.starts + "\nexec sleep 600\n"
	must(0, os.WriteFile(filepath.Join(build, "run"), []byte(script), 0o755))(f.t)
	f.Do(f.t, append([]string{"ship", build, "--service", service}, flags...)...)
}

func (f *target) timesStarted(host, version string) int {
	lines, _ := os.ReadFile(f.starts)
	return strings.Count(string(lines), host+" "+version+"\n")
}

// linkToLeader connects as a relay or a store would. It returns the leader's first message, and sends heartbeats until the test ends.
func (f *target) linkToLeader(id *identity.Identity) (conn *wire.Conn, first *api.FromLeader) {
	f.eventually("a leader", func() bool {
		for _, n := range f.Of(controller) {
			conn, first = must(wire.Dial(f.t.Context(), id, n, wire.LeaderLink))(f.t), new(api.FromLeader)
			conn.Send(&api.ToLeader{Greeting: &api.Greeting{MemberList: id.SignedMemberList()}})
			if conn.Receive(first, fleet.MaxLeaderLinkBytes) == nil && first.Term != 0 {
				return true
			}
			conn.Close()
		}
		return false
	})
	f.t.Cleanup(func() { conn.Close() })
	go func() {
		for conn.Send(&api.ToLeader{}) == nil {
			time.Sleep(fleet.HeartbeatEvery)
		}
	}()
	return conn, first
}
