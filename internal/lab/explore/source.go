package explore

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// This file is the truth about the service's source: which commit brings in which defect, and what each tree builds into.

// A defect is a way in which a program is bad.
type defect struct {
	// kind is that of a scenario.Behaviour, and after is how long a program that gets ready lasts.
	kind  string
	after time.Duration
	// stage is zero for a defect that shows everywhere. Otherwise only the counted hosts of that later stage show it.
	stage int
}

// A commit is one that is, or has been, on the branch.
type commit struct {
	id       string
	subject  string
	number   int
	parent   *commit
	mergedAt time.Duration
	// A commit either makes a change of its own, which may bring in a defect and fix those of earlier commits, or it reverts
	// the changes of others.
	defect  *defect
	fixes   []*commit
	reverts []*commit
	// conflicts has the earlier changes that cannot be taken out of a tree unless this one is.
	conflicts []*commit
	// ignored means that it changes nothing that a build reads.
	ignored bool
	// droppedAt is when a force push of an ordinary day took it off the branch, or zero.
	droppedAt time.Duration
	// needs has the commits that its message names with Depends-On.
	needs []*commit
	// merged has the commits of a merge's side branch.
	merged      []string
	byFleetwave bool
	build       *build
	// builtWithout has the commits that builders were told to leave out, for each time that they built it.
	builtWithout [][]*commit
	// rounds has the trees that builders were told to compare, for each round of its trial.
	rounds []pair
	// heldAt is when Fleetwave first showed that it had lost a round, or zero. overtaken means that a rollout has left it out.
	heldAt    time.Duration
	overtaken bool
}

// A build is what one tree builds into, or would if it compiled, or else a program that an operator ships. Equal trees give the
// same build, so a revert can bring back the bytes of an earlier one.
type build struct {
	id string
	// changes are the commits whose changes the tree has, oldest first, and unfixed are those of them whose defects it has.
	changes, unfixed []*commit
	defects          []*defect
	byHand           bool
	// pushed means that a builder has put its tree in the repository, under a ref of its own.
	pushed bool
	// compiles and starts are all the times that it has been built, and started on a host.
	compiles, starts []*attempt
}

func (b *build) sound() bool { return len(b.defects) == 0 }

func (b *build) hasDefect(is func(*defect) bool) bool { return slices.ContainsFunc(b.defects, is) }

func (b *build) failsToCompile() bool {
	return b.hasDefect(func(d *defect) bool { return d.kind == scenario.BuildFails })
}

// failsEverywhere reports whether every host would show that the build is bad.
func (b *build) failsEverywhere() bool {
	return b.hasDefect(func(d *defect) bool { return d.stage == 0 })
}

// lastChange is nil for a build that has no tree, or an empty one.
func (b *build) lastChange() *commit {
	if len(b.changes) == 0 {
		return nil
	}
	return b.changes[len(b.changes)-1]
}

// conflictingWith returns the tree's changes that keep another from being taken out of it.
func (b *build) conflictingWith(change *commit) []*commit {
	if !slices.Contains(b.changes, change) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(b.changes), func(c *commit) bool { return !slices.Contains(c.conflicts, change) })
}

// isBad reports whether the commit's tree has a defect that its parent's lacks. The revert of a fix is bad too.
func (c *commit) isBad() bool {
	return slices.ContainsFunc(c.build.unfixed, func(culprit *commit) bool {
		return c.parent == nil || !slices.Contains(c.parent.build.unfixed, culprit)
	})
}

// A source has every commit and every build of a run.
type source struct {
	// head is nil while the branch is empty, and branch has the ids of the commits that lead to it.
	head    *commit
	branch  []string
	commits map[string]*commit
	// Until lagsUntil, builders read a replica that has the branch at the commit lagsAt.
	lagsAt    string
	lagsUntil time.Duration
	// builds is in the order in which they were first made.
	builds  []*build
	buildOf map[string]*build
	// digits pads the numbers in ids. Orders that name commits need that, since no id may then begin with another.
	digits int
}

func newSource() *source {
	return &source{commits: map[string]*commit{}, buildOf: map[string]*build{}}
}

// tree returns the build of the head, or of no change at all if the branch is empty.
func (s *source) tree() *build {
	if s.head == nil {
		return s.buildWith(nil)
	}
	return s.head.build
}

// push puts a commit on top of the head, and names it.
func (s *source) push(c *commit) {
	c.number = len(s.commits) + 1
	changes := undo(s.tree().changes, c.reverts)
	if c.id = fmt.Sprintf("revert-%0*d", s.digits, c.number); c.reverts == nil {
		c.id, changes = fmt.Sprintf("commit-%0*d", s.digits, c.number), append(changes, c)
	}
	if c.ignored {
		changes = s.tree().changes
	}
	c.parent, c.build = s.head, s.buildWith(changes)
	s.head, s.branch, s.commits[c.id] = c, append(s.branch, c.id), c
}

// drop takes the newest commits off the branch, as a force push does.
func (s *source) drop(count int) {
	s.branch = slices.Clone(s.branch[:len(s.branch)-count])
	for range count {
		s.head = s.head.parent
	}
}

// undo returns a tree's changes with some commits reverted, the newest first as a builder does it. To revert a revert brings back
// what that took out.
func undo(changes, reverted []*commit) []*commit {
	changes = slices.Clone(changes)
	for _, c := range slices.SortedFunc(slices.Values(reverted), func(a, b *commit) int { return b.number - a.number }) {
		changes = without(changes, []*commit{c})
		for _, back := range c.reverts {
			if back.reverts != nil {
				changes = undo(changes, back.reverts)
			} else if !slices.Contains(changes, back) {
				changes = append(changes, back)
			}
		}
	}
	slices.SortFunc(changes, func(a, b *commit) int { return a.number - b.number })
	return changes
}

func without(commits, some []*commit) []*commit {
	return slices.DeleteFunc(slices.Clone(commits), func(c *commit) bool { return slices.Contains(some, c) })
}

func (s *source) lookUp(ids []string) (commits []*commit) {
	for _, id := range ids {
		commits = append(commits, s.commits[id])
	}
	return commits
}

func idsOf(commits []*commit) (ids []string) {
	for _, c := range commits {
		ids = append(ids, c.id)
	}
	return ids
}

// buildWith returns the build of the tree that has some changes.
func (s *source) buildWith(changes []*commit) *build {
	b := &build{changes: changes}
	var content []byte
	for _, c := range changes {
		content, b.unfixed = append(content, c.id...), without(b.unfixed, c.fixes)
		if c.defect != nil {
			b.unfixed = append(b.unfixed, c)
		}
	}
	for _, c := range b.unfixed {
		b.defects = append(b.defects, c.defect)
	}
	return s.keep(b, content)
}

// buildWithout returns the build of a commit with some others reverted, and whether git could do that without a conflict.
func (s *source) buildWithout(c *commit, leftOut []*commit) (b *build, clean bool) {
	leftOut = slices.DeleteFunc(slices.Clone(leftOut), func(other *commit) bool { return other.number > c.number })
	return s.buildWith(undo(c.build.changes, leftOut)), len(c.build.conflictsOfLeavingOut(leftOut)) == 0
}

// conflictsOfLeavingOut returns those of some commits that a change which stays in the tree keeps from being taken out.
func (b *build) conflictsOfLeavingOut(leftOut []*commit) (stuck []*commit) {
	for _, c := range slices.Backward(leftOut) {
		if len(without(b.conflictingWith(c), without(leftOut, stuck))) > 0 {
			stuck = append(stuck, c)
		}
	}
	return stuck
}

// buildByHand makes a program that comes from no commit. Its defect may be nil.
func (s *source) buildByHand(d *defect) *build {
	b := &build{byHand: true}
	if d != nil {
		b.defects = []*defect{d}
	}
	return s.keep(b, fmt.Append(nil, "by hand ", len(s.builds)))
}

// keep names a build by its content, and returns the first that had that content.
func (s *source) keep(b *build, content []byte) *build {
	sum := sha256.Sum256(content)
	if b.id = hex.EncodeToString(sum[:]); s.buildOf[b.id] == nil {
		s.builds, s.buildOf[b.id] = append(s.builds, b), b
	}
	return s.buildOf[b.id]
}

// isReverted reports whether a commit on the branch has taken out another's change.
func (s *source) isReverted(c *commit) bool {
	for later := s.head; later != nil && later != c; later = later.parent {
		if slices.Contains(later.reverts, c) {
			return true
		}
	}
	return false
}
