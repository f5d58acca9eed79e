package network

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	mtu = 9000
	// maxFrame is a whole packet with its Ethernet header.
	maxFrame = mtu + 14

	// A link queues for this long before it drops, and may send this much ahead of its rate. The burst lets the kernel
	// keep the rate with late timers, and pass a whole 64 KiB segment at 100 Mbit/s.
	queueTime       = 40 * time.Millisecond
	burstTime       = 6 * time.Millisecond
	minQueuePackets = 10
	minBurstPackets = 2

	// Every route names it, so that results do not depend on the machine's default.
	congestionControl = "cubic"
)

type namespace struct {
	*netlink.Handle
	fd netns.NsHandle
}

// openNamespace makes a network namespace or, if own, takes over the one that this process is in.
func openNamespace(own bool) (*namespace, error) {
	ns := new(namespace)
	err := onSpareThread(func() (err error) {
		if !own {
			if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
				return err
			}
		}
		if ns.fd, err = netns.Get(); err != nil {
			return err
		}
		if ns.Handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
			return err
		}
		if links, err := ns.LinkList(); err != nil || own && hasRealLink(links) {
			return fmt.Errorf("this process is not in an empty network namespace of its own (%v)", err)
		}
		// Not every kernel has these. They only spare chatter, and keep one connection from teaching the next.
		os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0)
		os.WriteFile("/proc/sys/net/bridge/bridge-nf-call-iptables", []byte("0"), 0)
		os.WriteFile("/proc/sys/net/ipv4/tcp_no_metrics_save", []byte("1"), 0)
		return ns.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}})
	})
	if err != nil {
		return nil, fmt.Errorf("making a network namespace: %w", err)
	}
	return ns, nil
}

func hasRealLink(links []netlink.Link) bool {
	for _, l := range links {
		if l.Attrs().Flags&net.FlagUp != 0 && l.Attrs().Flags&net.FlagLoopback == 0 {
			return true
		}
	}
	return false
}

// onSpareThread calls f, which may move its thread to another namespace, and moves it back.
func onSpareThread(f func() error) error {
	runtime.LockOSThread()
	home, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer home.Close()
	defer func() {
		if err := netns.Set(home); err != nil {
			panic("network: a thread cannot return to its namespace: " + err.Error())
		}
		runtime.UnlockOSThread()
	}()
	return f()
}

func (ns *namespace) do(f func() error) error {
	if ns == nil {
		return f()
	}
	return onSpareThread(func() error {
		if err := netns.Set(ns.fd); err != nil {
			return err
		}
		return f()
	})
}

func (ns *namespace) close() {
	ns.Handle.Close()
	ns.fd.Close()
}

// An end is one end of a link. Its queue limits what it sends.
type end struct {
	ns *namespace
	netlink.Link
}

func (ns *namespace) end(name string) (end, error) {
	link, err := ns.LinkByName(name)
	if err != nil {
		return end{}, err
	}
	return end{ns, link}, ns.LinkSetUp(link)
}

func (ns *namespace) bridge(name string) (end, error) {
	link := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs()}
	link.Name, link.MTU = name, mtu
	if err := ns.LinkAdd(link); err != nil {
		return end{}, fmt.Errorf("making a bridge: %w", err)
	}
	bridge, err := ns.end(name)
	if err != nil {
		return end{}, err
	}
	// The bridge shares the router's namespace. If it answered for the router's address, packets would skip the uplink.
	return bridge, ns.LinkSetARPOff(bridge)
}

// cable joins a new port of a bridge to a new interface, here or in another namespace.
func (ns *namespace) cable(bridge end, portName string, to *namespace, name string) (port, far end, err error) {
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name, veth.MTU, veth.MasterIndex, veth.NumTxQueues, veth.NumRxQueues = portName, mtu, bridge.Attrs().Index, 1, 1
	veth.PeerName, veth.PeerNamespace = name, netlink.NsFd(to.fd)
	if err = ns.LinkAdd(veth); err != nil {
		return port, far, fmt.Errorf("making a veth pair: %w", err)
	}
	if port, err = ns.end(portName); err == nil {
		far, err = to.end(name)
	}
	return port, far, err
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), 32)}
}

// address gives the end an address, and a route to its neighbours.
func (e end) address(ip netip.Addr) error {
	subnet := netip.PrefixFrom(ip, 24)
	if err := e.ns.AddrAdd(e, &netlink.Addr{IPNet: ipNet(subnet), Flags: unix.IFA_F_NOPREFIXROUTE}); err != nil {
		return fmt.Errorf("adding the address %v: %w", ip, err)
	}
	return e.route(subnet.Masked(), netip.Addr{})
}

func (e end) route(to netip.Prefix, via netip.Addr) error {
	route := &netlink.Route{LinkIndex: e.Attrs().Index, Dst: ipNet(to), Gw: via.AsSlice(), Congctl: congestionControl}
	if !via.IsValid() {
		route.Scope = netlink.SCOPE_LINK
	}
	if err := e.ns.RouteAdd(route); err != nil {
		return fmt.Errorf("adding a route to %v with %s: %w", to, congestionControl, err)
	}
	return nil
}

// limit sets the rate at which the end sends. Zero takes the limit off.
func (e end) limit(mbit float64) error {
	rate := mbit * 1e6 / 8
	tbf := &netlink.Tbf{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: e.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT,
	}}
	if mbit == 0 {
		// There may have been none.
		e.ns.QdiscDel(tbf)
		return nil
	}
	tbf.Rate = uint64(rate)
	tbf.Limit = uint32(max(rate*queueTime.Seconds(), minQueuePackets*maxFrame))
	tbf.Buffer = netlink.Xmittime(tbf.Rate, uint32(max(rate*burstTime.Seconds(), minBurstPackets*maxFrame)))
	if err := e.ns.QdiscReplace(tbf); err != nil {
		return fmt.Errorf("limiting a link to %g Mbit/s with tbf: %w", mbit, err)
	}
	return nil
}
