package reconcile

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A release has the home that its settings and the goal state. One that was rolled out before files could state a home keeps the one that
// it had, its former home, and later ones inherit that until the file states another. If the host has files in it, the service's home is
// data here at once, and everywhere once the leader has heard of it.

// formerHomeLookEvery is how soon a host notices the first file of a former home, if no program is started meanwhile.
const formerHomeLookEvery = 5 * time.Second

// homeState is what the host has found out about the service's home since the agent started.
type homeState struct {
	// kept says that the host has a record of it as data.
	kept bool
	// foundLate says that its files were written only as their program stopped, so that its successor may have started without them.
	foundLate bool
	looking   bool
	lookedAt  time.Duration // zero before the first look
	// startedTooSoon is the last program that was stopped because the home turned out to be data after its start.
	startedTooSoon uint64
}

// homeOf returns the home that a release's program is to get. See api.StartProgram.
func (rs *releases) homeOf(r *api.Release) api.Run_Home {
	stated := fleet.HomeOf(r.GetRun())
	switch {
	case !fleet.HasHome(r.GetRun()):
		return stated
	case rs.keepsHomeUnasked() || isThrough(r, rs.goal.GetDataHomeThrough()):
		return api.Run_HOME_DATA
	case r.GetRun().GetHome() == api.Run_HOME_UNSPECIFIED && rs.goal.GetDataHomeThrough() != 0:
		return api.Run_HOME_DATA // It has been abandoned, but only for settings that say so. A new secret may go out before those.
	case r.GetRun().GetHome() == api.Run_HOME_UNSPECIFIED && rs.keepsFormerHome(r):
		return api.Run_HOME_UNSPECIFIED
	}
	return stated
}

func (rs *releases) hasHadFormerHome() bool { return rs.memory.FormerHome.GetThrough() != 0 }

// inheritsFormerHome is api.StartProgram's field of that name. A program that saves only as it stops would lose that in a read-only home.
func (rs *releases) inheritsFormerHome(r *api.Release) bool {
	isUnstated := fleet.HasHome(r.Run) && r.Run.GetHome() == api.Run_HOME_UNSPECIFIED
	return rs.KeepsFolders && isUnstated && rs.hasHadFormerHome() && rs.homeOf(r) == api.Run_HOME_READ_ONLY
}

// keepsFormerHome is true also of the stable release with newer secrets, so that a rotation changes nothing else for its program.
func (rs *releases) keepsFormerHome(r *api.Release) bool {
	through, stable := rs.memory.FormerHome.GetThrough(), rs.stable()
	return isThrough(r, through) || stable != nil && isThrough(stable, through) && stable.Build == r.GetBuild() &&
		proto.Equal(fleet.WithoutVersions(stable.Run), fleet.WithoutVersions(r.Run))
}

func isThrough(r *api.Release, sequence uint64) bool {
	return sequence != 0 && r.GetSequence() <= sequence
}

// keepsHomeUnasked reports whether the home is data on this host, although the goal neither says so nor has abandoned it.
func (rs *releases) keepsHomeUnasked() bool { return rs.home.kept && rs.goal.GetDataHomeThrough() == 0 }

// keepsData reports whether a release's program has files on this host that outlive it.
func (rs *releases) keepsData(r *api.Release) bool {
	return r != nil && (fleet.KeepsData(r.Run) || rs.homeOf(r) == api.Run_HOME_DATA)
}

// inheritFormerHome completes a memory that version 0.4.0 has written, or a new one.
func (rs *releases) inheritFormerHome() {
	if !rs.KeepsFolders || rs.memory.FormerHome != nil {
		return
	}
	rs.memory.FormerHome = &api.FormerHome{}
	for _, r := range fleet.Releases(rs.goal) {
		if rs.memory.HasStarted {
			rs.memory.FormerHome.Through = max(rs.memory.FormerHome.Through, r.Sequence)
		}
	}
	last := first(func(r *api.Release) bool { return rs.record(r).GetStarted() }, append(rs.good(), rs.assigned.Release)...)
	if last == nil && len(rs.memory.Good) > 0 {
		last = rs.memory.Good[0] // The host has left the service, or has yet to start what the goal names.
	}
	if last != nil && rs.memory.HasStarted && fleet.HasHome(last.Run) {
		rs.memory.FormerHome.User, rs.memory.FormerHome.Unseen = last.Run.GetUser(), true
	}
}

// learnFormerHome is for a host that remembers none, because it is new or has lost its memory. The files may be there all the same.
func (rs *releases) learnFormerHome() {
	if through := rs.goal.GetFormerHomeThrough(); rs.KeepsFolders && through != 0 && !rs.hasHadFormerHome() {
		rs.memory.FormerHome, rs.dirty = &api.FormerHome{Through: through, User: rs.goal.FormerHomeUser, Unseen: true}, true
	}
}

// noteFormerHome is called for a release whose program has a former home, or is about to get one.
func (rs *releases) noteFormerHome(r *api.Release, isInherited bool) {
	known := rs.memory.FormerHome
	now := &api.FormerHome{Through: known.GetThrough(), User: r.Run.GetUser(), Unseen: true}
	if !isInherited {
		now.Through = max(now.Through, r.Sequence)
	}
	if !proto.Equal(known, now) {
		rs.memory.FormerHome, rs.dirty = now, true
	}
}

func (s *situation) hasFormerHome(p *api.Program) bool {
	return s.KeepsFolders && p != nil && p.Home == api.Run_HOME_UNSPECIFIED && fleet.HasHome(p.Release.GetRun()) && p.Phase != api.Program_PHASE_ENDED
}

// reviewHome has the host's records read once, and a former home looked into until its last program has ended.
func (m *Machine) reviewHome() {
	if !m.KeepsFolders {
		return
	}
	former := m.program(m.hasFormerHome)
	if former != nil {
		m.noteFormerHome(former.Release, former.InheritedHome)
	}
	due := m.home.lookedAt == 0 && m.memory.HasStarted
	if m.memory.FormerHome.GetUnseen() && !due {
		due = former == nil || !m.home.kept && m.reached(m.home.lookedAt+formerHomeLookEvery)
	}
	if due && !m.home.looking {
		m.home.looking = true
		m.act(Action{FindFolders: m.homeQuestion(), Why: "find out whether the service's home is data here"})
	}
}

// homeQuestion returns a FindFolders for no release.
func (m *Machine) homeQuestion() *FindFolders {
	return &FindFolders{FormerHome: proto.CloneOf(m.memory.FormerHome), isLastLook: m.program(m.hasFormerHome) == nil, lastProgram: m.lastProgram}
}

func (m *Machine) foundHome(now time.Duration, find FindFolders, kept bool) {
	if find.Release == nil {
		m.home.looking, m.home.lookedAt = false, max(now, 1)
	}
	m.home.foundLate = m.home.foundLate || kept && !m.home.kept && find.isLastLook && find.FormerHome.GetUnseen()
	m.home.kept = m.home.kept || kept
	if former := find.FormerHome; former.GetUnseen() && find.isLastLook && find.lastProgram == m.lastProgram {
		m.memory.FormerHome, m.dirty = &api.FormerHome{Through: former.Through, User: former.User}, true
	}
}

// lacksItsHome reports whether a program was started with a home that keeps nothing, and should have the one that is data.
func (rs *releases) lacksItsHome(p *api.Program) bool {
	return (p.Home == api.Run_HOME_READ_ONLY || p.Home == api.Run_HOME_SCRATCH) && rs.homeOf(p.Release) == api.Run_HOME_DATA
}

// mustRestartForHome reports whether the serving program hides what its predecessor has saved.
func (m *Machine) mustRestartForHome(p *api.Program) bool {
	return m.home.foundLate && m.lacksItsHome(p) && m.exclusive(p.Release, p.Release)
}

// mayTakeOver reports whether a ready program may have the traffic. The home may have turned out to be data since that was started, and it
// would then serve without those files. So it is stopped, to be started again.
func (m *Machine) mayTakeOver(next *api.Program) bool {
	old := m.serving()
	if m.hasFormerHome(old) && !m.home.kept {
		if !m.hasFolders(next.Release) {
			return false
		}
		delete(m.folders, next.Release.Id)
	}
	sharesUnasked := m.hasFormerHome(old) && m.home.kept && m.goal.ForbidsSharing && m.homeOf(next.Release) == api.Run_HOME_DATA
	if !m.lacksItsHome(next) && !sharesUnasked {
		return true
	}
	m.home.startedTooSoon = next.Id
	m.stop(next, "the service's home has turned out to be data")
	return false
}

// mustReplaceToMoveHome reports whether a program that an earlier agent has left is restarted, so that its home outlives the data folder.
func (m *Machine) mustReplaceToMoveHome(p *api.Program) bool {
	isLeft := p.Phase == api.Program_PHASE_SERVING && time.Duration(p.StartedNs) < m.startedAt
	return isLeft && m.HomeAwaitsRestart != nil && m.HomeAwaitsRestart() && m.exclusive(p.Release, p.Release)
}
