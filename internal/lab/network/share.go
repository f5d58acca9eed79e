package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	doorDevice = "fleetwave-lab"
	// socketBytes lets packets wait, and not drop, while this process is short of a core.
	socketBytes = 16 << 20
	// In an IPv4 header.
	version4, destinationAt, headerBytes = 4, 16, 20
)

// A Share is one machine's part of a planned network: a router with its rack and its servers, limited as on one machine.
// A packet for another machine goes there in a UDP datagram, so a machine needs only one address and one port. The links
// between machines are whatever they really are.
type Share struct {
	*shaped
	plan   *Plan
	index  int
	peers  []netip.AddrPort
	socket *net.UDPConn
	tunnel *tunnel
	sent   map[string]*atomic.Int64 // by region
}

// OpenShare builds the share of one machine, which must be root. Peers has every machine's real address. A datagram from
// one of those machines that holds no packet is given to answer, and what that returns is sent back.
func OpenShare(f *scenario.Fleet, p *Plan, index int, peers []netip.AddrPort, answer func([]byte) []byte) (_ *Share, err error) {
	s := &Share{shaped: newShaped(f, overlay, 1), plan: p, index: index, peers: peers, sent: map[string]*atomic.Int64{}}
	for _, r := range f.Regions {
		s.sent[r.Name] = new(atomic.Int64)
	}
	if s.socket, err = net.ListenUDP("udp", &net.UDPAddr{Port: int(peers[index].Port())}); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	if raw, err := s.socket.SyscallConn(); err == nil {
		setOption(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBytes)("", "", raw)
		setOption(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBytes)("", "", raw)
	}
	region := p.Machines[index].Region
	if err := s.addRegion(region, prefixOf(index)); err != nil {
		return nil, fmt.Errorf("%w: run a share as root", err)
	}
	if s.tunnel, err = s.regions[region].router.tunnel("others", 0); err != nil {
		return nil, err
	}
	go s.send()
	go s.receive(answer)
	return s, s.tunnel.route(overlay, netip.Addr{})
}

// Attach plugs in the next of the machine's nodes.
func (s *Share) Attach(n scenario.Node) (Endpoint, error) {
	e, err := s.shaped.Attach(n)
	if err == nil && e.IP != s.plan.ips[n.Name] {
		err = fmt.Errorf("%s got the address %v, but the plan gives it %v", n.Name, e.IP, s.plan.ips[n.Name])
	}
	return e, err
}

// ConnectLocal lets the machine's own processes reach the fleet. They are attached behind the first store's link if that
// store is here, and otherwise beside the region's servers. Call it after attaching the nodes. Closing the share disconnects
// them.
func (s *Share) ConnectLocal() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	home := new(namespace)
	if home.fd, err = netns.Get(); err != nil {
		return err
	}
	if home.Handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return errors.Join(err, home.fd.Close())
	}
	s.namespaces = append(s.namespaces, home)
	// The kernel removes the interfaces of a share that has just ended only after a delay.
	if old, err := home.LinkByName(doorDevice); err == nil {
		home.LinkDel(old)
	}
	door := scenario.Node{Name: "door", Role: scenario.Relay, Region: s.plan.Machines[s.index].Region}
	if s.plan.MachineOf(scenario.FirstStore) == s.index {
		door.Role = scenario.Builder
	}
	if _, err := s.plug(door, home, doorDevice); err != nil {
		return fmt.Errorf("connecting this machine's own processes: %w", err)
	}
	// Whoever ships must not be slower than the store that takes the build.
	s.ports[door.Name].mbit = 0
	return s.ports[door.Name].shape(1)
}

// destination is the machine that an IPv4 packet is for, or negative.
func destination(packet []byte) int {
	if len(packet) < headerBytes || packet[0]>>4 != version4 {
		return -1
	}
	return machineAt([4]byte(packet[destinationAt:]))
}

func (s *Share) send() {
	for packet := make([]byte, mtu); ; {
		size, err := s.tunnel.file.Read(packet)
		if err != nil {
			return
		}
		if to := destination(packet[:size]); to >= 0 && to < len(s.peers) && to != s.index {
			s.sent[s.plan.Machines[to].Region].Add(int64(size))
			// A packet that cannot be sent is a lost packet.
			s.socket.WriteToUDPAddrPort(packet[:size], s.peers[to])
		}
	}
}

func (s *Share) receive(answer func([]byte) []byte) {
	known := map[netip.Addr]bool{}
	for _, peer := range s.peers {
		known[peer.Addr()] = true
	}
	for packet := make([]byte, mtu); ; {
		switch size, from, err := s.socket.ReadFromUDPAddrPort(packet); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil || !known[from.Addr().Unmap()]:
		case destination(packet[:size]) == s.index:
			s.tunnel.file.Write(packet[:size])
		default:
			if reply := answer(packet[:size]); reply != nil {
				s.socket.WriteToUDPAddrPort(reply, from)
			}
		}
	}
}

// Traffic is that of this machine's links. IntoRegion has what this machine sent to other regions.
func (s *Share) Traffic() (Traffic, error) {
	t, err := s.shaped.Traffic()
	for region, bytes := range s.sent {
		if region != s.plan.Machines[s.index].Region {
			t.IntoRegion[region] = bytes.Load()
		}
	}
	return t, err
}

// Partition is unsupported: on separate machines the operator causes partitions.
func (s *Share) Partition([][]string, bool) (func() error, error) { return nil, errors.ErrUnsupported }

func (s *Share) Close() {
	s.socket.Close()
	if s.tunnel != nil {
		s.tunnel.file.Close()
	}
	s.shaped.Close()
}
