package load

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A partition separates some servers from all other users of the wan. As in a real one, no connection is refused or closed:
// what is sent across it arrives only when it heals.
type partition struct {
	inside []*process
	heal   func()
	healed chan struct{}
	// callerInside remembers the answer of isInside for each connection, because it is slow to find.
	callerInside sync.Map

	mu sync.Mutex
	// files are those that the servers inside had open at listedAt, or a little later.
	files    map[string]bool
	listedAt time.Time
}

func newPartition(inside []*process) *partition {
	healed := make(chan struct{})
	return &partition{inside: inside, healed: healed, heal: sync.OnceFunc(func() { close(healed) })}
}

// hold blocks for as long as the partition, which may be nil, separates a caller from the server that it has called.
func (p *partition) hold(caller net.Conn, callee *process) {
	if p == nil || wait.Ready(p.healed) {
		return
	}
	inside, known := p.callerInside.Load(caller)
	if !known {
		inside, _ = p.callerInside.LoadOrStore(caller, p.isInside(caller))
	}
	if inside != slices.Contains(p.inside, callee) {
		<-p.healed
	}
}

// isInside reports whether the other end of a connection belongs to one of the servers inside. All callers have the same
// loopback address, so it has to look for the socket among their open files.
func (p *partition) isInside(caller net.Conn) bool {
	inode, err := inodeOfOtherEnd(caller)
	if err != nil {
		return false // The caller has gone.
	}
	// A relay has thousands of files, and thousands of callers come at once, so those that have waited together share a listing.
	asked := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listedAt.Before(asked) {
		p.listedAt = time.Now()
		p.files = openFiles(p.inside)
	}
	return p.files[fmt.Sprintf("socket:[%d]", inode)]
}

func openFiles(processes []*process) map[string]bool {
	files := map[string]bool{}
	for _, p := range processes {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.pid.Load()))
		for _, link := range links {
			target, _ := os.Readlink(link)
			files[target] = true
		}
	}
	return files
}

// inodeOfOtherEnd asks the kernel about the socket at the other end of a local connection: see sock_diag(7). The library's
// SocketGet will not do, since it matches only the ports, and here thousands of connections have the same ones.
func inodeOfOtherEnd(conn net.Conn) (uint32, error) {
	from, to := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	query := struct {
		Family, Protocol uint8
		_                [6]byte
		FromPort, ToPort uint16
		From, To         [16]byte
		Interface        uint32
		Cookie           int64
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, FromPort: uint16(from.Port), ToPort: uint16(to.Port), Cookie: -1}
	copy(query.From[:], from.IP.To4())
	copy(query.To[:], to.IP.To4())
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.RawData, _ = binary.Append(nil, binary.BigEndian, query)
	answers, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	const inodeOffset = 68 // in struct inet_diag_msg
	return binary.NativeEndian.Uint32(answers[0][inodeOffset:]), nil
}
