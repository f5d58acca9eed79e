package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// sternProgram treats odd requests as many servers do: it hangs up on them, or answers with a 5xx.
func sternProgram(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.URL.Path == "/hang-up", r.Method == http.MethodConnect, r.Header["Upgrade"] != nil, len(r.Header.Get("Cookie")) > 8000,
		r.ContentLength > 1000:
		panic(http.ErrAbortHandler)
	case r.URL.Path == "/impatient":
		http.NewResponseController(w).SetReadDeadline(time.Now().Add(2 * slowClient))
	case r.Method == "BREW":
		w.WriteHeader(http.StatusNotImplemented)
		return
	}
	if _, err := io.Copy(io.Discard, r.Body); err != nil || r.URL.Path == "/broken" {
		w.WriteHeader(http.StatusInternalServerError)
	}
}

// A sternFront is an http front, with a sternProgram behind it.
type sternFront struct {
	*Front
	backend *Backend
}

func newSternFront(t *testing.T) sternFront {
	t.Parallel()
	return serveSternly(t, nil)
}

func serveSternly(t *testing.T, protocols *http.Protocols) sternFront {
	program := httptest.NewUnstartedServer(http.HandlerFunc(sternProgram))
	program.Config.Protocols = protocols
	program.Start()
	t.Cleanup(program.Close)
	run := &api.Run{Front: api.Run_FRONT_HTTP, Health: &api.Health{HttpPath: "/"}}
	backend, router := NewBackend(program.Listener.Addr().String(), run), NewRouter()
	backend.Meter = new(Meter)
	router.Switch(backend, func() bool { return true })
	front, err := Listen("127.0.0.1:0", router)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(front.Close)
	front.SetKind(api.Run_FRONT_HTTP)
	return sternFront{front, backend}
}

// send sends the parts of a request, with a pause between them. It returns the status, which is zero if no answer could be read.
func (f sternFront) send(t *testing.T, pause time.Duration, parts ...string) (status int) {
	conn, err := net.DialTCP("tcp", nil, f.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	go func() {
		for _, part := range parts {
			if part == endOfInput {
				conn.CloseWrite()
			}
			io.WriteString(conn, part)
			time.Sleep(pause)
		}
	}()
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
		return response.StatusCode
	}
	return 0
}

const endOfInput = ""

func (f sternFront) counts() *api.RequestCounts {
	f.router.Clear()
	f.backend.AwaitClients()
	return f.backend.Meter.Read()
}

func head(line string, headers ...string) string {
	return strings.Join(append([]string{line + " HTTP/1.1", "Host: shop"}, headers...), "\r\n") + "\r\n\r\n"
}

func TestAClientsMistakeIsNotCountedAgainstTheProgram(t *testing.T) {
	const chunked, anyStatus = "Transfer-Encoding: chunked", -1
	for name, c := range map[string]struct {
		parts  []string
		status int
	}{
		"a malformed chunk":        {[]string{head("POST /", chunked) + "ZZ\r\n"}, 400},
		"the same after good ones": {[]string{head("POST /", chunked) + "1\r\na\r\n", "ZZ\r\n"}, 400},
		"the same in a GET":        {[]string{head("GET /", chunked) + "ZZ\r\n"}, 400},
		"a malformed trailer":      {[]string{head("POST /", chunked) + "0\r\nno colon\r\n\r\n"}, 400},
		"a trailer's bad name":     {[]string{head("POST /", chunked, "Trailer: a b") + "0\r\n\r\n"}, 400},
		"a body that ends early":   {[]string{head("POST /", "Content-Length: 9") + "a", endOfInput}, 400},
		"an unprintable upgrade":   {[]string{head("GET /", "Connection: upgrade", "Upgrade: \xff")}, 400},
		"an impossible host":       {[]string{head("GET http://xn--\u00e9/")}, 400},
		"an unknown upgrade":       {[]string{head("GET /", "Connection: upgrade", "Upgrade: telepathy")}, 502},
		"a tunnel":                 {[]string{head("CONNECT shop:1")}, 502},
		"an unknown method":        {[]string{head("BREW /")}, 501},
		"an oversized header":      {[]string{head("GET /", "Cookie: "+strings.Repeat("x", 20_000))}, 502},
		"an oversized body":        {[]string{head("POST /", "Content-Length: 67108864"), strings.Repeat("x", 64<<20)}, anyStatus},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSternFront(t)
			status := f.send(t, 10*time.Millisecond, c.parts...)
			if counts := f.counts(); status != c.status && c.status != anyStatus || traffic.Requests(counts) > 0 {
				t.Errorf("the status is %d, and the meter has %v", status, counts)
			}
		})
	}
}

func (f sternFront) getInHTTP2(t *testing.T, path string) (status int) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("http://" + f.Addr.String() + path)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	return response.StatusCode
}

func TestAVersionOfHTTPThatTheServiceHasNeverSpokenIsNotCounted(t *testing.T) {
	f := newSternFront(t)
	f.getInHTTP2(t, "/")
	if counts := f.counts(); traffic.Requests(counts) > 0 {
		t.Errorf("the meter has %v", counts)
	}
}

func TestASlowUploadDoesNotMakeTheProgramSlow(t *testing.T) {
	const pause = 3 * time.Second
	f, began := newSternFront(t), time.Now()
	status := f.send(t, pause, head("POST /", "Content-Length: 2")+"a", "b")
	atMost := traffic.Bucket(time.Since(began) - pause/3)
	if counts := f.counts(); status != http.StatusOK || traffic.Requests(counts) != 1 || len(counts.ByLatency)-1 > atMost {
		t.Errorf("the status is %d, and the meter has %v", status, counts)
	}
}

func TestAnUploadThatIsTooSlowForTheProgramIsNotCounted(t *testing.T) {
	f := newSternFront(t)
	status := f.send(t, 6*slowClient, head("POST /impatient", "Content-Length: 2")+"a", "b")
	if counts := f.counts(); counts.Failed > 0 {
		t.Errorf("the status is %d, and the meter has %v", status, counts)
	}
}

func TestTheProgramsOwnFailuresAreCountedWhateverTheMethod(t *testing.T) {
	f := newSternFront(t)
	f.send(t, 0, head("POST /broken", "Content-Length: 1")+"a")
	f.send(t, 0, head("POST /hang-up", "Content-Length: 1")+"a")
	f.send(t, 0, head("DELETE /hang-up"))
	if counts := f.counts(); counts.Failed != 3 {
		t.Errorf("the meter has %v", counts)
	}
}

func TestFailuresInHTTP2AreCountedOnceTheServiceHasSpokenIt(t *testing.T) {
	t.Parallel()
	http2 := new(http.Protocols)
	http2.SetUnencryptedHTTP2(true)
	f := serveSternly(t, http2)
	f.getInHTTP2(t, "/")
	if status := f.getInHTTP2(t, "/hang-up"); status != http.StatusBadGateway || f.counts().Failed == 0 {
		t.Errorf("the status is %d, and the meter has %v", status, f.counts())
	}
}

// A lateWriter is a sender that loses the processor just after each write.
type lateWriter struct{ io.Writer }

func (w lateWriter) Write(p []byte) (int, error) {
	defer time.Sleep(slowClient / 10)
	return w.Writer.Write(p)
}

func TestAnOversizedBodyIsNotCountedIfTheProgramHangsUpBeforeItsFirstByte(t *testing.T) {
	f := newSternFront(t)
	conn, err := f.backend.linksFor(t.Context()).idle.connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	conn.out = bufio.NewWriter(lateWriter{conn})
	f.backend.linksFor(t.Context()).idle.put(conn)
	f.send(t, 0, head("POST /", "Content-Length: 67108864"), strings.Repeat("x", 1<<20))
	if counts := f.counts(); traffic.Requests(counts) > 0 {
		t.Errorf("the meter has %v", counts)
	}
}

// A request that must first connect to the program is slower, and that counts against the build.
func TestAMalformedRequestLeavesAnIdleConnectionForTheOneThatItSpoils(t *testing.T) {
	f := newSternFront(t)
	idle := &f.backend.linksFor(t.Context()).idle
	conn, err := idle.connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var dials atomic.Int32
	dial := idle.dial
	idle.mu.Lock()
	conn.idleSince, idle.idle = time.Now().Add(time.Hour), []*pooledConn{conn} // It does not expire, however slow the test is.
	idle.dial = func(ctx context.Context) (net.Conn, error) { dials.Add(1); return dial(ctx) }
	idle.mu.Unlock()
	if status := f.send(t, 0, head("POST /", "Transfer-Encoding: chunked")+"ZZ\r\n"); status != 400 || dials.Load() != 1 {
		t.Errorf("the answer is %d, after %d new connections", status, dials.Load())
	}
}
