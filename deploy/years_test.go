package deploy

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

func TestMain(m *testing.M) {
	supervisortest.RunProgram()
	os.Exit(m.Run())
}

var ports = map[string]string{"web": "8790", "old": "8791"}

func addressOf(service string, host *api.Node) string {
	ip, _, _ := net.SplitHostPort(host.Address)
	return net.JoinHostPort(ip, ports[service])
}

// prepare returns the command that ships a program which answers with the name of its version.
func prepare(t *testing.T, fleet devtest.Fleet, service, version, bake string) []string {
	file := filepath.Join(t.TempDir(), "service.yaml")
	// The program is this test's binary, which no other user can reach.
	me := strings.TrimSpace(devtest.Run(t, "id", "-un"))
	write(t, file, fmt.Sprintf("name: %s\nrun: {user: %s, command: [%s], listen: ':%s', health: {http: /health}}\n"+
		"rollout: {waves: [1, 100], bake: %s, deadline: 90s}\n",
		service, me, strings.Join(supervisortest.Command(version), ", "), ports[service], bake))
	fleet.Do(t, "apply", "--take-back", file) // A test may return to an earlier value, from a new copy of the file.
	return []string{"ship", file, "--service", service}
}

func awaitVersion(t *testing.T, service, version string, host *api.Node) {
	t.Helper()
	supervisortest.Eventually(t, host.Name+" serves "+version, func() bool {
		return supervisortest.Get(addressOf(service, host), "/") == version
	})
}

func restart(t *testing.T, fleet devtest.Fleet, n *api.Node) {
	t.Helper()
	if err := fleet.Restart(n); err != nil {
		t.Fatal(err)
	}
	awaitHealth(t, fleet, "^ok\n$", n)
}

func expectFailure(t *testing.T, cmd *exec.Cmd, want string) {
	t.Helper()
	if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
		t.Fatalf("%v should fail with %q: %v\n%s", cmd.Args, want, err, output)
	}
}

func load(t *testing.T, dir string) *identity.Identity {
	id, err := identity.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func TestUpgradeOneNodeAtATimeUnderLoad(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	fleet := devtest.Start(t)
	hosts := fleet.Of(api.Role_ROLE_HOST)
	next := fleet.Program + ".next"
	devtest.Run(t, "go", "build", "-o", next, "-ldflags=-X github.com/fleetwave/fleetwave/internal/operator/cli.release=next",
		"../cmd/fleetwave")
	fleet.Do(t, prepare(t, fleet, "web", "one", "0s")...)
	programs := func() (pids string) {
		for _, host := range hosts {
			pids += strings.SplitAfter(supervisortest.Get(addressOf("web", host), "/self"), "\n")[0]
		}
		return pids
	}
	before, clients := programs(), supervisortest.StartLoad(addressOf("web", hosts[0]), 2)
	defer clients.Stop(t)
	clients.Await(t, "one")

	if err := os.Rename(next, fleet.Program); err != nil { // as dpkg does
		t.Fatal(err)
	}
	for _, n := range fleet.Nodes {
		restart(t, fleet, n)
		if page := supervisortest.Get(fleet.MetricsAddress(n), "/metrics"); !strings.Contains(page, `version="next"`) {
			t.Fatalf("%s runs the old version:\n%s", n.Name, page)
		}
		fleet.Do(t, "limits", "set", "--host", "0")
	}
	if after := programs(); after != before || strings.Count(after, "pid ") != len(hosts) {
		t.Errorf("the programs were\n%sand are\n%s", before, after)
	}
	// The supervisors of the first binary, which is no longer on the disk, may still be handing over.
	fleet.Do(t, prepare(t, fleet, "web", "two", "0s")...)
	clients.Await(t, "two")

	// An order from a still newer client must not reach the log, where it would stop every controller.
	limits := &api.Limits{}
	limits.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	_, err := client.New(load(t, fleet.Admin())).SetLimits(t.Context(), &api.SetLimitsRequest{Limits: limits})
	if !client.Refused(err) || !strings.Contains(err.Error(), "upgrade the controllers") {
		t.Errorf("an order with an unknown field: %v", err)
	}
	data := t.TempDir()
	write(t, filepath.Join(data, "format-3"), "")
	expectFailure(t, fleet.Command("store", "--data", data), "run the newer Fleetwave again")
}

func TestRotateTheKeysUnderLoad(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	fleet := devtest.Start(t)
	controllers, hosts := fleet.Of(api.Role_ROLE_CONTROLLER), fleet.Of(api.Role_ROLE_HOST)
	loaded, wiped, away := hosts[0], hosts[1], hosts[2]
	fleet.Do(t, prepare(t, fleet, "old", "signed-long-ago", "0s")...)
	fleet.Do(t, prepare(t, fleet, "web", "before", "0s")...)
	clients := supervisortest.StartLoad(addressOf("web", loaded), 2)
	defer clients.Stop(t)
	clients.Await(t, "before")

	dir := t.TempDir()
	stolen := load(t, fleet.IdentityDir(controllers[0].Name)).Authority()
	token := func() string { return strings.TrimSpace(fleet.Do(t, "token", "create", "--role", "view")) }
	login := func(name, token string) *exec.Cmd {
		return exec.Command(fleet.Program, "login", name, "--token", token, "--identity", filepath.Join(dir, name))
	}
	oldToken := token()
	devtest.Run(t, fleet.Program, login("on-holiday", oldToken).Args[1:]...)
	fleet.Do(t, "hosts", "exclude", away.Name, "--reason", "switched off")
	fleet.Halt(away)
	fleet.Halt(controllers[2])

	// The keys change between two waves, with a bare majority.
	fleet.Do(t, append(prepare(t, fleet, "web", "during", "2s"), "--detach")...)
	supervisortest.Eventually(t, "the first wave has switched", func() bool {
		return supervisortest.Get(addressOf("web", loaded), "/") == "during" ||
			supervisortest.Get(addressOf("web", wiped), "/") == "during"
	})
	fleet.Do(t, "keys", "rotate")
	fleet.Do(t, "watch", "web")
	clients.Await(t, "during")
	expectFailure(t, fleet.Command("keys", "rotate"), "not finished")
	expectFailure(t, fleet.Command("keys", "retire"), controllers[2].Name)
	restart(t, fleet, controllers[2])
	retire := func() {
		supervisortest.Eventually(t, "the keys can be retired", func() bool { return fleet.Command("keys", "retire").Run() == nil })
	}
	fleet.Do(t, append(prepare(t, fleet, "web", "retiring", "4s"), "--detach")...)
	retire()
	fleet.Do(t, "watch", "web")
	clients.Await(t, "retiring")

	// The old root lets nobody in, under a new name or under one that the fleet knows.
	for _, name := range []string{"thief", identity.FirstAdmin} {
		thief, err := stolen.NewIdentity(&api.Node{Name: name, Role: api.Role_ROLE_ADMIN}, nil)
		if err != nil {
			t.Fatal(err)
		}
		c := client.Pinned(thief, controllers[0])
		if _, err := c.ListAudit(t.Context(), &api.ListAuditRequest{}); !strings.Contains(fmt.Sprint(err), "retired") {
			t.Errorf("%s reads: %v", name, err)
		}
		if err := c.RenewNow(t.Context(), "elsewhere:1"); !strings.Contains(fmt.Sprint(err), "does not know this key") {
			t.Errorf("%s renews: %v", name, err)
		}
	}
	expectFailure(t, login("late", oldToken), "has expired")

	// With a bare majority, a controller that restarts needs the stores' high-water marks, which were written under the old key.
	fleet.Halt(controllers[0])
	restart(t, fleet, controllers[1])
	fleet.Do(t, "keys", "rotate")

	// All controllers die before the new keys can have spread, and one of them never received the keys.
	for _, c := range controllers {
		_ = fleet.Signal(c.Name, os.Kill) // One is down already.
	}
	for _, c := range controllers {
		if err := fleet.Restart(c); err != nil {
			t.Fatal(err)
		}
	}
	retire()

	// Whoever missed both rotations comes back unprompted.
	restart(t, fleet, away)
	awaitVersion(t, "web", "retiring", away)
	fleet.Do(t, "hosts", "include", away.Name)
	devtest.Run(t, fleet.Program, "history", "--identity", filepath.Join(dir, "on-holiday"))
	devtest.Run(t, fleet.Program, login("newcomer", token()).Args[1:]...)

	// A build with the first key's signature still reaches an empty disk.
	data := filepath.Join(fleet.Dir, "data", wiped.Name)
	fleet.Halt(wiped)
	fleet.Do(t, "drain", "--data", data)
	devtest.Run(t, "sh", "-c", `chmod -R u+w "$0" && rm -r "$0"`, data)
	restart(t, fleet, wiped)
	awaitVersion(t, "old", "signed-long-ago", wiped)

	fleet.Do(t, prepare(t, fleet, "web", "after", "0s")...)
	clients.Await(t, "after")
	awaitHealth(t, fleet, "^ok\n$", fleet.Nodes...)
}
