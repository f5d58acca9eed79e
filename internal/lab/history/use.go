package history

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Use has the counters of one computer, which only grow until it stops.
type Use struct {
	// Machine is the computer's index, or 0 if the whole fleet is on one.
	Machine int `json:"machine"`
	// Racks are those of its hosts.
	Racks []string `json:"racks,omitempty"`
	// AwaitedCores and AwaitedDisk are the times in which at least one of its threads waited for a core, or for a disk.
	AwaitedCores scenario.Seconds `json:"awaited_cores_s"`
	AwaitedDisk  scenario.Seconds `json:"awaited_disk_s"`

	Roles map[scenario.Role]RoleUse `json:"roles"`
}

// A RoleUse has the sums over a computer's nodes of one role, their programs included.
type RoleUse struct {
	Nodes         int           `json:"nodes"`
	CPU           time.Duration `json:"cpu"`
	BytesReceived int64         `json:"in"`
	BytesSent     int64         `json:"out"`
}
