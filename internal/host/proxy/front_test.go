package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
)

// frontOfAProgram opens a front whose program answers every request with 200.
func frontOfAProgram(t *testing.T, kind api.Run_Front) (*Front, *Backend) {
	program := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(program.Close)
	backend, router := NewBackend(program.Listener.Addr().String(), &api.Run{Front: kind}), NewRouter()
	router.Switch(backend, func() bool { return true })
	front, err := Listen("127.0.0.1:0", router)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(front.Close)
	front.SetKind(kind)
	return front, backend
}

func connectTo(t *testing.T, front *Front) net.Conn {
	conn, err := net.Dial("tcp", front.Addr.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	return conn
}

func mustPost(t *testing.T, conn net.Conn) {
	t.Helper()
	fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: service\r\nContent-Length: 1\r\n\r\n!")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("the client got %v, %v", response, err)
	}
}

func TestADrainedFrontServesTheClientsInItsBacklog(t *testing.T) {
	for _, kind := range []api.Run_Front{api.Run_FRONT_HTTP, api.Run_FRONT_TCP} {
		front, _ := frontOfAProgram(t, kind)
		front.Pause()
		conn := connectTo(t, front)
		// The client can see the end of its handshake before the socket does.
		for err := error(unix.EINTR); err == unix.EINTR; {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(front.socket), Events: unix.POLLIN}}, 30_000)
		}
		front.Drain(time.Minute)
		mustPost(t, conn)
	}
}

func TestADrainedFrontHangsUpOnAnIdleClientAtTheLimit(t *testing.T) {
	front, _ := frontOfAProgram(t, api.Run_FRONT_HTTP)
	conn := connectTo(t, front)
	mustPost(t, conn)
	front.Drain(time.Millisecond)
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("got %v, want io.EOF", err)
	}
}

// An attempt to hand over resumes the fronts that it began with, though one may have been drained since.
func TestADrainedFrontKeepsNoClientAliveEvenIfItIsResumed(t *testing.T) {
	front, _ := frontOfAProgram(t, api.Run_FRONT_HTTP)
	conn := connectTo(t, front)
	mustPost(t, conn)
	front.Drain(time.Hour)
	front.Resume()
	mustPost(t, conn)
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("got %v, want io.EOF", err)
	}
}

func TestAFormerAddressBelongsToThePortThatItServedLast(t *testing.T) {
	program, front := NewBackend("", nil), &Front{router: NewRouter().For("former", true)}
	front.SetPortName("admin")
	front.SetPortName("")
	if front.router.portOf(program) != program {
		t.Error("its clients do not reach the main port")
	}
}

// Between a switch and the closing of an overlapping front, that front takes the connections that are meant for the new program.
func TestARequestWaitsWhileConnectionsToItsProgramAreDiverted(t *testing.T) {
	front, backend := frontOfAProgram(t, api.Run_FRONT_HTTP)
	var tried atomic.Bool
	direct := backend.Connect
	backend.Connect = func(ctx context.Context) (net.Conn, error) {
		if !tried.Swap(true) {
			return nil, ErrDiverted
		}
		return direct(ctx)
	}
	mustPost(t, connectTo(t, front))
}
