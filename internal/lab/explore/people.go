package explore

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// people are the developers and the operators. They are also the builder's world.Repository.
type people struct {
	w *run
	// defects are the ways in which a build can be bad in this run.
	defects []string
	// builds lists every build, and behaviours has each one's kind of scenario.Behaviour.
	builds     []string
	behaviours map[string]string

	// commits is the branch. buildOf has what each commit builds into, and nothing for one that does not build.
	commits []string
	buildOf map[string]string
	// inSource is the behaviour that the branch has at present.
	inSource string
	orders   int
	// revertible is nil unless the service reverts its culprits.
	revertible *revertibleBranch
}

func newPeople(w *run, policy *api.Policy) *people {
	p := &people{
		w: w, defects: []string{scenario.CrashOnStart, scenario.NeverReady}, inSource: healthy,
		behaviours: map[string]string{}, buildOf: map[string]string{},
	}
	if policy.BakeMs > 0 {
		p.defects = append(p.defects, scenario.CrashAfter)
	}
	return p
}

const healthy = scenario.Healthy

func (p *people) newBuild(b string) string {
	sum := sha256.Sum256(fmt.Append(nil, len(p.builds)))
	id := hex.EncodeToString(sum[:])
	p.builds, p.behaviours[id] = append(p.builds, id), b
	return id
}

func (p *people) merge(b string, builds bool) {
	id := fmt.Sprint("commit-", len(p.commits)+1)
	if p.revertible != nil {
		p.revertible.merge(id, b, builds)
	} else if p.commits = append(p.commits, id); builds {
		p.buildOf[id] = p.newBuild(b)
	}
	p.w.note("%s is merged", id)
}

// send gives a command to every controller that believes that it leads.
func (p *people) send(cmd *api.Command) {
	cmd.Service = serviceName
	for _, c := range p.w.Log.Controllers {
		if c.Term != nil {
			c.Term.Order(cmd, func(leaderdriver.Outcome) {})
		}
	}
}

// order sends an operator's order, and repeats it a little later as a client that got no answer does.
func (p *people) order(cmd *api.Command) {
	p.orders++
	cmd.By, cmd.Key = "operator", fmt.Sprint("key-", p.orders)
	p.send(cmd)
	p.w.after(p.w.between(0, 5*time.Second), func() { p.send(cmd) })
}

// publish registers a build, and uploads it to one store if that is running.
func (p *people) publish(build, commit string) {
	p.send(&api.Command{Kind: &api.Command_RegisterBuild{
		RegisterBuild: &api.RegisterBuildRequest{Build: build, Commit: commit},
	}})
	p.w.after(p.w.between(0, time.Second), func() {
		if s := pick(p.w, p.w.stores); s.Running() {
			s.add(build)
		}
	})
}

func (p *people) Branch(string) []string { return p.commits }

// Build sends each command only once, so that a fault can lose it and the leader has to hand the commit out again.
func (p *people) Build(job *world.Job) {
	done := &api.FinishCommitRequest{Commit: job.Commit, Build: p.buildOf[job.Commit], Attempt: job.Attempt}
	if len(job.Without) > 0 {
		done.Build = p.revertible.build(job.Commit, job.Without)
	}
	if done.Build == "" {
		done.Failure = "exit status 1"
	} else {
		p.publish(done.Build, job.Commit)
	}
	p.w.after(1200*ms, func() {
		p.send(&api.Command{By: job.Builder(), Kind: &api.Command_FinishCommit{FinishCommit: done}})
		job.End()
	})
}

// keepOrdering merges, ships, rolls back, steers and thaws at random, for as long as the storm lasts.
func (w *run) keepOrdering() {
	if !w.storming {
		return
	}
	w.after(w.between(0, 14*time.Second), w.keepOrdering)

	p, running := w.people, w.service().Running().GetId()
	switch roll := w.Random.IntN(20); {
	case roll < 8:
		if w.chance(0.3) {
			p.inSource = pick(w, append([]string{healthy, healthy, healthy}, p.defects...))
		}
		p.merge(p.inSource, w.chance(0.9))
	case roll < 13:
		build := p.newBuild(pick(w, append([]string{healthy, healthy, healthy, healthy}, p.defects...)))
		if w.chance(0.2) {
			build = pick(w, p.builds)
		}
		p.publish(build, "")
		w.after(400*ms, func() {
			p.order(&api.Command{Kind: &api.Command_StartRollout{
				StartRollout: &api.StartRolloutRequest{Build: build, DespiteFreeze: true},
			}})
		})
	case roll < 16:
		order := &api.RollbackRequest{}
		if svc := w.service(); svc.Latest().GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK {
			order.Rollout = svc.Stable().GetRollout() // Without this, the order would be refused.
		}
		p.order(&api.Command{Kind: &api.Command_Rollback{Rollback: order}})
	case roll < 18:
		action := pick(w, []api.SteerRequest_Action{
			api.SteerRequest_ACTION_PAUSE, api.SteerRequest_ACTION_PROMOTE, api.SteerRequest_ACTION_ABORT,
		})
		p.order(&api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: running, Action: action}}})
	default:
		p.order(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	}
}

// repairService is what people do after the storm, once their last orders have had their effect: thaw, and merge a fix.
func (w *run) repairService() {
	w.pass(30 * time.Second)
	w.people.order(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	w.people.merge(healthy, true)
}
