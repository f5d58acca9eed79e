package wire

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/identity"
)

const (
	// batchBytes is the most plain text that goes to the kernel in one call.
	batchBytes = 256 << 10
	// bufferBytes leaves room for the 22 bytes that TLS adds to each record of 16 KiB.
	bufferBytes = batchBytes + 1<<10
)

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// A socket sits under TLS, which would otherwise make a system call for every record. It borrows a buffer only while
// it has bytes in hand, so an idle connection holds none.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// TLS reads from one goroutine at a time.
	inbox  *[bufferBytes]byte
	unread []byte

	writing sync.Mutex
	batch   []byte // while it is not nil, writes gather here

	peer *api.Node // set once, by admit

	mu      sync.Mutex
	closed  bool
	cleanup []func()
}

func newSocket(tcp *net.TCPConn) *socket {
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	return &socket{Conn: tcp, raw: raw}
}

func socketOf(conn *tls.Conn) *socket { return conn.NetConn().(*socket) }

// admit records who the handshake proved the peer to be, and ties the socket's life to that peer's key.
func (s *socket) admit(id *identity.Identity, peer *api.Node) {
	s.peer = peer
	s.onClose(id.AfterRevoked(peer.PublicKey, func() { s.Close() }))
}

func (s *socket) onClose(f func()) {
	s.mu.Lock()
	closed := s.closed
	if !closed {
		s.cleanup = append(s.cleanup, f)
	}
	s.mu.Unlock()
	if closed {
		f()
	}
}

func (s *socket) Close() error {
	s.mu.Lock()
	cleanup := s.cleanup
	s.closed, s.cleanup = true, nil
	s.mu.Unlock()
	for _, f := range cleanup {
		f()
	}
	return s.Conn.Close()
}

func (s *socket) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		buffers.Put(s.inbox)
		s.inbox, s.unread = nil, nil
	}
	return n, nil
}

// fill takes what the kernel has, and waits without a buffer if that is nothing.
func (s *socket) fill() error {
	var failure error
	err := s.raw.Read(func(fd uintptr) (done bool) {
		buffer := buffers.Get().(*[bufferBytes]byte)
		n, err := syscall.Read(int(fd), buffer[:])
		for err == syscall.EINTR {
			n, err = syscall.Read(int(fd), buffer[:])
		}
		if n > 0 {
			s.inbox, s.unread = buffer, buffer[:n]
			return true
		}
		buffers.Put(buffer)
		switch err {
		case syscall.EAGAIN:
			return false
		case nil:
			failure = io.EOF
		default:
			failure = &net.OpError{Op: "read", Net: "tcp", Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", err)}
		}
		return true
	})
	if err != nil {
		return err
	}
	return failure
}

func (s *socket) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.batch == nil {
		return s.Conn.Write(p)
	}
	s.batch = append(s.batch, p...)
	return len(p), nil
}

// inOneWrite gathers whatever write writes, and passes it to the kernel together.
func (s *socket) inOneWrite(write func() error) error {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	s.writing.Lock()
	s.batch = buffer[:0]
	s.writing.Unlock()

	err := write()

	s.writing.Lock()
	defer s.writing.Unlock()
	if err == nil {
		_, err = s.Conn.Write(s.batch)
	}
	s.batch = nil
	return err
}
