package keeper

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A program binds its $PORT some time after the keeper chose it, and three things keep it free meanwhile. The ports lie
// above those that Linux hands out by default. Keepers keep clear of each other's by holding a lock named after the
// port. And before a program counts as ready, the socket that answered must belong to it.
const (
	firstPort    = 61000
	lastPort     = 65535
	maxPortDraws = 200
)

type port struct {
	number int
	lock   net.PacketConn
}

func reservePort() (*port, error) {
	var err error
	for range maxPortDraws {
		p := &port{number: firstPort + rand.IntN(lastPort-firstPort+1)}
		// An abstract socket has the same scope as the port, the network namespace, and goes when its process does.
		if p.lock, err = net.ListenPacket("unixgram", "@fleetwave/port/"+strconv.Itoa(p.number)); err != nil {
			continue
		}
		if err = p.probe(); err == nil {
			return p, nil
		}
		p.release()
	}
	return nil, fmt.Errorf("was not started: no free port between %d and %d: %w", firstPort, lastPort, err)
}

// probe binds the port as the least careful program would: on every address, and without SO_REUSEADDR.
func (p *port) probe() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Bind(fd, &unix.SockaddrInet4{Port: p.number})
}

func (p *port) address() string { return "127.0.0.1:" + strconv.Itoa(p.number) }
func (p *port) release()        { p.lock.Close() }

// heldBy reports whether the port has listeners, all of them in the process group.
func (p *port) heldBy(group int) bool {
	sockets := p.listeners()
	return len(sockets) > 0 && groupHolds(group, sockets)
}

// heldByOther reports whether something outside the process group listens on the port. It looks twice, because the
// group's own sockets seem to be nobody's while it dies.
func (p *port) heldByOther(group int) bool {
	sockets := p.listeners()
	if len(sockets) == 0 || groupHolds(group, sockets) {
		return false
	}
	for socket := range p.listeners() {
		if sockets[socket] {
			return true
		}
	}
	return false
}

// listeners returns the sockets that listen on the port, named as in /proc/PID/fd.
func (p *port) listeners() map[string]bool {
	const localField, stateField, inodeField, listening = 1, 3, 9, "0A"
	sockets := map[string]bool{}
	for _, table := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		file, err := os.Open(table)
		if err != nil {
			continue
		}
		lines := bufio.NewScanner(file)
		lines.Scan() // the heading
		for lines.Scan() {
			fields := strings.Fields(lines.Text())
			if len(fields) <= inodeField || fields[stateField] != listening {
				break // listeners come first
			}
			if strings.HasSuffix(fields[localField], fmt.Sprintf(":%04X", p.number)) {
				sockets["socket:["+fields[inodeField]+"]"] = true
			}
		}
		file.Close()
	}
	return sockets
}

// groupHolds reports whether each of the sockets is open in some member of the process group.
func groupHolds(group int, sockets map[string]bool) bool {
	found := map[string]bool{}
	search := func(pid int) bool {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			if target, _ := os.Readlink(dir + entry.Name()); sockets[target] {
				found[target] = true
			}
		}
		// A program can hide its files from a keeper that is not root. It must still be able to run.
		return len(found) == len(sockets) || os.IsPermission(err)
	}
	if search(group) {
		return true
	}
	everything, _ := os.ReadDir("/proc")
	for _, entry := range everything {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if its, _ := unix.Getpgid(pid); its == group && search(pid) {
				return true
			}
		}
	}
	return false
}
