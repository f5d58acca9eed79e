package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"github.com/fleetwave/fleetwave/api"
)

func TestNoSpellingOfAHeaderPutsAnotherAddressLast(t *testing.T) {
	got := make(chan http.Header, 1)
	client := clientsOf(t, api.Run_FRONT_HTTP, func(conn *net.TCPConn) {
		if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			fmt.Fprint(conn, "HTTP/1.1 204 No Content\r\n\r\n")
			got <- r.Header
		}
	})()
	fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: a\r\nX_Forwarded_For: 192.0.2.1\r\nx-forwarded_for: 192.0.2.1\r\nMy_Key: kept\r\n\r\n")
	if header := fmt.Sprint(<-got); strings.Contains(header, "192.0.2.1") || !strings.Contains(header, "kept") {
		t.Errorf("the program got %s", header)
	}
}

func TestTheStartOfAnAnswerDoesNotWaitForItsEnd(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		client := clientsOf(t, api.Run_FRONT_HTTP, func(conn *net.TCPConn) {
			_, _ = http.ReadRequest(bufio.NewReader(conn))
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n#")
			<-t.Context().Done()
		})()
		fmt.Fprint(client, method, " / HTTP/1.1\r\nHost: a\r\n\r\n")
		if _, err := bufio.NewReader(client).ReadString('#'); err != nil {
			t.Errorf("%s: %v", method, err)
		}
	}
}

func TestARequestThatTheProgramHasNotTakenIsSentAgain(t *testing.T) {
	if echo := postAfter(t, "x", func(f *http2.Framer, _ uint32) error { return f.WriteGoAway(0, http2.ErrCodeNo, nil) }); echo != "x" {
		t.Errorf("the client got %q", echo)
	}
}

func TestARequestThatTheProgramMayHaveTakenIsNotSentAgain(t *testing.T) {
	for _, body := range []string{"x", ""} {
		if postAfter(t, body, func(f *http2.Framer, id uint32) error { return f.WriteRSTStream(id, http2.ErrCodeProtocol) }) == body {
			t.Errorf("the program got the request with the body %q twice", body)
		}
	}
}

// postAfter posts a body over HTTP/2 to a program that turns its first request down, and echoes later ones.
func postAfter(t *testing.T, body string, turnDown func(f *http2.Framer, stream uint32) error) string {
	renewed := false
	dial := clientsOf(t, api.Run_FRONT_HTTP, func(conn *net.TCPConn) {
		_, _ = io.ReadFull(conn, make([]byte, len(http2.ClientPreface)))
		frames := http2.NewFramer(conn, conn)
		_ = frames.WriteSettings()
		for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
			var got []byte
			if data, ok := frame.(*http2.DataFrame); ok {
				got = data.Data()
			}
			if headers, ok := frame.(*http2.HeadersFrame); len(got) == 0 && (!ok || !headers.StreamEnded()) {
				continue
			}
			stream := frame.Header().StreamID
			if !renewed {
				renewed = true
				_ = turnDown(frames, stream) // The front then hangs up.
				continue
			}
			const status200 = 0x88
			_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: []byte{status200}, EndHeaders: true})
			_ = frames.WriteData(stream, true, got)
		}
	})
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	answer, err := (&http.Client{Transport: transport}).Post("http://"+dial().RemoteAddr().String(), "text/plain", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	echo, _ := io.ReadAll(answer.Body)
	return string(echo)
}
