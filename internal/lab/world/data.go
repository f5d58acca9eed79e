package world

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A release of data has a Behaviour too, which is what it makes of a program that reads it. One that never gets ready is refused in a reload.

// IsGivenData is the Change by which a program's path is switched. The order says to what.
const IsGivenData Change = "is given other data"

// giveData gives a program that is starting its data, which may keep it from getting ready.
func (s *Supervisor) giveData(p *Program, versions []*api.DataVersion) {
	for _, v := range versions {
		p.Data = append(p.Data, proto.CloneOf(v))
		switch b := s.behaviourOf(v); b.Kind {
		case scenario.CrashOnStart, scenario.NeverReady:
			p.behaviour.Kind = b.Kind
		}
	}
}

func (s *Supervisor) behaviourOf(v *api.DataVersion) scenario.Behaviour {
	return s.Host.World.Model.Behaviour(s.Host, v.Release)
}

// useData has loaded data do its harm after its time, if the program still has it then.
func (s *Supervisor) useData(p *Program, v *api.DataVersion) {
	harm := func(after time.Duration, do func()) {
		s.unlessStopped(p, after, func() {
			if slices.Contains(p.Data, v) {
				do()
			}
		})
	}
	switch b := s.behaviourOf(v); b.Kind {
	case scenario.CrashAfter:
		harm(b.S.Duration(), func() { s.crash(p, "") })
	case scenario.UnhealthyAfter:
		harm(b.S.Duration(), func() {
			s.observe(p, TurnsUnhealthy, nil)
			p.sick = true
			s.blame(p, api.Program_FAULT_UNHEALTHY, "failed its checks")
		})
	}
}

func (s *Supervisor) changeData(order *api.SupervisorOrder, change *api.ChangeData) {
	p := s.find(change.Program)
	if p == nil || !p.live() || p.ReadyNs == 0 || s.bootNs() >= change.ByNs {
		return
	}
	s.observe(p, IsGivenData, order)
	i := slices.IndexFunc(p.Data, func(v *api.DataVersion) bool { return v.Name == change.To.Name })
	old, v := p.Data[i], proto.CloneOf(change.To)
	v.FormerBuilds = slices.DeleteFunc(append(slices.Clone(old.FormerBuilds), old.Release.Build), func(build string) bool { return build == v.Release.Build })
	p.Data[i], v.Loading = v, true

	kind, takes := s.behaviourOf(v).Kind, s.Host.Programs.delay(Launch)
	if kind == scenario.NeverReady {
		takes = fleet.Millis(p.Release.Run.Reads[v.Name].TimeoutMs)
	}
	s.unlessStopped(p, takes, func() {
		switch {
		case p.Data[i] != v:
		case kind == scenario.CrashOnStart:
			s.crash(p, "")
		case kind == scenario.NeverReady:
			v.Loading, v.Failure = false, "did not confirm the data"
		default:
			v.Loading, v.ConfirmedNs, v.FormerBuilds = false, s.bootNs(), nil
			s.useData(p, v)
		}
	})
}
