package sandbox

import (
	"errors"
	"runtime"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// processors has each one's number in a filter, and that of chmod(2) if it has such a call.
var processors = map[string]struct {
	number uint32
	chmod  []uint32
}{
	"amd64": {unix.AUDIT_ARCH_X86_64, []uint32{90}},
	"arm64": {unix.AUDIT_ARCH_AARCH64, nil},
}

// guardUnopenedFiles keeps the calling thread, and whatever it starts, from the calls that change a file by its path, which Landlock
// lets through. A file that it may open can still be changed through its descriptor.
func guardUnopenedFiles() error {
	processor, known := processors[runtime.GOARCH]
	if !known {
		return errors.ErrUnsupported
	}
	const numberAt, processorAt = 0, 4 // in struct seccomp_data
	const firstForeignCall = 1 << 30
	answer := func(errno unix.Errno) bpf.Instruction {
		return bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}
	}
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: processorAt, Size: 4}, bpf.JumpIf{Val: processor.number, SkipTrue: 1}, answer(unix.ENOSYS),
		bpf.LoadAbsolute{Off: numberAt, Size: 4}, bpf.JumpIf{Cond: bpf.JumpLessThan, Val: firstForeignCall, SkipTrue: 1}, answer(unix.ENOSYS),
	}
	for errno, calls := range map[unix.Errno][]uint32{
		// Many tools give up if they cannot make their own files private, which in the command's folder they are already.
		0:            append([]uint32{unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2}, processor.chmod...),
		unix.ENOTSUP: {unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_SETXATTRAT},
		unix.EPERM:   {unix.SYS_TRUNCATE, unix.SYS_IO_URING_SETUP},
	} {
		for _, call := range calls {
			program = append(program, bpf.JumpIf{Val: call, SkipFalse: 1}, answer(errno))
		}
	}
	raw, err := bpf.Assemble(append(program, bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}))
	if err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(raw)), Filter: (*unix.SockFilter)(unsafe.Pointer(&raw[0]))}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		return errno
	}
	return nil
}
