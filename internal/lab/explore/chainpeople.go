package explore

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// keepActing has a chain's authors and operators do something every few seconds, for as long as the storm lasts.
func (c *chain) keepActing() {
	if !c.storming {
		return
	}
	c.after(c.between(0, 6*time.Second), c.keepActing)
	if c.has[SlowBuilds] { // Only a crowded branch gets probes.
		c.mergeSomething(c.source.head)
		if c.chance(0.8) {
			return
		}
	}
	service, recent := pick(c.run, chainServices), c.source.commits[pick(c.run, c.source.branch[max(0, len(c.source.branch)-4):])]
	switch draw := c.Random.IntN(20); {
	case draw < 9:
		c.mergeSomething(recent)
	case draw < 11:
		c.order(service, &api.Command{Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: recent.id, Reason: "not yet"}}})
	case draw < 12:
		c.order(service, &api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	case draw < 13:
		if earlier := c.record(service).EarlierReleases(); len(earlier) > 0 {
			c.order(service, &api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: pick(c.run, earlier).Rollout}}})
		}
	case draw < 14 && recent.number > 1 && recent.reverts == nil && !c.source.isReverted(recent):
		c.push("an author", &commit{reverts: []*commit{recent}})
	case draw < 15 && c.has[UntidyGit] && len(c.source.branch) > 3:
		c.counts[ForcePushes]++
		c.source.drop(1 + c.Random.IntN(2))
		c.note("a force push goes back to %s", c.source.head.id)
		c.merge(&commit{}, chainServices...) // A builder takes the first commit after a rewrite to change everything.
	case draw < 16:
		c.mergeFix()
	default:
		c.attend()
	}
}

func (c *chain) merge(change *commit, services ...string) {
	c.changed[change] = services
	c.push(fmt.Sprint("an author of ", services), change)
}

func (c *chain) mergeSomething(recent *commit) {
	change := &commit{}
	services := pick(c.run, [][]string{
		{backend, frontend}, {frontend, backend}, {backend, frontend, migration}, {frontend, migration}, {migration}, {migration, backend}, {backend}, {frontend},
	})
	if services[0] != migration && c.chance(0.15) {
		change.defect = &defect{kind: pick(c.run, []string{scenario.CrashOnStart, scenario.BuildFails})}
	}
	if services[0] == migration && c.chance(0.1) {
		change.defect = &defect{kind: scenario.BuildFails}
	}
	if recent.reverts == nil && c.chance(0.2) {
		change.needs = []*commit{recent}
	}
	c.merge(change, services...)
}

// mergeFix merges a commit that mends every defect.
func (c *chain) mergeFix() {
	c.merge(&commit{fixes: c.source.tree().unfixed}, chainServices...)
}

// attend gives the orders that the services are waiting for. It also merges a fix if the head can never ship.
func (c *chain) attend() {
	needsFix := !c.source.tree().sound()
	for _, service := range chainServices {
		svc := c.record(service)
		c.resolve(svc)
		if svc.FrozenBecause != "" {
			c.order(service, &api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ShipAgain: true, All: true}}})
		}
		for _, e := range svc.Line() {
			if ordered := e.HoldOrder != nil && !e.HoldOrder.Inherited; (ordered || len(e.RevertedNeeds) > 0) && (!c.storming || c.chance(0.3)) {
				c.order(service, &api.Command{Kind: &api.Command_FreeCommit{FreeCommit: &api.CommitOrder{Commit: e.Id}}})
			}
		}
		if gate := svc.Stages[svc.LastStage()].Waiting; !c.storming && len(gate) > 0 && svc.Obsolete(svc.LastStage(), gate[len(gate)-1]) != "" {
			approval := &api.ApproveRequest{Build: gate[len(gate)-1].Release.Build, Rollout: gate[len(gate)-1].Release.Rollout}
			c.order(service, &api.Command{Kind: &api.Command_Approve{Approve: approval}})
		}
		if tip := svc.WaitingTip(); tip != "" {
			c.order(service, &api.Command{Kind: &api.Command_AcceptTip{AcceptTip: &api.CommitOrder{Commit: tip, Reason: "meant"}}})
		}
		allAreSkipped := svc.RunsOnce() && svc.NextToRun() == nil && svc.Head == c.source.head.id && len(svc.CommitsNotYetLive()) > 0
		needsFix = needsFix || allAreSkipped || svc.Barred(c.buildFor(service, c.source.tree()).id) != nil
	}
	if needsFix && !c.storming {
		c.mergeFix()
	}
}

// resolve decides about a run that waits for a person, and about a commit that cannot run.
func (c *chain) resolve(svc *state.Service) {
	order := &api.ResolveRequest{Reason: "checked", Result: api.SingleRun_RESULT_SKIPPED}
	switch {
	case svc.AwaitsResolve():
		order.Run = svc.SingleRun.Id
		order.Result = pick(c.run, []api.SingleRun_Result{api.SingleRun_RESULT_DONE, api.SingleRun_RESULT_TO_RETRY, api.SingleRun_RESULT_SKIPPED})
	case svc.WhyCannotRun() != "":
		order.Through = svc.NextToRun().Id
	default:
		return
	}
	c.order(svc.Name(), &api.Command{Kind: &api.Command_Resolve{Resolve: order}})
}

func (c *chain) order(service string, cmd *api.Command) {
	c.people.orders++
	cmd.By, cmd.Key = "operator", fmt.Sprint("key-", c.people.orders)
	if cmd.Service = service; c.Log.Truth.Aim(cmd, c.Log.Truth.FleetTime()) == nil {
		c.send(service, cmd)
	}
}
