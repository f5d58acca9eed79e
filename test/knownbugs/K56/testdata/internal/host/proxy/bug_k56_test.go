package proxy

import (
	"net"
	"net/http"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugK56AStrayPercentSignNeverReachesTheProgram(t *testing.T) {
	program, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Skip(err)
	}
	defer program.Close()
	go func() {
		if conn, err := program.Accept(); err == nil {
			conn.Read(make([]byte, 4096))
			conn.Write([]byte("HTTP/1.1 204 No Content\r\n\r\n"))
			conn.Close()
		}
	}()
	conn, err := net.Dial("tcp", frontOf(t, api.Run_FRONT_HTTP, program.Addr().String()).Addr.String())
	client := newWire(t, conn, err)
	client.say("GET /100% HTTP/1.1\r\nHost: x\r\n\r\n")
	client.answer(http.StatusNoContent)
}
