package world

import (
	"errors"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A follower is a relay or a store: a node that connects to every controller that believes that it leads.
type follower struct {
	*Process
	uplinks []*uplink
	// connected sets a new uplink's callbacks, and returns how much of the directory of hosts the node has.
	connected func(*uplink) (directoryVersion uint64)
}

// An uplink is a follower's connection to a term. It is the leaderdriver.Conn at the leader's end.
type uplink struct {
	up, down *pipe

	// These belong to the leader's clock. woken says that a message has been scheduled.
	term  *Term
	link  *leaderdriver.Link
	woken bool

	// These belong to the follower's.
	follower *follower
	received func(*api.FromLeader)
	ended    func()
}

func (w *World) addFollower(p *Process, connected func(*uplink) uint64) *follower {
	f := &follower{Process: p, connected: connected}
	w.followers = append(w.followers, f)
	p.onStop = f.stop
	return f
}

func (f *follower) stop() {
	for len(f.uplinks) > 0 {
		f.uplinks[0].hangUp()
	}
}

// follow connects to a term, unless there is a connection already or none can be made.
func (f *follower) follow(t *Term) {
	if slices.ContainsFunc(f.uplinks, func(u *uplink) bool { return u.term == t }) || !f.Talks(t.Process) {
		return
	}
	u := &uplink{term: t, follower: f, up: newPipe(f.Process, t.Process, f.Now()), down: newPipe(t.Process, f.Process, f.Now())}
	f.uplinks = append(f.uplinks, u)
	u.link = t.driver.Attach(f.Node, f.connected(u), u)
	u.Wake()
	t.While(fleet.HeartbeatEvery, u.leaderHeartbeat)
	f.While(fleet.HeartbeatEvery, u.followerHeartbeat)
}

func (u *uplink) leaderHeartbeat() bool {
	if u.up.silentFor() > fleet.LinkTimeout {
		u.link.Close(errTimeout)
	}
	u.sendToFollower()
	return !u.link.Closed()
}

func (u *uplink) followerHeartbeat() bool {
	if u.down.silentFor() > fleet.LinkTimeout {
		u.hangUp()
	}
	u.sendToLeader(&api.ToLeader{})
	return !u.down.closed
}

func (u *uplink) Wake() {
	if !u.woken {
		u.woken = true
		u.term.After(0, func() {
			u.woken = false
			u.sendToFollower()
		})
	}
}

func (u *uplink) sendToFollower() {
	if !u.link.Closed() {
		m := u.link.Next()
		u.down.send(func() { u.received(m) })
	}
}

func (u *uplink) sendToLeader(m *api.ToLeader) {
	if !u.down.closed {
		u.up.send(func() { u.link.Receive(m) })
	}
}

// Close closes the leader's end.
func (u *uplink) Close(reason error) {
	if errors.Is(reason, leaderdriver.ErrBadSummary) {
		u.term.World.Observer.Rejected(u.term.Process, reason)
	}
	u.up.closed = true
	u.down.send(u.hangUp)
}

// hangUp closes the follower's end.
func (u *uplink) hangUp() {
	f := u.follower
	if u.down.closed {
		return
	}
	u.down.closed = true
	f.uplinks = slices.DeleteFunc(f.uplinks, func(other *uplink) bool { return other == u })
	u.ended()
	if !f.poweredOff {
		u.up.send(func() { u.link.Close(errors.New("the peer closed the connection")) })
	}
}

// A StoreDisk holds a store's builds.
type StoreDisk interface {
	// Whole lists the builds that are complete.
	Whole() []string
	// Fetch gets the builds in the leader's catalogue from the other stores.
	Fetch(*api.Catalogue)
}

// A Store passes the leader's catalogue to its disk, and tells the leader what that holds.
type Store struct {
	*follower
	disk StoreDisk
	// Receiving has the builds that are being uploaded to the store. Call BuildsChanged after replacing it.
	Receiving []string
}

// AddStore makes a process a store. It must have been enrolled.
func (w *World) AddStore(p *Process, disk StoreDisk) *Store {
	s := &Store{disk: disk}
	s.follower = w.addFollower(p, func(u *uplink) uint64 {
		u.ended = func() {}
		u.received = func(m *api.FromLeader) {
			if m.Catalogue != nil {
				disk.Fetch(m.Catalogue)
			}
		}
		s.BuildsChanged()
		return 0
	})
	w.stores = append(w.stores, s)
	return s
}

// BuildsChanged has the store send its inventory.
func (s *Store) BuildsChanged() {
	for _, u := range s.uplinks {
		u.sendToLeader(&api.ToLeader{Inventory: &api.Inventory{Builds: slices.Clone(s.disk.Whole()), Receiving: s.Receiving}})
	}
}
