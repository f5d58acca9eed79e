package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	storerole "github.com/fleetwave/fleetwave/internal/distribution/store"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	// uploadRate is the bytes a second that a store takes from a publisher. An idle store has taken 1,200 MB/s
	// (journal/upload.md), and one that was serving hosts too 730 to 900 (journal/fast-links.md).
	uploadRate = 1000e6
	// An upload goes in batches of about uploadStep, of which uploadWindow are under way, and more over a long distance.
	uploadStep   = 10 * ms
	uploadWindow = 3
	// encodingThreads is the most that one upload uses.
	encodingThreads = 32
	// uploadPatience is how often a publisher looks whether its store is still there.
	uploadPatience = 500 * ms
)

// A store is the world.StoreDisk of a machine. It never drops a build.
type store struct {
	*machine
	node *world.Store
	// linkFreeAt is when the uploads so far will have crossed the store's link.
	linkFreeAt time.Duration
	// bases are the builds that the catalogue calls so.
	bases []string
}

func (w *run) addStore(m *machine) {
	s := &store{machine: m}
	s.node = w.world.AddStore(m.Process, s)
	m.gained = func(*build) {
		s.bytes.ExpectBases(s.bases)
		s.After(syncTime, s.node.BuildsChanged)
	}
	w.stores = append(w.stores, s)
}

func (s *store) Whole() []string { return s.bytes.Whole() }

func (s *store) Fetch(catalogue *api.Catalogue) {
	s.bases = nil
	for _, entry := range catalogue.Builds {
		if entry.Base {
			s.bases = append(s.bases, entry.Stage.Build)
		}
	}
	s.bytes.ExpectBases(s.bases)
	wanted := storerole.FetchOrder(catalogue, s.bytes.Flow)
	for _, svc := range s.w.services {
		s.bytes.WantStages(svc.Name, wanted[svc.Name])
	}
}

// register makes a build known to the leader. A builder has a job, and an operator gives the order a key.
func (p *machine) register(b *build, bases []*build, job *world.Job, key string, then func(state.Result)) {
	req := &api.RegisterBuildRequest{Service: b.service, Build: b.ID, SizeBytes: b.size}
	if job != nil {
		req.Commit, req.Attempt = job.Commit, job.Attempt
		req.Tree = &api.Tree{Commit: job.Tip, Without: job.Without} // For a round's control that is a little off.
	}
	for _, base := range bases {
		req.Bases = append(req.Bases, base.ID)
	}
	p.Order(&api.Command{Key: key, Service: b.service, Kind: &api.Command_RegisterBuild{RegisterBuild: req}}, then)
}

// bestStore returns the first store that answers and is not to be avoided, or else the first that answers, or nil.
func (p *machine) bestStore() (best *store) {
	for _, s := range p.w.stores {
		if !p.Talks(s.Process) {
			continue
		}
		if !slices.Contains(p.avoid, s.Name) {
			return s
		}
		best = cmp.Or(best, s)
	}
	return best
}

// mustLeave reports whether a publisher has been told to avoid a store, and has a better one. It also asks the leader again.
func (p *machine) mustLeave(s *store) bool {
	p.AskForStoresToAvoid(func(stores []string) { p.avoid = stores })
	return slices.Contains(p.avoid, s.Name) && p.bestStore() != s
}

// setReceiving tells the leader whether a build is being uploaded to the store.
func (s *store) setReceiving(build string, receiving bool) {
	s.node.Receiving = slices.DeleteFunc(slices.Clone(s.node.Receiving), func(other string) bool { return other == build })
	if receiving {
		s.node.Receiving = append(s.node.Receiving, build)
	}
	s.node.BuildsChanged()
}

// upload puts a build into the best store, and into the next if that one fails or is slow. It is sent as deltas against
// base, unless that is nil or the store lacks it.
func (p *machine) upload(b, base *build, then func()) {
	var u *upload
	done := false
	try := func() bool {
		if !done && u != nil && p.mustLeave(u.to) {
			u.hangUp()
		}
		if done || u != nil && u.alive() {
			return !done
		}
		if s := p.bestStore(); s != nil {
			u = &upload{from: p, to: s, lives: [2]int{p.Life(), s.Life()}, build: b, done: func() {
				if !done {
					done = true
					then()
				}
			}}
			u.offer(base)
		}
		return true
	}
	try()
	p.While(uploadPatience, try)
}

// rateTo is the most bytes a second that go between a publisher and a store.
func (p *machine) rateTo(s *store) float64 {
	rate := min(uploadRate, p.w.Fleet.StoreMbit*1e6/8)
	if p.Region != s.Region {
		rate = min(rate, p.w.Fleet.Link(p.Region, s.Region).Mbit*1e6/8)
	}
	return rate
}

// An upload is one attempt to give a build to one store. Between regions it shares the link with the swarm.
type upload struct {
	from  *machine
	to    *store
	lives [2]int
	build *build
	done  func()

	// These belong to the sender's clock. Unsent has the pieces that the store has asked for, and underWay counts batches.
	base     string
	unsent   []int
	underWay int
	freeAt   time.Duration
	broken   bool
}

func (u *upload) alive() bool {
	u.broken = u.broken || u.lives != [2]int{u.from.Life(), u.to.Life()} || !u.from.Talks(u.to.Process)
	return !u.broken
}

func (u *upload) hangUp() {
	u.broken = true
	u.from.Send(u.to.Process, func() { u.to.setReceiving(u.build.ID, false) })
}

// offer asks the store which pieces it lacks, and whether it has the base.
func (u *upload) offer(base *build) {
	p, s, b := u.from, u.to, u.build
	p.Send(s.Process, func() {
		s.bytes.Put(b.Build, 0, 0)
		s.setReceiving(b.ID, true)
		var lacks []int
		for piece := range b.Pieces {
			if !s.bytes.Has(b.Build, piece) {
				lacks = append(lacks, piece)
			}
		}
		takesDeltas := base != nil && s.bytes.Holds(base.ID)
		s.Send(p.Process, func() {
			if u.unsent = lacks; takesDeltas {
				u.base = base.ID
			}
			u.send()
		})
	})
}

// send encodes and sends batches until the window is full.
func (u *upload) send() {
	p, s, b := u.from, u.to, u.build
	rate := p.rateTo(s)
	if len(u.unsent) == 0 && u.underWay == 0 {
		u.hangUp()
		u.done()
	}
	for len(u.unsent) > 0 && u.underWay < uploadWindow+int(2*p.w.latency(p.Region, s.Region)/uploadStep) && u.alive() {
		var work, took time.Duration
		count, bytes := 0, 0
		for ; count < len(u.unsent) && took < uploadStep; count++ {
			if u.base == "" {
				bytes += b.ChunkBytes
			} else {
				bytes += b.DeltaBytes(u.base, u.unsent[count])
				work += b.Effort(u.base).Encoding.Of(int64(b.ChunkBytes))
			}
			took = max(work/encodingThreads, transferTime(int64(bytes), rate))
		}
		batch, base := u.unsent[:count], u.base
		u.unsent, u.underWay, u.freeAt = u.unsent[count:], u.underWay+1, max(u.freeAt, p.Now())+took
		p.After(max(u.freeAt-p.Now(), p.cores.Run(p.Now(), work)), func() {
			u.cross(bytes, func() { p.Send(s.Process, func() { u.receive(batch, base, bytes) }) })
		})
	}
}

// cross calls then once so many bytes have left the publisher's region, if they must.
func (u *upload) cross(bytes int, then func()) {
	p, segment := u.from, min(bytes, segmentBytes)
	if segment == 0 || p.Region == u.to.Region {
		then()
		return
	}
	p.After(p.w.swarm.Cross(p.Region, u.to.Region, segment), func() { u.cross(bytes-segment, then) })
}

// receive stores a batch, and tells the sender.
func (u *upload) receive(batch []int, base string, bytes int) {
	s, b := u.to, u.build
	s.linkFreeAt = max(s.linkFreeAt, s.Now()) + transferTime(int64(bytes), cmp.Or(s.mbit, s.w.Fleet.StoreMbit)*1e6/8)
	s.After(max(s.linkFreeAt-s.Now(), s.bytes.Accept(b.Build, base, len(batch), bytes)), func() {
		for _, piece := range batch {
			s.bytes.Put(b.Build, piece, piece+1)
		}
		b.uploadedBytes.Add(int64(bytes))
		s.Send(u.from.Process, func() {
			u.underWay--
			u.send()
		})
	})
}
