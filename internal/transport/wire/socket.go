package wire

import (
	"crypto/tls"
	"net"
	"sync"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// batchBytes is the most plain text that goes to the kernel in one call.
	batchBytes = 256 << 10
	// bufferBytes leaves room for the 22 bytes that TLS adds to each record of 16 KiB.
	bufferBytes = batchBytes + 1<<10
)

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// A socket sits under TLS, which would otherwise make a system call for every record that it writes. It borrows a
// buffer for each write, so an idle connection holds none. Buffering reads too costs more than it saves.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// awaited is how many more bytes the reader is sure to need, and mark how many the kernel was told to wait for.
	awaited, mark int

	writing sync.Mutex
	batch   []byte // while it is not nil, writes gather here
	unsent  []byte // goes before anything else

	peer *api.Node // set once, by admit

	mu      sync.Mutex
	closed  bool
	cleanup []func()
}

func newSocket(tcp net.Conn) *socket {
	raw, _ := tcp.(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	return &socket{Conn: tcp, raw: raw}
}

func socketOf(conn *tls.Conn) *socket { return conn.NetConn().(*socket) }

// admit records who the handshake proved the peer to be, and ties the socket's life to that peer's key.
func (s *socket) admit(id *identity.Identity, peer *api.Node) {
	s.peer = peer
	s.onClose(id.AfterRevoked(peer, func() { s.Close() }))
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

func (s *socket) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.batch != nil {
		s.batch = append(s.batch, p...)
	} else if err := s.flush(p, true); err != nil {
		return 0, err
	}
	return len(p), nil
}

// inOneWrite gathers whatever write writes, and passes it to the kernel together.
func (s *socket) inOneWrite(wait bool, write func() error) (sent bool, err error) {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	s.writing.Lock()
	s.batch = buffer[:0]
	s.writing.Unlock()

	err = write()

	s.writing.Lock()
	defer s.writing.Unlock()
	if err == nil {
		err = s.flush(s.batch, wait)
	}
	s.batch = nil
	return len(s.unsent) == 0, err
}
