package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A host may read only the builds of services that select it. Every request rests on a watch, so it is the watch that is checked.
// One that is not allowed is withheld from the swarm and not refused, since the peer may just have had its goal sooner than this node.

// staleLabelsAfter is how long a watch is withheld before the peer is made to connect again, in case it has new labels.
const staleLabelsAfter = time.Second

// A withheldWatch waits until its peer may read the build.
type withheldWatch struct {
	swarm.Message
	since swarm.Time
}

// SetHosts says which hosts may read a service's builds. Until then none may.
func (n *Node) SetHosts(service string, hosts *api.Selector) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hosts[service] = hosts
	wait.Nudge(n.nudge)
}

// SetServices says, by build, which services have it. A node that has not been told goes by what it wants for each service. Either
// way a build also belongs to the service that its signature names.
func (n *Node) SetServices(services map[string][]string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.services = services
	wait.Nudge(n.nudge)
}

// readSignatures returns the service that each build's signature names. It must be called without the lock.
func (n *Node) readSignatures(builds []string, known map[string]string) map[string]string {
	signedFor := make(map[string]string, len(builds))
	for _, build := range builds {
		if signedFor[build] = known[build]; signedFor[build] == "" {
			signedFor[build] = cache.ServiceOf(n.Cache.Signature(build))
		}
	}
	return signedFor
}

// readersOf returns the hosts of each service that has a build, as far as this node knows.
func (n *Node) readersOf(build string) (readers []*api.Selector) {
	services := append([]string{n.signedFor[build]}, n.services[build]...)
	if n.services == nil {
		for service, stages := range n.wants {
			if slices.ContainsFunc(stages, func(s *api.Stage) bool { return s.Build == build }) {
				services = append(services, service)
			}
		}
	}
	for _, service := range services {
		if hosts, known := n.hosts[service]; known {
			readers = append(readers, hosts)
		}
	}
	return readers
}

func (n *Node) mayRead(l *link, build string) bool {
	peer := l.peer.Node
	return peer.Role == api.Role_ROLE_STORE ||
		slices.ContainsFunc(n.readersOf(build), func(hosts *api.Selector) bool { return fleet.Selects(hosts, peer) })
}

// baseFor returns the base that a peer has asked for, or "" if it may not read that build. A delta gives away what its base has.
func (n *Node) baseFor(l *link, u swarm.Upload) string {
	if tracked := n.builds[u.Build]; u.Base == "" || (tracked != nil && tracked.base == u.Base) || n.mayRead(l, u.Base) {
		return u.Base
	}
	return ""
}

// takeWatch passes a watch on to the swarm, or withholds it.
func (n *Node) takeWatch(now swarm.Time, l *link, watch swarm.Message) error {
	held, isHeld := l.withheld[watch.Slot]
	switch {
	case n.mayRead(l, watch.Subject.Build):
		delete(l.withheld, watch.Slot)
		if n.builds[watch.Subject.Build] == nil {
			wait.Nudge(n.nudge)
		}
		return n.core.Receive(now, l.peer, watch)
	case l.peer.Watches(watch.Slot): // It was allowed when it began, and only its flags change.
		return n.core.Receive(now, l.peer, watch)
	case isHeld:
		l.withheld[watch.Slot] = withheldWatch{watch, held.since}
	case len(l.withheld) == swarm.MaxWatches:
		return errors.New("the peer watches too many builds that it may not read")
	default:
		l.withheld[watch.Slot] = withheldWatch{watch, now}
	}
	return nil
}

// reviewWatches looks at each withheld watch again.
func (n *Node) reviewWatches(now swarm.Time) {
	for _, c := range n.contacts {
		if c.link == nil {
			continue
		}
		for _, held := range c.link.withheld {
			if n.takeWatch(now, c.link, held.Message) != nil || n.mayHaveNewLabels(now, c.link, held.Slot) {
				n.hangUp(now, c)
				break
			}
		}
	}
}

// mayHaveNewLabels reports whether a peer keeps asking for a build of another's service, on a link that is older than its wish.
// A link knows its peer by the certificate that it was made with.
func (n *Node) mayHaveNewLabels(now swarm.Time, l *link, slot uint32) bool {
	held, isHeld := l.withheld[slot]
	if !isHeld || now-held.since < staleLabelsAfter {
		return false
	}
	return held.since-l.madeAt > staleLabelsAfter && len(n.readersOf(held.Subject.Build)) > 0
}
