package discovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/miekg/dns"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

var quiet = slog.New(slog.DiscardHandler)

// leaves returns a list in which host N is 10.0.0.N, and has shard (N-1)/3.
func leaves(hosts int, doubtful ...int) *api.ListEndpointsResponse {
	list := &api.ListEndpointsResponse{Version: fmt.Sprint(hosts, doubtful)}
	for n := 1; n <= hosts; n++ {
		list.Endpoints = append(list.Endpoints, &api.Endpoint{
			Host: fmt.Sprint("h", n), Address: fmt.Sprintf("10.0.%d.%d:80", n/256, n%256), Doubtful: slices.Contains(doubtful, n),
			Labels: map[string]string{"shard": fmt.Sprint((n - 1) / 3)},
		})
	}
	return list
}

func TestNoTroubleOfTheFleetsOwnEmptiesABalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer *api.ListEndpointsResponse
		var err error
		source := func(context.Context, *api.ListEndpointsRequest) (*api.ListEndpointsResponse, error) {
			return answer, err
		}
		s := &Server{lists: &lists{source: source, log: quiet, byService: map[string]list{}}}
		for _, step := range []struct {
			what   string
			answer *api.ListEndpointsResponse
			err    error
			want   string
		}{
			{"no leader at the start", nil, errors.New("no leader"), "SERVFAIL"},
			{"all is well", leaves(6), nil, "NOERROR 10.0.0.1 10.0.0.2 10.0.0.3"},
			{"one host is silent", leaves(6, 2), nil, "NOERROR 10.0.0.1 10.0.0.3"},
			{"nothing has changed", &api.ListEndpointsResponse{Version: leaves(6, 2).Version}, nil, "NOERROR 10.0.0.1 10.0.0.3"},
			{"no leader", nil, errors.New("no leader"), "NOERROR 10.0.0.1 10.0.0.3"},
			{"a new leader", &api.ListEndpointsResponse{Version: "new", LeaderIsNew: true}, nil, "NOERROR 10.0.0.1 10.0.0.3"},
			{"most of the shard is silent", leaves(6, 1, 2), nil, "NOERROR 10.0.0.1 10.0.0.2 10.0.0.3"},
			{"the service is deleted", nil, connect.NewError(connect.CodeNotFound, errors.New("gone")), "NXDOMAIN"},
		} {
			answer, err = step.answer, step.err
			time.Sleep(fleet.ListingFreshFor)
			reply := s.answer(t.Context(), new(dns.Msg).SetQuestion("0.shard.leaf.fleetwave.", dns.TypeA))
			got := []string{dns.RcodeToString[reply.Rcode]}
			for _, record := range reply.Answer {
				got = append(got, record.(*dns.A).A.String())
			}
			if strings.Join(got, " ") != step.want {
				t.Errorf("%s: got %v, want %s", step.what, got, step.want)
			}
		}
	})
}

func TestALargeServiceIsAnsweredOverTCP(t *testing.T) {
	source := func(context.Context, *api.ListEndpointsRequest) (*api.ListEndpointsResponse, error) {
		return leaves(3000), nil
	}
	s, err := Listen("127.0.0.1:0", source, quiet)
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(t.Context())
	ask := func(network, name string, kind uint16) *dns.Msg {
		reply, _, err := (&dns.Client{Net: network, Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name, kind), s.Address())
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	if !ask("udp", "_http._tcp.leaf.fleetwave.", dns.TypeSRV).Truncated {
		t.Error("a short answer does not say that it is cut")
	}
	whole := ask("tcp", "_http._tcp.leaf.fleetwave.", dns.TypeSRV)
	if whole.Truncated || len(whole.Answer) != maxAnswers || len(whole.Extra) != maxAnswers {
		t.Fatalf("%d answers, %d addresses, cut: %t", len(whole.Answer), len(whole.Extra), whole.Truncated)
	}
	if target := ask("udp", whole.Answer[0].(*dns.SRV).Target, dns.TypeA); len(target.Answer) != 1 || !dns.IsDuplicate(target.Answer[0], whole.Extra[0]) {
		t.Errorf("the first target is %v", target.Answer)
	}
	if ask("udp", "leaf.test.", dns.TypeA).Rcode != dns.RcodeRefused || ask("udp", "fleetwave.", dns.TypeA).Answer != nil {
		t.Error("it answers for a name that is no service's")
	}
}

func TestNamesWithDotsAndInMixedCaseAreAnsweredWithoutALeaderToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hasLeader := true
		source := func(_ context.Context, req *api.ListEndpointsRequest) (*api.ListEndpointsResponse, error) {
			hosts := map[string]int{"leaf": 6, "search.leaf": 2}[req.Service]
			if !hasLeader {
				return nil, errors.New("no leader")
			} else if hosts == 0 {
				return nil, connect.NewError(connect.CodeNotFound, errors.New("no such service"))
			}
			list := leaves(hosts)
			list.Endpoints[0].Labels["zone"] = "eu.1"
			return list, nil
		}
		s := &Server{lists: &lists{source: source, log: quiet, byService: map[string]list{}}}
		for _, hasLeader = range []bool{true, false} {
			for name, want := range map[string]int{
				"leaf": 6, "LeAf": 6, "search.leaf": 2, "0.shard.sEarch.leaf": 2, "eu.1.zone.leaf": 1, "1.zone.leaf": 0, "h5.name.leaf": 1,
				"h5.name.0.shard.leaf": 0, "1.SHARD.leaf": 3, "shard.leaf": 0, "1.shrad.leaf": 0,
			} {
				time.Sleep(fleet.ListingFreshFor)
				if reply := s.answer(t.Context(), new(dns.Msg).SetQuestion(name+".fleetwave.", dns.TypeA)); reply.Rcode != 0 || len(reply.Answer) != want {
					t.Errorf("with a leader: %v, %s gives %s and %d hosts", hasLeader, name, dns.RcodeToString[reply.Rcode], len(reply.Answer))
				}
			}
		}
	})
}

func TestAServiceWhoseNameBeginsWithAKeyIsNoSelectorOfAnother(t *testing.T) {
	source := func(_ context.Context, req *api.ListEndpointsRequest) (*api.ListEndpointsResponse, error) {
		return leaves(map[string]int{"leaf": 6, "shard.leaf": 2}[req.Service]), nil
	}
	s := &Server{lists: &lists{source: source, log: quiet, byService: map[string]list{}}}
	if reply := s.answer(t.Context(), new(dns.Msg).SetQuestion("shard.leaf.fleetwave.", dns.TypeA)); len(reply.Answer) != 2 {
		t.Errorf("shard.leaf gives %d hosts", len(reply.Answer))
	}
}
