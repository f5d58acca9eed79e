package agent

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
)

// A client may have a page of a build that has since been rolled back, from another host. A file server here answers "not modified" unless its
// own file is newer. A host that has had that build's files renews the times of those that differ. Any other must renew them all.

const (
	// These files in a service's folder have the goal's recent bars and rollbacks, as of when file times were last renewed for them.
	seenBarsName, seenRollbacksName = "seen-bars", "seen-rollbacks"
	// maxCompared is how many removed builds are remembered. A bar of an older one renews every file.
	maxCompared = 256
)

// barsSeen is what a host knows of the barred builds that it has had.
type barsSeen struct {
	mu       sync.Mutex
	compared [][]byte // the digests of the builds whose files were compared before they were removed
	// handling is held while the times are renewed for a goal.
	handling sync.Mutex
}

// retimeAfterOthers keeps file servers from answering "not modified" to clients that have the files of a build which is not kept.
func (p *swarmPayload) retimeAfterOthers(kept []string) {
	for key := range p.wanted.Range {
		if w := key.(wantedBuild); !slices.Contains(kept, w.build) {
			if held, ok := p.cache.Get(w.build); ok {
				supervisor.RetimeAfter(filepath.Join(p.servicesDir, w.service), held.Dir())
			}
			if p.hasFiles(w.build) {
				p.bars.mu.Lock()
				p.bars.compared = append(p.bars.compared[max(0, len(p.bars.compared)-maxCompared):], fleet.BarDigest(w.build))
				p.bars.mu.Unlock()
			}
			p.wanted.Delete(w)
		}
	}
}

func (p *swarmPayload) hasFiles(build string) bool {
	if _, unscanned := p.unscanned.Load(build); unscanned {
		return false
	}
	held, ok := p.cache.Get(build)
	if !ok || !held.IsWhole() {
		return false
	}
	files, _ := os.ReadDir(held.Dir())
	return len(files) > 0
}

// retimeAfter renews the times of all of a service's files, if a list in its goal has a new entry for a build whose files this host has not
// had. Each entry begins with the build's digest.
func (p *swarmPayload) retimeAfter(service, seenName string, list []byte, entryBytes int) {
	p.bars.handling.Lock()
	defer p.bars.handling.Unlock()
	dir := filepath.Join(p.servicesDir, service)
	seen, _ := os.ReadFile(filepath.Join(dir, seenName))
	if len(list) == 0 || bytes.Equal(seen, list) {
		return
	}
	known := slices.Collect(slices.Chunk(seen, entryBytes))
	for key := range p.wanted.Range {
		if w := key.(wantedBuild); w.service == service && p.hasFiles(w.build) {
			known = append(known, fleet.BarDigest(w.build))
		}
	}
	p.bars.mu.Lock()
	known = append(known, p.bars.compared...)
	p.bars.mu.Unlock()
	for entry := range slices.Chunk(list, entryBytes) {
		if !slices.ContainsFunc(known, func(digest []byte) bool { return bytes.HasPrefix(entry, digest) }) {
			supervisor.RetimeAll(dir)
			break
		}
	}
	_ = os.WriteFile(filepath.Join(dir, seenName), list, 0o600) // Without it the times are renewed once more.
}

// retimingMemory is a Memory that has the payload look at the bars and rollbacks of each goal that is saved.
type retimingMemory struct {
	Memory
	payload *swarmPayload
}

func (m retimingMemory) Save(service string, memory *api.HostMemory) error {
	err := m.Memory.Save(service, memory)
	if goal := new(api.Goal); err == nil && proto.Unmarshal(memory.Goal.GetBody(), goal) == nil && len(goal.RecentBars)+len(goal.RecentRollbacks) > 0 {
		go func() { // A rollback must not wait for it.
			m.payload.retimeAfter(service, seenBarsName, goal.RecentBars, fleet.BarDigestBytes)
			m.payload.retimeAfter(service, seenRollbacksName, goal.RecentRollbacks, fleet.RollbackDigestBytes)
		}()
	}
	return err
}
