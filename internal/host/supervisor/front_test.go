package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// drainUnderLoad is short, because kept-alive clients stay until the signal, half way through. But in the other half the program must
// answer them once more, on however busy a machine.
const drainUnderLoad = 6 * time.Second

func TestNoRequestFailsAcrossSwitches(t *testing.T) {
	eachFront(t, func(r *rig) {
		var habits []string
		switch r.run.Front {
		case api.Run_FRONT_HTTP:
			habits = []string{supervisortest.DiesOnSIGTERM} // this front asks nothing at all of the program
		case api.Run_FRONT_TCP, api.Run_FRONT_KERNEL:
			r.run.DrainMs = drainUnderLoad.Milliseconds()
		}
		r.serve(supervisortest.Command("v0", habits...))
		load := supervisortest.StartLoad(r.address, 8)
		defer load.Stop(r)
		for i := 1; i <= 6; i++ {
			name := fmt.Sprint("v", i)
			r.serve(supervisortest.Command(name, habits...))
			load.Await(r, name)
		}
	})
}

func TestNoRequestFailsWhenTheKindOfFrontChanges(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = drainUnderLoad.Milliseconds()
	r.serve(supervisortest.Command("v0"))
	load := supervisortest.StartLoad(r.address, 8)
	defer load.Stop(t)
	const tcp, http, inherit, kernel = api.Run_FRONT_TCP, api.Run_FRONT_HTTP, api.Run_FRONT_INHERIT, api.Run_FRONT_KERNEL
	for i, front := range []api.Run_Front{inherit, tcp, http, tcp, inherit, http, kernel, inherit, kernel, http} {
		name := fmt.Sprint("v", i+1)
		r.run.Front = front
		r.serve(supervisortest.Command(name))
		load.Await(t, name)
	}
}

func TestAnAddressIsClosedOnceTheServiceHasMovedAway(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	old, first := r.address, r.serve(supervisortest.Command("v1"))
	r.address = supervisortest.Address()
	r.serve(supervisortest.Command("v2"))
	r.expect("/", "v2")
	r.await(first.Id, forgotten)
	r.awaitFree(old)
}

func (r *rig) awaitFree(address string) {
	r.Helper()
	supervisortest.Eventually(r, "the address is free", func() bool {
		listener, err := net.Listen("tcp", address)
		return err == nil && listener.Close() == nil
	})
}

func TestTheClientsOfAFormerAddressGetOneMoreAnswer(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(host, port string) string{
		"spelt another way": func(host, port string) string { return net.JoinHostPort("::ffff:"+host, port) },
		"elsewhere":         func(string, string) string { return supervisortest.Address() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, api.Run_FRONT_HTTP)
			r.run.DrainMs = time.Minute.Milliseconds()
			old := r.serve(supervisortest.Command("v1"))
			silent, keptAlive := mustDial(r), mustDial(r)
			r.ask(keptAlive, "/")
			host, port, _ := net.SplitHostPort(r.address)
			r.address = move(host, port)
			r.serve(supervisortest.Command("v2"))
			r.await(old.Id, forgotten)
			for _, conn := range []net.Conn{silent, keptAlive} {
				if _, body := r.ask(conn, "/"); body != "v2" {
					t.Errorf("the client got %q", body)
				}
				if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
					t.Errorf("after its answer the client got %v, want io.EOF", err)
				}
			}
		})
	}
}

// delayHandshakes stands for a slow network: the port's sockets see the end of a handshake only with the client's request.
func (r *rig) delayHandshakes(p *api.Program, port string) {
	sockets, _ := socketsOn(number(r, port), listening)
	held, _ := findHeld([]int{r.supervisorPID(), int(p.Pid)}, sockets)
	for _, found := range held {
		socket, err := found.duplicate()
		if err != nil {
			r.Skip(err)
		}
		_ = syscall.SetsockoptInt(socket, syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, 600)
		syscall.Close(socket)
	}
}

func TestAClientThatIsConnectingIsServedThroughAMoveToAWiderAddress(t *testing.T) {
	eachFront(t, func(r *rig) {
		port := supervisortest.Port(r)
		narrow, wide := "127.0.0.1:"+port, ":"+port
		r.run.DrainMs, r.address = time.Hour.Milliseconds(), narrow
		r.delayHandshakes(r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM)), port)
		connecting := mustDial(r)
		defer connecting.Close()
		r.address = wide
		r.serve(supervisortest.Command("v2"))
		r.address = narrow
		r.expect("/", "v2")
		if status, _ := r.ask(connecting, "/"); status != http.StatusOK {
			r.Errorf("the client got %d", status)
		}
		r.serve(supervisortest.Command("v3")) // A rollback finds the address free.
		r.expect("/", "v3")
	})
}

// moveAwayFromAClient returns the program that serves at the new address, and a client that is still connected to the former one.
func (r *rig) moveAwayFromAClient(habits ...string) (*api.Program, net.Conn) {
	r.run.DrainMs = time.Hour.Milliseconds()
	old, conn := r.serve(supervisortest.Command("v1")), mustDial(r)
	r.Cleanup(func() { conn.Close() })
	r.ask(conn, "/")
	r.address = supervisortest.Address()
	p := r.serve(supervisortest.Command("v2", habits...))
	r.await(old.Id, forgotten)
	return p, conn
}

func TestTheClientOfAFormerAddressWaitsForAStopFirstRollback(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	first := r.address
	p, conn := r.moveAwayFromAClient()
	r.makeWayBy(longPermit(), p.Id)
	r.await(p.Id, forgotten)
	fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: service\r\nContent-Length: 1\r\n\r\n!")
	r.address = first
	r.serve(supervisortest.Command("v1"))
	_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusOK {
		t.Errorf("the client got %v, %v", response, err)
	}
}

func TestTheClientOfAFormerAddressDoesNotWaitOnAHostThatIsBeingDrained(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p, conn := r.moveAwayFromAClient(supervisortest.IgnoresSIGTERM)
	r.order(&api.SupervisorOrder{
		Order:   &api.SupervisorOrder_Stop{Stop: p.Id},
		MakeWay: &api.MakeWay{ByNs: int64(longPermit()), HoldClientsMs: time.Hour.Milliseconds()},
	})
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Exit{}})
	_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: service\r\n\r\n")
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the client got %v, want io.EOF", err)
	}
}

func TestTheClientOfANamedPortsFormerAddressReachesThatPort(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Minute.Milliseconds()
	serve := func(name string) (*api.Program, string) {
		address := r.addNamedPort("admin")
		r.run.Ports["admin"].Http = true
		both := `(export PORT=$PORT_ADMIN; exec "$0" "$@") & exec ` + strings.Join(supervisortest.Command("main"), " ")
		return r.serve(append([]string{"sh", "-c", both}, supervisortest.Command(name)...)), address
	}
	old, address := serve("admin1")
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	serve("admin2")
	r.await(old.Id, forgotten)
	if _, body := r.ask(conn, "/"); body != "admin2" {
		t.Errorf("the client got %q", body)
	}
}

func TestClientsWaitWhileACrashedProgramIsReplaced(t *testing.T) {
	eachFront(t, func(r *rig) {
		p := r.serve(supervisortest.Command("v1"))
		_ = syscall.Kill(int(p.Pid), syscall.SIGKILL)
		r.awaitFault(p.Id, api.Program_FAULT_CRASHED, "killed by SIGKILL")

		conn := mustDial(r)
		fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: service\r\nContent-Length: 1\r\n\r\n!")
		r.stop(p.Id)
		r.serve(supervisortest.Command("v2"))
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusOK {
			r.Fatalf("the client that waited got %v, %v", response, err)
		}
	})
}

func TestAnUpgradedConnectionLastsThroughTheDrain(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	old := r.serve(supervisortest.Command("v1", supervisortest.DiesOnSIGTERM))
	conn := mustDial(r)
	in := bufio.NewReader(conn)
	fmt.Fprint(conn, "GET /upgrade HTTP/1.1\r\nHost: service\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
	if response, err := http.ReadResponse(in, nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatalf("got %v, %v", response, err)
	}

	r.serve(supervisortest.Command("v2"))
	r.expect("/", "v2")
	fmt.Fprintln(conn, "still there?")
	if line, err := in.ReadString('\n'); line != "still there?\n" {
		t.Fatalf("got %q, %v", line, err)
	}
	conn.Close()
	r.await(old.Id, forgotten)
}

func TestATakenAddressIsTheHostsFault(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	squatter, err := net.Listen("tcp", r.address)
	if err != nil {
		t.Fatal(err)
	}
	r.awaitFault(r.start(supervisortest.Command("v1")), api.Program_FAULT_HOST, "address already in use")
	squatter.Close()
	// A process that another test is just starting holds the socket too, until its exec.
	supervisortest.Eventually(t, "the address is free", func() bool {
		conn, err := net.Dial("tcp", r.address)
		if err == nil {
			conn.Close()
		}
		return err != nil
	})
	r.serve(supervisortest.Command("v1"))
}

func mustDial(r *rig) net.Conn {
	conn, err := net.Dial("tcp", r.address)
	if err != nil {
		r.Fatal(err)
	}
	_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
	r.Cleanup(func() { conn.Close() })
	return conn
}

func TestAServiceCanMoveToAnotherAddressWithTheSamePort(t *testing.T) {
	eachFront(t, func(r *rig) {
		reserved, err := new(claims).reservePort(0) // No other test may use this port, on any address.
		if err != nil {
			r.Fatal(err)
		}
		defer reserved.release()
		port := fmt.Sprint(reserved.number)
		narrow := "127.0.0.1:" + port
		for i, address := range []string{"0.0.0.0:" + port, narrow, ":" + port, "0.0.0.0:" + port} {
			r.address = address
			r.serve(supervisortest.Command(fmt.Sprint("v", i)))
			supervisortest.Eventually(r, "the new program answers", func() bool { return supervisortest.Get(narrow, "/") == fmt.Sprint("v", i) })
			supervisortest.Eventually(r, "only the new address is open", func() bool {
				conn, err := net.Dial("tcp", "127.0.0.99:"+port)
				if err == nil {
					conn.Close()
				}
				return (err != nil) == (address == narrow)
			})
		}
	})
}
