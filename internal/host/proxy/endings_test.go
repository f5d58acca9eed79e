package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// clientsOf returns a way to connect, through a front, to a program that has one function serve each connection.
func clientsOf(t *testing.T, kind api.Run_Front, serve func(*net.TCPConn)) (dial func() *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serve(conn.(*net.TCPConn))
			conn.Close()
		}
	}()
	front := openFront(t, "127.0.0.1:0", kind, NewBackend(listener.Addr().String(), &api.Run{Front: kind}))
	return func() *net.TCPConn {
		conn, err := net.Dial("tcp", front.Addr.String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		return conn.(*net.TCPConn)
	}
}

func TestAResetIsPassedOnWhileBytesAreBackedUpTheOtherWay(t *testing.T) {
	backedUp, ending := make(chan struct{}), make(chan error)
	dial := clientsOf(t, api.Run_FRONT_TCP, func(conn *net.TCPConn) {
		for err, block := error(nil), make([]byte, 1<<20); err == nil; _, err = conn.Write(block) {
			_ = conn.SetWriteDeadline(time.Now().Add(20 * time.Millisecond))
		}
		backedUp <- struct{}{}
		_, err := io.ReadAll(conn)
		ending <- err
	})
	for range 20 {
		client := dial()
		<-backedUp
		_ = client.SetLinger(0)
		client.Close()
		if <-ending == nil {
			t.Fatal("the program took a cut upload for a whole one")
		}
	}
}

func TestAnAnswerThatCutsAnUploadShortReachesTheClient(t *testing.T) {
	dial := clientsOf(t, api.Run_FRONT_TCP, func(conn *net.TCPConn) {
		_, _ = conn.Read(make([]byte, 1))
		fmt.Fprint(conn, "too large")
	})
	upload := make([]byte, 4<<20)
	for range 200 {
		client := dial()
		_, _ = client.Write(upload)
		answer, _ := io.ReadAll(client)
		if client.Close(); string(answer) != "too large" {
			t.Fatalf("the client read %q", answer)
		}
	}
}

func TestBytesThatFollowAnUpgradeRequestReachTheProgram(t *testing.T) {
	const upgrade = "Connection: Upgrade\r\nUpgrade: echo\r\n\r\n"
	client := clientsOf(t, api.Run_FRONT_HTTP, func(conn *net.TCPConn) {
		in := bufio.NewReader(conn)
		_, _ = http.ReadRequest(in)
		fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\n"+upgrade)
		line, _ := in.ReadString('.')
		fmt.Fprint(conn, line)
	})()
	fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: a\r\n"+upgrade+"early ")
	in := bufio.NewReader(client)
	if _, err := http.ReadResponse(in, nil); err != nil {
		t.Fatal(err)
	}
	fmt.Fprint(client, "late.")
	if echo, _ := in.ReadString('.'); !strings.HasPrefix(echo, "early late") {
		t.Errorf("the program got %q", echo)
	}
}

func TestTheHTTPFrontResetsAClientThatCouldTakeACutAnswerForAWholeOne(t *testing.T) {
	const upgrade = "Connection: Upgrade\r\nUpgrade: tcp\r\n\r\n"
	for _, c := range []struct{ request, begin, end string }{
		{"GET / HTTP/1.0\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n#\r\n", "0\r\n\r\n"},
		{"GET / HTTP/1.1\r\nHost: a\r\n" + upgrade, "HTTP/1.1 101 Switching Protocols\r\n" + upgrade + "#", ""},
	} {
		for _, cut := range []bool{true, false} {
			arrived := make(chan struct{})
			client := clientsOf(t, api.Run_FRONT_HTTP, func(conn *net.TCPConn) {
				_, _ = http.ReadRequest(bufio.NewReader(conn))
				fmt.Fprint(conn, c.begin)
				if <-arrived; cut {
					_ = conn.SetLinger(0)
				} else {
					fmt.Fprint(conn, c.end)
				}
			})()
			fmt.Fprint(client, c.request)
			in := bufio.NewReader(client)
			_, _ = in.ReadString('#')
			close(arrived)
			if _, err := io.ReadAll(in); (err != nil) != cut {
				t.Errorf("%q, cut %v: the answer ended with %v", c.request, cut, err)
			}
		}
	}
}
