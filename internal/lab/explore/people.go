package explore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// people are the developers and the operators.
type people struct {
	*run
	orders int
}

// drawDefect returns a way for a program to be bad. One that crashes after it is ready does so within the shortest bake. In a
// service with stages, half of the defects show in one of the later stages only.
func (p *people) drawDefect() *defect {
	kinds := []string{scenario.CrashOnStart, scenario.NeverReady}
	if p.spec.Policy.BakeMs > 0 {
		kinds = append(kinds, scenario.CrashAfter)
	}
	d := &defect{kind: pick(p.run, kinds), after: p.between(0, 700*ms)}
	if p.has[Stages] && p.chance(0.5) {
		d.stage = 1 + p.Random.IntN(2)
	}
	return d
}

// merge pushes a commit that may be bad, and may fix what is.
func (p *people) merge() {
	if p.has[SlowBuilds] && p.chance(0.5) {
		for range p.Random.IntN(12) {
			p.push("an author", &commit{})
		}
	}
	c := &commit{}
	switch roll := p.Random.IntN(20); {
	case roll < 3:
		c.defect = p.drawDefect()
	case roll < 5:
		c.defect = &defect{kind: scenario.BuildFails}
	}
	c.fixes = slices.DeleteFunc(slices.Clone(p.source.tree().unfixed), func(*commit) bool { return p.chance(0.6) })
	if len(c.fixes) == 0 {
		c.fixes = nil
	}
	if c.defect == nil {
		c.conflicts = slices.DeleteFunc(slices.Clone(p.source.tree().unfixed), func(*commit) bool { return !p.chance(p.pace.conflicts) })
	}
	if p.has[UntidyGit] && p.chance(0.3) {
		p.counts[Merges]++
		c.merged = []string{fmt.Sprint("side-", len(p.source.commits)+1)}
	}
	p.push("an author", c)
}

// mergeFix pushes a commit whose tree is sound.
func (p *people) mergeFix() { p.push("an author", &commit{fixes: p.source.tree().unfixed}) }

// fixAfterRevert merges another commit if a late revert has left the branch unable to ship: it has taken out a fix along with a
// defect, or brought back a build that is barred. So does an author whose build has been left to a person.
func (p *people) fixAfterRevert() {
	head, last := p.source.head, p.service().Latest()
	isUndecided := last.GetEnding().GetAwaitsPerson() && last.Release.Build == head.build.id
	if isUndecided || head.byFleetwave && (!head.build.sound() || p.service().Barred(head.build.id) != nil) {
		p.mergeFix()
	}
}

// revertByHand takes out a bad change, or any of the latest. It may be a fix.
func (p *people) revertByHand() {
	tree := p.source.tree()
	if len(tree.changes) < 2 {
		return
	}
	candidates := slices.Concat(tree.changes[max(1, len(tree.changes)-3):], tree.unfixed, tree.unfixed)
	p.counts[RevertsByHand]++
	p.push("an author", &commit{reverts: []*commit{pick(p.run, candidates)}})
}

// forcePush drops the latest commits, whoever made them, and usually puts another in their place.
func (p *people) forcePush() {
	if len(p.source.branch) < 2 {
		return
	}
	count := 1 + p.Random.IntN(min(4, len(p.source.branch)-1))
	dropped := p.source.branch[len(p.source.branch)-count:]
	p.note("a force push drops %v", dropped)
	p.counts[ForcePushes]++
	if p.source.drop(count); p.chance(0.8) {
		p.merge()
	}
}

// send gives a command to every controller that believes that it leads.
func (p *people) send(cmd *api.Command) {
	cmd.Service = serviceName
	for _, c := range p.Log.Controllers {
		if c.Term != nil {
			c.Term.Order(cmd, func(leaderdriver.Outcome) {})
		}
	}
}

// order sends an operator's order, and repeats it a little later as a client that got no answer does.
func (p *people) order(cmd *api.Command) {
	p.orders++
	cmd.By, cmd.Key, cmd.Service = "operator", fmt.Sprint("key-", p.orders), serviceName
	if !p.aim(cmd) {
		return
	}
	p.send(cmd)
	p.after(p.between(0, 5*time.Second), func() { p.send(cmd) })
}

// publish registers a build, and uploads it to one store if that is running.
func (p *people) publish(req *api.RegisterBuildRequest) {
	p.send(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: req}})
	p.after(p.between(0, time.Second), func() {
		if s := pick(p.run, p.stores); s.Running() {
			s.add(req.Build)
		}
	})
}

// ship rolls out a new program, or now and then one that has been made before.
func (p *people) ship() {
	var d *defect
	if p.chance(0.4) {
		d = p.drawDefect()
	}
	b := p.source.buildByHand(d)
	if earlier := pick(p.run, p.source.builds); p.chance(0.2) && !earlier.failsToCompile() {
		b = earlier
	}
	p.publish(&api.RegisterBuildRequest{Build: b.id})
	p.after(400*ms, func() {
		ship := &api.StartRolloutRequest{Build: b.id, DespiteFreeze: true, ReplaceHotfix: p.has[Hotfixes] && p.chance(0.3)}
		p.order(&api.Command{Kind: &api.Command_StartRollout{StartRollout: ship}})
	})
}

func (p *people) rollBack() {
	order := &api.RollbackRequest{}
	if svc := p.service(); svc.Running() == nil && p.chance(0.7) {
		order.Rollout = svc.Stable().GetRollout() // Soon after another rollback, an order that names none is refused.
	}
	p.order(&api.Command{Kind: &api.Command_Rollback{Rollback: order}})
}

func (p *people) rollBackTo() {
	if earlier := p.service().EarlierReleases(); len(earlier) > 0 {
		p.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: pick(p.run, earlier).Rollout}}})
	}
}

func (p *people) steer() {
	action := pick(p.run, []api.SteerRequest_Action{
		api.SteerRequest_ACTION_PAUSE, api.SteerRequest_ACTION_PROMOTE, api.SteerRequest_ACTION_ABORT,
	})
	p.order(&api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: p.service().Running().GetId(), Action: action}}})
}

func (p *people) thaw() {
	p.order(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ReplaceHotfix: true}}})
}

// liftBar lifts any bar, rightly or not.
func (p *people) liftBar() {
	if bars := p.shownBars(); len(bars) > 0 {
		p.order(&api.Command{Kind: &api.Command_LiftBar{LiftBar: &api.LiftBarRequest{Build: pick(p.run, bars).Build, Reason: "a guess"}}})
	}
}

// keepActing has people act at random, for as long as the storm lasts. In some storms the operators mostly keep out of the way,
// so that Fleetwave gets as far as naming and reverting culprits.
func (p *people) keepActing() {
	var menu []func()
	add := func(weight int, act func()) { menu = append(menu, slices.Repeat([]func(){act}, weight)...) }
	add(pick(p.run, []int{8, 8, 40}), p.merge)
	add(5, p.ship)
	add(3, p.rollBack)
	add(2, p.steer)
	add(2, p.thaw)
	if p.has[Settings] {
		add(2, p.changeSettings)
		add(2, p.changeSecret)
		add(1, p.liftBar)
	}
	if p.has[GoingBack] {
		add(3, p.rollBackTo)
	}
	if p.has[GoingBack] && p.has[Settings] {
		add(2, p.changeSecret)
		add(3, p.rollBackSecret)
	}
	if p.has[Hotfixes] {
		add(4, p.orderHotfix)
	}
	if p.has[Tryouts] {
		add(8, p.orderTryout)
	}
	if p.has[Restarts] {
		add(8, p.restart)
	}
	if p.has[Pins] {
		add(5, p.pin)
		add(2, p.unpin)
	}
	if p.has[StopFirst] {
		add(6, p.changeReplace)
	}
	if p.has[UntidyGit] {
		add(len(menu)/10, p.revertByHand)
		add(len(menu)/12, p.forcePush)
		add(len(menu)/20, p.lagReplica)
	}
	var next func()
	next = func() {
		if p.storming {
			p.after(p.between(0, 10*time.Second), next)
			pick(p.run, menu)()
		}
	}
	next()
}

// repair is what people do after the storm, once their last orders have had their effect: thaw, and put right what is bad.
func (p *people) repair() {
	p.pass(30 * time.Second)
	p.thaw()
	if p.service().Running().GetPausedBy() != "" { // Nobody resumes it, so its pause becomes a freeze.
		p.every(4*time.Second, func() {
			if strings.Contains(p.service().FrozenBecause, "while it was paused") {
				p.thaw()
			}
		})
	}
	if p.has[LostHosts] {
		p.includeAll()
	}
	p.repairSettings()
	p.mergeFix()
}
