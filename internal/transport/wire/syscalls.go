package wire

import (
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"unsafe"
)

// Most of what a busy node spends goes on waking threads, not on moving bytes. These calls wake as few as they can.

// Read is TLS's. While the caller is known to need much more, it is woken once for all of that and not for each packet.
func (s *socket) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) (done bool) {
		if n, errno = transfer(syscall.SYS_READ, fd, p); errno != syscall.EAGAIN {
			return true
		}
		if mark := max(0, min(s.awaited, batchBytes)); mark != s.mark {
			s.mark = mark
			setLowWaterMark(fd, mark)
		}
		return false
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, s.failure("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// flush writes what was left unsent, and then p. Unless it may wait, it keeps what the kernel does not take at once.
func (s *socket) flush(p []byte, wait bool) error {
	if len(s.unsent) > 0 {
		p, s.unsent = append(s.unsent, p...), nil
	}
	var errno syscall.Errno
	err := s.raw.Write(func(fd uintptr) (done bool) {
		for n := 0; len(p) > 0; p = p[n:] {
			if n, errno = transfer(syscall.SYS_WRITE, fd, p); errno == syscall.EAGAIN && !wait {
				s.unsent, errno = slices.Clone(p), 0
				return true
			} else if errno != 0 {
				return errno != syscall.EAGAIN
			}
		}
		return true
	})
	if err == nil && errno != 0 {
		return s.failure("write", errno)
	}
	return err
}

// abandoned reports whether the peer has hung up, and left nothing to read.
func (s *socket) abandoned() (gone bool) {
	_ = s.raw.Control(func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		gone = n == 0 && err == nil
	})
	return gone
}

func (s *socket) failure(op string, errno syscall.Errno) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: s.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

// transfer reads or writes a socket, which never blocks. So the runtime is not told of the call: it would wake its
// monitor thread to watch over it.
func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		if errno != syscall.EINTR {
			return int(n), errno
		}
	}
}

// setLowWaterMark has the socket count as readable only once it holds so many bytes, or any if that is zero. The kernel
// looks at those that are there already, so none that came since the last read are missed.
func setLowWaterMark(fd uintptr, bytes int) {
	value := int32(bytes)
	syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, fd, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT,
		uintptr(unsafe.Pointer(&value)), 4, 0)
}
