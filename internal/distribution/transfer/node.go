// Package transfer moves builds between caches. It joins the decisions of package swarm to TLS connections and a disk.
//
// A Node keeps its connections standing, so a new build finds them ready. It serves every build in its cache, and
// believes nothing that it is sent: a manifest must have the build's hash and the fleet's signature, and a piece must decode
// to the chunk that the manifest names.
package transfer

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// tendEvery is how often connections and builds are looked over, when nothing calls for it sooner.
const tendEvery = 500 * time.Millisecond

// Config is what a Node needs.
type Config struct {
	Identity *identity.Identity
	Cache    *cache.Cache
	// Listener gives the wire.Swarm connections of hosts and stores. Run closes it.
	Listener net.Listener
	Log      *slog.Logger
}

// A Node is a host's or a store's end of the swarm. Its methods are safe for concurrent use, do not block, and may be
// called before Run.
type Node struct {
	Config
	epoch   time.Time
	changed chan struct{}
	nudge   chan struct{} // to tend now
	uploads throttle
	tasks   sync.WaitGroup

	mu       sync.Mutex
	core     *swarm.Node
	alarm    *time.Timer // calls step
	alarmAt  swarm.Time
	wants    map[string][]*api.Stage // by service
	holdings map[string]*holding     // by build
	contacts map[string]*contact     // by name
	unsent   []*link                 // whose notes are to be sent once the lock is released
	storing  int                     // pieces that are being stored, each of which will end in a step
	stopped  bool
}

// New returns a node that wants nothing yet.
func New(c Config) *Node {
	if c.Log == nil {
		c.Log = slog.Default()
	}
	n := &Node{
		Config: c, epoch: time.Now(), changed: make(chan struct{}, 1), nudge: make(chan struct{}, 1),
		core: swarm.NewNode(c.Identity.Node()), alarmAt: swarm.Never,
		wants: map[string][]*api.Stage{}, holdings: map[string]*holding{}, contacts: map[string]*contact{},
	}
	n.alarm = time.AfterFunc(swarm.Never, func() { n.update(func(swarm.Time) { n.alarmAt = swarm.Never }) })
	return n
}

// Run takes part in the swarm until ctx ends. It may be called once.
func (n *Node) Run(ctx context.Context) error {
	n.tasks.Go(func() { n.accept(ctx) })
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		memberListChanged := n.Identity.MemberListChanged()
		stores, onDisk := n.Identity.Servers(api.Role_ROLE_STORE), n.Cache.List()
		n.update(func(now swarm.Time) {
			n.core.SetStores(stores)
			n.tendHoldings(now, onDisk)
			n.tendContacts(ctx, now)
		})
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-n.nudge:
		case <-memberListChanged:
		}
	}

	n.Listener.Close()
	n.update(func(now swarm.Time) {
		n.stopped = true
		for _, c := range n.contacts {
			n.hangUp(now, c)
		}
	})
	n.tasks.Wait()
	n.update(func(now swarm.Time) {
		for _, h := range n.holdings {
			h.stopWatching()
		}
	})
	return nil
}

// SetNeighbourhood gives a host its place in one service's swarm.
func (n *Node) SetNeighbourhood(place *api.Neighbourhood) {
	if place != nil {
		n.update(func(now swarm.Time) { n.core.SetNeighbourhood(now, place) })
		wait.Nudge(n.nudge)
	}
}

// Want replaces the builds to fetch for a service, most urgent first. They are also kept whole: a chunk that the cache
// drops is fetched again.
func (n *Node) Want(service string, stages []*api.Stage) {
	n.update(func(now swarm.Time) {
		n.wants[service] = stages
		n.core.Want(now, service, stages)
	})
	wait.Nudge(n.nudge)
}

// Drop forgets a service's wants and neighbourhood.
func (n *Node) Drop(service string) {
	n.update(func(now swarm.Time) {
		delete(n.wants, service)
		n.core.Drop(now, service)
	})
	wait.Nudge(n.nudge)
}

// Added says that the caller has itself begun a build in the cache, so that peers who wait for it hear at once.
func (n *Node) Added(build string) {
	n.update(func(swarm.Time) {
		if h := n.holdings[build]; h != nil {
			h.stale, h.retryAt = true, 0
		}
	})
	wait.Nudge(n.nudge)
}

// SetLimits applies the operator's caps, from now on.
func (n *Node) SetLimits(limits *api.Limits) {
	n.update(func(now swarm.Time) {
		n.core.SetLimits(now, limits)
		n.uploads.set(n.core.UploadLimit())
	})
}

// Flow says how much of a build is here and from where it came. It is nil if the build is neither wanted nor served.
func (n *Node) Flow(build string) *api.Flow {
	n.mu.Lock()
	defer n.mu.Unlock()
	flow := n.core.Flow(build)
	if h := n.holdings[build]; flow != nil && h != nil && h.copy != nil {
		flow.DoneBytes = h.copy.HeldBytes()
	}
	return flow
}

// Trouble is why this disk cannot take the build at present, or nil. The node keeps trying.
func (n *Node) Trouble(build string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.holdings[build]; h != nil {
		return h.trouble
	}
	return nil
}

// Changed tells one reader when a copy is begun, becomes whole or stops being so, or its trouble changes.
func (n *Node) Changed() <-chan struct{} { return n.changed }

// update makes a change under the lock, and carries out what the core then decides. Nothing in it may block.
func (n *Node) update(change func(now swarm.Time)) {
	n.mu.Lock()
	n.step(change)
	unsent := n.unsent
	n.unsent = nil
	n.mu.Unlock()
	for _, l := range unsent {
		n.sendNotes(l)
	}
}

func (n *Node) step(change func(now swarm.Time)) {
	now := n.now()
	change(now)
	if n.stopped {
		n.alarm.Stop()
		return
	}
	effects := n.core.Step(now)
	for _, s := range effects.Sends {
		n.queueNotes(now, s.To.Link.(*link), s.Notes...)
	}
	for _, u := range effects.Uploads {
		u.To.Link.(*link).queueUpload(n.upload(u))
	}
	n.wakeBy(now, effects.Wake)
}

func (n *Node) wakeBy(now, at swarm.Time) {
	if at < n.alarmAt {
		n.alarmAt = at
		n.alarm.Reset(at - now)
	}
}

func (n *Node) isStore() bool { return n.Identity.Node().Role == api.Role_ROLE_STORE }

func (n *Node) now() swarm.Time { return time.Since(n.epoch) }
