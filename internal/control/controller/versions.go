package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Version 0.1.0 does not name itself to a controller. Its relays and stores are known by a greeting without a member list, and its
// builders by asking for reverts without a report on their branches. Relays check the hosts' versions.

// oldNodeMemory is how long a node counts as too old after it last showed that. One that is running shows it far more often.
const oldNodeMemory = time.Minute

// oldNodes are the nodes that are being refused for their version.
type oldNodes struct {
	mu     sync.Mutex
	seenAt map[string]time.Time // by name
}

// note records what a node has just shown, and reports whether it is news that the node is too old.
func (o *oldNodes) note(name string, tooOld bool) (news bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !tooOld {
		delete(o.seenAt, name)
		return false
	}
	if o.seenAt == nil {
		o.seenAt = map[string]time.Time{}
	}
	_, known := o.seenAt[name]
	o.seenAt[name] = time.Now()
	return !known
}

func (o *oldNodes) names() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.seenAt, func(_ string, at time.Time) bool { return time.Since(at) > oldNodeMemory })
	return slices.Sorted(maps.Keys(o.seenAt))
}

// checkVersion takes what a node has shown of its version, and refuses it if that is too old.
func (c *controller) checkVersion(node *api.Node, tooOld bool) error {
	if c.oldNodes.note(node.Name, tooOld) {
		c.Log.Warn("refusing a node", "name", node.Name, "reason", fleet.TooOld)
	}
	if tooOld {
		return versionRefusal(node)
	}
	return nil
}

// checkBuilder refuses work to a builder that has lately shown itself to be too old.
func (c *controller) checkBuilder(ctx context.Context) error {
	if builder := caller(ctx); slices.Contains(c.oldNodes.names(), builder.Name) {
		return versionRefusal(builder)
	}
	return nil
}

func versionRefusal(node *api.Node) error {
	return wire.Refusal(connect.CodeFailedPrecondition, fmt.Errorf("%s: upgrade the package of %s", fleet.TooOld, node.Name))
}
