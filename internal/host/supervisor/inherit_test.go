package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAHostThatCannotGiveAProgramItsOwnSocketDoesNotStartIt(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	if err := os.MkdirAll(filepath.Join(r.dir, "no-groups"), 0o700); err != nil {
		t.Fatal(err)
	}
	r.serve(supervisortest.Command("v1"))
	r.run.Front = api.Run_FRONT_INHERIT
	if p := r.awaitFault(r.start(supervisortest.Command("v2")), api.Program_FAULT_HOST, "set run.front to tcp"); p.Ran {
		t.Errorf("the program is {%v}", p)
	}
	r.expect("/", "v1")
}

// awaitLog returns the log once it has the text.
func (r *rig) awaitLog(text string) (log string) {
	r.Helper()
	supervisortest.Eventually(r, "the log has "+text, func() bool {
		log = r.log()
		return strings.Contains(log, text)
	})
	return log
}

// askWhoItIs sends a request from afar. The result waits for the answer, which must be the named program's and have the client's address.
func (r *rig) askWhoItIs() (expect func(name string)) {
	conn := r.dialAsStranger()
	fmt.Fprint(conn, "GET /client HTTP/1.0\r\n\r\n")
	return func(name string) {
		r.Helper()
		want := name + " " + conn.LocalAddr().String()
		_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			r.Fatal(err)
		}
		if got, _ := io.ReadAll(response.Body); !strings.HasPrefix(string(got), want) {
			r.Fatalf("the client got %q, want %q", got, want)
		}
	}
}

func TestAProgramThatInheritsGetsNoClientBeforeItsSwitch(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = time.Hour.Milliseconds()
	r.stop(r.startUnswitched(supervisortest.Command("stopped", supervisortest.IgnoresSIGTERM)).Id)
	r.startUnswitched(supervisortest.Command("ready"))
	waiting := r.askWhoItIs()
	r.serve(supervisortest.Command("v1"))
	waiting("v1")
	r.startUnswitched(supervisortest.Command("later"))
	for range 50 {
		r.askWhoItIs()("v1")
	}
}

func TestAProgramThatInheritsGetsNoClientAfterTheNextSwitch(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = time.Hour.Milliseconds()
	r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	r.serve(supervisortest.Command("v2"))
	for range 50 {
		r.askWhoItIs()("v2")
	}
}

func TestAProgramThatInheritsGetsNoClientWhileItsSupervisorIsFrozen(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.serve(supervisortest.Command("v1"))
	// Its output is not logged while the supervisor is frozen.
	r.start(script(`echo slow is starting; exec "$@" >../output`, supervisortest.Command("slow", supervisortest.WaitsForFile)))
	r.awaitLog("slow is starting")
	r.disconnect() // The agent would replace a frozen supervisor.
	pid := r.supervisorPID()
	_ = syscall.Kill(pid, syscall.SIGSTOP)
	supervisortest.Eventually(t, "the supervisor is frozen", func() bool { return !running(pid) })
	r.touch("go")
	supervisortest.Eventually(t, "the program listens", func() bool {
		output, _ := os.ReadFile(filepath.Join(r.build, "../output"))
		return strings.Contains(string(output), "is listening")
	})
	for range 50 {
		r.askWhoItIs()("v1")
	}
}

func TestClientsThatWaitedForAProgramThatInheritsGoToItsSuccessor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	old := r.serve(supervisortest.Command("v1"))
	_ = syscall.Kill(int(old.Pid), syscall.SIGSTOP)
	supervisortest.Eventually(t, "it hangs", func() bool { return !running(int(old.Pid)) })
	before := r.askWhoItIs()
	_ = syscall.Kill(int(old.Pid), syscall.SIGKILL)
	r.await(old.Id, api.Program_PHASE_ENDED)
	after := r.askWhoItIs()
	r.serve(supervisortest.Command("v2"))
	before("v2")
	after("v2")
}

func TestAProgramThatInheritsIsCheckedBesideItsPredecessor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = time.Hour.Milliseconds()
	r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	if p := r.serve(supervisortest.Command("v2")); p.Unchecked {
		r.Errorf("the new program is {%v}", p)
	}
	r.run.DrainMs, r.run.Health.StartTimeoutMs, r.run.Health.TimeoutMs = 100, 1000, 1000
	r.awaitFault(r.start(supervisortest.Command("v3", supervisortest.Sick)), api.Program_FAULT_NEVER_READY, "within 1s")
}

func TestAProgramThatShutsItsSocketDownHarmsNoOther(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = 6000
	p := r.serve(supervisortest.Command("v0", supervisortest.ShutsItsSocket))
	load := supervisortest.StartLoad(r.address, 4)
	defer load.Stop(r)
	for _, name := range []string{"v1", "v2"} {
		old := p
		p = r.serve(supervisortest.Command(name, supervisortest.ShutsItsSocket))
		r.await(old.Id, forgotten)
		load.Await(r, name)
	}
}

func TestAProgramThatInheritsIsAdoptedWithItsSocket(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	p := r.serve(supervisortest.Command("v1"))
	for _, agentToo := range []bool{false, true} {
		r.startUnswitched(supervisortest.Command("ready"))
		if agentToo {
			r.disconnect()
		}
		r.killSupervisor()
		if agentToo {
			r.askWhoItIs()("v1")
			r.connect()
		}
		p = r.awaitAdoption(p)
		r.askWhoItIs()("v1")
	}
	r.serve(supervisortest.Command("v2"))
	r.askWhoItIs()("v2")
}

// A client that went to the front's own socket meanwhile would have to be moved, and the kernel now and then resets one.
func TestAProgramThatInheritsGetsItsClientsAllThroughItsAdoption(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	p := r.serve(supervisortest.Command("v1"))
	steps := []string{filepath.Join(r.dir, "before-member"), filepath.Join(r.dir, "after-member")}
	for _, step := range steps {
		_ = os.Mkdir(step, 0o700)
		_ = os.WriteFile(filepath.Join(step, "hold"), nil, 0o600)
	}
	r.killSupervisor()
	for _, step := range steps {
		held := filepath.Join(step, "held")
		supervisortest.Eventually(t, "the next supervisor has come to "+step, func() bool { return isFile(held) })
		pid := r.supervisorPID()
		r.expect("/", "v1")
		if !r.seen.Alive(pid) { // The agent kills one that has been silent for long.
			t.Fatal("a client had to wait for the supervisor after this one")
		}
		_ = os.Remove(held)
	}
	r.awaitAdoption(p)
}

func TestAProgramThatInheritsCanMoveToAnOverlappingAddress(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = time.Hour.Milliseconds()
	reserved, err := new(claims).reservePort(0) // No other test may use this port, on any address.
	if err != nil {
		t.Fatal(err)
	}
	defer reserved.release()
	narrow := fmt.Sprint("127.0.0.1:", reserved.number)
	r.address = narrow
	r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	r.address = fmt.Sprint(":", reserved.number)
	p := r.startUnswitched(supervisortest.Command("v2"))
	if !p.Unchecked {
		t.Errorf("the old program may have answered for {%v}", p)
	}
	r.switchBy(longPermit(), p.Id)
	r.address = narrow
	r.askWhoItIs()("v2")
	supervisortest.Eventually(t, "it passes a check", func() bool { return r.program(p.Id).HealthySinceNs != 0 })
}

func TestAServiceKeepsItsClientsWhenItsAddressIsSpeltAnotherWay(t *testing.T) {
	t.Parallel()
	const inherit, proxied = api.Run_FRONT_INHERIT, api.Run_FRONT_HTTP
	for name, finish := range map[string]func(r *rig, old, next *api.Program) (serving string){
		"switched": func(r *rig, _, next *api.Program) string {
			r.switchBy(longPermit(), next.Id)
			r.await(next.Id, api.Program_PHASE_SERVING)
			return "v2"
		},
		"stopped": func(r *rig, _, next *api.Program) string {
			r.stop(next.Id)
			r.await(next.Id, forgotten)
			return "v1"
		},
		"adopted": func(r *rig, old, _ *api.Program) string {
			r.killSupervisor()
			r.awaitAdoption(old)
			return "v1"
		},
	} {
		for _, kinds := range [][2]api.Run_Front{{inherit, inherit}, {inherit, proxied}, {proxied, inherit}} {
			t.Run(fmt.Sprint(name, kinds), func(t *testing.T) {
				r := newRig(t, kinds[0])
				old, address := r.serve(supervisortest.Command("v1")), r.address
				host, port, _ := net.SplitHostPort(address)
				r.run.Front, r.address = kinds[1], net.JoinHostPort("::ffff:"+host, port)
				next := r.startUnswitched(supervisortest.Command("v2"))
				r.awaitLog("v2 is starting")
				r.address = address
				r.expect("/", "v1")
				r.expect("/", finish(r, old, next))
			})
		}
	}
}

func TestAnotherServiceCannotJoinTheSocketsOfOneThatInherits(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.serve(supervisortest.Command("v1"))
	other := newRig(struct{ testing.TB }{t}, api.Run_FRONT_INHERIT) // The test is parallel already.
	other.serve(supervisortest.Command("other"))
	other.address = r.address
	other.awaitFault(other.start(supervisortest.Command("thief")), api.Program_FAULT_HOST, "address already in use")
	r.expect("/", "v1")
}

func TestAProgramThatInheritsIsCheckedOverIPv6(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	reserved, err := new(claims).reservePort(0)
	if err != nil {
		t.Fatal(err)
	}
	defer reserved.release()
	probe, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("this host has no IPv6")
	}
	probe.Close()
	r.address = fmt.Sprint("[::1]:", reserved.number)
	for _, name := range []string{"v1", "v2"} {
		if p := r.serve(supervisortest.Command(name)); p.Unchecked {
			t.Errorf("the program is {%v}", p)
		}
		r.expect("/", name)
	}
}
