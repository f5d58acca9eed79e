package portguard

import (
	"os"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// The offsets of fields of struct bpf_sock_addr.
const (
	bindPort       = 24
	bindSocketType = 32
)

// A Filter refuses to bind the ports of a table, except for one program's own. It is a BPF program for each address family.
type Filter map[ebpf.AttachType]*ebpf.Program

// Filter returns the filter for a program that may bind the given ports.
func (t *Table) Filter(own []int) (Filter, error) {
	instructions := asm.Instructions{
		asm.LoadMem(asm.R2, asm.R1, bindSocketType, asm.Word),
		asm.JNE.Imm32(asm.R2, unix.SOCK_STREAM, "allow"),
		asm.LoadMem(asm.R2, asm.R1, bindPort, asm.Word),
	}
	for _, port := range own {
		instructions = append(instructions, asm.JEq.Imm32(asm.R2, int32(keyOf(port)), "allow"))
	}
	instructions = append(instructions,
		// bpf_map_lookup_elem(ports, &port)
		asm.StoreMem(asm.RFP, -4, asm.R2, asm.Word),
		asm.LoadMapPtr(asm.R1, t.ports.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, -4),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "allow"),
		asm.Mov.Imm(asm.R0, 0), // The caller gets EPERM.
		asm.Return(),
		asm.Mov.Imm(asm.R0, 1).WithSymbol("allow"),
		asm.Return(),
	)
	filter := Filter{}
	for _, hook := range []ebpf.AttachType{ebpf.AttachCGroupInet4Bind, ebpf.AttachCGroupInet6Bind} {
		program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
			Name: "fleetwave_ports", Type: ebpf.CGroupSockAddr, AttachType: hook, Instructions: instructions, License: "Apache-2.0",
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
