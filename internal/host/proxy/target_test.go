package proxy

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/fleetwave/fleetwave/api"
)

var oddTargets = []string{
	"/files/a%2Fb", "/users/idp|42/files/a%2Fb", "/café/a%2fb%3Bv%3D1", "/tags/{x}/c%2B%2B?q=|%zz", "/a//b?x=1;y", "/a/../%41\"#^?",
	"//a|b/c%2Fd", "///é", "//plain", "/\xff",
}

func frontThatTellsTargets(t *testing.T) *Front {
	program := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		io.WriteString(w, r.RequestURI+string(body))
	}))
	program.Config.DisableGeneralOptionsHandler, program.Config.Protocols = true, new(http.Protocols)
	program.Config.Protocols.SetHTTP1(true)
	program.Config.Protocols.SetUnencryptedHTTP2(true)
	program.Start()
	t.Cleanup(program.Close)
	return frontOf(t, api.Run_FRONT_HTTP, program.Listener.Addr().String())
}

func TestATargetIsPassedOnByteForByte(t *testing.T) {
	conn, err := net.Dial("tcp", frontThatTellsTargets(t).Addr.String())
	client := newWire(t, conn, err)
	for _, target := range oddTargets {
		for _, c := range []struct{ method, headers, body string }{
			{"GET", "", ""},
			{"POST", "Content-Length: 1\r\n", "!"},
			{"GET", "Connection: Upgrade\r\nUpgrade: declined\r\n", ""},
		} {
			client.say(c.method + " " + target + " HTTP/1.1\r\nHost: x\r\n" + c.headers + "\r\n" + c.body)
			if got, _ := io.ReadAll(client.answer(http.StatusOK).Body); string(got) != target+c.body {
				t.Errorf("%s %s with %q arrived as %s", c.method, target, c.headers, got)
			}
		}
	}
	client.say("OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n")
	client.expect(client.answer(http.StatusOK).Body, "*")
}

func TestAnUpgradeOfAnOddPathPassesBothWays(t *testing.T) {
	converse(t, "GET //a|b HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n", func(client, program *wire) {
		if got := program.request().RequestURI; got != "//a|b" {
			client.t.Errorf("the target is %s", got)
		}
		program.say("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
		client.answer(http.StatusSwitchingProtocols)
		client.say("ping")
		client.CloseWrite()
		program.expect(program.in, "ping")
		program.say("pong")
		program.Close()
		client.expect(client.in, "pong")
	})
}

func TestATargetIsPassedOnByteForByteInHTTP2(t *testing.T) {
	front := frontThatTellsTargets(t)
	for _, target := range oddTargets {
		conn, err := net.Dial("tcp", front.Addr.String())
		client := newWire(t, conn, err)
		client.say(http2.ClientPreface)
		var block bytes.Buffer
		encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(client, client.in)
		for _, field := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":authority", "x"}, {":path", target}} {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		framer.WriteSettings()
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
		for {
			frame, err := framer.ReadFrame()
			if err != nil {
				t.Fatalf("%s: %v", target, err)
			}
			if data, ok := frame.(*http2.DataFrame); ok {
				if string(data.Data()) != target {
					t.Errorf("%s arrived as %s", target, data.Data())
				}
				break
			}
		}
	}
}
