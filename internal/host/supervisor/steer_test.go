package supervisor

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func newSteeringRig(t *testing.T) *rig {
	if os.Geteuid() != 0 {
		t.Skip("the kernel front needs root")
	}
	return newRig(t, api.Run_FRONT_KERNEL)
}

// namedNginx answers with its name and the client's address, which is the stranger's only if no proxy is in between.
func (r *rig) namedNginx(name string) []string {
	return r.nginx("listen 127.0.0.1:@PORT@;", name+" $remote_addr")
}

func (r *rig) expectSteeredTo(name string) {
	r.Helper()
	conn := r.dialAsStranger()
	defer conn.Close()
	if _, got := r.ask(conn, "/"); got != name+" "+stranger {
		r.Fatalf("got %q, want an answer from %s that names %s\n%s", got, name, stranger, r.log())
	}
}

func TestTheKernelSteersOnlyToTheProgramThatWasPermittedToServe(t *testing.T) {
	r := newSteeringRig(t)
	r.serve(r.namedNginx("v1"))
	r.expectSteeredTo("v1")

	next := r.start(r.namedNginx("v2"))
	r.await(next, api.Program_PHASE_READY)
	r.expectSteeredTo("v1")
	r.switchBy(clock.Boot(), next)
	r.expectSteeredTo("v1")
	r.switchBy(longPermit(), next)
	r.expectSteeredTo("v2")
}

func TestTheKernelSteersClientsOfEveryAddress(t *testing.T) {
	r := newSteeringRig(t)
	port, err := new(claims).reservePort(0)
	if err != nil {
		t.Fatal(err)
	}
	defer port.release()
	r.address = fmt.Sprint(":", port.number)
	r.serve(r.namedNginx("v1"))
	r.address = fmt.Sprint("127.0.0.7:", port.number)
	r.expectSteeredTo("v1")

	// The program listens on IPv4 only, so an IPv6 client is passed on by the front.
	if listener, err := net.Listen("tcp", "[::1]:0"); err == nil {
		listener.Close()
		r.address = fmt.Sprint("[::1]:", port.number)
		r.expect("/", "v1 127.0.0.1")
	}
}

func TestTheKernelSteersToAProgramWrittenInGo(t *testing.T) {
	r := newSteeringRig(t)
	r.serve(supervisortest.Command("v1"))
	r.expectSteeredWhileTheSupervisorIsFrozen("v1")
}

func (r *rig) expectSteeredWhileTheSupervisorIsFrozen(name string) {
	supervisor := r.supervisorPID()
	_ = syscall.Kill(supervisor, syscall.SIGSTOP)
	defer syscall.Kill(supervisor, syscall.SIGCONT)
	supervisortest.Eventually(r.TB, "the supervisor is frozen", func() bool { return !running(supervisor) })
	r.expect("/", name)
}

func TestAProgramIsNotSignalledWhileItHasASteeredClient(t *testing.T) {
	r := newSteeringRig(t)
	r.run.DrainMs = 4 * supervisortest.Patience.Milliseconds()
	old := r.serve(supervisortest.Command("v1", supervisortest.DiesOnSIGTERM))
	conn := mustDial(r)
	r.serve(supervisortest.Command("v2", supervisortest.DiesOnSIGTERM))
	// Two whole drains pass meanwhile, so the old program would be gone if its drain overlooked the client.
	for _, name := range []string{"v3", "v4"} {
		previous := r.state.Load().Programs[1]
		r.serve(supervisortest.Command(name, supervisortest.DiesOnSIGTERM))
		r.await(previous.Id, forgotten)
	}
	if _, got := r.ask(conn, "/"); got != "v1" {
		t.Fatalf("got %q", got)
	}
	conn.Close()
	r.await(old.Id, forgotten)
}

func TestAProgramThatMakesWayIsSteeredNoMoreClients(t *testing.T) {
	r := newSteeringRig(t)
	r.run.DrainMs = 4 * supervisortest.Patience.Milliseconds()
	old := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	r.makeWayBy(longPermit(), old.Id)
	conn := mustDial(r) // The old program still listens.
	_ = syscall.Kill(int(old.Pid), syscall.SIGKILL)
	r.await(old.Id, forgotten)
	r.serve(supervisortest.Command("v2"))
	if _, got := r.ask(conn, "/"); got != "v2" {
		t.Fatalf("the client that waited got %q", got)
	}
}

func TestAKilledSupervisorLeavesNothingInTheKernel(t *testing.T) {
	r := newSteeringRig(t)
	r.serve(supervisortest.Command("v1"))
	var described strings.Builder
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", r.supervisorPID()))
	for _, file := range files {
		text, _ := os.ReadFile(file)
		described.Write(text)
	}
	id := func(kind string) int {
		found := regexp.MustCompile(kind + `_id:\s*(\d+)`).FindStringSubmatch(described.String())
		if found == nil {
			t.Fatalf("the supervisor has no BPF %s\n%s", kind, r.log())
		}
		return number(t, found[1])
	}
	programID, mapID := ebpf.ProgramID(id("prog")), ebpf.MapID(id("map"))

	_ = syscall.Kill(r.supervisorPID(), syscall.SIGKILL)
	supervisortest.Eventually(t, "the BPF program and its map are gone", func() bool {
		nextProgram, _ := ebpf.ProgramGetNextID(programID - 1)
		nextMap, _ := ebpf.MapGetNextID(mapID - 1)
		return nextProgram != programID && nextMap != mapID
	})
}

// The kernel cannot steer to a Multipath TCP socket, nor to any socket for a supervisor without root.
func TestAProgramThatTheKernelCannotSteerToGetsItsClientsThroughTheProxy(t *testing.T) {
	r := newRig(t, api.Run_FRONT_KERNEL)
	r.run.Env = map[string]string{"GODEBUG": "multipathtcp=1"}
	r.serve(supervisortest.Command("v1"))
	r.expect("/", "v1")
	if on, _ := os.ReadFile("/proc/sys/net/mptcp/enabled"); os.Geteuid() == 0 && string(on) != "1\n" {
		// Where Multipath TCP is off, the program has fallen back to a plain socket, and needs no proxy.
		r.expectSteeredWhileTheSupervisorIsFrozen("v1")
		return
	}
	supervisortest.Eventually(t, "the log says why", func() bool { return strings.Contains(r.log(), "the kernel cannot steer") })
}
