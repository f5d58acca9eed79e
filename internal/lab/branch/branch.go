// Package branch models a service's git branch, and the authors who merge into it. Real runs and the simulator share it.
//
// The authors act only on the tree at the head of the branch. They fix a fault when its time has come, and land again
// whatever a revert has taken away. They tell Fleetwave nothing, and ask it nothing.
package branch

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Plan is a commit that an author is going to merge.
type Plan struct {
	program.Change
	// FixedAfter is how many commits the change's fault, if it has one, stays in the source.
	FixedAfter int
	// AsMerge has the change arrive in a merge commit. Only real runs can tell the difference.
	AsMerge bool
	// Replaces is how many commits a force push takes off the branch, to put this one in their place. Their changes land again
	// as if they had been reverted, so most are in this very commit.
	Replaces int

	// commit first merged the plan, and numbers are those of the files in which its change has landed.
	commit  *Commit
	numbers []int
	// need is the plan without which it does not build, or nil. Unless that need is hidden, it also changes that plan's lines.
	need       *Plan
	needHidden bool
	// waitsFor lists the plans with a fault that its commit cannot do without, directly or through others.
	waitsFor []*Plan
}

// Plans returns the commits of a step. Before is the payload that the first follows, and next makes each one after it.
func Plans(s *scenario.Scenario, step int, before program.Payload, next func(scenario.Content) program.Payload) (plans []*Plan) {
	spec := s.Steps[step-1].Commits
	conduct := func(b scenario.Behaviour) program.Conduct {
		return program.Conduct{Behaviour: b, Hosts: s.Confined(spec.Service, b)}
	}
	usual, service := conduct(spec.Behaviour), s.Service(spec.Service)
	for position := 1; position <= spec.Count; position++ {
		p := &Plan{FixedAfter: spec.FixedAfter}
		p.Step, p.Position, p.Conduct = step, position, usual
		p.Takes, p.SpreadPercent, p.AccidentsPercent = service.Build, service.BuildSpreadPercent, service.BuildAccidentsPercent
		if need, has := spec.Needs[position]; has {
			p.need, p.needHidden = plans[need.On-1], need.Hidden
		}
		if position == 1 {
			p.Start = &before // A ship may have come since the last commit.
		}
		p.SetContent(spec.Content, next(spec.Content))
		if bad, isBad := spec.Bad[position]; isBad {
			p.Fault = new(conduct(bad))
		}
		plans = append(plans, p)
	}
	return plans
}

// SetContent has the plan make a payload, which follows by that content from the payload before it.
func (p *Plan) SetContent(content scenario.Content, payload program.Payload) {
	switch content.Kind {
	case scenario.Edit, scenario.Relink:
		edits := payload.AllEdits()
		p.Edit = &edits[len(edits)-1]
	case scenario.Fresh, scenario.File:
		p.Start = &payload
	}
}

// A Commit is one that has been the head of the branch, or that Fleetwave pushed beside it.
type Commit struct {
	history.Merge
	Tree   program.Tree
	Recipe program.Recipe
	// index is its place in Branch.Commits, and parent is its first parent, or nil.
	index  int
	parent *Commit
}

// A Branch is a list of commits, to which nothing but a push can add. It is not safe for concurrent use.
type Branch struct {
	Service string
	// Holds means that Fleetwave may leave bad commits out, so that one on top of a fault need not wait for the fix.
	Holds bool
	// Commits lists every head that the branch has had, so those that a force push has dropped are among them.
	Commits []*Commit

	byID map[string]*Commit
	// asides are the commits that Fleetwave has pushed under refs of its own.
	asides []*Commit
	// plans are those that have been merged, in order.
	plans []*Plan
	// lastNumber is the highest that any file has had.
	lastNumber int
}

// Commit returns the commit with an ID, or nil.
func (b *Branch) Commit(id string) *Commit { return b.byID[id] }

// Head returns the last commit, or an empty one if there is none.
func (b *Branch) Head() *Commit {
	if len(b.Commits) == 0 {
		return &Commit{}
	}
	return b.Commits[len(b.Commits)-1]
}

// ParentOf returns the commit on which a plan, which may be nil, would be merged now. No force push replaces the first commit.
func (b *Branch) ParentOf(plan *Plan) *Commit {
	parent := b.Head()
	for n := 0; plan != nil && n < plan.Replaces && parent.parent != nil; n++ {
		parent = parent.parent
	}
	return parent
}

// Compose returns the tree that an author would push now. With a nil plan it only lands again what is overdue, and is nil
// if nothing is, or if the authors have landed that very program before: the changes then wait for the next commit.
func (b *Branch) Compose(plan *Plan) program.Tree {
	head, latest := b.ParentOf(plan).Tree, plan
	if plan == nil {
		latest = b.plans[len(b.plans)-1]
	}
	tree, number := slices.Clone(head), b.lastNumber
	for _, p := range b.plans {
		if !p.isIn(head) && p.mayLandAgain(latest) {
			number++
			tree = append(tree, p.withoutFault(number))
		}
	}
	if plan == nil && len(tree) == len(head) {
		return nil
	}
	if plan != nil {
		own := plan.Change
		own.Number = number + 1
		if b.hasNeedOf(plan) {
			own.Needs = plan.need.Position
		}
		tree = append(tree, &own)
	}

	last, faults := tree[len(tree)-1], head.Faults()
	for _, p := range b.plans {
		if i := p.indexIn(faults); i >= 0 && p.isFixedBy(latest) {
			last.Fixes = append(last.Fixes, faults[i].Number)
		}
	}
	for _, p := range b.conflictsOf(plan) {
		amended := *head[p.indexIn(head)]
		amended.Amendments++
		tree[p.indexIn(head)] = &amended
	}
	if plan == nil && b.hasLandedAgain(tree.Recipe().ID()) {
		return nil
	}
	return tree
}

// hasLandedAgain reports whether some commit that only landed others again builds a program.
func (b *Branch) hasLandedAgain(id string) bool {
	return slices.ContainsFunc(b.Commits, func(c *Commit) bool {
		return c.Program == id && c.Position == 0 && !c.ByFleetwave && len(c.Restores) > 0
	})
}

// conflictsOf lists the plans whose lines a plan changes, if it is merged now.
func (b *Branch) conflictsOf(plan *Plan) (others []*Plan) {
	if plan == nil {
		return nil
	}
	for _, p := range b.plans {
		followsClosely := p.Fault != nil && p.Step == plan.Step && plan.Position <= p.Position+p.Fault.Behaviour.Conflicts
		if (followsClosely || p == plan.need && !plan.needHidden) && p.isIn(b.ParentOf(plan).Tree) {
			others = append(others, p)
		}
	}
	return others
}

// hasNeedOf reports whether a plan needs a change that is on the branch. If that has been reverted, its author does without it.
func (b *Branch) hasNeedOf(plan *Plan) bool {
	return plan.need != nil && plan.need.isIn(b.ParentOf(plan).Tree)
}

// needsAFault reports whether the plan's commit cannot do without a bad one that had not been fixed when it was merged.
func (p *Plan) needsAFault() bool {
	return slices.ContainsFunc(p.waitsFor, func(culprit *Plan) bool { return culprit.commit.Bad && !culprit.isFixedBy(p) })
}

// isFixedBy reports whether the fix of the plan's fault is due in another plan's commit. No fault outlasts its step.
func (p *Plan) isFixedBy(later *Plan) bool {
	return later.Step != p.Step || later.Position >= p.Position+p.FixedAfter
}

// mayLandAgain reports whether a reverted change is due to come back in another plan's commit. A culprit waits for its
// fix, and so do the commits that cannot do without it.
func (p *Plan) mayLandAgain(later *Plan) bool {
	return (!p.ChangesConduct() || p.isFixedBy(later)) &&
		!slices.ContainsFunc(p.waitsFor, func(culprit *Plan) bool { return !culprit.isFixedBy(later) })
}

func (p *Plan) withoutFault(number int) *program.Change {
	again := p.Change
	again.Number, again.Fault = number, nil
	if again.Edit != nil {
		again.Start = nil
	} else if again.Start != nil {
		// A whole payload hides the changes before it. With its old bytes, a different tree would give an old build.
		again.Start = new(*again.Start)
		again.Start.Key += fmt.Sprint("-", number)
	}
	return &again
}

// Merged adds the commit in which the authors pushed what Compose returned for a plan.
func (b *Branch) Merged(id string, began time.Duration, tree program.Tree, plan *Plan) *Commit {
	head, parent := b.Head(), b.ParentOf(plan)
	amends, hasHiddenNeed := b.conflictsOf(plan), plan != nil && plan.needHidden && b.hasNeedOf(plan)
	needs := slices.Clone(amends)
	if hasHiddenNeed {
		needs = append(needs, plan.need)
	}
	for _, needed := range needs {
		if plan.waitsFor = append(plan.waitsFor, needed.waitsFor...); needed.ChangesConduct() {
			plan.waitsFor = append(plan.waitsFor, needed)
		}
	}
	var landed []string
	for _, p := range b.plans {
		if i := slices.IndexFunc(tree[len(parent.Tree):], p.made); i >= 0 {
			p.numbers, landed = append(p.numbers, tree[len(parent.Tree)+i].Number), append(landed, p.commit.Commit)
		}
	}
	c := b.add(id, began, tree, parent)
	for dropped := head; dropped != parent && dropped.parent != nil; dropped = dropped.parent {
		c.Drops = slices.Insert(c.Drops, 0, dropped.Commit)
	}
	// The changes that a force push drops and lands again at once have never left the tree.
	for _, id := range landed {
		if !slices.Contains(c.Restores, id) {
			c.Restores = append(c.Restores, id)
		}
	}
	b.lastNumber = tree[len(tree)-1].Number
	if plan != nil {
		plan.commit, plan.numbers, b.plans = c, []int{b.lastNumber}, append(b.plans, plan)
		c.Step, c.Position, c.Bad = plan.Step, plan.Position, plan.Fault != nil && !plan.Fault.Behaviour.Sound()
		c.HidesNeedOfAFault = hasHiddenNeed && slices.ContainsFunc(plan.waitsFor, func(p *Plan) bool { return p.commit.Bad })
		for _, other := range amends {
			c.ConflictsWith = append(c.ConflictsWith, other.commit.Commit)
		}
	}
	return c
}

// indexIn returns the place of the plan's change in a tree, or -1.
func (p *Plan) indexIn(tree program.Tree) int {
	for _, number := range p.numbers {
		if i := tree.Find(number); i >= 0 {
			return i
		}
	}
	return -1
}

func (p *Plan) isIn(tree program.Tree) bool { return p.indexIn(tree) >= 0 }

func (p *Plan) made(c *program.Change) bool { return c.Step == p.Step && c.Position == p.Position }

// Pushed adds a commit that no author made, which is to say one of Fleetwave's.
func (b *Branch) Pushed(id string, began time.Duration, tree program.Tree) *Commit {
	c := b.add(id, began, tree, b.Head())
	c.ByFleetwave = true
	return c
}

// RevertedByHand adds the commit in which an author pushed what ComposeRevert returned.
func (b *Branch) RevertedByHand(id string, began time.Duration, tree program.Tree) *Commit {
	return b.add(id, began, tree, b.Head())
}

// PushedAside notes a commit that Fleetwave pushed under a ref of its own. Commit finds it, but it is not on the branch.
func (b *Branch) PushedAside(id string, tree program.Tree) (*Commit, *history.Aside) {
	c := b.newCommit(id, 0, tree)
	b.asides = append(b.asides, c)
	aside := &history.Aside{Service: b.Service, Commit: id, Program: c.Program, Sound: c.Sound}
	i := slices.IndexFunc(b.Commits, func(of *Commit) bool {
		return !slices.ContainsFunc(tree, func(change *program.Change) bool { return of.Tree.Find(change.Number) < 0 })
	})
	if i >= 0 {
		of := b.Commits[i]
		c.Step, aside.Of, aside.Without = of.Step, of.Commit, b.onlyIn(of.Tree, tree)
	}
	return c, aside
}

// onlyIn lists the commits whose changes are in one tree and not in another.
func (b *Branch) onlyIn(tree, other program.Tree) (ids []string) {
	for _, p := range b.plans {
		if p.isIn(tree) && !p.isIn(other) {
			ids = append(ids, p.commit.Commit)
		}
	}
	return ids
}

// add makes a commit the head, and works out which changes have thereby left the tree or come back to it.
func (b *Branch) add(id string, began time.Duration, tree program.Tree, parent *Commit) *Commit {
	before, c := b.Head().Tree, b.newCommit(id, began, tree)
	c.Removes, c.Restores = b.onlyIn(before, tree), b.onlyIn(tree, before)
	if len(b.Commits) > 0 {
		c.parent = parent
	}
	b.Commits = append(b.Commits, c)
	return c
}

func (b *Branch) newCommit(id string, began time.Duration, tree program.Tree) *Commit {
	c := &Commit{Tree: tree, Recipe: tree.Recipe(), index: len(b.Commits)}
	c.Merge = history.Merge{
		Began: began, Service: b.Service, Step: b.Head().Step, Commit: id, Program: c.Recipe.ID(), Sound: c.Recipe.Behaviour.Sound(),
	}
	if b.byID == nil {
		b.byID = map[string]*Commit{}
	}
	b.byID[id] = c
	return c
}
