package supervisor

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// inOwnNetwork runs the test again in a new network namespace, and reports whether this is that run.
func inOwnNetwork(t *testing.T) bool {
	const variable = "TEST_HAS_OWN_NETWORK"
	if os.Getenv(variable) != "" {
		if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
			t.Fatal(err)
		}
		return true
	}
	if os.Geteuid() != 0 {
		t.Skip("a network namespace needs root")
	}
	t.Parallel()
	cmd := exec.Command(selfPath, "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), variable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	return false
}

// startsAlthoughTaken has a stranger take something for each of the supervisor's ports, and then starts a program.
func startsAlthoughTaken(t *testing.T, take func(port int) (io.Closer, error)) {
	if !inOwnNetwork(t) {
		return
	}
	for port := firstPort; port <= lastPort; port++ {
		taken, err := take(port)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { taken.Close() })
	}
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(supervisortest.Command("v1"))
	r.serve(supervisortest.Command("v2"))
	r.expect("/", "v2")
}

func TestAProgramStartsAlthoughAStrangerHoldsEveryPortsLock(t *testing.T) {
	startsAlthoughTaken(t, func(port int) (io.Closer, error) {
		return net.ListenPacket("unixgram", fmt.Sprint("@fleetwave/port/", port))
	})
}

func TestAProgramStartsAlthoughAStrangerHoldsEveryPort(t *testing.T) {
	startsAlthoughTaken(t, func(port int) (io.Closer, error) {
		return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	})
}

func TestNoDrawnPortIsOneThatOutgoingConnectionsTakeFirst(t *testing.T) {
	for outgoing, safe := range map[portRange]func(int) bool{
		{32768, 60999}: func(int) bool { return true },
		{10000, 64000}: func(port int) bool { return port > 64000 },
		{10000, 65535}: func(port int) bool { return port%2 == 1 },
		{1025, 65535}:  func(port int) bool { return port%2 == 0 },
	} {
		for range 1000 {
			if port := drawPort(portRange{firstPort, lastPort}, outgoing); port < firstPort || port > lastPort || !safe(port) {
				t.Fatalf("beside %v, %d was drawn", outgoing, port)
			}
		}
	}
}
