package supervisor

import (
	"bufio"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestADrainAsksAnOlderSupervisorToHandOverBeforeItKillsThat(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.Data = "db"
	r.serve(supervisortest.Command("v1"))
	pid := r.supervisorPID()
	supervisortest.Eventually(r, "the program is on record", func() bool { return outlivesItsSupervisor(r.dir) })

	// The test answers in the supervisor's place, as one of version 0.3.0 would.
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix"})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ordered := make(chan *api.SupervisorOrder, 1)
	go func() {
		order := new(api.SupervisorOrder)
		defer func() { ordered <- order }()
		if older, err := listener.Accept(); err == nil {
			defer older.Close()
			in := bufio.NewReader(older)
			_ = readMessage(in, order)
			_, _ = protodelim.MarshalTo(older, &api.SupervisorState{Version: protocolVersion})
			_ = readMessage(in, order)
		}
	}()
	conn, err := net.DialUnix("unix", nil, listener.Addr().(*net.UnixAddr))
	if err != nil {
		t.Fatal(err)
	}
	err = orderExit(t.Context(), conn, r.dir)
	if _, asked := (<-ordered).Order.(*api.SupervisorOrder_HandOver); err != nil || !asked || !running(pid) {
		t.Errorf("asked to hand over: %v; alive: %v; %v", asked, running(pid), err)
	}
}

func TestAnOlderSupervisorHasAWholeDrainBeforeItIsKilled(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	const drain = 12 * time.Second
	r.run.DrainMs = drain.Milliseconds()
	r.serve(supervisortest.Command("v1"))
	pid := r.supervisorPID()
	supervisortest.Eventually(r, "the program is on record", func() bool { return outlivesItsSupervisor(r.dir) })
	began := time.Now()
	(&Client{dir: r.dir}).forceHandOver(t.Context(), nil)
	if took := time.Since(began); took <= drain {
		t.Errorf("it was killed after %v", took)
	}
	r.awaitDeath(pid)
}
