package supervisor

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/image"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// savesUntilTold says each time that it is signalled, and exits once its folder has a file "go".
var savesUntilTold = []string{"sh", "-c", `trap 'echo signalled >>../signals' TERM; touch ../signals; until [ -e go ]; do sleep 0.01; done; echo saved`}

// newDataRig has programs that count as having data.
func newDataRig(t *testing.T, front api.Run_Front) *rig {
	r := newRig(t, front)
	r.run.Mounts, r.run.Replace = []string{"/srv:rw"}, api.Run_REPLACE_STOP_FIRST
	return r
}

func (r *rig) awaitSignals(count int) {
	r.Helper()
	supervisortest.Eventually(r, "the program has had its signals", func() bool {
		text, err := os.ReadFile(r.build + "/../signals")
		return err == nil && strings.Count(string(text), "signalled") == count
	})
}

func (r *rig) setDrain(id uint64, drain *api.Drain) {
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_SetDrain{SetDrain: &api.SetDrain{Program: id, Drain: drain}}})
}

func TestANewerDrainDecidesWhetherAProgramIsKilled(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_NONE)
	r.run.DrainMs = 10
	p := r.serve(savesUntilTold)
	r.awaitSignals(0)
	r.setDrain(p.Id, &api.Drain{Ms: 100})
	r.stop(p.Id)
	supervisortest.Eventually(r, "it is waited for", func() bool { return r.program(p.Id).GetOverdue() })
	r.setDrain(p.Id, &api.Drain{Ms: time.Hour.Milliseconds(), Stated: true})
	supervisortest.Eventually(r, "it has time again", func() bool { return r.program(p.Id) != nil && !r.program(p.Id).GetOverdue() })
	r.setDrain(p.Id, &api.Drain{Ms: 100, Stated: true})
	r.await(p.Id, forgotten)
}

func TestAClientThatStaysIsCutOffBeforeTheTimeToSaveBegins(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_TCP)
	p := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	r.setDrain(p.Id, &api.Drain{Ms: 400})
	client := mustDial(r)
	r.ask(client, "/")
	stopped := clock.Boot()
	r.stop(p.Id)
	_ = client.SetDeadline(time.Now().Add(supervisortest.Patience))
	if _, err := io.ReadAll(client); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the client's connection ended with %v", err)
	}
	supervisortest.Eventually(r, "it is waited for", func() bool { return r.program(p.Id).GetOverdue() })
	if after := time.Duration(r.program(p.Id).DrainBeganNs) - stopped; after < 390*time.Millisecond {
		t.Errorf("its time began after %v, while it had a client", after)
	}
}

func TestAnIdleClientPutsOffTheSignalOnlyBriefly(t *testing.T) {
	t.Parallel()
	for _, occasion := range []string{"switch", "shutdown"} {
		t.Run(occasion, func(t *testing.T) {
			r := newDataRig(t, api.Run_FRONT_TCP)
			if r.run.DrainMs = time.Hour.Milliseconds(); occasion == "shutdown" {
				r.run.Replace = api.Run_REPLACE_START_FIRST
			}
			p := r.serve(supervisortest.Command("v1", supervisortest.DiesOnSIGTERM))
			client := mustDial(r)
			defer client.Close()
			if r.ask(client, "/"); occasion == "shutdown" {
				_ = syscall.Kill(r.supervisorPID(), syscall.SIGTERM)
			} else {
				r.stop(p.Id)
			}
			r.awaitDeath(int(p.Pid))
		})
	}
}

func TestWhatIsLeftOfAProgramThatDiesJustBeforeItsAdoptionMaySave(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_NONE)
	r.run.DrainMs = time.Hour.Milliseconds()
	r.serve([]string{"sh", "-c", `sh -c "$0" & wait`, savesUntilTold[2] + " >../saved"})
	r.awaitSignals(0)
	if err := os.WriteFile(r.dir+"/lose-survivor", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	r.killSupervisor()
	r.awaitSignals(1)
	if err := os.WriteFile(r.build+"/go", nil, 0o644); err != nil {
		t.Fatal(err)
	}
	supervisortest.Eventually(r, "it has saved", func() bool {
		_, err := os.Stat(r.build + "/../saved")
		return err == nil
	})
}

func TestARepeatedStopWithoutASupervisorSignalsOnce(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_NONE)
	p := r.serve(savesUntilTold)
	r.awaitSignals(0)
	r.disconnect()
	r.killSupervisor()
	supervisortest.Eventually(r, "its locks are free", func() bool {
		_, err := dial(r.dir)
		return errors.Is(err, errNoSupervisor)
	})
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		if Stop(interrupted, r.dir) == nil {
			t.Fatal("the program is said to have stopped")
		}
		r.awaitSignals(1)
	}
	r.touch("go")
	r.awaitDeath(int(p.Pid))
	r.awaitSignals(1)
}

func TestHelpersAreSignalledIfTheMainProcessExitsBetweenSupervisors(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_NONE)
	r.run.SignalMainFirst = true
	p := r.serve([]string{"sh", "-c", "sleep 600 & " + savesUntilTold[2]})
	r.awaitSignals(0)
	r.stop(p.Id)
	supervisortest.Eventually(r, "the signal is recorded", func() bool { return r.program(p.Id).GetSignalled() })
	r.disconnect()
	r.killSupervisor()
	r.touch("go")
	r.awaitDeath(int(p.Pid))
	r.connect()
	r.await(p.Id, forgotten)
}

func TestAStatedStopSignalOutranksTheImages(t *testing.T) {
	for stated, want := range map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGQUIT} {
		service := &api.Service{Run: &api.Run{Runtime: api.Run_RUNTIME_CONTAINER, StopSignal: "SIGTERM", StopSignalStated: stated}}
		fleet.FillDefaults(service)
		p := newProgram(&api.StartProgram{Release: &api.Release{Run: service.Run}}, 0)
		p.template.Container = &containerSpec{config: image.Config{StopSignal: "SIGQUIT"}}
		if got := p.stopSignal(); got != want {
			t.Errorf("it gets %v, want %v", got, want)
		}
	}
}

func TestAProgramsOwnConnectionToItsPortIsNotCutOff(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_TCP)
	const savesThroughItsPort = `trap '' TERM; "$@" & until [ -e connect ]; do sleep 0.01; done; exec 3<>/dev/tcp/127.0.0.1/$PORT
		printf 'GET / HTTP/1.1\r\nHost: a\r\n\r\n' >&3; read -r _ <&3; echo connected; until [ -e go ]; do sleep 0.01; done
		(printf 'GET / HTTP/1.0\r\n\r\n' >&3); echo "answers: $(grep -c 'HTTP/1.0 200' <&3)."; wait`
	p := r.serve(append([]string{"bash", "-c", savesThroughItsPort, "bash"}, supervisortest.Command("v1", supervisortest.IgnoresSIGTERM)...))
	r.touch("connect")
	r.awaitLog("connected")
	r.setDrain(p.Id, &api.Drain{Ms: 100})
	r.stop(p.Id)
	supervisortest.Eventually(r, "it is waited for", func() bool { return r.program(p.Id).GetOverdue() })
	r.touch("go")
	if r.awaitLog("answers: "); !strings.Contains(r.log(), "answers: 1.") {
		t.Errorf("the log has:\n%s", r.log())
	}
}

func TestARequestKeepsHalfOfAStatedDrainUnderStopFirst(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = (4 * time.Minute).Milliseconds()
	p := r.serve(supervisortest.Command("v1", supervisortest.DiesOnSIGTERM))
	client := mustDial(r)
	defer client.Close()
	_ = client.SetDeadline(time.Now().Add(shortPatience + supervisortest.Patience))
	in := bufio.NewReader(client)
	fmt.Fprint(client, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
	if _, err := http.ReadResponse(in, nil); err != nil {
		t.Fatal(err)
	}
	r.stop(p.Id)
	time.Sleep(shortPatience + 2*time.Second) // This is how long the request takes.
	fmt.Fprint(client, "!")
	if rest, _ := in.ReadString('!'); !strings.HasSuffix(rest, "v1!") {
		t.Errorf("the client got %q", rest)
	}
}
