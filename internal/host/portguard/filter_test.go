package portguard

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

func TestAnothersPortCannotBeReachedAtTheHostsOwnAddress(t *testing.T) {
	table := open(t, t.TempDir())
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cgroups, err := contain.Cgroups(t.TempDir())
	check(err)
	runtime.LockOSThread() // The thread ends with the test, and takes its network with it.
	check(unix.Unshare(unix.CLONE_NEWNET))
	loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}
	address, _ := netlink.ParseAddr("192.0.2.1/32")
	check(netlink.LinkSetUp(loopback))
	check(netlink.AddrAdd(loopback, address))
	listener, err := net.Listen("tcp4", ":7000")
	check(err)
	defer listener.Close()
	check(table.Claim("web", nil, []int{7000}))

	for owner, seconds := range map[string]int{"web": 60, "other": 1} {
		filter, err := table.Filter(owner, nil)
		check(err)
		defer filter.Close()
		cmd := exec.Command("sh", "-c", `read -r _; exec timeout $0 bash -c ': </dev/tcp/192.0.2.1/7000'`, fmt.Sprint(seconds))
		cmd.Stderr = os.Stderr
		begin, _ := cmd.StdinPipe()
		container, err := cgroups.Start(cmd)
		check(err)
		defer container.Stop(t.Context())
		check(filter.Attach(contain.CgroupV2Of(cmd.Process.Pid)))
		begin.Close()
		if err := cmd.Wait(); (err == nil) != (owner == "web") {
			t.Errorf("the connection of %s ended with %v", owner, err)
		}
	}
}
