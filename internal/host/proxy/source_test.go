package proxy

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/fleetwave/fleetwave/api"
)

// inOwnNetwork reports whether the test runs in a network of its own, which has loopback and the given addresses. If not, it has just
// been run in one.
func inOwnNetwork(t *testing.T, addresses ...string) bool {
	const marker = "FLEETWAVE_TEST_OWN_NETWORK"
	if os.Getenv(marker) == "" {
		if os.Getuid() != 0 {
			t.Skip("a network namespace needs root")
		}
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), marker+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v:\n%s", err, output)
		}
		return false
	}
	loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}
	if err := netlink.LinkSetUp(loopback); err != nil {
		t.Fatal(err)
	}
	for _, text := range addresses {
		address, _ := netlink.ParseAddr(text)
		address.Flags = syscall.IFA_F_NODAD
		if err := netlink.AddrAdd(loopback, address); err != nil {
			t.Fatal(err)
		}
	}
	return true
}

// tellAddresses runs a program that answers each request with the address that it came from.
func tellAddresses(t *testing.T, listener net.Listener) {
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, netip.MustParseAddrPort(r.RemoteAddr).Addr().Unmap())
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
}

func backendThatTellsAddresses(t *testing.T, kind api.Run_Front) *Backend {
	listener, err := net.Listen("tcp", "127.0.0.1:7000")
	if err != nil {
		t.Fatal(err)
	}
	tellAddresses(t, listener)
	return NewBackend(listener.Addr().String(), &api.Run{Front: kind})
}

func openFront(t *testing.T, address string, kind api.Run_Front, backend *Backend) *Front {
	router := NewRouter()
	router.Switch(backend, func() bool { return true })
	front, err := Listen(address, router)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(front.Close)
	front.SetKind(kind)
	return front
}

// seenAs returns where the program sees a client of one of the host's addresses come from. The client's own is the same.
func seenAs(t *testing.T, front *Front, reached, how string) string {
	t.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(how == "HTTP/2")
	transport.Protocols.SetHTTP1(how != "HTTP/2")
	t.Cleanup(transport.CloseIdleConnections)
	request, _ := http.NewRequest(http.MethodGet, "http://"+net.JoinHostPort(reached, fmt.Sprint(front.Addr.Port)), nil)
	if how == "an upgrade" {
		request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"declined"}}
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	address, _ := io.ReadAll(response.Body)
	return string(address)
}

func TestOnlyALocalClientIsPassedOnFromLoopback(t *testing.T) {
	if !inOwnNetwork(t, "192.0.2.1/32", "198.51.100.1/32", "2001:db8::1/128") {
		return
	}
	for _, kind := range []api.Run_Front{api.Run_FRONT_TCP, api.Run_FRONT_HTTP} {
		t.Run(kind.String(), func(t *testing.T) {
			front := openFront(t, ":0", kind, backendThatTellsAddresses(t, kind))
			for _, how := range []string{"HTTP/1", "HTTP/2", "an upgrade"} {
				// Each finds the connection to the program that the one before has left.
				for _, c := range [][2]string{
					{"127.0.0.1", "127.0.0.1"}, {"192.0.2.1", "192.0.2.1"}, {"198.51.100.1", "198.51.100.1"},
					{"::1", "127.0.0.1"}, {"2001:db8::1", "192.88.99.129"},
				} {
					if got := seenAs(t, front, c[0], how); got != c[1] {
						t.Errorf("with %s a client of %s comes from %s, want %s", how, c[0], got, c[1])
					}
				}
			}
		})
	}
}

func TestAHostWithoutIPv4PassesNoRemoteClientOnFromLoopback(t *testing.T) {
	if !inOwnNetwork(t, "2001:db8::1/128") {
		return
	}
	front := openFront(t, ":0", api.Run_FRONT_TCP, backendThatTellsAddresses(t, api.Run_FRONT_TCP))
	if got := seenAs(t, front, "2001:db8::1", "HTTP/1"); got != "192.88.99.129" {
		t.Errorf("the client comes from %s", got)
	}
}

type remoteClient struct{ net.Conn }

func (remoteClient) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(203, 0, 113, 7)} }
func (remoteClient) LocalAddr() net.Addr  { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestAHostOnANetworkOfClassEKeepsItsNeighboursAndPassesNoClientOffAsItself(t *testing.T) {
	if !inOwnNetwork(t, "192.0.2.1/32", "241.0.0.5/32") {
		return
	}
	conn, err := backendThatTellsAddresses(t, api.Run_FRONT_TCP).Dial(withClient(t.Context(), remoteClient{}))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if source := ipOf(conn.LocalAddr()); source.String() == "192.0.2.1" || netip.MustParsePrefix("240.0.0.0/4").Contains(source) {
		t.Errorf("the client comes from %s", source)
	}
	if routes, _ := netlink.RouteGet(net.IPv4(240, 70, 87, 1)); len(routes) > 0 {
		t.Error("the host has taken addresses that its neighbours may have")
	}
}

func TestAProgramCanHaveMoreRemoteClientsThanThereAreEphemeralPorts(t *testing.T) {
	if !inOwnNetwork(t, "192.0.2.1/32") {
		return
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte("40000 40009"), 0); err != nil {
		t.Fatal(err)
	}
	backend := backendThatTellsAddresses(t, api.Run_FRONT_TCP)
	for i := range 50 {
		conn, err := backend.Dial(withClient(context.Background(), remoteClient{}))
		if err != nil || ipOf(conn.LocalAddr()).IsLoopback() {
			t.Fatalf("client %d: %v, %v", i, conn, err)
		}
		defer conn.Close()
	}
}

// A client of the http front can outlast a change to inherit.
func TestARemoteClientIsNotPassedToAnInheritedSocketFromLoopback(t *testing.T) {
	if !inOwnNetwork(t, "192.0.2.1/32") {
		return
	}
	member, socket, err := openFront(t, ":0", api.Run_FRONT_INHERIT, nil).NewMember(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	conn, err := member.Dial(withClient(t.Context(), remoteClient{}))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got := ipOf(conn.LocalAddr()).String(); got != "192.88.99.129" {
		t.Errorf("the client comes from %s", got)
	}
}

func TestARemoteClientDoesNotSeemToBeTheHost(t *testing.T) {
	if !inOwnNetwork(t, "192.0.2.1/32") {
		return
	}
	conn, err := backendThatTellsAddresses(t, api.Run_FRONT_TCP).Dial(withClient(t.Context(), remoteClient{}))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if source := ipOf(conn.LocalAddr()); !spareSources.Contains(source) {
		t.Errorf("the client comes from %s", source)
	}
}
