package reconcile

import (
	"errors"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host finds a release's lasting folders before it stops another program for it, and again just before the start. A folder that is
// missing never counts against the release.

// FindFolders asks for the lasting folders of a release that is about to start, and whether the service's home is data on this host.
type FindFolders struct {
	// Release is nil if only the second is asked.
	Release *api.Release
	Home    api.Run_Home
	// FormerHome is to be looked into first, if it is unseen.
	FormerHome *api.FormerHome
	// Idle says that no program of the service has any process, so the folders may be moved.
	Idle bool
	// RanHere says that a good release with the same run.data has been started on this host.
	RanHere bool
	// InheritsFormerHome is that of api.StartProgram.
	InheritsFormerHome bool
	// HadUsersHome says that the service has had the home of this release's user as its former home, here or on other hosts.
	HadUsersHome bool

	// HasLeft says that the service has left the host, which is to delete its temporary folders. There is then no Release.
	HasLeft bool

	// isLastLook says that no program had a former home when this was asked, and lastProgram which had been started by then.
	isLastLook  bool
	lastProgram uint64
}

// A folderSearch is the latest FindFolders for one release. Those of different releases may overlap, since a disk can hang.
type folderSearch struct {
	release      *api.Release
	home         api.Run_Home
	running      bool
	began, ended time.Duration
	err          error
}

var errFoldersHang = errors.New("the disk with its folders does not answer")

// hasFolders reports whether the release's folders have just been found. Otherwise it has them looked for.
func (m *Machine) hasFolders(r *api.Release) bool {
	last := m.folders[r.Id]
	switch {
	case !m.KeepsFolders || fleet.IsDataService(r.Run):
		return true
	case m.leftovers == beingRemoved:
		return false
	case last == nil:
		last = &folderSearch{release: r}
		m.folders[r.Id] = last
	case last.running:
		if m.reached(last.began + diskPatience) {
			last.err = errFoldersHang
		}
		return false
	case last.home != m.homeOf(r):
	case last.err == nil && m.now <= last.ended+verifiedFor+m.verifyTakes:
		return true
	case last.err != nil && !m.reached(last.ended+diskRetry):
		return false
	}
	last.running, last.began = true, m.now
	idle := m.program(func(p *api.Program) bool { return p.Phase != api.Program_PHASE_ENDED }) == nil
	ranHere := slices.ContainsFunc(m.good(), func(good *api.Release) bool {
		return m.record(good).GetStarted() && good.Run.GetData() == r.Run.GetData()
	})
	find := m.homeQuestion()
	find.Release, find.Home, find.Idle, find.RanHere = r, m.homeOf(r), idle, ranHere
	find.HadUsersHome = m.hasHadFormerHome() && m.memory.FormerHome.User == r.Run.GetUser()
	if find.InheritsFormerHome = m.inheritsFormerHome(r); find.InheritsFormerHome {
		// A predecessor may have got to write there, and have saved, while no agent was running.
		find.FormerHome.Unseen = true
	}
	m.act(Action{FindFolders: find, Why: "find the folders of " + name(r)})
	return m.hasFolders(r) // This asks for a step in case it hangs.
}

// reviewFolders goes on looking for the folders that are missing, for as long as the host may want them.
func (m *Machine) reviewFolders() {
	for id, search := range m.folders {
		switch wanted := id == m.want.GetId() || id == m.assigned.Release.GetId(); {
		case !wanted && !search.running:
			delete(m.folders, id)
		case search.running || search.err != nil:
			m.hasFolders(search.release)
		}
	}
}

// leftovers is the state of a service's temporary folders and caches.
type leftovers int

const (
	mayExist leftovers = iota
	beingRemoved
	removed
)

// reviewLeftovers has those deleted once the service has left the host. A later service of that name must not find them.
func (m *Machine) reviewLeftovers() {
	isGone := m.goal.GetDeleted() || !fleet.Member(m.goal, m.Host)
	switch {
	case !m.KeepsFolders || !m.supervisorIsCurrent() || m.leftovers == beingRemoved:
	case !isGone:
		m.leftovers = mayExist
	case m.leftovers == mayExist && len(m.supervisor.Programs) == 0:
		m.leftovers = beingRemoved
		m.act(Action{FindFolders: &FindFolders{HasLeft: true}, Why: "delete the service's temporary folders: it has left the host"})
	}
}

// FoundFolders takes the result of a FindFolders.
func (m *Machine) FoundFolders(now time.Duration, find FindFolders, keepsHome bool, err error) {
	if find.HasLeft {
		m.leftovers = removed
	} else if m.foundHome(now, find, keepsHome); find.Release != nil {
		m.folders[find.Release.Id] = &folderSearch{release: find.Release, home: find.Home, ended: now, err: err}
	}
}

// folderTrouble says why the release's folders were not found.
func (rs *releases) folderTrouble(r *api.Release) error {
	if search := rs.folders[r.GetId()]; search != nil {
		return search.err
	}
	return nil
}
