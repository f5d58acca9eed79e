package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// A steering has the kernel hand a front's new connections straight to a program's listening socket. It is a BPF
// program on the network namespace's socket lookup (sk_lookup), and a map with room for one socket. No packet is
// rewritten and no connection is tracked, so an open connection costs nothing.
//
// While the map is empty, connections reach the front's own socket. The kernel empties the map when the program's
// socket closes. Only this process's file descriptors keep the BPF objects alive, so a crash leaves nothing behind.
type steering struct {
	target *ebpf.Map
	link   link.Link
}

// onlySlot is the map's one key.
const onlySlot = uint32(0)

// The offsets of the fields of struct bpf_sk_lookup.
const (
	lookupFamily    = 8
	lookupProtocol  = 12
	lookupLocalIP4  = 40
	lookupLocalIP6  = 44
	lookupLocalPort = 60
)

// skPass lets the lookup go on, with the socket that has been assigned if there is one.
const skPass = 1

func newSteering(address *net.TCPAddr) (*steering, error) {
	target, err := ebpf.NewMap(&ebpf.MapSpec{Name: "fleetwave", Type: ebpf.SockMap, KeySize: 4, ValueSize: 8, MaxEntries: 1})
	if errors.Is(err, os.ErrPermission) {
		return nil, errors.New("the agent may not load BPF programs, which takes root")
	} else if err != nil {
		return nil, err
	}
	attached, err := attachLookup(lookupProgram(address, target))
	if err != nil {
		target.Close()
		return nil, err
	}
	return &steering{target: target, link: attached}, nil
}

func attachLookup(instructions asm.Instructions) (link.Link, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "fleetwave", Type: ebpf.SkLookup, AttachType: ebpf.AttachSkLookup, Instructions: instructions, License: "Apache-2.0",
	})
	if err != nil {
		return nil, err
	}
	defer program.Close()
	namespace, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	return link.AttachNetNs(int(namespace.Fd()), program)
}

// lookupProgram assigns the socket in the map to each TCP connection that is made to the address.
func lookupProgram(address *net.TCPAddr, target *ebpf.Map) asm.Instructions {
	const lookup, socket = asm.R6, asm.R7
	program := asm.Instructions{asm.Mov.Reg(lookup, asm.R1)}
	require := func(field int16, value uint32) {
		program = append(program, asm.LoadMem(asm.R2, lookup, field, asm.Word), asm.JNE.Imm32(asm.R2, int32(value), "done"))
	}
	require(lookupProtocol, unix.IPPROTO_TCP)
	require(lookupLocalPort, uint32(address.Port))
	switch ip := address.IP; {
	case ip.IsUnspecified():
	case ip.To4() != nil:
		require(lookupFamily, unix.AF_INET)
		require(lookupLocalIP4, binary.NativeEndian.Uint32(ip.To4()))
	default:
		require(lookupFamily, unix.AF_INET6)
		for i := 0; i < net.IPv6len; i += 4 {
			require(lookupLocalIP6+int16(i), binary.NativeEndian.Uint32(ip[i:]))
		}
	}
	return slices.Concat(program, asm.Instructions{
		// socket = bpf_map_lookup_elem(target, &onlySlot)
		asm.StoreImm(asm.RFP, -4, int64(onlySlot), asm.Word),
		asm.LoadMapPtr(asm.R1, target.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, -4),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "done"),
		asm.Mov.Reg(socket, asm.R0),
		// bpf_sk_assign(lookup, socket, 0). It fails for an IPv6 client of an IPv4 socket, who then reaches the front.
		asm.Mov.Reg(asm.R1, lookup),
		asm.Mov.Reg(asm.R2, socket),
		asm.Mov.Imm(asm.R3, 0),
		asm.FnSkAssign.Call(),
		asm.Mov.Reg(asm.R1, socket),
		asm.FnSkRelease.Call(),
		asm.Mov.Imm(asm.R0, skPass).WithSymbol("done"),
		asm.Return(),
	})
}

func (s *steering) close() {
	s.link.Close()
	s.target.Close()
}

// PrepareSteering makes the front ready for Steer, and steers nothing yet. It can take some milliseconds.
func (f *Front) PrepareSteering() error {
	if f.steering.Load() != nil {
		return nil
	}
	steering, err := newSteering(f.Addr)
	if err == nil && !f.steering.CompareAndSwap(nil, steering) {
		steering.close()
	}
	return err
}

// Steer has the kernel give the front's new connections to a listening socket, until that closes or StopSteering is
// called. The caller closes its own copy of the socket, which would keep the socket open after its program has died.
func (f *Front) Steer(socket int) error {
	steering := f.steering.Load()
	if steering == nil {
		return errors.New("the front has not been prepared for steering")
	}
	// Its connections have the front's port and its options. Without this one, they would keep that from being opened for a minute after they end.
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	err := steering.target.Put(onlySlot, uint64(socket))
	if errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("its socket is not plain TCP; turn Multipath TCP off: %w", err)
	}
	return err
}

// Steers reports whether the kernel gives the front's new connections to some other socket.
func (f *Front) Steers() bool {
	var cookie uint64
	steering := f.steering.Load()
	return steering != nil && steering.target.Lookup(onlySlot, &cookie) == nil
}

// StopSteering returns new connections to the front's own socket.
func (f *Front) StopSteering() {
	if steering := f.steering.Load(); steering != nil {
		_ = steering.target.Delete(onlySlot) // It fails only if the map is empty already.
	}
}
