package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/transport/client"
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
