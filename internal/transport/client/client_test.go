package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
	"github.com/fleetwave/fleetwave/internal/transport/wire/wiretest"
)

// A stage is a fleet whose controllers give scripted answers, over real connections.
type stage struct {
	*identitytest.Fleet
	apiconnect.UnimplementedControlHandler
	apiconnect.UnimplementedMembershipHandler
	apiconnect.UnimplementedStatusHandler
	t       *testing.T
	servers []*api.Node
	// leaderless makes every status stream an endless one of old news.
	leaderless bool

	mu     sync.Mutex
	script []error // the last is repeated
	heard  []string
	asked  []string
}

var (
	noMajority = wire.Refusal(connect.CodeUnavailable, errors.New("no majority"))
	barred     = wire.Refusal(connect.CodeFailedPrecondition, errors.New("the build is barred"))
	noSuchCall = wire.Refusal(connect.CodeUnimplemented, errors.New("no such call"))
	deposed    = connect.NewError(connect.CodeUnavailable, errors.New("deposed while committing"))
	errDies    = errors.New("dies without answering")
)

func newStage(t *testing.T, script ...error) *stage {
	return &stage{Fleet: identitytest.NewFleet(t), t: t, script: script}
}

func (s *stage) add(n *api.Node) *api.Node {
	s.servers = append(s.servers, n)
	s.SetServers(s.servers...)
	return n
}

func (s *stage) serve(role api.Role, region string) (*api.Node, *wire.Server) {
	id := s.Identity(&api.Node{Name: fmt.Sprint(region, len(s.servers)), Role: role, Region: region})
	server := wiretest.Serve(id)
	s.t.Cleanup(func() { server.Close() })
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewControlHandler(s))
	mux.Handle(apiconnect.NewMembershipHandler(s))
	mux.Handle(apiconnect.NewStatusHandler(s))
	server.HTTP(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		s.asked = append(s.asked, id.Node().Name)
		s.mu.Unlock()
		mux.ServeHTTP(w, r)
	}))
	return s.add(identitytest.At(id, server.Addr().String())), server
}

func (s *stage) controller(region string) *api.Node {
	n, _ := s.serve(api.Role_ROLE_CONTROLLER, region)
	return n
}

// frozen adds a controller whose kernel still takes connections.
func (s *stage) frozen(region string) net.Listener {
	listener := wiretest.Listen()
	s.t.Cleanup(func() { listener.Close() })
	s.add(&api.Node{Role: api.Role_ROLE_CONTROLLER, Region: region, Address: listener.Addr().String()})
	return listener
}

func (s *stage) dead(region string) {
	s.add(&api.Node{Role: api.Role_ROLE_CONTROLLER, Region: region, Address: "127.0.0.1:1"})
}

func (s *stage) operator() *identity.Identity {
	return s.Identity(&api.Node{Name: "ann", Role: api.Role_ROLE_ADMIN, Region: "near"})
}

func (s *stage) answer(heard string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.script[min(len(s.heard), len(s.script)-1)]
	if s.heard = append(s.heard, heard); err == errDies {
		panic(http.ErrAbortHandler)
	}
	return err
}

func (s *stage) record() (heard, asked []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.heard), slices.Clone(s.asked)
}

func (s *stage) Freeze(_ context.Context, order *api.ServiceOrder) (*api.Done, error) {
	return &api.Done{}, s.answer(order.Key)
}

func (s *stage) Enrol(_ context.Context, request *api.EnrolRequest) (*api.Credentials, error) {
	if err := s.answer(string(request.Node.PublicKey)); err != nil {
		return nil, err
	}
	request.Node.Role = api.Role_ROLE_HOST
	return s.Credentials(request.Node, s.Sign(&api.MemberList{Servers: s.servers}))
}

func (s *stage) Renew(ctx context.Context, _ *api.RenewRequest) (*api.Credentials, error) {
	return s.Credentials(wire.Caller(ctx), nil)
}

func (s *stage) WatchStatus(ctx context.Context, _ *api.StatusRequest,
	stream *connect.ServerStream[api.StatusResponse]) error {
	for s.leaderless {
		if err := stream.Send(&api.StatusResponse{AgeMs: time.Hour.Milliseconds()}); err != nil {
			return err
		}
		if !wait.Sleep(ctx, time.Millisecond) {
			return nil
		}
	}
	stream.Send(&api.StatusResponse{})
	<-ctx.Done()
	return nil
}

func fate(err error) string {
	switch {
	case err == nil:
		return "done"
	case Refused(err):
		return "refused"
	default:
		return "unknown"
	}
}

func TestFateOfAnOrder(t *testing.T) {
	for name, c := range map[string]struct {
		script   []error
		want     string
		attempts int
	}{
		"an election is sat out":             {[]error{noMajority, noMajority, nil}, "done", 3},
		"refused by all":                     {[]error{noMajority}, "refused", 3},
		"an older controller is passed over": {[]error{noSuchCall, nil}, "done", 2},
		"a call that none of them knows":     {[]error{noSuchCall}, "refused", 3},
		"a final refusal is not repeated":    {[]error{barred}, "refused", 1},
		"a later success settles a doubt":    {[]error{deposed, errDies, nil}, "done", 3},
		"later refusals do not":              {[]error{deposed, noMajority}, "unknown", 3},
		"nor does a final one":               {[]error{errDies, barred}, "unknown", 2},
		"an error without the header is open": {[]error{connect.NewError(connect.CodeInternal, errors.New("bug"))},
			"unknown", 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, c.script...)
				for range 3 {
					s.controller("far")
				}
				client := New(s.operator())
				client.Patience = 0
				_, err := client.Freeze(t.Context(), &api.ServiceOrder{})
				keys, _ := s.record()
				if fate(err) != c.want || len(keys) != c.attempts {
					t.Errorf("%s after %d attempts (%v), want %s after %d", fate(err), len(keys), err, c.want, c.attempts)
				}
				if keys[0] == "" || len(slices.Compact(keys)) != 1 {
					t.Errorf("the keys were %q", keys)
				}
			})
		})
	}
}

func TestTheFirstCommandWaitsLongerForAFleetThatIsBeingFounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founding := wire.Refusal(connect.CodeUnavailable, errors.New("no majority"))
		founding.Meta().Set(wire.FoundingHeader, "true")
		s := newStage(t, founding)
		s.controller("near")
		founder, err := s.NewIdentity(&api.Node{Name: "ann", Role: api.Role_ROLE_ADMIN}, s.Sign(&api.MemberList{Servers: s.servers}))
		if err != nil {
			t.Fatal(err)
		}
		c, began := New(founder), time.Now()
		c.Patience = 500 * time.Millisecond
		_, err = c.Freeze(t.Context(), &api.ServiceOrder{})
		if took := time.Since(began); Message(err) == "no majority" && took < longWaitFactor*c.Patience {
			t.Errorf("it gave up after %v", took)
		}
	})
}

func TestAFounderIsRefusedPromptlyByAFleetThatHasLostItsMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, noMajority)
		s.controller("near")
		founder, err := s.NewIdentity(&api.Node{Name: "ann", Role: api.Role_ROLE_ADMIN}, s.Sign(&api.MemberList{Servers: s.servers}))
		if err != nil {
			t.Fatal(err)
		}
		c, attempts := New(founder), 0
		c.Patience = time.Second
		c.Observe = func(*api.Node, string, proto.Message) func(proto.Message, error) {
			attempts++
			return func(proto.Message, error) { time.Sleep(c.Patience) } // One attempt uses it up.
		}
		if _, err = c.Freeze(t.Context(), &api.ServiceOrder{}); !Refused(err) || attempts != 1 {
			t.Errorf("after %d attempts it got %v", attempts, err)
		}
	})
}

func TestNoNodeAnswersForTheOneWhoseAddressItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, nil)
		successor := s.controller("near")
		dead, operator := &api.Node{Name: "dead", Role: successor.Role, Address: successor.Address}, s.operator()
		_, err := Pinned(operator, dead).Freeze(t.Context(), &api.ServiceOrder{})
		if heard, _ := s.record(); !Refused(err) || len(heard) > 0 {
			t.Errorf("the order was heard %d times, and gave %v", len(heard), err)
		}
		shared := wire.HTTPClient(operator, successor.Role)
		defer shared.CloseIdleConnections()
		for _, to := range []*api.Node{successor, dead} {
			_, err := apiconnect.NewControlClient(wire.AnsweredBy(to, shared), "https://"+to.Address).Freeze(t.Context(), &api.ServiceOrder{})
			if (err == nil) != (to == successor) {
				t.Errorf("a call of %s gives %v", to.Name, err)
			}
		}
	})
}

func TestOrderThatReachedNobodyIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		s.dead("near")
		s.frozen("far")
		c := New(s.operator())
		c.Patience = 0
		if _, err := c.Freeze(t.Context(), &api.ServiceOrder{}); fate(err) != "refused" ||
			connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%s: %v", fate(err), err)
		}
	})
}

func TestControllersWordOutranksTheNetworks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, noMajority)
		s.controller("near")
		s.dead("far")
		c := New(s.operator())
		c.Patience = 0
		if _, err := c.Freeze(t.Context(), &api.ServiceOrder{}); Message(err) != "no majority" {
			t.Error(err)
		}
	})
}

func TestPrefersItsRegionAndThenWhatWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, nil, noMajority, nil)
		s.controller("far")
		s.controller("near")
		s.controller("far")
		c := New(s.operator())
		for range 4 {
			c.Freeze(t.Context(), &api.ServiceOrder{})
		}
		_, asked := s.record()
		if len(asked) != 5 || asked[0] != "near1" || asked[1] != "near1" || asked[2] == "near1" ||
			len(slices.Compact(asked)) != 2 {
			t.Errorf("asked %q", asked)
		}
	})
}

func TestImpatientCallerGetsPastAFrozenController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, nil)
		s.frozen("near")
		s.controller("far")
		c := New(s.operator())
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		c.Freeze(ctx, &api.ServiceOrder{})
		if next := c.candidates()[0]; next.Region != "far" {
			t.Errorf("the next call would start at %v", next)
		}
	})
}

// freezable passes one connection on until freeze is called, and then keeps it open and silent.
func freezable(t *testing.T, listener net.Listener, to string) (freeze func()) {
	upstream, err := wire.DialTCP(t.Context(), "tcp", to)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			context.AfterFunc(t.Context(), func() { conn.Close() })
			go io.Copy(conn, upstream)
			io.Copy(upstream, conn)
		}
	}()
	return func() { upstream.Close() }
}

func TestMovesOnFromAControllerThatFreezesMidConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, nil)
		freeze := freezable(t, s.frozen("near"), s.controller("far").Address)
		c := New(s.operator())
		c.Freeze(t.Context(), &api.ServiceOrder{})
		freeze()
		// Only the pings can end the first attempt before this deadline.
		ctx, cancel := context.WithTimeout(t.Context(), answerTimeout)
		defer cancel()
		if _, err := c.Freeze(ctx, &api.ServiceOrder{}); err != nil {
			t.Error(err)
		}
	})
}

func TestPinnedAsksOneControllerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, noMajority, nil)
		s.controller("near")
		_, err := Pinned(s.operator(), s.controller("far")).Freeze(t.Context(), &api.ServiceOrder{})
		if _, asked := s.record(); fate(err) != "refused" || !slices.Equal(asked, []string{"far1"}) {
			t.Errorf("asked %q: %v", asked, err)
		}
	})
}

func TestWatchListensToARelayUntilItDies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		s.controller("near")
		_, relay := s.serve(api.Role_ROLE_RELAY, "far")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		next := []func(){func() { relay.Close() }, cancel}
		New(s.operator()).Watch(ctx, &api.StatusRequest{}, func(*api.StatusResponse) { next[0](); next = next[1:] })
		if _, asked := s.record(); !slices.Equal(asked, []string{"far1", "near0"}) {
			t.Errorf("asked %q", asked)
		}
	})
}

func TestWatchWaitsWithARelayIfNobodyHasALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		s.leaderless = true
		s.controller("near")
		s.serve(api.Role_ROLE_RELAY, "far")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		seen := 0
		New(s.operator()).Watch(ctx, &api.StatusRequest{}, func(*api.StatusResponse) {
			if _, asked := s.record(); len(asked) > 2 {
				if seen++; seen == 10 {
					cancel()
				}
			}
		})
		if _, asked := s.record(); !slices.Equal(asked, []string{"far1", "near0", "far1"}) {
			t.Errorf("asked %q", asked)
		}
	})
}

func (s *stage) token(addresses ...string) string {
	return identity.Token{Secret: []byte("secret"), Fingerprint: s.Fingerprint(), Controllers: addresses}.String()
}

func TestEnrolmentAsksForTheSameKeyUntilItHasCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, errDies, barred, noMajority, nil)
		dir, token := filepath.Join(t.TempDir(), "id"), s.token(s.controller("near").Address)
		if _, err := Enrol(t.Context(), dir, token, &api.Node{Name: "web1"}); err == nil {
			t.Fatal("the first run should have failed")
		}
		if _, err := identity.Load(dir); !errors.Is(err, identity.ErrNotEnrolled) {
			t.Fatal(err)
		}
		if _, err := Enrol(t.Context(), dir, token, &api.Node{Name: "web1"}); err != nil {
			t.Fatal(err)
		}
		id, err := identity.Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		if keys, _ := s.record(); !slices.Equal(slices.Compact(keys), []string{string(id.Node().PublicKey)}) ||
			id.ProofKey() == nil {
			t.Errorf("asked for the keys %q, and has the proof key %q", keys, id.ProofKey())
		}
		if info, _ := os.Stat(dir); info.Mode().Perm() != 0o700 {
			t.Errorf("the folder's mode is %v", info.Mode())
		}
	})
}

func TestTokenIsToldOnlyToItsFleetsControllers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := newStage(t, nil), newStage(t, nil)
		relay, _ := ours.serve(api.Role_ROLE_RELAY, "near")
		_, err := Enrol(t.Context(), "", ours.token(relay.Address, theirs.controller("near").Address), &api.Node{Name: "web1"})
		if err == nil || !strings.Contains(err.Error(), "create a new token") {
			t.Error(err)
		}
		for _, s := range []*stage{ours, theirs} {
			if _, asked := s.record(); len(asked) > 0 {
				t.Errorf("told %q", asked)
			}
		}
	})
}

func TestCertificatesRenewThemselvesWithTheSameKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, role := range []api.Role{api.Role_ROLE_HOST, api.Role_ROLE_CONTROLLER} {
			s, dir := newStage(t), t.TempDir()
			if role != api.Role_ROLE_CONTROLLER {
				s.controller("near")
			}
			id := s.Identity(&api.Node{Name: "old", Role: role})
			der, _ := s.IssueAt(id.Node(), time.Now().Add(-identity.CertificateLife/2))
			if err := errors.Join(id.SaveTo(dir), id.AdoptCredentials(&api.Credentials{Certificate: der})); err != nil ||
				!RenewalDue(id) {
				t.Fatal("the certificate should be due", err)
			}
			go KeepRenewed(t.Context(), id)
			for RenewalDue(id) {
				time.Sleep(time.Millisecond)
			}
			if again, err := identity.Load(dir); err != nil || RenewalDue(again) {
				t.Errorf("the renewal of a %v did not survive a restart: %v", role, err)
			}
		}
	})
}

func TestARunningNodeRenewsWhenThatFallsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		s.controller("near")
		id := s.Identity(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY})
		der, _ := s.IssueAt(id.Node(), time.Now().Add(identity.RenewBefore-identity.CertificateLife+2*time.Second))
		if err := id.AdoptCredentials(&api.Credentials{Certificate: der}); err != nil {
			t.Fatal(err)
		}
		expires := id.Expires()
		go keepRenewed(t.Context(), id, 20*time.Millisecond)
		waittest.Poller(time.Millisecond, time.Minute)(t, "a renewal", func() bool { return id.Expires().After(expires) })
	})
}

func (s *stage) GetRoster(context.Context, *api.GetRosterRequest) (*api.Signed, error) {
	return s.Sign(&api.MemberList{Version: 1 << 20, Servers: s.servers, RevokedKeys: [][]byte{[]byte("the stolen relay")}}), nil
}

func TestAHostHearsOfARevocationThatItsRelayKeepsFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		s.controller("near")
		id := s.Identity(&api.Node{Name: "host", Role: api.Role_ROLE_HOST})
		revoked := id.MemberListChanged()
		go keepRenewed(t.Context(), id, time.Millisecond)
		select {
		case <-revoked:
		case <-time.After(time.Minute):
			t.Fatal("the host never asked the controllers")
		}
	})
}

// Only the leader knows of the removal. The other controller goes on forwarding calls to it, with a key that it now refuses.
func TestACallGoesPastAControllerThatHasJustBeenRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, nil)
		listen := func(region string, handler http.Handler) (*identity.Identity, *api.Node) {
			id := s.Identity(&api.Node{Name: region, Role: api.Role_ROLE_CONTROLLER, Region: region})
			server := wiretest.Serve(id)
			t.Cleanup(func() { server.Close() })
			server.HTTP(handler)
			return id, s.add(identitytest.At(id, server.Addr().String()))
		}
		_, control := apiconnect.NewControlHandler(s)
		leader, leaderNode := listen("far", control)
		forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: leaderNode.Address})
		removed, removedNode := listen("near", forwarder)
		forwarder.Transport = wire.HTTPClient(removed, api.Role_ROLE_CONTROLLER).Transport

		operator, former := s.operator(), s.operator()
		if err := leader.AdoptMemberList(s.Sign(&api.MemberList{
			Version: leader.MemberList().Version + 1, RevokedKeys: [][]byte{removedNode.PublicKey, former.Node().PublicKey},
		})); err != nil {
			t.Fatal(err)
		}
		var asked []string
		c := New(operator)
		c.Observe = func(to *api.Node, _ string, _ proto.Message) func(proto.Message, error) {
			asked = append(asked, to.Name)
			return func(proto.Message, error) {}
		}
		if _, err := c.Freeze(t.Context(), &api.ServiceOrder{}); err != nil || !slices.Equal(asked, []string{"near", "far"}) {
			t.Errorf("the client asked %v, and the error is %v", asked, err)
		}
		if _, err := Pinned(former, leaderNode).Freeze(t.Context(), &api.ServiceOrder{}); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("an operator whose own key is revoked got %v", err)
		}
		if heard, _ := s.record(); len(heard) != 1 {
			t.Errorf("the leader heard %d orders", len(heard))
		}
	})
}
