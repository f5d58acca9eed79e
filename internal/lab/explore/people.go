package explore

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A store holds builds, and copies those of the other.
type store struct {
	*machine
	*api.Node
	builds []string
}

func newStore(w *world, name, region string) *store {
	s := &store{machine: w.newMachine(name), Node: &api.Node{Name: name, Role: api.Role_ROLE_STORE, Region: region}}
	w.every(700*ms, func() {
		for _, other := range w.stores {
			for _, build := range other.builds {
				if talk(s.machine, other.machine) {
					s.add(build)
				}
			}
		}
	})
	return s
}

func (s *store) holds(build string) bool { return slices.Contains(s.builds, build) }

func (s *store) add(build string) {
	if !s.holds(build) {
		s.builds = append(s.builds, build)
	}
}

// people are the developers, the builders and the operators.
type people struct {
	w          *world
	faults     []behaviour
	behaviours map[string]behaviour
	builds     []string

	// The branch, and what each commit builds into. A commit that does not build has no build.
	commits  []string
	buildOf  map[string]string
	inSource behaviour
	orders   int
}

func newPeople(w *world, policy *api.Policy) *people {
	p := &people{
		w: w, faults: []behaviour{crashesOnStart, neverReady}, behaviours: map[string]behaviour{},
		buildOf: map[string]string{},
	}
	if policy.BakeMs > 0 {
		p.faults = append(p.faults, crashesSoon)
	}
	w.every(500*ms, p.build)
	return p
}

func (p *people) newBuild(b behaviour) string {
	sum := sha256.Sum256(fmt.Append(nil, len(p.builds)))
	id := hex.EncodeToString(sum[:])
	p.builds, p.behaviours[id] = append(p.builds, id), b
	return id
}

func (p *people) merge(b behaviour, builds bool) {
	id := fmt.Sprint("commit-", len(p.commits)+1)
	if p.commits = append(p.commits, id); builds {
		p.buildOf[id] = p.newBuild(b)
	}
	p.w.note("%s is merged", id)
}

// send gives a command to any controller that thinks that it leads.
func (p *people) send(cmd *api.Command) {
	cmd.Service = serviceName
	for _, c := range p.w.log.controllers {
		if c.term.live() {
			c.term.order(proto.CloneOf(cmd))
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

func (p *people) publish(build, commit string) {
	p.send(&api.Command{Kind: &api.Command_RegisterBuild{
		RegisterBuild: &api.RegisterBuildRequest{Build: build, Commit: commit},
	}})
	p.w.after(p.w.between(0, time.Second), func() {
		if s := pick(p.w, p.w.stores); s.running() {
			s.add(build)
		}
	})
}

// build is a round of the builders' work: report new commits, and take one to build.
func (p *people) build() {
	t := p.w.log.current
	if !t.live() || !t.running() || !t.leader.Begun() {
		return
	}
	head := t.state.Services()[0].Head
	if news := p.commits[slices.Index(p.commits, head)+1:]; len(news) > 0 {
		seen := &api.ObserveCommitsRequest{After: head}
		for _, id := range news {
			seen.Commits = append(seen.Commits, &api.Commit{Id: id})
		}
		p.send(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	}
	if _, commit := t.leader.Claim(t.stamp(), "builder"); commit != nil {
		done := &api.FinishCommitRequest{Commit: commit.Id, Build: p.buildOf[commit.Id], Attempt: commit.Rebuilds + 1}
		if done.Build == "" {
			done.Failure = "exit status 1"
		} else {
			p.publish(done.Build, commit.Id)
		}
		p.w.after(1200*ms, func() { p.send(&api.Command{Kind: &api.Command_FinishCommit{FinishCommit: done}}) })
	}
}

func (w *world) keepOrdering() {
	if !w.storming {
		return
	}
	w.after(w.between(0, 14*time.Second), w.keepOrdering)

	p, running := w.people, w.log.service().Running().GetId()
	switch roll := w.rng.IntN(20); {
	case roll < 8:
		if w.chance(0.3) {
			p.inSource = pick(w, append([]behaviour{healthy, healthy, healthy}, p.faults...))
		}
		p.merge(p.inSource, w.chance(0.9))
	case roll < 13:
		build := p.newBuild(pick(w, append([]behaviour{healthy, healthy, healthy, healthy}, p.faults...)))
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
		if svc := w.log.service(); svc.Latest().GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK {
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

// putRight is what people do after the storm, once their last orders have had their effect: thaw, and merge a fix.
func (w *world) putRight() {
	w.runUntil(w.now+30*time.Second, func() bool { return false })
	w.people.order(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	w.people.merge(healthy, true)
}
