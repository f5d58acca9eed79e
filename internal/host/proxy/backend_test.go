package proxy

import (
	"net"
	"os"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestAProgramCanHaveMoreClientsThanThereAreEphemeralPorts(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and takes the namespace with it.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("a network namespace needs root")
	}
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte("40000 40009"), 0); err != nil {
		t.Fatal(err)
	}
	program, err := net.Listen("tcp", "127.0.0.1:8080")
	if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	backend := NewBackend("127.0.0.1:8080", nil)
	for i := range 50 {
		conn, err := backend.Dial(t.Context())
		if err != nil {
			t.Fatalf("client %d: %v", i, err)
		}
		defer conn.Close()
	}
}
