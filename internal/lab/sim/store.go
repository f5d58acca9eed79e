package sim

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	storerole "github.com/fleetwave/fleetwave/internal/distribution/store"
)

const (
	// uploadRate is the bytes a second that a store takes from a publisher, as measured in journal/upload.md.
	uploadRate = 1200e6
	uploadStep = 10 * ms
	// uploadPatience is how often a publisher looks whether its store is still there.
	uploadPatience = 500 * ms
)

// A store fetches what the catalogue lists, and tells the leader what it holds. It never drops a build.
type store struct {
	*process
	session *session
}

func newStore(p *process) *store {
	s := &store{process: p}
	p.gained = func(*build) { s.after(syncTime, s.tellInventory) }
	return s
}

func (s *store) link(session *session) {
	s.session = session
	session.hangUp = func() { s.session = nil }
	session.hear = func(m *api.FromLeader) {
		if m.Catalogue == nil {
			return
		}
		wanted := storerole.FetchOrder(m.Catalogue, s.bytes.Flow)
		for _, svc := range s.w.services {
			s.bytes.WantStages(svc.Name, wanted[svc.Name])
		}
	}
	s.tellInventory()
}

func (s *store) tellInventory() {
	if s.session != nil && s.session.down.life == s.life {
		s.session.say(&api.ToLeader{Inventory: &api.Inventory{Builds: s.bytes.Whole()}})
	}
}

// register cuts a commit's build and makes it known, as a builder does.
func (p *process) register(c *commit, then func(state.Result)) {
	b := c.build
	req := &api.RegisterBuildRequest{Service: b.service, Build: b.ID, SizeBytes: b.size, Commit: c.id}
	p.after(readTime(b.size, p.w.Fleet.DiskMBPerS), func() {
		p.order(&api.Command{Service: b.service, Kind: &api.Command_RegisterBuild{RegisterBuild: req}}, then)
	})
}

func (p *process) announce(b *build, key string, then func(state.Result)) {
	req := &api.RegisterBuildRequest{Service: b.service, Build: b.ID, SizeBytes: b.size}
	p.order(&api.Command{Key: key, Service: b.service, Kind: &api.Command_RegisterBuild{RegisterBuild: req}}, then)
}

// upload puts a build into the first store that answers, and into the next if that one fails. Across regions it goes
// at the link's rate, but neither waits for other traffic nor is counted with it.
func (p *process) upload(b *build, then func()) {
	var to *store
	life, done := 0, false
	try := func() bool {
		if done || to != nil && to.life == life && p.talks(to.process) {
			return !done
		}
		i := slices.IndexFunc(p.w.stores, func(s *store) bool { return p.talks(s.process) })
		if to = nil; i < 0 {
			return true
		}
		s, own := p.w.stores[i], p.life
		to, life = s, s.life
		p.send(s.process, func() {
			s.receive(p, own, b, 0, func() {
				s.send(p, func() {
					if !done {
						done = true
						then()
					}
				})
			})
		})
		return true
	}
	try()
	p.while(uploadPatience, try)
}

func (s *store) receive(from *process, life int, b *build, first int, done func()) {
	if from.life != life || !from.talks(s.process) {
		return
	}
	s.bytes.Put(b.Build, 0, 0)
	for first < b.Pieces && s.bytes.Has(b.Build, first) {
		first++
	}
	if first == b.Pieces {
		done()
		return
	}
	rate := uploadRate
	if from.Region != s.Region {
		rate = min(rate, s.w.Fleet.Link(from.Region, s.Region).Mbit*1e6/8)
	}
	end := min(b.Pieces, first+max(1, int(rate*uploadStep.Seconds())/b.ChunkBytes))
	bytes := (end - first) * b.ChunkBytes
	s.after(max(time.Duration(float64(bytes)/rate*float64(time.Second)), s.bytes.Write(bytes)), func() {
		s.bytes.Put(b.Build, first, end)
		s.receive(from, life, b, end, done)
	})
}
