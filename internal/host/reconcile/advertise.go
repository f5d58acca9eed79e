package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// With run.advertise, a healthy program that has no successor beside it is stopped only once its readiness path has failed for the lead.

// hasLeftBalancers reports whether the serving program may be stopped now. It announces the stop if that has not been done.
func (m *Machine) hasLeftBalancers(p *api.Program) bool {
	if p.Release.GetRun().GetAdvertise() == nil || !p.Healthy || !m.supervisor.Advertises {
		return true
	}
	if p.StopAnnouncedNs == 0 {
		m.order("tell balancers that "+name(p.Release)+" is about to stop", &api.SupervisorOrder{
			Order: &api.SupervisorOrder_AnnounceStop{AnnounceStop: p.Id},
		})
		return false
	}
	return !m.isLeavingBalancers(p)
}

func (m *Machine) isLeavingBalancers(p *api.Program) bool {
	return p.GetStopAnnouncedNs() != 0 && p.Healthy && !m.reached(leadEnds(p))
}

func leadEnds(p *api.Program) time.Duration {
	return time.Duration(p.StopAnnouncedNs) + fleet.Millis(p.Release.GetRun().GetAdvertise().GetLeadMs())
}

// cancelsStop returns the serving program to the balancers if it is not to be stopped after all, and reports whether it has done so.
func (m *Machine) cancelsStop() bool {
	p := m.serving()
	if p.GetStopAnnouncedNs() == 0 || m.supervisor.Exiting {
		return false
	}
	getsNoPermit := fleet.Member(m.goal, m.Host) && m.reached(leadEnds(p)+fleet.CutOffAfter) && m.askedInVain() >= fleet.CutOffAfter
	hasSuccessor := m.want != nil && (m.liveProgram(m.want) != p || m.mustRestartForHome(p)) && m.holds(m.want)
	if isDue := m.want == nil || (hasSuccessor && !m.awaitsTurn()); isDue && !getsNoPermit {
		return false
	}
	m.order("tell balancers that "+name(p.Release)+" goes on serving", &api.SupervisorOrder{Order: &api.SupervisorOrder_CancelStop{CancelStop: p.Id}})
	return true
}

// isStopping is api.Fact_KIND_STOPPING.
func (m *Machine) isStopping() bool {
	drains := m.assigned.Group == fleet.DrainedGroup && (m.supervisor == nil || len(m.supervisor.Programs) > 0)
	hasLeft := !fleet.Member(m.goal, m.Host) && len(m.supervisor.GetPrograms()) > 0
	return drains || hasLeft || m.serving().GetStopAnnouncedNs() != 0
}
