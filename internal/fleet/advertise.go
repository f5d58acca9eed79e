package fleet

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// defaultLead is longer than the three failed checks, two seconds apart, that HAProxy needs by default.
const defaultLead = 10 * time.Second

var plainPath = regexp.MustCompile(`^(/[\w.~-]+)+/?$`)

func fillAdvertise(run *api.Run) {
	if a := run.Advertise; a != nil {
		orDefault(&a.Path, "/ready")
		orDefault(&a.LeadMs, defaultLead.Milliseconds())
	}
}

func checkAdvertise(run *api.Run, p *api.Policy) error {
	a, longest := run.GetAdvertise(), Millis(p.GetRollbackDeadlineMs())/4
	switch {
	case a == nil:
		return nil
	case run.Front != api.Run_FRONT_HTTP && !slices.ContainsFunc(slices.Collect(maps.Values(run.Ports)), (*api.Port).GetHttp):
		return errors.New("run.advertise is answered by an http front: set run.front to http, or the front of one of run.ports")
	case !plainPath.MatchString(a.Path) || len(a.Path) > 200:
		return fmt.Errorf("run.advertise.path is %.200q, and must be a short path such as /ready, with no query", a.Path)
	case a.LeadMs <= 0 || a.LeadMs > longest.Milliseconds():
		return fmt.Errorf("run.advertise.lead delays a rollback, and may be %v at most, which is a quarter of rollout.rollback_deadline", longest)
	}
	return nil
}

// RejoinTime is how long after a host gets ready balancers are taken to use it. One must find it in DNS before its checks can even begin.
func RejoinTime(run *api.Run) time.Duration {
	if run.GetAdvertise() == nil {
		return 0
	}
	return ListingDelay + Millis(run.Advertise.LeadMs)
}

// BindOf returns Node.bind for a host with this address and this --bind. It is empty if the address says as much. It is also empty for a
// loopback address of a host that is reached from elsewhere, since that would lead a balancer to its own machine.
func BindOf(address, bind string) string {
	name, _, _ := net.SplitHostPort(address)
	advertised, ip := net.ParseIP(name), net.ParseIP(bind)
	if ip == nil || ip.IsUnspecified() || ip.Equal(advertised) || ip.IsLoopback() && !advertised.IsLoopback() {
		return ""
	}
	return ip.String()
}

// CheckBind refuses a Node.bind that is neither empty nor an IP address.
func CheckBind(bind string) error {
	if bind != "" && net.ParseIP(bind) == nil {
		return fmt.Errorf("--bind is %.100q, and must be an IP address", bind)
	}
	return nil
}

// ClientAddress returns where clients reach a service on a host. It is empty if the service has no clients.
func ClientAddress(run *api.Run, host *api.Node) string {
	name, port, err := net.SplitHostPort(run.GetListen())
	if err != nil {
		return ""
	}
	if name == "" && host.Bind != "" {
		name = host.Bind
	} else if name == "" || net.ParseIP(name).IsUnspecified() {
		name, _, _ = net.SplitHostPort(host.Address)
	}
	return net.JoinHostPort(name, port)
}

// The list of a service's hosts that `fleetwave dns` gives to load balancers.
const (
	// ListingTTL is how long a balancer may use an answer. HAProxy asks this often too.
	ListingTTL = time.Second
	// ListingFreshFor is how long a list is used without asking the controllers. It delays a host's leaving, so it is well below any useful lead.
	ListingFreshFor = 250 * time.Millisecond
	// ListingStaleAfter is how long a query waits for the controllers if there is an earlier list.
	ListingStaleAfter = 300 * time.Millisecond
	// ListingDelay is how long a balancer may take to learn of a host that the leader lists.
	ListingDelay = 3 * time.Second

	// A balancer has the new list in time, although the controllers were too slow for its first query.
	_ = uint64(ListingDelay - ListingFreshFor - 2*(ListingTTL+ListingStaleAfter))
)
