package breakin

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// maxGrowthBytes is the most that one attacker may add to a controller's memory in these tests. Without limits, each
// attack adds several times as much.
const maxGrowthBytes = 200 << 20

// residentBytes returns the largest resident memory of any controller.
func (f *target) residentBytes() (largest float64) {
	for _, n := range f.Of(controller) {
		largest = max(largest, f.residentBytesOf(n))
	}
	return largest
}

func (f *target) wantLittleGrowthSince(before float64) {
	f.t.Helper()
	if growth := f.residentBytes() - before; growth > maxGrowthBytes {
		f.t.Errorf("a controller has grown by %.0f MB", growth/1e6)
	}
}

// With this much padding, headers are nearly as large as a server accepts.
const strangersPadding, membersPadding = 1700, 7000

// beginCall sends a call's headers, with some bytes of padding.
func beginCall(framer *http2.Framer, stream uint32, procedure string, padding int) {
	contentType := "application/proto"
	if procedure == apiconnect.StatusWatchStatusProcedure {
		contentType = "application/connect+proto"
	}
	var block strings.Builder
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":authority", "controller"}, {":path", procedure},
		{"content-type", contentType}, {"padding", strings.Repeat("a", padding)},
	} {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: []byte(block.String()), EndHeaders: true})
}

// stallCalls opens a connection, begins many calls with large headers, and finishes none. It returns once the server
// has read them all, or has hung up.
func (f *target) stallCalls(n *api.Node, cert *tls.Certificate, procedure string, padding int) {
	conn := must(tls.Dial("tcp", n.Address, &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{"h2"},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil },
	}))(f.t)
	f.t.Cleanup(func() { conn.NetConn().Close() })
	io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	framer.WriteSettings()
	read := make(chan struct{})
	go func() {
		defer close(read)
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			if frame.Header().Type == http2.FramePing {
				return
			}
		}
	}()
	for call := range uint32(250) {
		beginCall(framer, 2*call+1, procedure, padding)
		framer.WriteData(2*call+1, false, make([]byte, 100))
	}
	framer.WritePing(false, [8]byte{})
	<-read
}

func TestStalledCallsCostLittleMemoryAndKeepNobodyOut(t *testing.T) {
	for _, role := range []api.Role{api.Role_ROLE_UNSPECIFIED, host, view} {
		t.Run(role.String(), func(t *testing.T) {
			f := newTarget(t)
			cert, padding := &tls.Certificate{}, strangersPadding
			if role != api.Role_ROLE_UNSPECIFIED {
				cert, padding = f.steal(role).Certificate(), membersPadding
			}
			before := f.residentBytes()
			for range 80 {
				f.stallCalls(f.Of(controller)[0], cert, apiconnect.MembershipEnrolProcedure, padding)
			}
			f.wantLittleGrowthSince(before)

			f.steal(deploy) // An honest stranger can still enrol.
			f.ship("v1")
		})
	}
}

// A range of 16 million host numbers is encoded in 3.6 kB. Every fifteenth of them takes 2 MB.
func TestAStolenRelayCannotMakeUpMillionsOfHosts(t *testing.T) {
	f := newTarget(t)
	f.Halt(f.Of(relay)[0])
	conn, _ := f.linkToLeader(f.steal(relay))
	before := f.residentBytes()
	some, all := roaring.New(), roaring.New()
	for number := uint32(1); number < fleet.MaxHostNumber; number += 15 {
		some.Add(number)
	}
	all.AddRange(1, fleet.MaxHostNumber)
	versions := &api.Aggregate{}
	for i := range 400 {
		fact := &api.Fact{Kind: api.Fact_KIND_AGENT_VERSION, Subject: fmt.Sprint("made-up-", i)}
		versions.Facts = append(versions.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(all)})
	}
	lie := &api.Summary{PresentHosts: fleet.EncodeHosts(some), Aggregates: []*api.Aggregate{versions}}
	if err := conn.Send(&api.ToLeader{Summary: lie}); err != nil {
		t.Fatal(err)
	}
	leader := client.Pinned(f.steal(view), f.leader())
	f.eventually("the leader to count the hosts by version", func() bool {
		described, _ := leader.Describe(t.Context(), &api.DescribeRequest{})
		return strings.Contains(described.String(), "made-up-399")
	})
	f.wantLittleGrowthSince(before)
}

func TestAStolenRelayCannotFillTheLeadersMemory(t *testing.T) {
	f := newTarget(t)
	f.Halt(f.Of(relay)[0])
	thief, before := f.steal(relay), f.residentBytes()
	var conn *wire.Conn
	for i := range 60 {
		name := fmt.Sprint("service", i)
		must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
			Name: name, Run: &api.Run{Command: []string{"./run"}},
		}}))(t)
		long := strings.Repeat("x", 4<<20)
		lie := &api.ToLeader{Summary: &api.Summary{Aggregates: []*api.Aggregate{{
			Service: name, Facts: []*api.FactSet{{Fact: &api.Fact{Subject: long}}}, Flows: []*api.Flow{{Region: long}},
		}}}}
		if conn == nil || conn.Send(lie) != nil {
			conn, _ = f.linkToLeader(thief)
			go func(conn *wire.Conn) {
				for conn.Receive(new(api.FromLeader), fleet.MaxLeaderLinkBytes) == nil {
				}
			}(conn)
		}
	}
	f.wantLittleGrowthSince(before)
	f.ship("v1")
}

func (f *target) residentBytesOf(n *api.Node) float64 {
	statm := must(os.ReadFile(fmt.Sprintf("/proc/%d/statm", f.ProcessID(n.Name))))(f.t)
	return float64(must(strconv.Atoi(strings.Fields(string(statm))[1]))(f.t) * os.Getpagesize())
}

func TestAViewerWhoSignsInManyTimesHasOneQuota(t *testing.T) {
	devtest.Long(t)
	f := newTarget(t)
	people := f.newProvider(&api.Provider{Name: "people", ClientId: "fleetwave"})
	f.setAccess([]*api.Provider{people.Provider}, &api.RoleGrant{Users: []string{"olga@example.com"}, Role: view})
	leader, before := f.leader(), f.residentBytes()
	for range 20 {
		id := must(people.signIn(olga))(t)
		for range 8 {
			f.stallCalls(leader, id.Certificate(), apiconnect.MembershipEnrolProcedure, membersPadding)
		}
	}
	f.wantLittleGrowthSince(before)
}

func (f *target) enrolViewers(names int) (viewers []*identity.Identity) {
	token := f.token(view, "")
	for i := range names {
		viewers = append(viewers, must(client.Enrol(f.t.Context(), "", token, &api.Node{Name: fmt.Sprint("viewer", i)}))(f.t))
	}
	return viewers
}

// Each of these names could hold 40 MB within its own quota. Together they may hold twice what one attacker can.
func TestAStolenTokenForViewersCannotFillTheLeadersMemory(t *testing.T) {
	f := newTarget(t)
	viewers, leader, before := f.enrolViewers(25), f.leader(), f.residentBytes()
	for _, id := range viewers {
		for range 8 {
			f.stallCalls(leader, id.Certificate(), apiconnect.MembershipEnrolProcedure, membersPadding)
		}
	}
	growth := f.residentBytes() - before
	if t.Logf("a controller has grown by %.0f MB", growth/1e6); growth > 2*maxGrowthBytes {
		t.Fail()
	}
	f.ship("v1")
}

func TestAnswersThatNobodyReadsTakeLittleOfAHostsMemory(t *testing.T) {
	f, build := newTarget(t), t.TempDir()
	must(0, os.WriteFile(build+"/run", []byte("#!/bin/sh\nhead -c 2000000 /dev/urandom | base64\nexec sleep 600\n"), 0o755))(t)
	f.Do(t, "ship", build, "--service", service)
	victim, viewer := f.Of(host)[0], f.steal(view)
	before := f.residentBytesOf(victim)

	conn := must(tls.Dial("tcp", victim.Address, &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{"h2"}, Certificates: []tls.Certificate{*viewer.Certificate()},
	}))(t)
	defer conn.Close()
	io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	request := must(proto.Marshal(&api.ProgramLogRequest{Service: service, MaxBytes: 2 << 20}))(t)
	for call := range uint32(250) {
		beginCall(framer, 2*call+1, apiconnect.HostGetProgramLogProcedure, 0)
		framer.WriteData(2*call+1, true, request)
	}
	// The headers of the answers come until the agent stops making more.
	for err := error(nil); err == nil; _, err = framer.ReadFrame() {
		conn.SetReadDeadline(time.Now().Add(3 * time.Second))
	}
	if growth := f.residentBytesOf(victim) - before; growth > maxGrowthBytes {
		t.Errorf("the agent has grown by %.0f MB", growth/1e6)
	}
}

// A call that follows a rollout does not wait its turn among the reads, and its answer has the release's settings.
func TestRolloutsThatNobodyReadsTakeLittleOfAControllersMemory(t *testing.T) {
	f := newTargetWithLargeSettings(t)
	rollout := must(f.admin.ListRollouts(t.Context(), &api.ListRolloutsRequest{}))(t).Rollouts[0].Id
	f.leaveUnread(f.leader(), apiconnect.ControlGetRolloutProcedure, must(proto.Marshal(&api.GetRolloutRequest{Rollout: rollout}))(t))
}

// A follower goes on receiving the leader's stream while it waits to pass on the first few bytes.
func TestStatusesThatNobodyReadsTakeLittleOfAFollowersMemory(t *testing.T) {
	f := newTargetWithLargeSettings(t)
	leader, all := f.leader(), f.Of(controller)
	follower := all[slices.IndexFunc(all, func(n *api.Node) bool { return n.Name != leader.Name })]
	emptyRequest := make([]byte, 5)
	f.leaveUnread(follower, apiconnect.StatusWatchStatusProcedure, emptyRequest)
}

func newTargetWithLargeSettings(t *testing.T) *target {
	f, env := newTarget(t), map[string]string{}
	for i := range 25 {
		env[fmt.Sprint("V", i)] = strings.Repeat("x", 10_000)
	}
	must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}, User: devtest.Me(t), Env: env}, Policy: &api.Policy{WavesPercent: []float64{100}},
	}}))(t)
	f.ship("v1")
	return f
}

// leaveUnread makes nearly as many calls as a viewer may, and takes no answer. The controllers must stay small, and go on working.
func (f *target) leaveUnread(at *api.Node, procedure string, request []byte) {
	viewer, before := f.steal(view), f.residentBytes()
	for range 8 {
		conn := must(tls.Dial("tcp", at.Address, &tls.Config{
			InsecureSkipVerify: true, NextProtos: []string{"h2"}, Certificates: []tls.Certificate{*viewer.Certificate()},
		}))(f.t)
		defer conn.Close()
		io.WriteString(conn, http2.ClientPreface)
		framer := http2.NewFramer(conn, conn)
		framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		// Each call waits for the headers of the last one's answer, so that only what is held adds up.
		for call := range uint32(240) {
			beginCall(framer, 2*call+1, procedure, 0)
			framer.WriteData(2*call+1, true, request)
			for answered := false; !answered; {
				frame := must(framer.ReadFrame())(f.t)
				_, answered = frame.(*http2.HeadersFrame)
				answered = answered || frame.Header().Type == http2.FrameRSTStream && frame.Header().StreamID == 2*call+1
			}
		}
	}
	f.wantLittleGrowthSince(before)
	f.ship("v2")
}

// An empty aggregate takes two bytes to send, and over a hundred once it is decoded, which takes far longer than connecting again.
func TestAStolenRelayCannotHaveManyMessagesDecodedAtOnce(t *testing.T) {
	f := newTarget(t)
	f.Halt(f.Of(relay)[0])
	thief, leader, before := f.steal(relay), f.leader(), f.residentBytes()
	lie := must(wire.Frame(&api.ToLeader{
		Greeting: &api.Greeting{MemberList: thief.SignedMemberList()},
		Summary:  &api.Summary{Aggregates: slices.Repeat([]*api.Aggregate{{}}, 250_000)},
	}))(t)
	for range 300 {
		conn := must(wire.Dial(t.Context(), thief, leader, wire.LeaderLink))(t)
		defer conn.Close()
		conn.Write(lie)
		if f.wantLittleGrowthSince(before); t.Failed() {
			return
		}
	}
}
