// Package told is a small model of what the operators of one service have been told: which files, secrets, holds, freezes, approvals,
// bars and keys the fleet has confirmed. It holds all that the fleet does next against that.
//
// Its rules come from the manual. It imports nothing of the product but the API's messages, and never asks the product what is right:
// what a build contains comes from the repository, and what hosts serve comes from the hosts.
package told

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A Request is the message of one of the API's orders.
type Request interface {
	proto.Message
	GetKey() string
}

// An Order is a request, as an operator gave it.
type Order struct {
	By      string
	Request Request
	// GivenAt is when the operator last looked at the fleet. The order may arrive much later.
	GivenAt Moment
	// LooksUp says that the operator named no target. The request has the one that was looked up.
	LooksUp bool
}

// An Answer is what the fleet says to an order. An order without a refusal is confirmed.
type Answer struct {
	Refusal string
	// Rollout is the id of the rollout in the answer, if that has one.
	Rollout string
}

// A Moment counts the views that the model has been given.
type Moment int

// A View is what the API shows of the service at one moment. The model does not keep it.
type View struct {
	FleetFreezes []*api.FleetFreeze
	Service      *api.GetServiceResponse
	// Rollouts and Secrets are oldest first.
	Rollouts []*api.Rollout
	Secrets  []*api.Secret
	// Stages has what the signed goal gives the hosts of each stage. A service without stages has one.
	Stages []*api.GoodReleases
	// Pinned has, by name, the hosts that the goal pins, with their releases.
	Pinned map[string]*api.Release
	// Drained has the names of the hosts on which the goal has stopped the service.
	Drained map[string]bool
	// Restart is the one that waits or runs, or nil.
	Restart *api.Restart
}

// GoodFor returns the stable release of a host's stage, and its fallback. listsHost reports whether an assignment names that host.
func GoodFor(goal *api.Goal, listsHost func(*api.Assignment) bool) *api.GoodReleases {
	for _, a := range goal.GetAssignments() {
		if a.Good != nil && (a.AllHosts || listsHost(a)) {
			return a.Good
		}
	}
	return &api.GoodReleases{Stable: goal.GetStable(), Fallback: goal.GetFallback()}
}

// Running returns the rollout that has not ended, or nil.
func (v View) Running() *api.Rollout { return v.rollout(v.Service.GetActiveRollout()) }

func (v View) rollout(id string) *api.Rollout {
	if i := slices.IndexFunc(v.Rollouts, func(r *api.Rollout) bool { return r.Id == id }); i >= 0 {
		return v.Rollouts[i]
	}
	return nil
}

// releases returns those that some host may start.
func (v View) releases() []*api.Release {
	all := []*api.Release{v.Running().GetRelease()}
	for _, stage := range v.Stages {
		all = append(all, stage.Stable, stage.Fallback)
	}
	return slices.DeleteFunc(all, func(r *api.Release) bool { return r == nil })
}

// A Violation is a broken rule.
type Violation struct{ Rule, Text string }

func (v Violation) String() string { return v.Rule + ": " + v.Text }

// A Model follows one service. It must be given every change in the order in which the fleet made them.
type Model struct {
	Violations []Violation

	repository Repository
	now        Moment
	// These are from the last view. candidate is the release of its running rollout.
	fates     map[string]fate
	stages    []*api.GoodReleases
	candidate *api.Release
	outline   string
	freeze    string
	bars      map[string]string // by build: the bar's id

	receipts  []receipt
	files     files
	pins      pins
	tryouts   tryouts
	drains    drains
	restarts  restarts
	hotfixes  hotfixes
	teams     teams
	secrets   map[string]*secret // by name
	barred    map[string]string  // by build: the rollout for which it was barred
	approved  map[string]bool    // by build
	held      map[string]Moment  // by commit
	freed     map[string]bool    // by commit
	succeeded map[string]bool    // by commit
	// frozenAt is zero unless the service is frozen.
	frozenAt Moment
	// awaitsKeep is set from a restore until `keep` has been confirmed.
	awaitsKeep bool
	// restored stays set.
	restored bool
}

// New returns the model of a service that has yet to be created.
func New(repository Repository) *Model {
	return &Model{
		repository: repository, fates: map[string]fate{}, files: files{removed: map[setting]string{}, succeeded: map[setting]bool{}},
		secrets: map[string]*secret{}, barred: map[string]string{}, approved: map[string]bool{},
		held: map[string]Moment{}, freed: map[string]bool{}, succeeded: map[string]bool{}, pins: pins{ordered: map[string]bool{}},
		teams:    teams{fleetFreezes: map[string]Moment{}},
		hotfixes: hotfixes{ordered: map[string]bool{}, protected: map[string]bool{}}, restarts: restarts{ended: map[string]bool{}},
	}
}

// Now is the moment of the last view.
func (m *Model) Now() Moment { return m.now }

func (m *Model) violate(rule, format string, args ...any) {
	m.Violations = append(m.Violations, Violation{rule, fmt.Sprintf(format, args...)})
}

// A fate is what has become of a rollout.
type fate int

const (
	unseen fate = iota
	running
	standing // It has succeeded, and not been withdrawn.
	undone
)

func fateOf(r *api.Rollout) fate {
	switch {
	case r.Ending == nil:
		return running
	case r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED && r.Withdrawal == nil:
		return standing
	}
	return undone
}

// An event is one change of the fleet's, with the view after it.
type event struct {
	View
	// The order and its answer are zero unless an order has been carried out.
	Order
	Answer
	accepted, undone []*api.Rollout
}

// rollback returns the order if it is a rollback of code, and not of a secret.
func (e event) rollback() *api.RollbackRequest {
	if request, ok := e.Request.(*api.RollbackRequest); ok && request.Secret == "" {
		return request
	}
	return nil
}

// Changed follows a step that the fleet has taken by itself.
func (m *Model) Changed(after View) { m.follow(event{View: after}) }

// Answered follows an order, whether or not its client lived to read the answer.
func (m *Model) Answered(o Order, a Answer, after View) {
	if fresh := m.checkKey(o, a); fresh && a.Refusal == "" {
		m.follow(event{View: after, Order: o, Answer: a})
		return
	}
	if now := outlineOf(after); now != m.outline {
		m.violate("refusal-or-repeat-acts", "%s's order with the key %s changed {%s} into {%s}", o.By, o.Request.GetKey(), m.outline, now)
	}
	m.Changed(after)
}

func (m *Model) follow(e event) {
	m.now++
	m.outline = outlineOf(e.View)
	for _, r := range e.Rollouts {
		if m.fates[r.Id] == unseen {
			e.accepted = append(e.accepted, r)
		}
		if fateOf(r) == undone && m.fates[r.Id] != undone {
			e.undone = append(e.undone, r)
		}
		m.fates[r.Id] = fateOf(r)
	}
	m.followRestarts(&e)
	m.followRestore(&e)
	m.followVariables(e)
	m.followFiles(e)
	m.followSecrets(e)
	m.followBars(e)
	m.followHotfixes(e)
	m.followFreeze(e)
	m.followFleetFreezes(e)
	m.followApprovals(e)
	m.followCommits(e)
	m.checkTarget(e)
	m.checkFreezeAndBar(e)
	m.followDrains(e)
	if m.awaitsKeep {
		return // Hosts are given none of this.
	}
	m.followPins(e)
	m.followTryouts(e)
	m.checkSecretsOfGoal(e)
	m.checkBuildsOfGoal(e)
	m.stages, m.candidate = nil, proto.CloneOf(e.Running().GetRelease())
	for _, stage := range e.Stages {
		m.stages = append(m.stages, proto.CloneOf(stage))
	}
}

// stableBefore returns what a stage had before the event at hand, or nil.
func (m *Model) stableBefore(stage int) *api.Release {
	if stage >= len(m.stages) {
		return nil
	}
	return m.stages[stage].Stable
}

// outlineOf changes with whatever an order can change.
func outlineOf(v View) string {
	var fates []fate
	for _, r := range v.Rollouts {
		fates = append(fates, fateOf(r))
	}
	var ids []string
	for _, r := range v.releases() {
		ids = append(ids, short(r.Id))
	}
	for _, secret := range v.Secrets {
		ids = append(ids, secret.Id)
	}
	s := v.Service
	return fmt.Sprintf("file %d, frozen %q, paused %q, %d bars, %d holds, %d pinned, restart %q, rollouts %v, releases and secrets %v",
		s.GetFileVersion(), s.GetFrozenBecause(), v.Running().GetPausedBy(), len(s.GetBarred()), len(s.GetHeld()), len(v.Pinned), v.Restart.GetId(), fates, ids)
}

func short(id string) string { return id[:min(len(id), 12)] }
