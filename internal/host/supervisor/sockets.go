package supervisor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketsOn returns a port's sockets that are in a set of states, named as in /proc/PID/fd. It asks through sock_diag(7):
// /proc/net/tcp walks the table of all the machine's connections, which doubled the time that a start takes.
func socketsOn(port int, states uint32) (map[string]bool, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	sockets := map[string]bool{}
	err = socketsOf(fd, unix.AF_INET, port, states, sockets)
	_ = socketsOf(fd, unix.AF_INET6, port, states, sockets) // a kernel need not have IPv6
	return sockets, err
}

func socketsOf(fd int, family uint8, port int, states uint32, sockets map[string]bool) error {
	// These are struct inet_diag_req_v2, and where the inode is in struct inet_diag_msg.
	request := struct {
		header           unix.NlMsghdr
		family, protocol uint8
		_                uint16
		states           uint32
		port             [2]byte
		_                [46]byte
	}{family: family, protocol: unix.IPPROTO_TCP, states: states}
	const inodeAt = 68
	request.header = unix.NlMsghdr{
		Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP,
	}
	binary.BigEndian.PutUint16(request.port[:], uint16(port))
	buffer, _ := binary.Append(make([]byte, 0, 32<<10), binary.NativeEndian, request)
	if _, err := unix.Write(fd, buffer); err != nil {
		return err
	}
	for {
		size, err := unix.Read(fd, buffer[:cap(buffer)])
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:size])
		if err != nil {
			return err
		}
		for _, m := range messages {
			switch {
			case m.Header.Type == unix.SOCK_DIAG_BY_FAMILY && len(m.Data) >= inodeAt+4:
				sockets[fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(m.Data[inodeAt:]))] = true
			case m.Header.Type == unix.NLMSG_DONE && bytes.Equal(m.Data, make([]byte, 4)):
				return nil
			default:
				return errors.ErrUnsupported
			}
		}
	}
}

// countHeld returns how many of the sockets are open in the processes, and whether some process could not be inspected.
func countHeld(pids []int, sockets map[string]bool) (held int, hidden bool) {
	found := map[string]bool{}
	for _, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, err := os.ReadDir(dir)
		hidden = hidden || os.IsPermission(err)
		for _, entry := range entries {
			if target, _ := os.Readlink(dir + entry.Name()); sockets[target] {
				found[target] = true
			}
		}
		if len(found) == len(sockets) {
			break
		}
	}
	return len(found), hidden
}
