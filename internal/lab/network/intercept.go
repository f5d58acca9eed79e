package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// passMark is on the lab's own sockets, which are not intercepted.
	passMark       = 1
	interceptTable = 100
)

// Intercept returns a listener that gets the connections that come to a port of the node, and also those that the node
// makes to that port of any other. A connection's local address says where it was going, and Dial can take it there.
func (e Endpoint) Intercept(port uint16) (l net.Listener, err error) {
	if e.ns == nil {
		return nil, ErrUnshaped
	}
	rule := netlink.NewRule()
	rule.Family, rule.Table, rule.IPProto = unix.AF_INET, interceptTable, unix.IPPROTO_TCP
	rule.Dport, rule.Mark, rule.Mask = netlink.NewRulePortRange(port, port), 0, new(uint32(passMark))
	err = errors.Join(
		e.ns.RouteAdd(&netlink.Route{
			Table: interceptTable, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, LinkIndex: 1,
			Dst: ipNet(everywhere), Src: e.IP.AsSlice(),
		}),
		e.ns.RuleAdd(rule))
	if err != nil {
		return nil, fmt.Errorf("routing a node's connections to the lab: %w", err)
	}
	config := net.ListenConfig{Control: setOption(unix.SOL_IP, unix.IP_TRANSPARENT, 1)}
	config.SetMultipathTCP(false)
	err = e.Do(func() error {
		// By the rule above, the true peer's answers come from a local address, which the kernel takes for a forgery.
		for name, value := range map[string]string{"all/accept_local": "1", "all/rp_filter": "0", "eth0/rp_filter": "0"} {
			if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name, []byte(value), 0); err != nil {
				return err
			}
		}
		l, err = config.Listen(context.Background(), "tcp4", netip.AddrPortFrom(netip.IPv4Unspecified(), port).String())
		return err
	})
	return l, err
}

func setOption(level, option, value int) func(_, _ string, socket syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) (err error) {
		if failed := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, value) }); failed != nil {
			return failed
		}
		return err
	}
}
