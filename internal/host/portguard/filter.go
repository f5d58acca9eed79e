package portguard

import (
	"os"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// The offsets of fields of struct bpf_sock_addr.
const (
	ip4At, ip6At, portAt = 4, 8, 24
	socketTypeAt         = 32
)

// A Filter refuses some calls of bind(2) and connect(2) on TCP sockets. It is a BPF program for each call and address family. The kernel
// runs the filter of the cgroup in which a socket was made, whichever process makes the call.
type Filter map[ebpf.AttachType]*ebpf.Program

// Filter returns the filter for one of an owner's programs. Of the claimed ports it may bind only the given ones, and it may not
// connect, at any address of this host, to another owner's passing ports.
func (t *Table) Filter(owner string, own []int) (Filter, error) {
	bind := slices.Concat(allowPorts(own), t.allowUnlisted(0))
	othersPort := slices.Concat(t.allowUnlisted(passingMark), asm.Instructions{
		asm.LoadMem(asm.R2, asm.R0, 0, asm.DWord),
		asm.LoadImm(asm.R3, int64(hashOf(owner)), asm.DWord),
		asm.JEq.Reg(asm.R2, asm.R3, "allow"),
	})
	connect := slices.Concat(allowPorts(nil), othersPort)
	hooks := onCalls(bind, slices.Concat(allowRemote4(ip4At), connect), slices.Concat(allowRemote6(), connect))
	// Only routing shows that any other address is this host's. The call cannot fail by then, so the connection gets no answer.
	hooks[ebpf.AttachCGroupInetEgress] = slices.Concat(allowAllButLocalConnecting(), othersPort)
	return newFilter(hooks)
}

// ListenerFilter returns the filter for a socket that is to listen on one port, and that a program may inherit. The program can turn any
// connection that it accepts into a blank socket, which still has this filter in place of its own.
func ListenerFilter(own []int) (Filter, error) { return newFilter(onCalls(allowPorts(own), nil, nil)) }

// The pieces of a filter each jump to "allow", or go on to the next. A call that passes them all is refused. R1 has the struct
// bpf_sock_addr or __sk_buff until allowUnlisted, which takes a port in R2 and leaves its entry in R0.

func allowPorts(ports []int) asm.Instructions {
	instructions := asm.Instructions{asm.LoadMem(asm.R2, asm.R1, portAt, asm.Word)}
	for _, port := range ports {
		instructions = append(instructions, asm.JEq.Imm32(asm.R2, int32(keyOf(port)), "allow"))
	}
	return instructions
}

func (t *Table) allowUnlisted(mark int32) asm.Instructions {
	return asm.Instructions{
		// bpf_map_lookup_elem(ports, &key)
		asm.Or.Imm32(asm.R2, mark),
		asm.StoreMem(asm.RFP, -4, asm.R2, asm.Word),
		asm.LoadMapPtr(asm.R1, t.ports.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, -4),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "allow"),
	}
}

// loadWord puts four bytes of an address in R2, as a number.
func loadWord(at int16) asm.Instructions {
	return asm.Instructions{asm.LoadMem(asm.R2, asm.R1, at, asm.Word), asm.HostTo(asm.BE, asm.R2, asm.Word)}
}

// allowRemote4 allows any address but 127.0.0.0/8 and 0.0.0.0, which leads there too. Another host may use the same port.
func allowRemote4(at int16) asm.Instructions {
	return append(loadWord(at),
		asm.JEq.Imm32(asm.R2, 0, "local"),
		asm.RSh.Imm32(asm.R2, 24),
		asm.JNE.Imm32(asm.R2, 127, "allow"),
		asm.Mov.Imm(asm.R2, 0).WithSymbol("local"),
	)
}

// allowRemote6 allows any address but ::, ::1 and those that stand for a local address of IPv4.
func allowRemote6() asm.Instructions {
	const mapped = 0xffff
	return slices.Concat(
		loadWord(ip6At), asm.Instructions{asm.JNE.Imm32(asm.R2, 0, "allow")},
		loadWord(ip6At+4), asm.Instructions{asm.JNE.Imm32(asm.R2, 0, "allow")},
		loadWord(ip6At+8), asm.Instructions{asm.JEq.Imm32(asm.R2, 0, "local"), asm.JNE.Imm32(asm.R2, mapped, "allow")},
		allowRemote4(ip6At+12),
	)
}

// allowAllButLocalConnecting allows any packet but the first of a TCP connection to this host, and leaves that one's port in R2.
func allowAllButLocalConnecting() asm.Instructions {
	const deviceAt, socketAt = 40, 168   // in struct __sk_buff
	const remotePortAt, stateAt = 48, 72 // in struct bpf_sock
	const loopbackDevice = 1
	return asm.Instructions{
		asm.LoadMem(asm.R2, asm.R1, deviceAt, asm.Word),
		asm.JNE.Imm32(asm.R2, loopbackDevice, "allow"),
		asm.LoadMem(asm.R3, asm.R1, socketAt, asm.DWord),
		asm.JEq.Imm(asm.R3, 0, "allow"),
		asm.LoadMem(asm.R2, asm.R3, stateAt, asm.Word),
		asm.JNE.Imm32(asm.R2, unix.BPF_TCP_SYN_SENT, "allow"),
		asm.LoadMem(asm.R2, asm.R3, remotePortAt, asm.Half),
	}
}

func onCalls(bind, connect4, connect6 asm.Instructions) map[ebpf.AttachType]asm.Instructions {
	ofTCP := func(pieces asm.Instructions) asm.Instructions {
		return append(asm.Instructions{asm.LoadMem(asm.R2, asm.R1, socketTypeAt, asm.Word), asm.JNE.Imm32(asm.R2, unix.SOCK_STREAM, "allow")}, pieces...)
	}
	return map[ebpf.AttachType]asm.Instructions{
		ebpf.AttachCGroupInet4Bind: ofTCP(bind), ebpf.AttachCGroupInet6Bind: ofTCP(bind),
		ebpf.AttachCGroupInet4Connect: ofTCP(connect4), ebpf.AttachCGroupInet6Connect: ofTCP(connect6),
	}
}

func newFilter(hooks map[ebpf.AttachType]asm.Instructions) (Filter, error) {
	filter := Filter{}
	for hook, pieces := range hooks {
		kind := ebpf.CGroupSockAddr
		if hook == ebpf.AttachCGroupInetEgress {
			kind = ebpf.CGroupSKB
		}
		instructions := slices.Concat(pieces, asm.Instructions{
			asm.Mov.Imm(asm.R0, 0), // The caller gets EPERM, or the packet is dropped.
			asm.Return(),
			asm.Mov.Imm(asm.R0, 1).WithSymbol("allow"),
			asm.Return(),
		})
		program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
			Name: "fleetwave_ports", Type: kind, AttachType: hook, Instructions: instructions, License: "Apache-2.0",
		})
		if err != nil {
			filter.Close()
			return nil, err
		}
		filter[hook] = program
	}
	return filter, nil
}

// Attach applies the filter to the folder of a cgroup of version 2, for as long as that exists.
func (f Filter) Attach(cgroup string) error {
	dir, err := os.Open(cgroup)
	if err != nil {
		return err
	}
	defer dir.Close()
	for hook, program := range f {
		err := link.RawAttachProgram(link.RawAttachProgramOptions{
			Target: int(dir.Fd()), Program: program, Attach: hook, Flags: unix.BPF_F_ALLOW_MULTI,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Close leaves the filter in force where it has been attached.
func (f Filter) Close() {
	for _, program := range f {
		program.Close()
	}
}
