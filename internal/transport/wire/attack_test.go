package wire

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

// reissue gives an identity a certificate that was issued this long from now.
func (b *bench) reissue(id *identity.Identity, offset time.Duration) *identity.Identity {
	der, err := b.IssueAt(id.Node(), time.Now().Add(offset))
	b.ok(err)
	b.ok(id.AdoptCredentials(&api.Credentials{Certificate: der}))
	return id
}

// intruders returns, by what is wrong with them, certificates that claim to be the node's.
func (b *bench) intruders(n *api.Node) map[string]*tls.Certificate {
	revoked := b.Identity(n)
	b.Revoke(revoked)
	return map[string]*tls.Certificate{
		"another fleet's": identitytest.NewFleet(b.t).Identity(n).Certificate(),
		"expired":         b.reissue(b.Identity(n), -2*identity.CertificateLife).Certificate(),
		"revoked":         revoked.Certificate(),
		"without its key": {Certificate: b.Identity(n).Certificate().Certificate, PrivateKey: identity.NewKey()},
	}
}

// unverifiedConfig is the configuration of a peer that checks nothing.
func unverifiedConfig(cert *tls.Certificate, protocols ...string) *tls.Config {
	return &tls.Config{
		InsecureSkipVerify:   true,
		NextProtos:           protocols,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil },
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cert, nil },
	}
}

func TestStreamsTurnIntrudersAway(t *testing.T) {
	b := newBench(t)
	go func() {
		for conn, err := b.listener.Accept(); err == nil; conn, err = b.listener.Accept() {
			conn.Write([]byte("secret"))
			conn.Close()
		}
	}()
	getsIn := func(config *tls.Config) bool {
		conn, err := tls.Dial("tcp", b.to.Address, config)
		if err != nil {
			return false
		}
		defer conn.Close()
		got, _ := io.ReadAll(conn)
		return len(got) > 0
	}

	honest := b.host.Certificate()
	attempts := map[string]*tls.Config{
		"no certificate": unverifiedConfig(&tls.Certificate{}, HostLink),
		"another role": unverifiedConfig(b.Identity(&api.Node{Name: "viewer", Role: api.Role_ROLE_VIEW}).Certificate(),
			HostLink),
		"another protocol": unverifiedConfig(honest, Raft),
		"no protocol":      unverifiedConfig(honest),
		"TLS 1.2":          unverifiedConfig(honest, HostLink),
	}
	attempts["TLS 1.2"].MaxVersion = tls.VersionTLS12
	for name, cert := range b.intruders(b.host.Node()) {
		attempts[name] = unverifiedConfig(cert, HostLink)
	}
	for name, config := range attempts {
		if getsIn(config) {
			t.Errorf("%s: got in", name)
		}
	}
	if !getsIn(unverifiedConfig(honest, HostLink)) {
		t.Error("an honest host was turned away too")
	}
}

func TestCallersTurnImpostorsAway(t *testing.T) {
	b := newBench(t)
	impostors := b.intruders(b.relay.Node())
	impostors["a host of the same name"] = b.Identity(&api.Node{Name: "relay", Role: api.Role_ROLE_HOST}).Certificate()
	impostors["another relay"] = b.Identity(&api.Node{Name: "other", Role: api.Role_ROLE_RELAY}).Certificate()
	impostors["honest"] = b.relay.Certificate()
	for name, cert := range impostors {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", unverifiedConfig(cert, HostLink, "http/1.1"))
		b.ok(err)
		defer listener.Close()
		go (&http.Server{Handler: http.NotFoundHandler(), ErrorLog: log.New(io.Discard, "", 0)}).Serve(listener)

		_, err = Dial(t.Context(), b.host, identitytest.At(b.relay, listener.Addr().String()), HostLink)
		if (err == nil) != (name == "honest") {
			t.Errorf("stream to %s: %v", name, err)
		}
		_, err = HTTPClient(b.host, api.Role_ROLE_RELAY).Get("https://" + listener.Addr().String())
		if (err == nil) != (name == "honest" || name == "another relay") {
			t.Errorf("HTTP to %s: %v", name, err)
		}
	}
}

func TestRevocationClosesOpenConnectionsFromEitherEnd(t *testing.T) {
	for _, hostIsRevoked := range []bool{true, false} {
		b := newBench(t)
		victimsEnd, accepted := b.pair()
		judge, victim := b.relay, b.host
		if !hostIsRevoked {
			judge, victim, victimsEnd = b.host, b.relay, accepted
		}
		b.ok(judge.AdoptMemberList(b.Sign(&api.MemberList{Version: 1, RevokedKeys: [][]byte{victim.Node().PublicKey}})))
		if err := victimsEnd.Receive(&api.Done{}, 1); err != io.EOF {
			t.Errorf("the revoked %s got %v", victim.Node().Name, err)
		}
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	b := newBench(t)
	old, oldAccepted := b.pair()
	b.reissue(b.relay, -2*identity.CertificateLife)
	if _, err := Dial(t.Context(), b.host, b.to, HostLink); err == nil ||
		!strings.Contains(err.Error(), "correct the clock") {
		t.Fatalf("dialling an expired relay gave %v", err)
	}
	b.reissue(b.relay, 0)
	b.pair()
	b.ok(old.Send(&api.Done{}))
	b.ok(oldAccepted.Receive(&api.Done{}, 0))
}

func TestOversizedAndTruncatedMessages(t *testing.T) {
	b := newBench(t)
	for sent, want := range map[string]error{
		"\xff\xff\xff\xff":    ErrTooLarge,
		"\x04\x00\x00\x01":    ErrTooLarge,
		"\x04\x00\x00\x00":    io.ErrUnexpectedEOF,
		"\x00\x00\x00\x09abc": io.ErrUnexpectedEOF,
		"\x00\x00":            io.ErrUnexpectedEOF,
	} {
		dialled, accepted := b.pair()
		dialled.Write([]byte(sent))
		dialled.Close()
		if err := accepted.Receive(&api.Signed{}, 64<<20); !errors.Is(err, want) {
			t.Errorf("%q gave %v, want %v", sent, err, want)
		}
	}
}

func TestAnnouncingALargeMessageCostsTheReaderLittle(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	readFrame(strings.NewReader("\x04\x00\x00\x00abc"), new([headerBytes]byte), &api.Signed{}, 64<<20, maxFields)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 16<<20 {
		t.Errorf("it took %d bytes", took)
	}
}

func TestSilentCallersCannotKeepOthersOut(t *testing.T) {
	const slots = 4
	b := newBench(t)
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	b.ok(err)
	server := serve(tcp, b.relay, slots)
	defer server.Close()
	b.listener, b.to.Address = server.Stream(HostLink), tcp.Addr().String()
	// If each kept its slot until the handshake's timeout, the host would give up before its turn.
	for range 2 * slots {
		conn, err := net.Dial("tcp", b.to.Address)
		b.ok(err)
		defer conn.Close()
	}
	b.pair()
}

func TestHostsThatWaitForATurnAreNotPutOutAndKeepNobodyWaiting(t *testing.T) {
	const slots, hosts = 2, 8
	b := newBench(t)
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	b.ok(err)
	server := serve(tcp, b.relay, slots)
	defer server.Close()
	hostLink, other := server.Stream(HostLink), server.Stream(Swarm)
	b.to.Address = tcp.Addr().String()
	for range maxHostHandshakes {
		server.hostSlots <- struct{}{}
	}

	dialled := make(chan error, hosts)
	for range hosts {
		go func() {
			conn, err := Dial(t.Context(), b.host, b.to, HostLink)
			if dialled <- err; err == nil {
				context.AfterFunc(t.Context(), func() { conn.Close() })
			}
		}()
	}
	waittest.Poller(time.Millisecond, HandshakeTimeout)(t, "every host to be queued", func() bool { return len(server.queue) == hosts })
	conn, err := Dial(t.Context(), b.host, b.to, Swarm)
	b.ok(err)
	defer conn.Close()
	_, err = other.AcceptConn()
	b.ok(err)

	<-server.hostSlots
	for range hosts {
		b.ok(<-dialled)
		_, err := hostLink.AcceptConn()
		b.ok(err)
	}
}

func echoCaller(w http.ResponseWriter, r *http.Request) {
	var body io.Reader = r.Body
	if r.Header.Get("Content-Encoding") == "gzip" {
		body, _ = gzip.NewReader(body)
	}
	read, _ := io.Copy(io.Discard, body)
	fmt.Fprintf(w, "%s from [%s], %d bytes", r.Proto, Caller(r.Context()).GetName(), read)
}

func (b *bench) post(c *http.Client, path string, body []byte, encoding string) string {
	request, _ := http.NewRequest("POST", "https://"+b.to.Address+path, bytes.NewReader(body))
	request.Header.Set("Content-Encoding", encoding)
	response, err := c.Do(request)
	if err != nil {
		return "no answer"
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return strings.TrimSpace(response.Header.Get(FateHeader) + " " + string(text))
}

func carelessClient(cert *tls.Certificate, h2 bool) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: unverifiedConfig(cert), ForceAttemptHTTP2: h2}}
}

func TestHTTPTellsIntrudersWhyAndLetsNoneThrough(t *testing.T) {
	b := newBench(t)
	b.server.HTTP(http.HandlerFunc(echoCaller))
	intruders := b.intruders(b.host.Node())
	intruders["none"], intruders["honest"] = &tls.Certificate{}, b.host.Certificate()
	for name, want := range map[string]string{
		"honest": "from [host]", "none": "needs a client certificate", "another fleet's": "another fleet's", "revoked": "revoked",
		"expired": "enrol again", "without its key": "no answer",
	} {
		for _, h2 := range []bool{false, true} {
			got := b.post(carelessClient(intruders[name], h2), apiconnect.ControlRollbackProcedure, nil, "")
			if !strings.Contains(got, want) || name != "honest" && name != "without its key" &&
				!strings.HasPrefix(got, FateRefused) {
				t.Errorf("%s, h2 %v: %s", name, h2, got)
			}
		}
	}
}

func TestAnonymousCallersMayOnlyEnrolAndOnlyBriefly(t *testing.T) {
	b := newBench(t)
	b.server.HTTP(http.HandlerFunc(echoCaller))
	anonymous := carelessClient(&tls.Certificate{}, true)
	const enrol = apiconnect.MembershipEnrolProcedure
	var bomb bytes.Buffer
	zipper := gzip.NewWriter(&bomb)
	zipper.Write(make([]byte, 10<<20))
	zipper.Close()

	for _, c := range []struct{ got, want string }{
		{b.post(anonymous, enrol, []byte("abc"), ""), "HTTP/2.0 from [], 3 bytes"},
		{b.post(anonymous, enrol, make([]byte, 2*smallRequestBytes), ""), "request body too large"},
		{b.post(anonymous, enrol, bomb.Bytes(), "gzip"), fmt.Sprint(bomb.Len(), " bytes")},
		{b.post(anonymous, enrol+"/../Renew", nil, ""), "needs a client certificate"},
	} {
		if !strings.Contains(c.got, c.want) {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}

func TestRevokedCallerLosesItsOpenHTTPConnection(t *testing.T) {
	b := newBench(t)
	b.server.HTTP(http.HandlerFunc(echoCaller))
	c := HTTPClient(b.host)
	if got := b.post(c, "/", nil, ""); got != "HTTP/2.0 from [host], 0 bytes" {
		t.Fatal(got)
	}
	b.Revoke(b.host)
	if got := b.post(c, "/", nil, ""); strings.Contains(got, "from [") {
		t.Error(got)
	}
}

func TestCurlWorksWithAnIdentitysFolder(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("needs curl")
	}
	b, dir := newBench(t), t.TempDir()
	controller := b.Identity(&api.Node{Name: "controller", Role: api.Role_ROLE_CONTROLLER, Address: "127.0.0.1:1"})
	server, err := Listen("127.0.0.1:0", controller)
	b.ok(err)
	defer server.Close()
	server.HTTP(http.HandlerFunc(echoCaller))
	b.ok(b.host.SaveTo(dir))
	for flag, want := range map[string]string{"--http1.1": "HTTP/1.1", "--http2": "HTTP/2.0", "--no-alpn": "HTTP/1.1"} {
		got, err := exec.Command("curl", "-sS", "--noproxy", "*", flag, "--cacert", filepath.Join(dir, identity.RootsFile),
			"--cert", filepath.Join(dir, identity.CertificateFile), "--key", filepath.Join(dir, identity.KeyFile),
			"https://"+server.Addr().String()).CombinedOutput()
		if err != nil || string(got) != want+" from [host], 0 bytes" {
			t.Errorf("%s: %s %v", flag, got, err)
		}
	}
}

func TestASmallMessageCannotUnpackIntoALargeOne(t *testing.T) {
	b := newBench(t)
	dialled, accepted := b.pair()
	go dialled.Send(&api.ToLeader{Summary: &api.Summary{Aggregates: slices.Repeat([]*api.Aggregate{{}}, maxFields+1)}})
	if err := accepted.Receive(new(api.ToLeader), 64<<20); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

func TestAMemberOverItsQuotaLosesItsOldestConnection(t *testing.T) {
	b := newBench(t)
	oldest, _ := b.pair()
	second, secondAccepted := b.pair()
	for range nodeQuota.connections - 1 {
		b.pair()
	}
	if err := oldest.Receive(new(api.Done), 1); err == nil {
		t.Error("the oldest connection is still open")
	}
	b.ok(second.Send(&api.Done{}))
	b.ok(secondAccepted.Receive(new(api.Done), 1))
}

func TestAnHonestAnonymousCallerGetsThroughAFullAdmissionQueue(t *testing.T) {
	b := newBench(t)
	b.server.HTTP(http.HandlerFunc(echoCaller))
	closed := make(chan struct{}, anonymousQuota.connections)
	for range anonymousQuota.connections {
		conn, err := tls.Dial("tcp", b.to.Address, unverifiedConfig(&tls.Certificate{}, "http/1.1"))
		b.ok(err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n", apiconnect.MembershipEnrolProcedure)
		go func() {
			io.Copy(io.Discard, conn)
			closed <- struct{}{}
		}()
	}
	got := b.post(carelessClient(&tls.Certificate{}, true), apiconnect.MembershipEnrolProcedure, nil, "")
	if got != "HTTP/2.0 from [], 0 bytes" {
		t.Errorf("the honest anonymous caller got %q", got)
	}
	select {
	case <-closed:
	case <-time.After(anonymousLifetime / 2):
		t.Error("no stalled connection was closed to make room")
	}
}

func TestABurstOfHonestStrangersIsNotEvictedWhileTheServerIsSlow(t *testing.T) {
	b := newBench(t)
	b.server.HTTP(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(4 * callPatience) }))
	var callers sync.WaitGroup
	for range anonymousQuota.connections + 10 {
		conn, err := tls.Dial("tcp", b.to.Address, unverifiedConfig(&tls.Certificate{}, "http/1.1"))
		b.ok(err)
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\n\r\n", apiconnect.MembershipEnrolProcedure)
		callers.Go(func() {
			defer conn.Close()
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				t.Errorf("a caller got no answer: %v", err)
			}
		})
	}
	callers.Wait()
}

func TestAStrangerIsNotEvictedBeforeItsAnswerCanHaveBeenSent(t *testing.T) {
	for age, want := range map[time.Duration]bool{0: false, 2 * time.Hour: true} {
		queue, sock, evicted := newAdmissionQueue(1, time.Hour), &socket{}, false
		queue.entrants.PushBack(entrant{time.Now().Add(-3 * time.Hour), sock, func() { evicted = true }})
		sock.firstAnswer.Store(new(time.Now().Add(-age)))
		if queue.evictOldest(); evicted != want {
			t.Errorf("%v after its answer began, evicted is %v", age, evicted)
		}
	}
}
