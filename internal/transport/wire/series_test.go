package wire

import (
	"crypto/tls"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

func TestOnceAnUpgradeIsFinishedEarlierNodesAndCommandsAreRefused(t *testing.T) {
	f := identitytest.NewFleet(t)
	node := func(name string, role api.Role) *identity.Identity {
		return f.Identity(&api.Node{Name: name, Role: role})
	}
	own, store, admin := node("c1", api.Role_ROLE_CONTROLLER), node("s1", api.Role_ROLE_STORE), node("ann", api.Role_ROLE_ADMIN)
	server, err := Listen("127.0.0.1:0", own)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	links, address := server.Stream(LeaderLink), server.Addr().String()
	server.HTTP(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "served") }))

	dialAsEarlier := func() *tls.Conn {
		conn, err := tls.Dial("tcp", address, unverifiedConfig(store.Certificate(), LeaderLink))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}
	earlier, present := carelessClient(admin.Certificate(), true), HTTPClient(admin)
	call := func(c *http.Client, header http.Header) string {
		request, _ := http.NewRequest(http.MethodPost, "https://"+address+"/", nil)
		request.Header = header
		response, err := c.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	command := http.Header{"User-Agent": {"connect-go/1.19.0 (go1.26)"}}

	opened := dialAsEarlier()
	if _, err := links.Accept(); err != nil || call(earlier, command) != "served" || !slices.Equal(server.OlderServers(), []string{"s1"}) {
		t.Fatalf("before the finish, earlier callers must be served, and the store named: %v, %v", err, server.OlderServers())
	}

	f.ChangeMemberList(func(list *api.MemberList) { list.LeastSeries = fleet.ReleaseSeries })

	for when, conn := range map[string]*tls.Conn{"before": opened, "after": dialAsEarlier()} {
		if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("a stream that was opened %s the finish gives %v", when, err)
		}
	}
	if said := call(earlier, command); !strings.Contains(said, "refuses earlier versions") {
		t.Errorf("an earlier command is told %q", said)
	}
	if refused := server.RefusedAsTooOld(); !slices.Equal(refused, []string{"s1"}) {
		t.Errorf("the server names %v", refused)
	}
	for who, said := range map[string]string{
		"this command":     call(present, command),
		"curl":             call(earlier, http.Header{"User-Agent": {"curl/8"}}),
		"a team's Go code": call(earlier, http.Header{"User-Agent": command["User-Agent"], OtherClientHeader: {"true"}}),
	} {
		if said != "served" {
			t.Errorf("%s is told %q", who, said)
		}
	}
	conn, err := Dial(t.Context(), store, identitytest.At(own, address), LeaderLink)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := links.Accept(); err != nil {
		t.Error(err)
	}
}
