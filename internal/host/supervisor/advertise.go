package supervisor

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// announcementLapses is how long after its lead a program that has not been stopped is advertised again. Its agent may have died.
const announcementLapses = 2 * time.Minute

func (p *program) lead() time.Duration { return fleet.Millis(p.run.GetAdvertise().GetLeadMs()) }

// announceStop has the path of run.advertise fail for the serving program, and returns how much of its lead is left. The caller holds mu.
func (s *supervisor) announceStop(p *program) time.Duration {
	if p == nil || p != s.serving || p.lead() == 0 {
		return 0
	}
	if p.status.StopAnnouncedNs == 0 {
		at := int64(s.now())
		p.status.StopAnnouncedNs = at
		s.showReadiness()
		time.AfterFunc(p.lead()+announcementLapses, func() {
			s.update(func() {
				if p.status.StopAnnouncedNs == at {
					s.cancelStop(p)
				}
			})
		})
	}
	return time.Duration(p.status.StopAnnouncedNs) + p.lead() - s.now()
}

func (s *supervisor) cancelStop(p *program) {
	if p != nil && !s.exiting {
		p.status.StopAnnouncedNs = 0
	}
}

// showReadiness must follow every change to the serving program's status. The caller holds mu.
func (s *supervisor) showReadiness() {
	if p := s.serving; p != nil && p.backend != nil {
		p.backend.SetReady(p.status.Healthy && p.status.StopAnnouncedNs == 0 && !s.exiting)
	}
}

// shutDownAfterLead is shutDown for a planned stop, which balancers are first given time to notice.
func (s *supervisor) shutDownAfterLead() {
	if left := s.announceStop(s.serving); left > 0 {
		s.exiting = true
		time.AfterFunc(left, func() { s.update(s.shutDown) })
	} else {
		s.shutDown()
	}
}
