package wire

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/fleetwave/fleetwave/api"
)

func TestAFullPoolClosesTheHeaviestAndThenTheOldest(t *testing.T) {
	p := newPool()
	var closed []string
	join := func(name string, freeBytes int) *share {
		return p.join(name, freeBytes, func() { closed = append(closed, name) })
	}
	join("a host", lightBytes).hold(callBytes)
	join("the oldest", 0)
	join("heavy", 0).hold(poolBytes / 2)
	release := join("heavier", 0).hold(2 * poolBytes)
	if len(closed) > 0 {
		t.Fatalf("one large answer has closed %q", closed)
	}
	for i := 0; len(closed) < 3; i++ {
		join(fmt.Sprint("name", i), 0).hold(callBytes)
	}
	release()
	if !slices.Equal(closed[:3], []string{"heavier", "heavy", "the oldest"}) {
		t.Errorf("it has closed %q", closed)
	}

	order := join("an order", 0)
	order.hold(callBytes)
	for range 400 {
		join("a thief", 0).hold(lightBytes - connectionBytes)
	}
	if order.left || slices.Contains(closed, "a host") || p.bytes > poolBytes+lightBytes {
		t.Errorf("it holds %d bytes, and has closed %q", p.bytes, closed)
	}
}

// A small answer fits in a buffer, so its handler returns. The call stays in memory until the caller takes the answer.
func TestCallsWhoseSmallAnswersNobodyTakesFillThePool(t *testing.T) {
	b := newBench(t)
	b.server.HTTP(http.HandlerFunc(echoCaller))
	viewer := b.Identity(&api.Node{Name: "viewer", Role: api.Role_ROLE_VIEW})
	var block strings.Builder
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "relay"}, {":path", "/"}} {
		hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	const calls, connections = 200, poolBytes/callBytes/200 + 3
	closed := make(chan struct{}, connections)
	for range connections {
		conn, err := tls.Dial("tcp", b.to.Address, unverifiedConfig(viewer.Certificate(), "h2"))
		b.ok(err)
		defer conn.NetConn().Close()
		go func() { io.Copy(io.Discard, conn); closed <- struct{}{} }()
		io.WriteString(conn, http2.ClientPreface)
		framer := http2.NewFramer(conn, nil)
		framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		for call := range uint32(calls) {
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: []byte(block.String()), EndHeaders: true, EndStream: true})
		}
	}
	select {
	case <-closed:
	case <-time.After(serverPingAfter): // Later the server would close them for not answering its pings.
		t.Error("every connection is still open")
	}
}

func TestThievesWhoFillAPoolAndWaitKeepNoAnswerOut(t *testing.T) {
	for _, thiefsBytes := range []int{0, lightBytes - connectionBytes, lightBytes, minReadBytes, 8 << 20} {
		p := newPool()
		for range 3000 {
			p.join("a thief", 0, func() {}).hold(thiefsBytes)
		}
		p.join("a thief", 0, func() {}).hold(lightBytes - connectionBytes)
		for _, answerBytes := range []int{minChargeBytes, minReadBytes, 8 << 20} {
			reader := p.join("a reader", 0, func() {})
			reader.hold(callBytes)
			if reader.hold(answerBytes); reader.left {
				t.Errorf("connections with %d bytes each have kept out an answer of %d", thiefsBytes, answerBytes)
			}
			reader.leave()
		}
		for s := range p.counted {
			s.leave()
		}
		if p.bytes != 0 {
			t.Errorf("an empty pool holds %d bytes", p.bytes)
		}
	}
}
