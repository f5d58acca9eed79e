package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// A group lets each program that inherits a socket have one of its own, on the front's address. All of these and the front's own are one
// SO_REUSEPORT group, and a BPF program chooses which of them gets each connection: the admitted member or, if there is none or that has
// closed, the front's own. The kernel asks the same program where to move the connections that wait in a socket which closes, so none is
// lost, and each keeps its client's address.
//
// The sockets keep the BPF objects alive, so the admitted member goes on getting clients if this process dies.
type group struct {
	sockets *ebpf.Map // by id. The kernel removes one that stops listening.
	routes  *ebpf.Map // from a source to a route
	program *ebpf.Program
}

// A source is a client's address and port, as they are in a packet. The zero value stands for every client that has no route of its own.
type source struct {
	IP      [16]byte
	Port, _ [2]byte
}

// A route names the socket for a source.
type route struct {
	ID    uint32
	Taken uint32 // set by the BPF program
}

const (
	ownID      = uint32(0) // of the front's own socket
	maxEntries = 1024
)

var (
	// ErrNoGroups means that this host cannot give a program a socket of its own on a front's address.
	ErrNoGroups = errors.New("that takes Linux 5.14, and an agent that may load BPF programs")
	// ErrDiverted means that something else has taken a connection that was meant for a member, such as a front on an overlapping address.
	ErrDiverted = errors.New("another program still gets the connections to its address")

	errNotListening = errors.New("it has closed the socket that it inherited")
)

func newGroup() (g *group, err error) {
	g = new(group)
	if g.sockets, err = ebpf.NewMap(&ebpf.MapSpec{Name: "fleetwave", Type: ebpf.SockHash, KeySize: 4, ValueSize: 8, MaxEntries: maxEntries}); err == nil {
		g.routes, err = ebpf.NewMap(&ebpf.MapSpec{Name: "fleetwave", Type: ebpf.Hash, KeySize: 20, ValueSize: 8, MaxEntries: maxEntries})
	}
	if err == nil {
		g.program, err = ebpf.NewProgram(&ebpf.ProgramSpec{
			Name: "fleetwave", Type: ebpf.SkReuseport, AttachType: ebpf.AttachSkReuseportSelectOrMigrate,
			Instructions: g.instructions(), License: "Apache-2.0",
		})
	}
	if err == nil {
		return g, nil
	}
	g.close()
	if slices.ContainsFunc([]error{os.ErrPermission, unix.EINVAL, unix.ENOSYS, ebpf.ErrNotSupported}, func(e error) bool { return errors.Is(err, e) }) {
		return nil, ErrNoGroups
	}
	return nil, err
}

func (g *group) close() {
	g.program.Close()
	g.routes.Close()
	g.sockets.Close()
}

func (g *group) instructions() asm.Instructions {
	const (
		request = asm.R6
		// Offsets in struct sk_reuseport_md. A kernel that cannot move connections has no migrating_sk, and so refuses the program.
		protocolAt, migratingAt = 20, 48
		// Offsets on the stack.
		sourceAt, portAt, idAt = -24, -8, -4
		// The headers from which bpf_skb_load_bytes_relative counts, and the offsets of the source's address.
		fromNetworkHeader, ip4At, ip6At = 1, 12, 8
		skDrop                          = 0
	)
	onStack := func(r asm.Register, offset int32) asm.Instructions {
		return asm.Instructions{asm.Mov.Reg(r, asm.RFP), asm.Add.Imm(r, offset)}
	}
	clearSource := func(label string) asm.Instructions {
		return asm.Instructions{
			asm.Mov.Imm(asm.R2, 0).WithSymbol(label),
			asm.StoreMem(asm.RFP, sourceAt, asm.R2, asm.DWord),
			asm.StoreMem(asm.RFP, sourceAt+8, asm.R2, asm.DWord),
			asm.StoreMem(asm.RFP, sourceAt+16, asm.R2, asm.DWord),
		}
	}
	// findRoute puts the id of the source's route on the stack, or else jumps.
	findRoute := func(otherwise string) asm.Instructions {
		return slices.Concat(onStack(asm.R2, sourceAt), asm.Instructions{
			asm.LoadMapPtr(asm.R1, g.routes.FD()),
			asm.FnMapLookupElem.Call(),
			asm.JEq.Imm(asm.R0, 0, otherwise),
			asm.LoadMem(asm.R2, asm.R0, 0, asm.Word),
			asm.StoreMem(asm.RFP, idAt, asm.R2, asm.Word),
		})
	}
	// choose ends the program if the socket with that id listens.
	choose := slices.Concat(onStack(asm.R3, idAt), asm.Instructions{
		asm.Mov.Reg(asm.R1, request),
		asm.LoadMapPtr(asm.R2, g.sockets.FD()),
		asm.Mov.Imm(asm.R4, 0),
		asm.FnSkSelectReuseport.Call(),
		asm.JEq.Imm(asm.R0, 0, "chosen"),
	})
	return slices.Concat(
		asm.Instructions{asm.Mov.Reg(request, asm.R1)},
		clearSource("one client"), asm.Instructions{
			asm.LoadMem(asm.R2, request, migratingAt, asm.DWord),
			asm.JNE.Imm(asm.R2, 0, "every client"),
			asm.Mov.Imm(asm.R2, ip4At),
			asm.Mov.Imm(asm.R4, net.IPv4len),
			asm.LoadMem(asm.R3, request, protocolAt, asm.Word),
			asm.HostTo(asm.BE, asm.R3, asm.Half),
			asm.JEq.Imm(asm.R3, unix.ETH_P_IP, "address"),
			asm.Mov.Imm(asm.R2, ip6At),
			asm.Mov.Imm(asm.R4, net.IPv6len),
			asm.Mov.Reg(asm.R1, request).WithSymbol("address"),
			asm.Mov.Imm(asm.R5, fromNetworkHeader),
		}, onStack(asm.R3, sourceAt), asm.Instructions{
			asm.FnSkbLoadBytesRelative.Call(),
			asm.Mov.Reg(asm.R1, request),
			asm.Mov.Imm(asm.R2, 0), // The source's port begins the TCP header.
			asm.Mov.Imm(asm.R4, 2),
		}, onStack(asm.R3, portAt), asm.Instructions{asm.FnSkbLoadBytes.Call()},
		findRoute("every client"), asm.Instructions{asm.StoreImm(asm.R0, 4, 1, asm.Word)}, choose, asm.Instructions{asm.Ja.Label("refused")},

		clearSource("every client"), findRoute("own"), choose,
		asm.Instructions{asm.StoreImm(asm.RFP, idAt, int64(ownID), asm.Word).WithSymbol("own")}, choose,
		asm.Instructions{
			asm.Mov.Imm(asm.R0, skDrop).WithSymbol("refused"),
			asm.Return(),
			asm.Mov.Imm(asm.R0, skPass).WithSymbol("chosen"),
			asm.Return(),
		})
}

func (g *group) listens(id uint32) bool {
	var cookie uint64
	return g.sockets.Lookup(id, &cookie) == nil
}

// prepareGroup puts the front's own socket in a group, which keeps clients from any socket that joins it. The caller holds mu.
func (f *Front) prepareGroup() (err error) {
	if f.socket < 0 {
		return net.ErrClosed
	}
	if f.group == nil {
		if f.group, err = newGroup(); err != nil {
			return err
		}
	}
	if err := errors.Join(f.group.sockets.Put(ownID, uint64(f.socket)), unix.SetsockoptInt(f.socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)); err != nil {
		return err
	}
	attach := func() error {
		return unix.SetsockoptInt(f.socket, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_EBPF, f.group.program.FD())
	}
	if err := attach(); err != unix.EINVAL {
		return err
	}
	// A socket that was opened by itself has no group until another joins it. Any client which that gets is moved back when it closes.
	second, err := listen(nil, f.Addr.String(), true)
	if err != nil {
		return err
	}
	defer unix.Close(second)
	return attach()
}

// A Member is a program's own listening socket on a front's address. It gets no client until it is admitted.
type Member struct {
	front *Front
	id    uint32
}

// NewMember opens a socket for a program. The caller closes the file once the program has it, so that the socket ends with the program.
// The address may overlap those of the other fronts that are given.
func (f *Front) NewMember(sockets SocketMaker, others ...*Front) (*Member, *os.File, error) {
	for _, other := range others {
		if f.Overlaps(other) {
			other.setReusePort(1)
		}
	}
	f.mu.Lock()
	err := f.prepareGroup()
	f.mu.Unlock()
	if err != nil {
		return nil, nil, err
	}
	socket, err := listen(sockets, f.Addr.String(), true)
	if err != nil {
		return nil, nil, err
	}
	member, err := f.addMember(socket, false)
	if err != nil {
		unix.Close(socket)
		return nil, nil, err
	}
	return member, os.NewFile(uintptr(socket), f.Addr.String()), nil
}

// AdoptMember is NewMember for a socket that the serving program has already, and which goes on getting the clients. The caller closes
// its copy, and admits the member. If the socket cannot be added there is an error, and a member that does not listen.
func (f *Front) AdoptMember(socket int) (*Member, error) { return f.addMember(socket, true) }

func (f *Front) addMember(socket int, serves bool) (_ *Member, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastID++
	m := &Member{front: f, id: f.lastID}
	if serves && f.group == nil && f.socket >= 0 {
		// The group knows the member before it replaces the former one. Otherwise clients would go to the front's own socket for a
		// moment, and one can be reset as they are moved from there.
		if f.group, err = newGroup(); err != nil {
			return m, err
		}
		if f.group.sockets.Put(m.id, uint64(socket)) == nil {
			return m, errors.Join(f.group.routes.Put(source{}, route{ID: m.id}), f.prepareGroup())
		}
	}
	if err := f.prepareGroup(); err != nil {
		return m, err
	}
	return m, f.group.sockets.Put(m.id, uint64(socket))
}

// withGroup calls use under the front's lock, unless the group is gone.
func (m *Member) withGroup(use func(*group) error) error {
	m.front.mu.Lock()
	defer m.front.mu.Unlock()
	if m.front.group == nil {
		return net.ErrClosed
	}
	return use(m.front.group)
}

// Admit gives the member the front's new clients, and those that have waited in the front's own socket.
func (m *Member) Admit() error {
	return m.withGroup(func(g *group) error {
		if err := g.routes.Put(source{}, route{ID: m.id}); err != nil {
			return err
		}
		m.front.admitted = m
		m.front.passOnWaiting()
		return nil
	})
}

// AdmitNobody returns new clients to the front's own socket.
func (f *Front) AdmitNobody() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.admitted != nil {
		_ = f.group.routes.Delete(source{})
	}
	f.admitted = nil
}

// passOnWaiting moves the clients that wait in the front's own socket to the admitted member, by closing that for a moment. The caller holds mu.
func (f *Front) passOnWaiting() {
	m, own := f.admitted, []unix.PollFd{{Fd: int32(f.socket), Events: unix.POLLIN}}
	if _, _ = unix.Poll(own, 0); own[0].Revents&unix.POLLIN == 0 || m == nil || !f.group.listens(m.id) {
		return
	}
	_ = unix.Shutdown(f.socket, unix.SHUT_RD)
	f.listenAgain()
	// Many kernels do not wake a program for the clients that they have moved to it, but only for the next.
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if conn, err := m.Dial(ctx); err == nil {
			conn.Close()
		}
	}()
}

// watchForLatecomers passes on the clients whose handshakes with the front's own socket end after a member was admitted, until the file closes.
func (f *Front) watchForLatecomers(own *os.File) {
	if raw, err := own.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) (done bool) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.passOnWaiting()
			return false
		})
	}
}

// Listens returns an error if the member's socket has been closed or shut down.
func (m *Member) Listens() error {
	return m.withGroup(func(g *group) error {
		if !g.listens(m.id) {
			return errNotListening
		}
		return nil
	})
}

// Dial connects to the member, whether or not it is admitted.
func (m *Member) Dial(ctx context.Context) (net.Conn, error) {
	to := m.front.Addr.AddrPort()
	if to.Addr().IsUnspecified() {
		to = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), to.Port())
	}
	ip, err := sourceTo(ctx, to.Addr())
	if err != nil {
		return nil, err
	}
	var from source
	forget := func(g *group) error {
		if from == (source{}) {
			return nil
		}
		return g.routes.Delete(from)
	}
	defer m.withGroup(forget)
	routing := dialer
	routing.Control = func(_, _ string, raw syscall.RawConn) (err error) {
		_ = m.withGroup(forget) // Package net may try more than one socket.
		closed := raw.Control(func(fd uintptr) { from, err = bindSource(int(fd), ip) })
		if err = errors.Join(closed, err); err != nil {
			return err
		}
		return m.withGroup(func(g *group) error { return g.routes.Put(from, route{ID: m.id}) })
	}
	conn, err := routing.DialContext(ctx, "tcp", to.String())
	if err != nil {
		return nil, err
	}
	var r route
	if _ = m.withGroup(func(g *group) error { return g.routes.Lookup(from, &r) }); r.Taken == 0 {
		conn.Close()
		return nil, ErrDiverted
	}
	return conn, nil
}

// bindSource gives a socket a port on an address of this host, and returns what its packets will come from.
func bindSource(fd int, ip netip.Addr) (from source, err error) {
	zone, _ := strconv.Atoi(ip.Zone())
	var address unix.Sockaddr = &unix.SockaddrInet6{Addr: ip.As16(), ZoneId: uint32(zone)}
	if ip.Is4() {
		address = &unix.SockaddrInet4{Addr: ip.As4()}
	}
	if err := unix.Bind(fd, address); err == unix.EADDRINUSE {
		return from, fmt.Errorf("the host has no free port: %w", unix.EADDRNOTAVAIL)
	} else if err != nil {
		return from, err
	}
	copy(from.IP[:], ip.AsSlice())
	binary.BigEndian.PutUint16(from.Port[:], uint16(addressOf(fd).Port))
	return from, nil
}
