package breakin

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

var siege = flag.Duration("siege", 0, "keep each crowd of strangers going for at least this long")

const (
	strangers = 1500
	// maxPeakBytes is the most memory that a server may ever have had, once the strangers have left.
	maxPeakBytes = 300e6
	// linger is how long a stranger waits to be put out, before it hangs up by itself.
	linger = 3 * time.Second
)

// An attack is what a stranger sends on one connection.
type attack func(conn net.Conn)

// crowd has each stranger make so many connections, one after another. It closes the channel when all have left.
func crowd(ctx context.Context, address string, connections int, send attack) <-chan struct{} {
	var all sync.WaitGroup
	began, left := time.Now(), make(chan struct{})
	for range strangers {
		all.Go(func() {
			for i := 0; ctx.Err() == nil && (i < connections || time.Since(began) < *siege); i++ {
				if conn, err := net.DialTimeout("tcp", address, patience); err == nil {
					conn.SetDeadline(time.Now().Add(patience))
					send(conn)
					conn.SetDeadline(time.Now().Add(linger))
					io.Copy(io.Discard, conn)
					conn.Close()
				}
			}
		})
	}
	go func() { all.Wait(); close(left) }()
	return left
}

// unfinishedCalls begins two calls, and sends the largest headers and bodies that a stranger may.
func unfinishedCalls(conn net.Conn) {
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	io.WriteString(secure, http2.ClientPreface)
	framer := http2.NewFramer(secure, nil)
	framer.WriteSettings()
	for i, procedure := range []string{apiconnect.MembershipSignInProcedure, apiconnect.MembershipEnrolProcedure} {
		stream := uint32(2*i + 1)
		beginCall(framer, stream, procedure, strangersPadding)
		framer.WriteData(stream, false, make([]byte, 16<<10))
		framer.WriteData(stream, false, make([]byte, 15<<10))
	}
}

// unfinishedHandshake sends most of the largest certificate that TLS allows.
func unfinishedHandshake(conn net.Conn) {
	_, key, _ := ed25519.GenerateKey(nil)
	tls.Client(&cutShort{conn, 240 << 10}, &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{"h2"},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{padding[:250<<10]}, PrivateKey: key}, nil
		},
	}).Handshake()
}

var padding = []byte(strings.Repeat("a", 900<<10))

// A cutShort drops all that is written after its first bytes.
type cutShort struct {
	net.Conn
	left int
}

func (c *cutShort) Write(p []byte) (int, error) {
	sent, err := c.Conn.Write(p[:min(len(p), c.left)])
	c.left -= sent
	return len(p), err
}

// unfinishedHeader sends most of the largest header that net/http allows by default.
func unfinishedHeader(conn net.Conn) {
	io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: a\r\nPadding: ")
	conn.Write(padding)
}

func wantSmallPeak(t *testing.T, name string, pid int) {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))(t)
	peak := 1024 * must(strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64))(t)
	t.Logf("%s has had %.0f MB at most", name, peak/1e6)
	if peak > maxPeakBytes {
		t.Fail()
	}
}

func (f *target) leader() (leader *api.Node) {
	f.eventually("a leader", func() bool {
		for _, leader = range f.Of(controller) {
			if strings.Contains(supervisortest.Get(f.MetricsAddress(leader), "/metrics"), "\nfleetwave_controller_leading 1") {
				return true
			}
		}
		return false
	})
	return leader
}

func TestACrowdOfStrangersTakesLittleOfTheLeadersMemoryAndKeepsNobodyOut(t *testing.T) {
	devtest.Long(t)
	for _, c := range []struct {
		name        string
		connections int
		send        attack
		toMetrics   bool
	}{
		{"calls", 5, unfinishedCalls, false},
		{"handshakes", 1, unfinishedHandshake, false},
		{"metrics", 1, unfinishedHeader, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newTarget(t)
			leader := f.leader()
			address := leader.Address
			if c.toMetrics {
				address = f.MetricsAddress(leader)
			}
			left := crowd(t.Context(), address, c.connections, c.send)
			f.steal(deploy) // An honest stranger can still enrol.
			f.ship("v1")
			answers, slowest := 0, time.Duration(0)
			for attacked := true; attacked; answers++ {
				// A new client has to make a new connection.
				asked, operator := time.Now(), client.New(f.load(identity.FirstAdmin))
				operator.Patience = patience
				must(operator.ListServices(t.Context(), &api.ListServicesRequest{}))(t)
				operator.Close()
				slowest = max(slowest, time.Since(asked))
				select {
				case <-left:
					attacked = false
				case <-time.After(time.Second):
				}
			}
			t.Logf("the slowest of %d answers took %v", answers, slowest)
			wantSmallPeak(t, leader.Name, f.ProcessID(leader.Name))
		})
	}
}

func TestACrowdOfStrangersTakesLittleOfTheDashboardsMemory(t *testing.T) {
	devtest.Long(t)
	f, address := newTarget(t), supervisortest.Address()
	fleetAddress := must(f.admin.GetAccess(t.Context(), &api.GetAccessRequest{}))(t).Fleet
	dashboard := exec.CommandContext(t.Context(), f.Program,
		"dashboard", "serve", "--fleet", fleetAddress, "--url", "http://"+address, "--listen", address)
	must(0, dashboard.Start())(t)
	t.Cleanup(func() { dashboard.Wait() })
	answers := func() bool {
		response, err := http.Get("http://" + address + "/healthz")
		return err == nil && response.Body.Close() == nil
	}
	f.eventually("the dashboard to listen", answers)

	left := crowd(t.Context(), address, 1, unfinishedHeader)
	f.eventually("the dashboard to answer", answers)
	<-left
	wantSmallPeak(t, "the dashboard", dashboard.Process.Pid)
}
