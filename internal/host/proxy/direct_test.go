package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// These tests hold each proxy to what a client and a program see when nothing stands between them. Each runs without a front too.

const patience = time.Minute

// A wire is one end of a connection, on which a test speaks by hand.
type wire struct {
	*net.TCPConn
	t  *testing.T
	in *bufio.Reader
}

func newWire(t *testing.T, conn net.Conn, err error) *wire {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return &wire{TCPConn: conn.(*net.TCPConn), t: t, in: bufio.NewReader(conn)}
}

func (w *wire) say(text string) { io.WriteString(w, text) }

func (w *wire) request() *http.Request {
	w.t.Helper()
	request, err := http.ReadRequest(w.in)
	if err != nil {
		w.t.Fatal(err)
	}
	return request
}

func (w *wire) answer(status int) *http.Response {
	w.t.Helper()
	response, err := http.ReadResponse(w.in, nil)
	for err == nil && response.StatusCode == http.StatusContinue && status != http.StatusContinue {
		response, err = http.ReadResponse(w.in, nil)
	}
	if err != nil || response.StatusCode != status {
		w.t.Fatalf("got %v, %v; want status %d", response, err, status)
	}
	return response
}

func (w *wire) expect(body io.Reader, want string) {
	w.t.Helper()
	if got, err := io.ReadAll(body); err != nil || string(got) != want {
		w.t.Fatalf("got %d bytes and %v, want %d bytes", len(got), err, len(want))
	}
}

func frontOf(t *testing.T, kind api.Run_Front, program string) *Front {
	router := NewRouter()
	router.Switch(NewBackend(program, &api.Run{Front: kind}), func() bool { return true })
	front, err := Listen("127.0.0.1:0", router)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(front.Close)
	front.SetKind(kind)
	return front
}

// converse has a client begin with the given text, and gives the test both ends of the connection. A switch follows at once.
func converse(t *testing.T, opening string, test func(client, program *wire)) {
	for _, kind := range []api.Run_Front{api.Run_FRONT_NONE, api.Run_FRONT_TCP, api.Run_FRONT_HTTP} {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			listener.(*net.TCPListener).SetDeadline(time.Now().Add(patience))
			front, address := frontOf(t, kind, listener.Addr().String()), listener.Addr()
			if kind != api.Run_FRONT_NONE {
				address = front.Addr
			}
			conn, err := net.Dial("tcp", address.String())
			client := newWire(t, conn, err)
			client.say(opening)
			conn, err = listener.Accept()
			front.router.Switch(NewBackend(listener.Addr().String(), &api.Run{Front: kind}), func() bool { return true })
			test(client, newWire(t, conn, err))
		})
	}
}

func chunk(text string) string { return fmt.Sprintf("%x\r\n%s\r\n", len(text), text) }

const (
	chunkedAnswer = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
	emptyAnswer   = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
)

func TestAnUploadArrivesWholeThoughTheProgramAnswersFirst(t *testing.T) {
	upload := strings.Repeat("0123456789", 400_000)
	for framing, body := range map[string]string{
		fmt.Sprint("Content-Length: ", len(upload)): upload,
		"Transfer-Encoding: chunked":                strings.Repeat(chunk(upload[:1000]), len(upload)/1000) + chunk(""),
	} {
		for name, answer := range map[string]struct{ before, after, text string }{
			"in chunks":     {chunkedAnswer, chunk("ok") + chunk(""), "ok"},
			"with a length": {"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n", "ok", "ok"},
			"all at once":   {chunkedAnswer + chunk("ok") + chunk(""), "", "ok"},
			"empty":         {emptyAnswer, "", ""},
		} {
			t.Run(framing+"/"+name, func(t *testing.T) {
				converse(t, head("POST /", framing), func(client, program *wire) {
					request := program.request()
					program.say(answer.before)
					response := client.answer(http.StatusOK)
					go client.say(body)
					program.expect(request.Body, upload)
					program.say(answer.after)
					client.expect(response.Body, answer.text)
				})
			})
		}
	}
}

func TestARefusalOfAnUploadReachesTheClient(t *testing.T) {
	converse(t, head("POST /", "Content-Length: 67108864"), func(client, program *wire) {
		go client.say(strings.Repeat("x", 64<<20))
		program.request()
		program.say("HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno")
		program.Close()
		client.expect(client.answer(http.StatusRequestEntityTooLarge).Body, "no")
	})
}

func TestTheRestOfARefusedUploadIsNotTakenForARequest(t *testing.T) {
	url, _, _ := serveBehind(t, func(w http.ResponseWriter, _ *http.Request) {
		http.NewResponseController(w).EnableFullDuplex()
		w.WriteHeader(http.StatusUnauthorized)
	})
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	client := newWire(t, conn, err)
	client.say(head("POST /", "Content-Length: 1000000"))
	client.answer(http.StatusUnauthorized)
	client.say(head("GET /smuggled"))
	client.CloseWrite()
	if rest, _ := io.ReadAll(client.in); len(rest) > 0 {
		t.Errorf("the upload was answered again, with %q", rest)
	}
}

func TestAClientThatExpectsToBeAskedForItsUploadIsAsked(t *testing.T) {
	converse(t, head("PUT /", "Content-Length: 2", "Expect: 100-continue"), func(client, program *wire) {
		request := program.request()
		program.say("HTTP/1.1 100 Continue\r\n\r\n")
		client.answer(http.StatusContinue)
		client.say("ab")
		program.expect(request.Body, "ab")
		program.say(emptyAnswer)
		client.answer(http.StatusOK)
	})
}

func TestStreamsAndTrailersPassInBothDirections(t *testing.T) {
	converse(t, head("POST /", "Transfer-Encoding: chunked", "Trailer: Sum"), func(client, program *wire) {
		request := program.request()
		program.say(chunkedAnswer)
		response := client.answer(http.StatusOK)
		for range 3 {
			client.say(chunk("ping"))
			program.expect(io.LimitReader(request.Body, 4), "ping")
			program.say(chunk("pong"))
			client.expect(io.LimitReader(response.Body, 4), "pong")
		}
		client.say("0\r\nSum: 1\r\nUnannounced: 2\r\n\r\n")
		program.expect(request.Body, "")
		program.say("0\r\nSum: 3\r\n\r\n")
		client.expect(response.Body, "")
		if request.Trailer.Get("Sum")+request.Trailer.Get("Unannounced")+response.Trailer.Get("Sum") != "123" {
			client.t.Errorf("the program got the trailer %v, and the client %v", request.Trailer, response.Trailer)
		}
	})
}

func TestAnUploadThatBreaksOffIsNotTakenForWhole(t *testing.T) {
	converse(t, head("POST /", "Transfer-Encoding: chunked")+chunk("half"), func(client, program *wire) {
		request := program.request()
		client.Close()
		if _, err := io.ReadAll(request.Body); err == nil {
			client.t.Error("the program saw a proper end")
		}
	})
}

func TestAnAnswerThatBreaksOffIsNotTakenForWhole(t *testing.T) {
	converse(t, head("POST /", "Content-Length: 1")+"a", func(client, program *wire) {
		program.expect(program.request().Body, "a")
		program.say(chunkedAnswer + chunk("half"))
		response := client.answer(http.StatusOK)
		program.Close()
		if _, err := io.ReadAll(response.Body); err == nil {
			client.t.Error("the client saw a proper end")
		}
	})
}

func TestAClientThatHasFinishedSendingGetsItsAnswer(t *testing.T) {
	for _, request := range []string{head("GET /"), head("DELETE /"), head("POST /", "Content-Length: 1") + "a"} {
		converse(t, request, func(client, program *wire) {
			client.CloseWrite()
			io.ReadAll(program.request().Body)
			program.expect(program.in, "")
			program.say(chunkedAnswer + chunk("ok") + chunk(""))
			client.expect(client.answer(http.StatusOK).Body, "ok")
		})
	}
}

// A client that would like HTTP/2 offers an upgrade with its first request, which most programs decline.
func TestAClientThatOffersAnUpgradeAndHasFinishedSendingGetsItsAnswer(t *testing.T) {
	converse(t, head("GET /", "Connection: Upgrade", "Upgrade: h2c"), func(client, program *wire) {
		client.CloseWrite()
		program.request()
		time.Sleep(100 * time.Millisecond) // This only gives the front time to go wrong.
		program.say(chunkedAnswer + chunk("ok") + chunk(""))
		client.expect(client.answer(http.StatusOK).Body, "ok")
	})
}

func TestAnUpgradedConnectionPassesBothWaysAndClosesByHalves(t *testing.T) {
	converse(t, head("GET /", "Connection: Upgrade", "Upgrade: websocket"), func(client, program *wire) {
		program.request()
		program.say("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\nhello")
		client.answer(http.StatusSwitchingProtocols)
		client.say("bye")
		client.CloseWrite()
		program.expect(program.in, "bye")
		program.say(" again")
		program.Close()
		client.expect(client.in, "hello again")
	})
}

func TestAnUploadInHTTP2ArrivesWithItsTrailer(t *testing.T) {
	http2 := new(http.Protocols)
	http2.SetUnencryptedHTTP2(true)
	program := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).Flush()
		size, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, size, " ", r.Trailer.Get("Sum"))
	}))
	program.Config.Protocols = http2
	program.Start()
	defer program.Close()
	front := frontOf(t, api.Run_FRONT_HTTP, program.Listener.Addr().String())
	request, _ := http.NewRequest(http.MethodPost, "http://"+front.Addr.String(), strings.NewReader(strings.Repeat("x", 4<<20)))
	request.Trailer = http.Header{"Sum": {"7"}}
	transport := &http.Transport{Protocols: http2}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := io.ReadAll(response.Body); string(got) != "4194304 7" {
		t.Errorf("the program got %q", got)
	}
}

func TestAClientMayGoOnSendingAfterTheProgramHasFinished(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", frontOf(t, api.Run_FRONT_TCP, listener.Addr().String()).Addr.String())
	client := newWire(t, conn, err)
	conn, err = listener.Accept()
	program := newWire(t, conn, err)
	program.CloseWrite()
	client.expect(client.in, "")
	for range 11 { // longer than lingerLimit
		time.Sleep(time.Second)
		client.say("x")
		program.expect(io.LimitReader(program.in, 1), "x")
	}
}

func TestInformationalAnswersAndPipelinedRequestsPassInOrder(t *testing.T) {
	url, _, _ := serveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.WriteHeader(http.StatusEarlyHints)
		fmt.Fprint(w, r.URL.Path, string(body))
	})
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	client := newWire(t, conn, err)
	client.say(head("GET /1") + head("POST /2", "Content-Length: 1") + "a" +
		head("POST /3", "Transfer-Encoding: chunked") + chunk("b") + chunk("") + head("GET /4"))
	client.CloseWrite()
	for _, want := range []string{"/1", "/2a", "/3b", "/4"} {
		client.answer(http.StatusEarlyHints)
		client.expect(client.answer(http.StatusOK).Body, want)
	}
}
