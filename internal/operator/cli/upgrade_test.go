package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/distribution/publish/publishtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

func TestAnUpgradeNamesTheHostsThatNoBinaryIsFor(t *testing.T) {
	for _, c := range []struct {
		given, warning, refusal string
		excluded                bool
	}{
		{given: "amd64 arm64"},
		{given: "amd64 arm64 riscv64", refusal: "which is for riscv64"},
		{given: "amd64", warning: "arm64, the processor of 1 host: small", refusal: "1 of 2 hosts cannot be upgraded"},
		{given: "amd64", excluded: true, warning: "1 host: small"},
		{given: "riscv64", warning: "1 host: big", refusal: "no host that is present can run"},
	} {
		hosts := []*api.HostStatus{
			{Node: &api.Node{Name: "big"}, Present: true, Processor: "amd64"},
			{Node: &api.Node{Name: "small"}, Present: true, Processor: "arm64"},
		}
		if c.excluded {
			hosts[1].Node.ExcludedBecause = "it is a test"
		}
		var binaries []binary
		for processor := range strings.FieldsSeq(c.given) {
			binaries = append(binaries, binary{processor: processor})
		}
		warnings, err := checkProcessors(binaries, hosts)
		if !strings.Contains(fmt.Sprint(warnings), c.warning) || (warnings == nil) != (c.warning == "") ||
			!strings.Contains(fmt.Sprint(err), c.refusal) || (err == nil) != (c.refusal == "") {
			t.Errorf("%+v: got %q and %v", c, warnings, err)
		}
	}
}

func TestAFirstUpgradeNamesTheSilentHostsThatItWouldWaitFor(t *testing.T) {
	hosts := []*api.HostStatus{{Node: &api.Node{Name: "here"}, Present: true}, {Node: &api.Node{Name: "gone"}}}
	if err := checkPresence(hosts); !strings.Contains(fmt.Sprint(err), "1 host: gone") {
		t.Errorf("got %v", err)
	}
	hosts[1].Node.ExcludedBecause = "it is in repair"
	if err := checkPresence(hosts); err != nil {
		t.Error(err)
	}
}

// neverUpgraded is a fleet with one silent host, which refuses every change.
type neverUpgraded struct {
	apiconnect.ControlClient
}

func (neverUpgraded) GetService(context.Context, *api.GetServiceRequest) (*api.GetServiceResponse, error) {
	return new(api.GetServiceResponse), nil
}

func (neverUpgraded) ListHosts(context.Context, *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	return &api.ListHostsResponse{Total: 1, Hosts: []*api.HostStatus{{Node: &api.Node{Name: "gone"}}}}, nil
}

func (neverUpgraded) ApplyService(context.Context, *api.ApplyServiceRequest) (*api.ApplyServiceResponse, error) {
	return nil, errors.New("an order was given")
}

func TestAFirstUpgradeIsRefusedBeforeItGivesAnyOrder(t *testing.T) {
	a := &app{client: &client.Client{ControlClient: neverUpgraded{}}}
	if err := a.recordInstalledAgents(t.Context(), "key", ""); !strings.Contains(fmt.Sprint(err), "1 host: gone") {
		t.Errorf("got %v", err)
	}
}

// orderBook is a fleet that has never been upgraded. It notes each order, and starts no rollout.
type orderBook struct {
	neverUpgraded
	store  *api.Node
	orders []string
}

func (*orderBook) ListHosts(context.Context, *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	return new(api.ListHostsResponse), nil
}

func (b *orderBook) RegisterBuild(context.Context, *api.RegisterBuildRequest) (*api.RegisterBuildResponse, error) {
	return &api.RegisterBuildResponse{Stores: []*api.Node{b.store}}, nil
}

func (neverUpgraded) GetKeyUse(context.Context, *api.GetKeyUseRequest) (*api.GetKeyUseResponse, error) {
	return new(api.GetKeyUseResponse), nil
}

func (*orderBook) GetBuild(context.Context, *api.GetBuildRequest) (*api.Build, error) {
	return new(api.Build), nil
}

func (b *orderBook) ApplyService(_ context.Context, r *api.ApplyServiceRequest) (*api.ApplyServiceResponse, error) {
	b.orders = append(b.orders, "apply "+r.Key)
	return new(api.ApplyServiceResponse), nil
}

func (b *orderBook) StartRollout(_ context.Context, r *api.StartRolloutRequest) (*api.Rollout, error) {
	b.orders = append(b.orders, fmt.Sprintf("start %s, if idle: %t", r.Key, r.IfIdle))
	return nil, errors.New("not now")
}

func TestRunsOfAFirstUpgradeWithOneKeyGiveTheSameOrders(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	book := &orderBook{store: publishtest.Store(t, fleet, "east", func() {})}
	id := fleet.Identity(&api.Node{Name: "admin", Role: api.Role_ROLE_ADMIN})
	a := &app{client: client.New(id), id: id, stderr: io.Discard}
	a.client.ControlClient = book
	_ = a.recordInstalledAgents(t.Context(), "key", filepath.Join(t.TempDir(), "installed"))
	if want := []string{"apply key-setup", "start key-first, if idle: true"}; !slices.Equal(book.orders, want) {
		t.Errorf("got %q, want %q", book.orders, want)
	}
}
