package reconcile

import (
	"errors"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A data service has a Machine like any other. Its "program" is one activation of a release: it starts when the host offers that release to
// the programs that read it, and serves once they have it. This file has what those programs' machines, and the driver, need of that Machine.

// An Offer is what a host has of one data service, for one service that reads it.
type Offer struct {
	// Version is the latest activation, without a name or a folder. It is nil if there has been none that the reader may have.
	Version *api.DataVersion
	// Trouble says why no program can be given that version now.
	Trouble error
	// Fresh says that the activation before it failed, so only a fresh start shows whether this one works.
	Fresh bool
	// InTurn says that the leader has ordered this activation, and has given the host any turn that it needs.
	InTurn bool
	// Data is the data service's machine. It may be nil if Version is.
	Data *Machine
}

// ErrNoData is the Trouble of a data service that has given the host nothing so far.
var ErrNoData = errors.New("nothing has been shipped to this host")

// IsIn reports whether a program's version is the one on offer, loaded or not.
func (o Offer) IsIn(p *api.Program, v *api.DataVersion) bool {
	run := p.Release.GetRun()
	mustBeSameActivation := fleet.ChangesInPlace(run.GetReads()[v.Name]) || o.Fresh && run.GetReplace() != api.Run_REPLACE_STOP_FIRST
	return o.Version != nil && v.Service == o.Version.Service && v.Release.GetBuild() == o.Version.Release.Build &&
		(v.Activation == o.Version.Activation || !mustBeSameActivation)
}

// offering is the state of a data service's Machine that a program's has no use for.
type offering struct {
	standsAside bool
	// permitWanted says that a reader waits for a permit for the candidate, and newlyWanted that the driver has yet to notice.
	permitWanted, newlyWanted bool
}

// StandAside has a data service return to its fallback for a while, with nothing held against its candidate. It reports whether that is news.
func (m *Machine) StandAside(aside bool) (changed bool) {
	changed, m.offering.standsAside = m.offering.standsAside != aside, aside
	if changed && aside && m.hasCandidate() {
		m.voidBake(m.assigned.Release)
	}
	return changed
}

// OnTrial reports whether the release's build has yet to succeed, or has been taken back. For a program its settings count too.
func (m *Machine) OnTrial(r *api.Release) bool {
	good := m.good()
	if !fleet.IsDataService(r.GetRun()) {
		return !includes(good, r) && !m.isCopyOfGood(r)
	}
	if !fleet.Member(m.goal, m.Host) {
		return false // The host has left the data service, which says nothing against what it last had.
	}
	// A goal names only the newest good releases, and data may succeed several times while one program starts.
	older := len(good) > 1 && r.Sequence < good[len(good)-1].Sequence && !slices.Contains(m.goal.Withdrawn, r.Build)
	return !older && !m.IsGoodBuild(r.Build)
}

// IsGoodBuild reports whether a good release has the build.
func (m *Machine) IsGoodBuild(build string) bool {
	return slices.ContainsFunc(m.good(), func(good *api.Release) bool { return good.Build == build })
}

// IsGoodRelease reports whether a good release has the id.
func (m *Machine) IsGoodRelease(id string) bool { return includes(m.good(), &api.Release{Id: id}) }

// IsTrying reports whether the release is the candidate, and the host has yet to say its last word against it.
func (m *Machine) IsTrying(r *api.Release) bool {
	if !m.hasCandidate() || m.assigned.Release.Id != r.GetId() {
		return false
	}
	record := m.record(m.assigned.Release)
	return !record.GetGaveUp() || m.owesFallbackCheck() || m.owesSecondLook(record)
}

// RunsAlone reports whether a program of the release must stop before another starts.
func (m *Machine) RunsAlone(r *api.Release) bool { return m.exclusive(r, r) }

// HasCounted reports whether a program's failure has been dealt with, perhaps by an earlier agent.
func (m *Machine) HasCounted(p *api.Program) bool { return !m.uncounted(p) }

// PresentReaders returns the readers that a data service's file names now.
func (m *Machine) PresentReaders() []string { return m.goal.GetReaders() }

// JudgesTraffic reports whether the service's releases are compared by their requests.
func (m *Machine) JudgesTraffic() bool { return m.goal.GetTraffic() != nil }

// Ping returns an order that only asks for the supervisor's present state. The driver must send it.
func (m *Machine) Ping() *api.SupervisorOrder {
	m.orders++
	return &api.SupervisorOrder{Number: m.orders}
}

// PermitIsNewlyWanted reports, once, that a reader has begun to wait for a permit. The machine then needs a step.
func (m *Machine) PermitIsNewlyWanted() (wanted bool) {
	wanted, m.offering.newlyWanted = m.offering.newlyWanted, false
	return wanted
}

// permitForReader says until when a program may be given a release of this data service. Good data needs no further permit, since its
// activation had one. A candidate does, so that no path is switched to it once it has been rolled back.
func (m *Machine) permitForReader(now time.Duration, r *api.Release) (ends time.Duration, ok bool) {
	if !m.OnTrial(r) {
		return now + fleet.LongPermitLife, true
	}
	if !m.offersCandidate() || m.want.Id != r.Id {
		return 0, false
	}
	if ends, held := m.heldPermit(r.Id); held && now < ends-fleet.PermitMargin {
		return ends, true
	}
	m.offering.newlyWanted = m.offering.newlyWanted || !m.offering.permitWanted
	m.offering.permitWanted = true
	return 0, false
}

// keepPermitForReaders asks for the permits that readers wait for. While they are not well on a candidate it asks in any case, so that a
// host which is cut off finds that out for their data as soon as for them.
func (m *Machine) keepPermitForReaders() {
	if !m.offersCandidate() {
		m.offering.permitWanted = false
	} else if m.offering.permitWanted || !m.served() {
		_, permitted := m.permit(m.want)
		m.offering.permitWanted = m.offering.permitWanted && !permitted
	}
}

func (m *Machine) offersCandidate() bool {
	return fleet.IsDataService(m.want.GetRun()) && m.want.Id == m.assigned.Release.GetId() && m.hasCandidate() && m.liveProgram(m.want) != nil
}
