package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// holdSlice is the longest that a held client sleeps before it tries the serving program again.
	holdSlice = 100 * time.Millisecond
	// lingerLimit is how long a client may keep its half of a connection open after the program has closed its own.
	lingerLimit = 10 * time.Second
)

// A front is an address that clients connect to. Its socket stays open from one program to the next, so no connection
// is ever refused. Its fields are guarded by supervisor.mu.
type front struct {
	supervisor *supervisor
	socket     int // kept out of Go's poller, which would wake for every client that an inheriting program takes
	local      *net.TCPAddr

	kind      api.Run_Front
	accepting net.Listener // nil while the program accepts for itself
	http      *httpFront
}

func (k *supervisor) openFront(p *program) error {
	if p.run.GetFront() == api.Run_FRONT_NONE {
		return nil
	}
	address := p.order.GetListen()
	if k.fronts[address] == nil {
		f := &front{supervisor: k}
		if err := f.listen(address); err != nil {
			return fmt.Errorf("was not started: %w; free the port, or change run.listen", err)
		}
		k.fronts[address] = f
	}
	p.front = k.fronts[address]
	if k.serving == nil {
		p.front.become(p.run.GetFront())
	}
	return nil
}

// closeUnusedFronts closes addresses that the service has moved away from. While nothing serves they all stay open.
func (k *supervisor) closeUnusedFronts() {
	for address, f := range k.fronts {
		if k.serving != nil && !slices.ContainsFunc(k.programs, func(p *program) bool { return p.front == f }) {
			f.stopAccepting()
			unix.Close(f.socket)
			if f.http != nil {
				go f.http.server.Shutdown(context.Background())
			}
			delete(k.fronts, address)
		}
	}
}

func (f *front) listen(address string) error {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // a program that inherits the socket expects plain TCP
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	f.local = listener.Addr().(*net.TCPAddr)
	return withFD(listener.(*net.TCPListener), func(fd int) (err error) {
		f.socket, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
}

// file returns a copy of the socket, which the caller closes.
func (f *front) file() (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(f.socket), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("copying the socket of %v: %w", f.local, err)
	}
	return os.NewFile(uintptr(fd), f.local.String()), nil
}

// become makes the front treat new clients as programs of this kind need.
func (f *front) become(kind api.Run_Front) {
	f.kind = kind
	if kind == api.Run_FRONT_HTTP && f.http == nil {
		f.http = newHTTPFront(f.supervisor, f.local)
	}
	if kind == api.Run_FRONT_INHERIT {
		f.stopAccepting()
	} else if f.accepting == nil {
		f.startAccepting()
	}
}

func (f *front) startAccepting() {
	file, err := f.file()
	if err == nil {
		defer file.Close()
		f.accepting, err = net.FileListener(file)
	}
	if err != nil {
		// Out of file descriptors. Clients wait in the socket's backlog meanwhile.
		time.AfterFunc(holdSlice, func() { f.supervisor.update(func() { f.become(f.kind) }) })
		return
	}
	go f.accept(f.accepting)
}

func (f *front) stopAccepting() {
	f.kind = api.Run_FRONT_INHERIT
	if f.accepting != nil {
		go f.accepting.Close() // this waits for accept, which may be waiting for the lock
		f.accepting = nil
	}
}

func (f *front) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		f.supervisor.mu.Lock()
		kind, http := f.kind, f.http
		f.supervisor.mu.Unlock()
		if kind == api.Run_FRONT_HTTP {
			http.take(conn)
		} else {
			go f.supervisor.passConnection(conn.(*net.TCPConn))
		}
	}
}

// pass offers a client to the serving program, and reports whether one took it. While there is none, or it refuses,
// the client is held: a crashed program is usually replaced within moments. The time that a stop-first replacement is
// allowed does not count towards the limit.
func (k *supervisor) pass(ctx context.Context, offer func(*program) (taken bool)) bool {
	for left := fleet.HoldClients; left > 0; {
		k.mu.Lock()
		p, switched := k.serving, k.switched
		if p != nil {
			p.clients.Add(1)
		}
		if p != nil || k.now() >= k.replacedBy {
			left -= holdSlice
		}
		k.mu.Unlock()
		if p != nil && func() bool { defer p.clients.Done(); return offer(p) }() {
			return true
		}
		select {
		case <-switched:
		case <-time.After(holdSlice):
		case <-ctx.Done():
			return false
		}
	}
	return false
}

// passConnection joins a client to a program for as long as the connection lasts.
func (k *supervisor) passConnection(client *net.TCPConn) {
	defer client.Close()
	ctx := onBehalfOf(context.Background(), client)
	k.pass(ctx, func(p *program) bool {
		conn, err := p.dial(ctx)
		if err != nil {
			return false
		}
		server := conn.(*net.TCPConn)
		defer server.Close()
		sent := make(chan struct{})
		go func() {
			defer close(sent)
			forward(server, client)
		}()
		forward(client, server)
		_ = client.SetReadDeadline(time.Now().Add(lingerLimit))
		<-sent
		return true
	})
}

// forward copies one direction, with splice(2), and passes on how it ended.
func forward(to, from *net.TCPConn) {
	if _, err := io.Copy(to, from); err != nil {
		// A reset must not look like an orderly end.
		_ = to.SetLinger(0)
		to.Close()
		return
	}
	_ = to.CloseWrite()
}
