package supervisor

import (
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestAProgramThatInheritsTakesNoClientWithoutAPermitWhileItsSupervisorIsFrozen(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	p := r.startUntilPaused(supervisortest.Command("slow", supervisortest.WaitsForFile))
	supervisor := r.supervisorPID()
	var ends time.Duration
	supervisortest.Eventually(t, "the supervisor is frozen while the program runs", func() bool {
		_ = syscall.Kill(supervisor, syscall.SIGCONT)
		ends = clock.Boot() + 2*time.Second
		r.renew(p.Id, ends)
		r.disconnect() // The agent would replace a frozen supervisor after ten seconds.
		supervisortest.Eventually(t, "it goes on, or its permit ends", func() bool { return running(int(p.Pid)) || clock.Boot() > ends })
		_ = syscall.Kill(supervisor, syscall.SIGSTOP)
		supervisortest.Eventually(t, "the permit ends", func() bool { return clock.Boot() > ends })
		if running(int(p.Pid)) {
			return true
		}
		_ = syscall.Kill(supervisor, syscall.SIGCONT)
		r.connect()
		return false
	})
	r.touch("go")
	if supervisortest.Get(r.address, "/") == "slow" {
		t.Error("it began to serve after its permit had ended")
	}
}

func TestAProgramThatInheritsAndIgnoresItsSignalTakesNoClientAfterItWasStopped(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	const late = `
import signal, socket, time
stopped = []
signal.signal(signal.SIGTERM, lambda *_: stopped.append(1))
print("slow is starting", flush=True)
while not stopped: time.sleep(0.01)
client, _ = socket.socket(fileno=3).accept()
client.recv(4096)
client.sendall(b"HTTP/1.0 200 OK\r\n\r\nlate")`
	p := r.startUntilPaused([]string{"/usr/bin/python3", "-c", late})
	client := mustDial(r)
	defer client.Close()
	fmt.Fprint(client, "GET / HTTP/1.0\r\n\r\n")
	r.stop(p.Id)
	r.await(p.Id, forgotten)
	_ = client.SetReadDeadline(time.Now().Add(time.Second))
	if answer, _ := io.ReadAll(client); len(answer) > 0 {
		t.Error("it began to serve after it had been stopped")
	}
}
