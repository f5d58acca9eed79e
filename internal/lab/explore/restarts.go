package explore

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file has the feature Restarts: its orders, and the checks that a restart replaces the programs that it is for, and no others.

func (p *people) restart() {
	order := &api.RestartRequest{Cancel: p.chance(0.1)}
	if !order.Cancel && p.chance(0.5) {
		order.Hosts = p.someHosts()
	}
	p.order(&api.Command{Kind: &api.Command_Restart{Restart: order}})
}

// idOf takes the program of a restart for one of the release that was restarted.
func idOf(r *api.Release) string { return cmp.Or(r.GetRestartOf(), r.GetId()) }

// checkRestarts follows each command that has been carried out. It reports whether that was a step of a restart, which is no business of
// the checks about releases.
func (c *checker) checkRestarts(cmd *api.Command) bool {
	w, r := c.w, c.w.service().Latest()
	if order := cmd.GetRestart(); order != nil && !order.Cancel {
		c.restarts[fleet.RestartID(serviceName, cmd.Key)] = order
	}
	if !fleet.IsRestart(r) || cmd.GetBeginRestart() == nil && cmd.GetSucceed() == nil && cmd.GetFail() == nil {
		return false
	}
	if late := cmd.GetBeginRestart().GetLateHosts(); late != nil && r.Ending == nil {
		c.watching(r.Id).restart = c.restartOfLateHosts(r, late)
	} else if c.watching(r.Id).restart == nil {
		c.watching(r.Id).restart = c.restarts[r.Restart]
	}
	if stable := w.service().StableIn(int(r.StageIndex)); cmd.GetBeginRestart() != nil && r.Ending == nil && r.Release.RestartOf != stable.GetId() {
		w.violate("P4", "restart %s is not of the release that its stage has", r.Id)
	}
	if cmd.GetSucceed() != nil {
		w.counts[RestartsDone]++
		c.checkRestarted(r)
	}
	c.noteIncidents()
	c.checkAccusations()
	return true
}

// restartOfLateHosts requires that a restart goes on only for hosts that have missed one, and returns the order for just those.
func (c *checker) restartOfLateHosts(r *api.Rollout, encoded []byte) *api.RestartRequest {
	late, names := fleet.Hosts(encoded), &api.Values{}
	for _, h := range c.w.hosts {
		if !late.Contains(h.Number) {
			continue
		}
		names.AnyOf = append(names.AnyOf, h.Name)
		if !slices.Contains(c.lateForRestart, h) {
			c.w.violate("P4", "restart %s is for %s, which has missed none", r.Id, h.Name)
		}
	}
	return &api.RestartRequest{Hosts: &api.Selector{Labels: map[string]*api.Values{"name": names}}}
}

// checkRestarted requires that each host that was asked for has baked a fresh program, unless the ending names it or it is pinned.
func (c *checker) checkRestarted(r *api.Rollout) {
	e := r.Ending
	for _, h := range c.w.hosts {
		asked := h.stage() == int(r.StageIndex) && fleet.Selects(c.watching(r.Id).restart.GetHosts(), h.Node) && !h.isCanary()
		named := slices.Contains(slices.Concat(e.Excluded, e.Ignored, e.Slow), h.Name) ||
			slices.ContainsFunc(e.Missing, func(m *api.MissingHost) bool { return m.Name == h.Name })
		if asked && (named || h.orderedOut) {
			c.lateForRestart = append(c.lateForRestart, h)
		} else if asked && !c.hasBaked(h, r) {
			c.w.violate("P6", "restart %s has succeeded, and %s has no fresh program that was healthy through the last bake", r.Id, h.Name)
		}
	}
}

// checkStartOfRestart looks at a program that is about to start.
func (c *checker) checkStartOfRestart(h *host, e world.ProgramEvent) {
	release, serving := e.Program.Program.Release, h.serving()
	if release.RestartOf != "" && !fleet.Selects(c.watching(release.Rollout).restart.GetHosts(), h.Node) {
		c.w.violate("P4", "%s restarts, although restart %s is not for it", h.Name, release.Rollout)
	}
	if serving.GetRelease().GetRestartOf() == release.Id && knowsOfHealth(e.Supervisor.Heard, serving) && len(h.failures) == 0 {
		c.w.violate("P3", "%s replaces the healthy program of restart %s, only because that is over", h.Name, serving.Release.Rollout)
	}
}
