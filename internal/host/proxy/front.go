package proxy

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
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
	socket   int // -1 once closed
	kind     api.Run_Front
	paused   bool
	listener net.Listener // nil while this process does not accept from the socket
	watched  *os.File     // a copy of the socket while the kind is FRONT_INHERIT
	group    *group       // nil until a program has inherited a socket
	lastID   uint32       // of its members
	admitted *Member      // may be nil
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
	socket, err := listen(sockets, address, false)
	if errors.Is(err, unix.EADDRINUSE) && len(others) > 0 {
		// Two sockets can overlap if both have SO_REUSEPORT. They have it only for this moment, so that no third can join them, unless one
		// is in a group, whose sockets must be able to listen at any time.
		for _, other := range others {
			other.setReusePort(1)
			defer other.setReusePort(0)
		}
		if socket, err = listen(sockets, address, true); err == nil && !slices.ContainsFunc(others, (*Front).hasGroup) {
			_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 0)
		}
	}
	if err != nil {
		return nil, err
	}
	return Inherit(socket, router), nil
}

// ListenBeside is ListenOn for an address on which a member of a former front still listens.
func ListenBeside(sockets SocketMaker, address string, router *Router) (*Front, error) {
	socket, err := listen(sockets, address, true)
	if err != nil {
		return nil, err
	}
	return Inherit(socket, router), nil
}

func (f *Front) hasGroup() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.group != nil
}

func (f *Front) setReusePort(on int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.group == nil {
		_ = unix.SetsockoptInt(f.socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, on)
	}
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

func listen(sockets SocketMaker, address string, reusePort bool) (socket int, err error) {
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
		return 0, err
	}
	defer listener.Close()
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return socket, errors.Join(closed, err)
}

// Inherit makes a front of a socket, which it then owns. The socket's former owner may have died while it had it shut down.
func Inherit(socket int, router *Router) *Front {
	f := InheritBeside(socket, router)
	f.Regroup()
	return f
}

// InheritBeside is Inherit for a socket whose former group may still be giving the clients to a member. That goes on until AdoptMember or Regroup.
func InheritBeside(socket int, router *Router) *Front {
	f := &Front{Addr: addressOf(socket), router: router, socket: socket}
	f.name, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", socket))
	f.listenAgain()
	return f
}

// Regroup replaces the former group, which may no longer know the socket.
func (f *Front) Regroup() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if grouped, _ := unix.GetsockoptInt(f.socket, unix.SOL_SOCKET, unix.SO_REUSEPORT); grouped != 0 {
		_ = f.prepareGroup()
	}
}

func addressOf(socket int) *net.TCPAddr {
	switch address, _ := unix.Getsockname(socket); address := address.(type) {
	case *unix.SockaddrInet4:
		return &net.TCPAddr{IP: address.Addr[:], Port: address.Port}
	case *unix.SockaddrInet6:
		if address.ZoneId != 0 {
			return &net.TCPAddr{IP: address.Addr[:], Port: address.Port, Zone: fmt.Sprint(address.ZoneId)}
		}
		return &net.TCPAddr{IP: address.Addr[:], Port: address.Port}
	}
	return new(net.TCPAddr)
}

// Named reports whether the front was opened for a named port.
func (f *Front) Named() bool { return f.router.named }

// SetPortName says which of the serving program's ports the front is for. The main one has no name.
func (f *Front) SetPortName(name string) { f.router.portName.Store(&name) }

// SocketName returns what the socket is called in /proc/PID/fd.
func (f *Front) SocketName() string { return f.name }

// listenAgain follows a shutdown of the socket. The caller holds mu.
func (f *Front) listenAgain() {
	_ = unix.Listen(f.socket, math.MaxInt32) // The kernel lowers this to net.core.somaxconn.
	if f.group != nil {
		_ = f.prepareGroup()
	}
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

// EndKeepAlive makes each answer in HTTP/1 the last on its connection, until Resume.
func (f *Front) EndKeepAlive() { f.router.parting.Store(true) }

// Pause leaves new clients in the socket's backlog. Once it has returned, no client is accepted until Resume.
func (f *Front) Pause() {
	f.mu.Lock()
	listener := f.listener
	f.paused, f.listener = true, nil
	f.mu.Unlock()
	if listener != nil {
		listener.Close()
	}
}

// TakeNoMoreRequests closes the connections of HTTP clients as soon as they are idle. It cannot be undone.
func (f *Front) TakeNoMoreRequests() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.http != nil {
		go f.http.server.Shutdown(context.Background())
	}
}

// Resume undoes EndKeepAlive and Pause.
func (f *Front) Resume() {
	f.router.parting.Store(false)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.paused = false
	f.updateListener()
}

// StepAside leaves new clients to a socket with a wider address, by binding a listening socket to an interface that does not exist.
// Clients that are connecting already can still be accepted. It cannot be undone without root, and takes root before Linux 5.7.
func StepAside(socket int) error {
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32)
}

// HasSteppedAside reports whether that has been done to a socket.
func HasSteppedAside(socket int) bool {
	index, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX)
	return index == math.MaxInt32
}

// StepAside has the front's own socket step aside, and keeps no client alive. Clients whom nobody would accept are not left to wait.
func (f *Front) StepAside() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.EndKeepAlive()
	err := StepAside(f.socket)
	if err == nil && !f.isProxied() {
		_ = unix.Shutdown(f.socket, unix.SHUT_RD)
	}
	return err
}

// Close gives up the address. Requests that are under way are finished. Its members get no further client.
func (f *Front) Close() { f.Drain(0) }

// Drain is Close for an address that the service has moved away from. Clients that have connected are still served, and those of HTTP
// have until the limit to send one more request.
func (f *Front) Drain(limit time.Duration) {
	f.AdmitNobody()
	f.router.closed.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	if limit > 0 && f.isProxied() {
		f.acceptBacklog()
	}
	_ = unix.Shutdown(f.socket, unix.SHUT_RD) // The agent may have a copy.
	unix.Close(f.socket)
	f.socket = -1
	f.updateListener()
	if steering := f.steering.Swap(nil); steering != nil {
		steering.close()
	}
	if f.group != nil {
		f.group.close()
		f.group, f.admitted = nil, nil
	}
	if http := f.http; http != nil {
		time.AfterFunc(limit, func() { _ = http.server.Shutdown(context.Background()) })
	}
}

// acceptBacklog takes the clients that closing the socket would reset. The caller holds mu.
func (f *Front) acceptBacklog() {
	for range unix.SOMAXCONN {
		fd, _, err := unix.Accept4(f.socket, unix.SOCK_CLOEXEC)
		if err != nil {
			return
		}
		go func() {
			file := os.NewFile(uintptr(fd), "client")
			conn, err := net.FileConn(file)
			if file.Close(); err == nil {
				f.pass(conn)
			}
		}()
	}
}

// isProxied reports whether it is this process that accepts the socket's clients. The caller holds mu.
func (f *Front) isProxied() bool {
	return f.kind == api.Run_FRONT_TCP || f.kind == api.Run_FRONT_HTTP || f.kind == api.Run_FRONT_KERNEL
}

// updateListener starts or stops accepting from the socket, as the kind requires. The caller holds mu.
func (f *Front) updateListener() {
	proxied := f.socket >= 0 && !f.paused && f.isProxied()
	inherited := f.socket >= 0 && f.kind == api.Run_FRONT_INHERIT
	// Closing waits for Accept or Read to return, and a switch must not.
	if !proxied && f.listener != nil {
		go f.listener.Close()
		f.listener = nil
	}
	if !inherited && f.watched != nil {
		go f.watched.Close()
		f.watched = nil
	}
	var err error
	if proxied && f.listener == nil {
		err = f.startAccepting()
	} else if inherited && f.watched == nil {
		if f.watched, err = f.file(); err == nil {
			go f.watchForLatecomers(f.watched)
		}
	}
	if err != nil {
		// The process is out of file descriptors. Clients wait in the socket's backlog meanwhile.
		time.AfterFunc(retryEvery, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.updateListener()
		})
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
		f.pass(conn)
	}
}

func (f *Front) pass(conn net.Conn) {
	f.mu.Lock()
	kind, http := f.kind, f.http
	f.mu.Unlock()
	if kind == api.Run_FRONT_HTTP {
		http.serve(conn)
	} else {
		go f.router.passConnection(conn.(*net.TCPConn))
	}
}
