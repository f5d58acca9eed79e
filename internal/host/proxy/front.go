package proxy

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
)

// acceptPause follows a failure to accept, which usually means that the process is out of file descriptors.
const acceptPause = 20 * time.Millisecond

// A Front is an address that clients connect to. Its socket stays open from one program to the next, so no connection
// is ever refused. It is safe for concurrent use.
type Front struct {
	Addr   *net.TCPAddr
	router *Router
	name   string // of the socket
	// steering is nil until PrepareSteering has succeeded.
	steering atomic.Pointer[steering]

	mu       sync.Mutex
	socket   int // -1 once closed. It is kept out of Go's poller, which would wake for every client that an inheriting program accepts.
	kind     api.Run_Front
	listener net.Listener // nil while this process does not accept from the socket
	http     *httpServer  // nil until the kind has been FRONT_HTTP; its clients may outlast a change of kind
}

// Listen opens a front. Clients wait in the socket's backlog until SetKind is called. The address may overlap those of the other
// fronts that are given, as 127.0.0.1:80 overlaps :80.
func Listen(address string, router *Router, others ...*Front) (*Front, error) {
	return ListenOn(nil, address, router, others...)
}

// A SocketMaker returns a new TCP socket of an address family, which does not block.
type SocketMaker func(family int) (int, error)

// ListenOn is Listen with a socket from elsewhere, unless sockets is nil.
func ListenOn(sockets SocketMaker, address string, router *Router, others ...*Front) (*Front, error) {
	f, err := listen(sockets, address, router, false)
	if !errors.Is(err, unix.EADDRINUSE) || len(others) == 0 {
		return f, err
	}
	// Two sockets can overlap if both have SO_REUSEPORT. They have it only for this moment, so that no third can join them.
	for _, other := range others {
		other.setReusePort(1)
		defer other.setReusePort(0)
	}
	if f, err = listen(sockets, address, router, true); err == nil {
		f.setReusePort(0)
	}
	return f, err
}

func (f *Front) setReusePort(on int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = unix.SetsockoptInt(f.socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, on)
}

// Overlaps reports whether some client could reach either of two different fronts.
func (f *Front) Overlaps(other *Front) bool {
	a, b := f.Addr, other.Addr
	return f != other && a.Port == b.Port && (a.IP.IsUnspecified() || b.IP.IsUnspecified() || a.IP.Equal(b.IP))
}

// replace puts a new socket in the place of one that package net is about to bind, with the options that it has set.
func (sockets SocketMaker) replace(fd int) error {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil {
		return err
	}
	socket, err := sockets(family)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	for level, option := range map[int]int{unix.SOL_SOCKET: unix.SO_REUSEADDR, unix.IPPROTO_IPV6: unix.IPV6_V6ONLY} {
		if value, err := unix.GetsockoptInt(fd, level, option); err == nil {
			_ = unix.SetsockoptInt(socket, level, option, value)
		}
	}
	return unix.Dup3(socket, fd, unix.O_CLOEXEC)
}

func listen(sockets SocketMaker, address string, router *Router, reusePort bool) (*Front, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // a program that inherits the socket expects plain TCP
	config.Control = func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) {
			if sockets != nil {
				err = sockets.replace(int(fd))
			}
			if reusePort {
				_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
			}
		})
		return errors.Join(closed, err)
	}
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return nil, err
	}
	var socket int
	closed := raw.Control(func(fd uintptr) { socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(closed, err); err != nil {
		return nil, err
	}
	return Inherit(socket, router), nil
}

// Inherit makes a front of a listening socket, which it then owns.
func Inherit(socket int, router *Router) *Front {
	f := &Front{Addr: new(net.TCPAddr), router: router, socket: socket}
	f.name, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", socket))
	switch address, _ := unix.Getsockname(socket); address := address.(type) {
	case *unix.SockaddrInet4:
		f.Addr.IP, f.Addr.Port = address.Addr[:], address.Port
	case *unix.SockaddrInet6:
		f.Addr.IP, f.Addr.Port = address.Addr[:], address.Port
	}
	return f
}

// Named reports whether the front was opened for a named port.
func (f *Front) Named() bool { return f.router.named }

// SocketName returns what the socket is called in /proc/PID/fd.
func (f *Front) SocketName() string { return f.name }

// KeepListening makes the socket listen again if a program that has inherited it has shut it down, and reports whether that was so.
func (f *Front) KeepListening() (wasShut bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if listens, err := unix.GetsockoptInt(f.socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN); err != nil || listens != 0 {
		return false
	}
	_ = unix.Listen(f.socket, math.MaxInt32) // The kernel lowers this to net.core.somaxconn.
	return true
}

// File returns a copy of the socket, which the caller closes.
func (f *Front) File() (*os.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.file()
}

func (f *Front) file() (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(f.socket), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("copying the socket of %v: %w", f.Addr, err)
	}
	return os.NewFile(uintptr(fd), f.Addr.String()), nil
}

// SetKind chooses how new connections are handled. Those that are open go on as before.
func (f *Front) SetKind(kind api.Run_Front) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.kind = kind
	if kind == api.Run_FRONT_HTTP && f.http == nil {
		f.http = newHTTPServer(f.router, f.Addr)
	}
	f.updateListener()
}

// Close gives up the address. Requests that are under way are finished. Programs that have inherited the socket keep it.
func (f *Front) Close() { f.close(false) }

// Withdraw is Close, and takes the address from those programs too.
func (f *Front) Withdraw() { f.close(true) }

func (f *Front) close(everywhere bool) {
	f.mu.Lock()
	if everywhere || f.kind != api.Run_FRONT_INHERIT {
		_ = unix.Shutdown(f.socket, unix.SHUT_RD) // The agent may have a copy.
	}
	f.mu.Unlock()
	f.router.closed.Store(true)
	f.SetKind(api.Run_FRONT_NONE)
	f.mu.Lock()
	defer f.mu.Unlock()
	unix.Close(f.socket)
	f.socket = -1
	if steering := f.steering.Swap(nil); steering != nil {
		steering.close()
	}
	if f.http != nil {
		go f.http.server.Shutdown(context.Background())
	}
}

// updateListener starts or stops accepting from the socket, as the kind requires. The caller holds mu.
func (f *Front) updateListener() {
	proxied := f.kind == api.Run_FRONT_TCP || f.kind == api.Run_FRONT_HTTP || f.kind == api.Run_FRONT_KERNEL
	switch {
	case !proxied && f.listener != nil:
		go f.listener.Close() // Close waits for Accept to return, and a switch must not
		f.listener = nil
	case proxied && f.listener == nil:
		if f.startAccepting() != nil {
			// The process is out of file descriptors. Clients wait in the socket's backlog meanwhile.
			time.AfterFunc(retryEvery, func() {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.updateListener()
			})
		}
	}
}

func (f *Front) startAccepting() error {
	file, err := f.file()
	if err != nil {
		return err
	}
	defer file.Close()
	if f.listener, err = net.FileListener(file); err != nil {
		return err
	}
	go f.accept(f.listener)
	return nil
}

func (f *Front) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		f.mu.Lock()
		kind, http := f.kind, f.http
		f.mu.Unlock()
		if kind == api.Run_FRONT_HTTP {
			http.serve(conn)
		} else {
			go f.router.passConnection(conn.(*net.TCPConn))
		}
	}
}
