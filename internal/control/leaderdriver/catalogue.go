package leaderdriver

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/restore"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// Stores are sent the whole catalogue and go through all of it, so a long one is sent less often.
const catalogueGapPerBuild, catalogueGapPerSelector = 100 * time.Microsecond, 300 * time.Microsecond

// maxCatalogueGap bounds what that adds to a build's way to a second region.
const maxCatalogueGap = 2 * time.Second

// A catalogue is the list of builds that stores are sent, and each service's part of it.
type catalogue struct {
	item[*api.Catalogue]
	// hostsVersion is the version of the broadcast in which its hosts last changed.
	hostsVersion uint64
	parts        map[*state.Service]cataloguePart
	// serial is that of the replicated state when the catalogue was last compared with it. That is not done again before nextAt.
	serial uint64
	// storeEvents is the stores' count of those at that time.
	storeEvents uint64
	nextAt      time.Duration
}

type cataloguePart struct {
	changedIndex uint64
	needed, rest []*api.CatalogueEntry
	hosts        *api.Selector
	bars         []byte
}

func (p cataloguePart) sameBuilds(other cataloguePart) bool {
	return slices.EqualFunc(p.needed, other.needed, sameEntry) && slices.EqualFunc(p.rest, other.rest, sameEntry)
}

func sameEntry(a, b *api.CatalogueEntry) bool { return proto.Equal(a, b) }

func (t *Term) updateCatalogue(now time.Duration) {
	c := &t.broadcast.catalogue
	if c.serial == t.state.Serial() && c.storeEvents == t.Leader.Stores.EventCount() || now < c.nextAt || t.deletionMayBeLost() {
		return
	}
	if c.parts == nil {
		c.parts = map[*state.Service]cataloguePart{}
	}
	services := t.state.Services()
	forgotten := t.Leader.Stores.ForgottenEntries()
	buildsChanged, hostsChanged := c.value.GetHistory() != t.state.History() || !slices.EqualFunc(forgotten, c.value.GetForgotten(), sameEntry), c.value == nil
	for _, svc := range services {
		if old, known := c.parts[svc]; !known || old.changedIndex != svc.ChangedIndex {
			part := cataloguePart{changedIndex: svc.ChangedIndex, hosts: proto.CloneOf(svc.Spec.Hosts)}
			part.needed, part.rest = state.CatalogueEntries(svc)
			part.bars = t.updateBars(svc, old.bars)
			c.parts[svc] = part
			buildsChanged = buildsChanged || !part.sameBuilds(old)
			hostsChanged = hostsChanged || !proto.Equal(part.hosts, old.hosts)
		}
	}
	var gap time.Duration
	hosts := c.value.GetHosts()
	if hostsChanged {
		hosts, c.hostsVersion = c.hostsOf(services), t.broadcast.nextVersion()
		gap = catalogueGapPerSelector * time.Duration(len(hosts))
	}
	if buildsChanged || hostsChanged {
		whole := &api.Catalogue{Version: t.state.Serial(), History: t.state.History(), Builds: c.buildsOf(services), Hosts: hosts, Forgotten: forgotten}
		c.item = item[*api.Catalogue]{whole, t.broadcast.nextVersion()}
	}
	gap += catalogueGapPerBuild * time.Duration(len(c.value.Builds)+len(forgotten))
	c.storeEvents = t.Leader.Stores.EventCount()
	c.serial, c.nextAt = t.state.Serial(), now+min(gap, maxCatalogueGap).Truncate(rollout.StepEvery)
}

// updateBars sends the stores a service's bars if those differ from some that were sent, and returns what they now have. The stores'
// own are the better ones while the service waits for keep.
func (t *Term) updateBars(svc *state.Service, sent []byte) []byte {
	digests := restore.BarsForStores(svc.ServiceRecord)
	if svc.Loss != nil || svc.MayRunUnrecorded || bytes.Equal(digests, sent) {
		return sent
	}
	t.broadcast.bars.set(svc.Name(), &api.ServiceBars{Service: svc.Name(), Digests: digests, History: t.state.History()}, len(digests), t.broadcast.nextVersion())
	return digests
}

func (c *catalogue) buildsOf(services []*state.Service) []*api.CatalogueEntry {
	var needed, rest []*api.CatalogueEntry
	for _, svc := range services {
		part := c.parts[svc]
		needed, rest = append(needed, part.needed...), append(rest, part.rest...)
	}
	return append(needed, rest...)
}

// hostsOf leaves out the services that are for every host.
func (c *catalogue) hostsOf(services []*state.Service) map[string]*api.Selector {
	hosts := map[string]*api.Selector{}
	for _, svc := range services {
		if selector := c.parts[svc].hosts; selector != nil {
			hosts[svc.Name()] = selector
		}
	}
	return hosts
}
