package testbed

import (
	"context"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// RecordUse adds this computer's counters to the history every second, until the context ends. It does nothing unless the
// config asks for it, since reading every process costs time that a fault test may not have.
func (b *Bed) RecordUse(ctx context.Context) {
	for b.SampleUse && wait.Sleep(ctx, time.Second) {
		use := history.Use{
			AwaitedCores: scenario.Seconds(machine.Awaited("cpu").Seconds()), AwaitedDisk: scenario.Seconds(machine.Awaited("io").Seconds()),
			Roles: map[scenario.Role]history.RoleUse{},
		}
		if b.Multihost != nil {
			use.Machine = b.Multihost.Machine
		}
		traffic, _ := b.Network.Traffic() // An unshaped network counts no bytes.
		for _, n := range b.Nodes() {
			sum := use.Roles[n.Role]
			sum.Nodes++
			sum.CPU += n.Usage().CPU
			sum.BytesReceived += traffic.Into[n.Name]
			sum.BytesSent += traffic.OutOf[n.Name]
			use.Roles[n.Role] = sum
			if n.Role == scenario.Host && !slices.Contains(use.Racks, n.RackName()) {
				use.Racks = append(use.Racks, n.RackName())
			}
		}
		b.Recorder.Record(history.Event{Use: &use})
	}
}
