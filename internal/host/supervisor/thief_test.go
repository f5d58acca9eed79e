package supervisor

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// The thieves of these tests are not programs of a service, so nothing keeps them from binding a port.

// addNamedPort returns the address for the port's clients.
func (r *rig) addNamedPort(name string) string {
	address := supervisortest.Address()
	r.run.Ports, r.portListens = map[string]*api.Port{name: {Listen: address}}, map[string]string{name: address}
	return address
}

// startTellingPort starts a program, and returns the value that one of its variables has.
func (r *rig) startTellingPort(variable string, command []string) (id uint64, port int) {
	id = r.start(append([]string{"sh", "-c", `echo "port=$` + variable + `"; exec "$@"`, "sh"}, command...))
	var told []string
	supervisortest.Eventually(r, "it names its port", func() bool {
		told = regexp.MustCompile(`port=(\d+)\n`).FindStringSubmatch(r.log())
		return told != nil
	})
	return id, number(r, told[1])
}

// bindAsAnotherUser returns a socket that is bound to a port of a loopback address, and does not listen.
func (r *rig) bindAsAnotherUser(ip byte, port int) *os.File {
	if os.Geteuid() != 0 {
		r.Skip("another user's socket needs root")
	}
	const nobody = 65534
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		r.Fatal(err)
	}
	socket := os.NewFile(uintptr(fd), "thief")
	r.Cleanup(func() { socket.Close() })
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) // to get past the connections of earlier checks
	supervisortest.Eventually(r, "the thief has the port", func() bool {
		return unix.Fchown(fd, nobody, nobody) == nil && unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, ip}, Port: port}) == nil
	})
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0)
	return socket
}

// listenAsAnotherUser counts the requests that a thief gets on a port, and answers them well.
func (r *rig) listenAsAnotherUser(ip byte, port int) *atomic.Int32 {
	socket := r.bindAsAnotherUser(ip, port)
	_ = unix.SetsockoptInt(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	if err := unix.Listen(int(socket.Fd()), 128); err != nil {
		r.Fatal(err)
	}
	listener, err := net.FileListener(socket)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { listener.Close() })
	requests := new(atomic.Int32)
	go http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }))
	return requests
}

// expectHostsFault fails unless the program's end can never count against its build, however often it recurs.
func (r *rig) expectHostsFault(id uint64) {
	r.Helper()
	if p := r.awaitFault(id, api.Program_FAULT_HOST, "which a process of user 65534 holds"); p.Ran || p.ReadyNs != 0 {
		r.Errorf("got %v", p)
	}
}

func TestAPortThatAnotherUserHasOnlyBoundIsTheHostsProblem(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	id, port := r.startTellingPort("PORT", supervisortest.Command("v1", supervisortest.WaitsForFile))
	r.bindAsAnotherUser(1, port)
	r.touch("go")
	r.expectHostsFault(id)
}

func TestAProgramIsNotReadyWhileAnotherUserListensOnItsNamedPort(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.addNamedPort("admin")
	id, port := r.startTellingPort("PORT_ADMIN", supervisortest.Command("v1", supervisortest.WaitsForFile))
	r.listenAsAnotherUser(1, port)
	r.touch("go")
	supervisortest.Eventually(t, "it is no longer starting", func() bool { return r.program(id).Phase != api.Program_PHASE_STARTING })
	if r.program(id).Phase == api.Program_PHASE_READY {
		t.Fatal("it is ready, so the thief would get its clients")
	}
	r.expectHostsFault(id)
}

func TestAListenerOnAnotherAddressDoesNotHoldAProgramUp(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	id, port := r.startTellingPort("PORT", supervisortest.Command("v1", supervisortest.WaitsForFile))
	r.listenAsAnotherUser(2, port)
	r.touch("go")
	r.await(id, api.Program_PHASE_READY)
}

func TestNoClientGoesToWhoeverTakesAPortThatAProgramHasClosed(t *testing.T) {
	eachFront(t, func(r *rig) {
		if front := r.run.Front; front == api.Run_FRONT_INHERIT || front == api.Run_FRONT_NONE {
			return
		}
		// The shell outlives the server, so the program goes on serving as far as the supervisor knows.
		id, port := r.startTellingPort("PORT", append([]string{"sh", "-c", `"$@"; exec sleep 600`, "sh"}, supervisortest.Command("v1")...))
		r.await(id, api.Program_PHASE_READY)
		r.switchBy(longPermit(), id)
		server := r.seen.Note(number(r, strings.Fields(supervisortest.Get(r.address, "/self"))[1]))
		_ = syscall.Kill(server, syscall.SIGKILL)
		r.awaitDeath(server)
		stolen := r.listenAsAnotherUser(1, port)

		answer := make(chan string, 1)
		go func() { answer <- supervisortest.Get(r.address, "/") }()
		supervisortest.Eventually(r, "the checks notice", func() bool { return stolen.Load() > 0 || !r.fresh(id).Healthy })
		r.serve(supervisortest.Command("v2"))
		if got := <-answer; stolen.Load() > 0 || got != "v2" {
			r.Errorf("the thief has had %d requests, and the client got %q", stolen.Load(), got)
		}
	})
}

func TestAProgramThatNeverStartedIsNeverReady(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.touch("freeze")
	p := r.awaitFault(r.startBy(clock.Boot()+2*time.Second, []string{"sleep", "600"}), api.Program_FAULT_HOST, "permit ran out")
	_ = os.Remove(filepath.Join(r.build, "../frozen"))
	if p.ReadyNs != 0 || strings.Contains(r.log(), "started as process") {
		t.Errorf("got %v, and the log:\n%s", p, r.log())
	}
}
