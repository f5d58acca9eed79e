package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAProgramThatGoesOnAcceptingIsKilledBetweenClients(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = 2
	old := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))

	// This client is in the middle of a request when the drain ends.
	conn, err := net.Dial("tcp", r.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	in := bufio.NewReader(conn)
	fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
	if _, err := http.ReadResponse(in, nil); err != nil {
		t.Fatal(err)
	}
	r.serve(supervisortest.Command("v2"))
	time.Sleep(maxIdleWait / 10)
	fmt.Fprint(conn, "!")
	if rest, _ := in.ReadString('!'); !strings.HasSuffix(rest, "v1!") {
		t.Errorf("the old program's last client got %q", rest)
	}
	r.awaitDeath(int(old.Pid))
}

func TestASupervisorThatIsStarvedDuringADrainStillGivesTheProgramTimeToExit(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	const drain = 4 * time.Second
	r.run.DrainMs = drain.Milliseconds()
	slowToExit := []string{"sh", "-c", `trap 'sleep 0.2; echo finished its work; exit' TERM; "$@" & wait`, "sh"}
	old := r.serve(append(slowToExit, supervisortest.Command("v1", supervisortest.DiesOnSIGTERM)...))
	r.ask(mustDial(r), "/") // this client stays connected, so the signal comes half way through the drain
	pid := r.supervisorPID()
	r.stop(old.Id)

	// The supervisor runs so seldom that it does not count the short slices of the first half as time that has passed,
	// but would count the slices of a timeout for the whole drain.
	for range 12 {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(drain / 8)
		_ = syscall.Kill(pid, syscall.SIGCONT)
		time.Sleep(drain / 200)
	}
	r.await(old.Id, forgotten)
	if !strings.Contains(r.log(), "finished its work") {
		t.Errorf("the program was killed before it could exit. The log has:\n%s", r.log())
	}
}

func TestASupervisorThatIsExitingRefusesNewClientsAndFinishesWithTheOthers(t *testing.T) {
	eachFront(t, func(r *rig) {
		if r.run.Front == api.Run_FRONT_NONE {
			return
		}
		r.run.DrainMs = 3 * supervisortest.Patience.Milliseconds()
		r.serve(supervisortest.Command("v1"))
		conn := mustDial(r)
		in := bufio.NewReader(conn)
		fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
		if _, err := http.ReadResponse(in, nil); err != nil {
			r.Fatal(err)
		}
		_ = syscall.Kill(r.supervisorPID(), syscall.SIGTERM)
		supervisortest.Eventually(r, "new clients are refused", func() bool {
			late, err := net.DialTimeout("tcp", r.address, time.Second)
			if err == nil {
				late.Close()
			}
			return errors.Is(err, syscall.ECONNREFUSED)
		})
		supervisortest.Eventually(r, "the agent is told", func() bool { return r.state.Load().GetExiting() })
		fmt.Fprint(conn, "!")
		if rest, _ := in.ReadString('!'); !strings.HasSuffix(rest, "v1!") {
			r.Errorf("the last client got %q", rest)
		}
		conn.Close()
	})
}

// savesSlowly never gets ready. When it is signalled it takes a second to save its work.
var savesSlowly = []string{"sh", "-c", `trap 'sleep 1; echo saved; exit' TERM; echo running; while :; do sleep 0.05; done`}

func TestAProgramThatIsStillStartingGetsItsSignalAndItsDrain(t *testing.T) {
	eachFront(t, func(r *rig) {
		r.run.DrainMs = time.Hour.Milliseconds()
		id := r.start(savesSlowly)
		supervisortest.Eventually(r, "it runs", func() bool {
			return strings.Contains(r.log(), "running") && strings.Contains(r.log(), "started as process")
		})
		r.stop(id)
		r.await(id, forgotten)
		if !strings.Contains(r.log(), "saved") {
			r.Errorf("the log has:\n%s", r.log())
		}
	})
}

func TestAProgramThatIsNotReadyInTimeGetsItsSignalAndItsDrain(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.Health.StartTimeoutMs, r.run.DrainMs = 3000, time.Hour.Milliseconds()
	r.awaitFault(r.start(savesSlowly), api.Program_FAULT_NEVER_READY, "within 3s")
	if !strings.Contains(r.log(), "saved") {
		t.Errorf("the log has:\n%s", r.log())
	}
}

func TestAProgramThatGetsReadyAfterItWasStoppedTakesNoTraffic(t *testing.T) {
	eachFront(t, func(r *rig) {
		r.run.DrainMs = time.Hour.Milliseconds()
		r.serve(supervisortest.Command("good"))
		id := r.start(append([]string{"sh", "-c", `trap 'echo signalled' TERM; echo stubborn; until [ -e go ]; do sleep 0.01; done; exec "$@"`, "sh"},
			supervisortest.Command("bad")...))
		supervisortest.Eventually(r, "it runs", func() bool {
			return strings.Contains(r.log(), "stubborn") && strings.Count(r.log(), "started as process") == 2
		})
		r.stop(id)
		// The signal may come a while after the order, and would kill a Go program that is only just starting.
		supervisortest.Eventually(r, "it is signalled", func() bool { return strings.Contains(r.log(), "signalled") })
		r.touch("go")
		supervisortest.Eventually(r, "it listens", func() bool { return strings.Contains(r.log(), "bad is listening") })
		r.switchBy(longPermit(), id)
		r.expect("/", "good")
	})
}
