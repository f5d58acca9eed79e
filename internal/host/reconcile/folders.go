package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A host finds a release's lasting folders before it stops another program for it, and again just before the start. A folder that is
// missing never counts against the release.

// FindFolders asks for the lasting folders of a release that is about to start.
type FindFolders struct {
	Release *api.Release
	// Idle says that no program of the service has any process, so the folders may be moved.
	Idle bool
}

// A folderSearch is the latest FindFolders. Only one runs at a time.
type folderSearch struct {
	release string
	running bool
	ended   time.Duration
	err     error
}

// hasFolders reports whether the release's folders have just been found. Otherwise it has them looked for.
func (m *Machine) hasFolders(r *api.Release) bool {
	last := &m.folders
	switch {
	case !m.KeepsFolders:
		return true
	case last.running:
		return false
	case last.release != r.Id:
		*last = folderSearch{release: r.Id}
	case last.err == nil && m.now <= last.ended+verifiedFor+m.verifyTakes:
		return true
	case last.err != nil && !m.reached(last.ended+diskRetry):
		return false
	}
	last.running = true
	idle := m.program(func(p *api.Program) bool { return p.Phase != api.Program_PHASE_ENDED }) == nil
	m.act(Action{FindFolders: &FindFolders{Release: r, Idle: idle}, Why: "find the folders of " + name(r)})
	return false
}

// FoundFolders takes the result of a FindFolders.
func (m *Machine) FoundFolders(now time.Duration, homeInUse bool, err error) {
	m.homeInUse = homeInUse
	m.folders.running, m.folders.ended, m.folders.err = false, now, err
}

// folderTrouble says why the release's folders were not found, if they were the last to be looked for.
func (m *Machine) folderTrouble(r *api.Release) error {
	if r == nil || m.folders.release != r.Id {
		return nil
	}
	return m.folders.err
}
