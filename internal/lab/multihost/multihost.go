// Package multihost is the lab on separate machines. The operator starts a share on each, which runs one rack and records
// what happens there. A driver plays the steps through the public API. Afterwards the operator brings the records
// together, and they are merged into one history.
//
// Nothing here starts anything on another machine. All that passes between machines is the fleet's own packets, and the
// driver's asking what time it is.
package multihost

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/play"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

// NewPlan is network.NewPlan for a scenario that separate machines can play.
func NewPlan(s *scenario.Scenario) (*network.Plan, error) {
	if len(s.Faults) > 0 {
		return nil, errors.New("on separate machines the faults are the operator's to cause: take them out of the scenario")
	}
	return network.NewPlan(&s.Fleet)
}

// ReadAddresses reads a HOST:PORT for each machine of a plan from a file, in order.
func ReadAddresses(path string, plan *network.Plan) (peers []netip.AddrPort, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for word := range strings.FieldsSeq(string(text)) {
		resolved, err := net.ResolveUDPAddr("udp", word)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		peer := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
		if slices.Contains(peers, peer) {
			return nil, fmt.Errorf("%s: two machines are at %v", path, peer)
		}
		peers = append(peers, peer)
	}
	if len(peers) != len(plan.Machines) {
		return nil, fmt.Errorf("%s has %d addresses, but the scenario needs %d machines: give one for each",
			path, len(peers), len(plan.Machines))
	}
	return peers, nil
}

// Drive plays the steps, on a machine whose share was started with --door. Its result lacks the figures that only the shares
// can measure, which Merge adds.
func Drive(ctx context.Context, c testbed.Config, peers []netip.AddrPort) (*result.Result, error) {
	clocks, err := watchClocks(peers)
	if err != nil {
		return nil, err
	}
	r, err := play.Run(ctx, c)
	return r, errors.Join(err, clocks.save(c.Out))
}
