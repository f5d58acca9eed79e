package sim

import (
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
	// patchRate is the bytes a second of a build that a store makes from deltas. Writing to one file sets it.
	patchRate  = 1800e6
	uploadStep = 10 * ms
	// uploadPatience is how often a publisher looks whether its store is still there.
	uploadPatience = 500 * ms
)

// A store is the world.StoreDisk of a machine. It never drops a build.
type store struct{ *machine }

func (w *run) addStore(m *machine) {
	s := &store{m}
	node := w.world.AddStore(m.Process, s)
	m.gained = func(*build) { s.After(syncTime, node.BuildsChanged) }
	w.stores = append(w.stores, s)
}

func (s *store) Whole() []string { return s.bytes.Whole() }

func (s *store) Fetch(catalogue *api.Catalogue) {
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
	}
	for _, base := range bases {
		req.Bases = append(req.Bases, base.ID)
	}
	p.Order(&api.Command{Key: key, Service: b.service, Kind: &api.Command_RegisterBuild{RegisterBuild: req}}, then)
}

// upload puts a build into the first store that answers, and into the next if that one fails. Across regions it goes
// at the link's rate, but neither waits for other traffic nor is counted with it.
func (p *machine) upload(b *build, bases []*build, then func()) {
	var to *store
	life, done := 0, false
	try := func() bool {
		if done || to != nil && to.Life() == life && p.Talks(to.Process) {
			return !done
		}
		i := slices.IndexFunc(p.w.stores, func(s *store) bool { return p.Talks(s.Process) })
		if to = nil; i < 0 {
			return true
		}
		s, own := p.w.stores[i], p.Life()
		to, life = s, s.Life()
		p.Send(s.Process, func() {
			s.receive(p, own, b, s.firstHeld(bases), 0, func() {
				s.Send(p.Process, func() {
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
	p.While(uploadPatience, try)
}

// firstHeld returns the id of the first of the builds that the store has, or "".
func (s *store) firstHeld(builds []*build) string {
	for _, b := range builds {
		if s.bytes.Holds(b.ID) {
			return b.ID
		}
	}
	return ""
}

// receive writes an upload from the piece first onwards, for as long as the given life of the sender lasts. The pieces
// are deltas against base, unless that is "".
func (s *store) receive(from *machine, life int, b *build, base string, first int, done func()) {
	if from.Life() != life || !from.Talks(s.Process) {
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
	sent := bytes
	if base != "" {
		s.bytes.ReceivesDeltas(b.Build, base)
		sent = 0
		for piece := first; piece < end; piece++ {
			sent += b.DeltaBytes(base, piece)
		}
	}
	seconds := max(float64(sent)/rate, float64(bytes)/patchRate)
	s.After(max(time.Duration(seconds*float64(time.Second)), s.bytes.Write(bytes)), func() {
		s.bytes.Put(b.Build, first, end)
		b.uploadedBytes.Add(int64(sent))
		s.receive(from, life, b, base, end, done)
	})
}
