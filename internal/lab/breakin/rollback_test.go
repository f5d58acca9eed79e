package breakin

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// The attacks go on together, and until the test ends. Other tests show what each of them can take.
func TestARollbackGetsThroughWhileThievesTakeAllThatTheyCan(t *testing.T) {
	f := newTarget(t)
	f.ship("v1")
	f.ship("v2")
	operator, stolenHost, viewer := f.steal(deploy), f.steal(host), f.steal(view)
	token := must(f.admin.CreateToken(t.Context(), &api.CreateTokenRequest{Role: deploy, Services: []string{"another"}}))(t).Token
	otherTeam := must(client.Enrol(t.Context(), "", token, &api.Node{Name: "mallory"}))(t)

	var attackers sync.WaitGroup
	t.Cleanup(attackers.Wait)
	keepOn := func(attack func()) {
		attackers.Go(func() {
			for attack(); wait.Sleep(t.Context(), 250*time.Millisecond); attack() {
			}
		})
	}

	// A viewer leaves calls unfinished at every controller, and answers unread at every host.
	for _, n := range f.Of(controller) {
		for range 10 {
			f.stallCalls(n, viewer.Certificate(), apiconnect.ControlListHostsProcedure, 0)
		}
	}
	// So do the many names of a stolen token, more than a controller has room for, and they keep coming back.
	crowd := f.enrolViewers(10)
	for _, n := range f.Of(controller) {
		fill := func() {
			for _, id := range slices.Repeat(crowd, 2) {
				f.stallCalls(n, id.Certificate(), apiconnect.ControlListHostsProcedure, 0)
			}
		}
		fill()
		keepOn(func() {
			fill()
			wait.Sleep(t.Context(), time.Second)
		})
	}
	for _, n := range f.Of(host) {
		conn := must(tls.Dial("tcp", n.Address, &tls.Config{
			InsecureSkipVerify: true, NextProtos: []string{"h2"}, Certificates: []tls.Certificate{*viewer.Certificate()},
		}))(t)
		defer conn.Close()
		io.WriteString(conn, http2.ClientPreface)
		framer := http2.NewFramer(conn, conn)
		framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		for call := range uint32(250) {
			beginCall(framer, 2*call+1, apiconnect.HostGetProgramLogProcedure, 0)
			framer.WriteData(2*call+1, true, must(proto.Marshal(&api.ProgramLogRequest{Service: service}))(t))
		}
	}

	// Another team holds idle uploads at every store. A stolen host tells it that it has every piece, and keeps connecting afresh.
	hasAll := swarm.Message{Kind: swarm.Have, Slot: 1, Span: swarm.Span{Bits: math.MaxUint64}}.Append(nil)
	for _, n := range f.Of(store) {
		for range 128 {
			if conn, err := wire.Dial(t.Context(), otherTeam, n, wire.Upload); err == nil {
				defer conn.Close()
			}
		}
		var link uint64
		keepOn(func() {
			link++
			for purpose, said := range [][]byte{hasAll, nil} {
				if conn, err := wire.Dial(t.Context(), stolenHost, n, wire.Swarm); err == nil {
					conn.WriteAll(binary.BigEndian.AppendUint64([]byte{byte(purpose)}, link), said)
					defer conn.Close()
				}
			}
			wait.Sleep(t.Context(), 250*time.Millisecond)
		})
	}

	// A stranger begins sign-ins at the shared dashboard.
	dashboard := f.serveDashboard(f.newProvider(&api.Provider{Name: "people", ClientId: "fleetwave"}).Provider)
	browser := newBrowser()
	f.eventually("the dashboard", func() bool { return beginSignIn(browser, dashboard) == nil })
	keepOn(func() {
		for range 100 {
			beginSignIn(browser, dashboard)
		}
	})

	before := map[string]int{}
	for _, n := range f.Of(host) {
		before[n.Name] = f.timesStarted(n.Name, "v1")
	}
	orders := client.New(operator)
	orders.Patience = patience
	order := &api.RollbackRequest{Key: client.NewKey(), Service: service}
	order.Rollout = must(orders.FindTarget(t.Context(), &api.FindTargetRequest{Order: &api.FindTargetRequest_Rollback{Rollback: order}}))(t).Target.Rollout
	must(orders.Rollback(t.Context(), order))(t)
	for name, times := range before {
		f.eventually(name+" to go back", func() bool { return f.timesStarted(name, "v1") > times })
	}
}
