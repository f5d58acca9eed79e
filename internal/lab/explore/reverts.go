package explore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// FirstRevertSeed is where, in each thousand million seeds, those begin in which the service reverts its culprits.
const FirstRevertSeed = 500_000_000

func revertsCulprits(seed uint64) bool { return seed%(2*FirstRevertSeed) >= FirstRevertSeed }

// A revertibleBranch gives the commits of the branch a meaning, so that it is known what is left when some are taken out.
type revertibleBranch struct {
	*people
	// sets has, for each commit that breaks or fixes the program, how the program behaves from then on.
	sets map[string]string
	// reverts has the commits that each revert takes out, the culprit first.
	reverts map[string][]string
	// buildOfTree has the build of each list of commits. So a revert can bring back the bytes of an earlier build.
	buildOfTree map[string]string
}

// revertCulprits sets the service to revert, sometimes with a limit that it will reach.
func (w *run) revertCulprits(source *api.Source) {
	source.OnCulprit, source.MaxRevertsPerHour = api.Source_ON_CULPRIT_REVERT, pick(w, []uint32{2, 100, 100})
	w.people.revertible = &revertibleBranch{
		people: w.people, sets: map[string]string{}, reverts: map[string][]string{}, buildOfTree: map[string]string{},
	}
}

// merge adds a commit. A broken build stays broken for a while, as other faults do.
func (b *revertibleBranch) merge(id, behaviour string, builds bool) {
	if !builds {
		behaviour = scenario.BuildFails
	}
	_, before := b.tree(b.commits, nil)
	if staysBroken := before == scenario.BuildFails && b.w.chance(0.5); !b.w.storming || behaviour != before && !staysBroken {
		b.sets[id] = behaviour
	}
	b.commits = append(b.commits, id)
	b.buildOf[id] = b.build(id, nil)
}

// tree returns the commits whose changes are in the last of a list, without some, and how that program behaves.
func (b *revertibleBranch) tree(commits, without []string) (changes []string, behaviour string) {
	for _, id := range commits {
		without = slices.Concat(without, b.reverts[id])
	}
	behaviour = healthy
	for _, id := range commits {
		if b.reverts[id] == nil && !slices.Contains(without, id) {
			changes = append(changes, id)
			behaviour = cmp.Or(b.sets[id], behaviour)
		}
	}
	return changes, behaviour
}

// build returns what a commit builds into without some earlier ones, or nothing if it does not build.
func (b *revertibleBranch) build(commit string, without []string) string {
	changes, behaviour := b.tree(b.commits[:slices.Index(b.commits, commit)+1], without)
	key := strings.Join(changes, " ")
	if b.buildOfTree[key] == "" && behaviour != scenario.BuildFails {
		b.buildOfTree[key] = b.newBuild(behaviour)
	}
	return b.buildOfTree[key]
}

func (b *revertibleBranch) Reverts(_, commit string) []string { return b.reverts[commit] }

// isReverted reports whether a commit's change has been taken out of the branch. The branch may be nil.
func (b *revertibleBranch) isReverted(id string) bool {
	return b != nil && slices.ContainsFunc(b.commits, func(later string) bool { return slices.Contains(b.reverts[later], id) })
}

// PushRevert may take seconds, so that builders race with each other and with people. The builder may die as it ends.
func (b *revertibleBranch) PushRevert(by *world.Process, _, culprit, tip string, then func()) {
	w, life := b.w, by.Life()
	w.after(w.between(0, pick(w, []time.Duration{300 * ms, 8 * time.Second})), func() {
		if tip == b.commits[len(b.commits)-1] {
			b.addRevert(by, culprit)
		}
		if by.Life() != life {
			return
		}
		if w.storming && w.chance(0.3) {
			w.note("%s crashes after its push", by.Name)
			by.Kill()
			w.after(w.between(0, 5*time.Second), by.Start)
			return
		}
		by.After(0, then)
	})
}

func (b *revertibleBranch) addRevert(by *world.Process, culprit string) {
	if b.isReverted(culprit) {
		b.w.violate("P9", "%s reverted %s, which had been reverted already", by.Name, culprit)
	}
	b.w.checker.checkReallyFailed(culprit)
	reverted := []string{culprit}
	for _, later := range b.commits[slices.Index(b.commits, culprit)+1:] {
		if b.sets[later] == "" && b.reverts[later] == nil && !b.isReverted(later) && b.w.chance(0.2) {
			reverted = append(reverted, later)
		}
	}
	id := fmt.Sprint("revert-", len(b.commits)+1)
	b.commits, b.reverts[id] = append(b.commits, id), reverted
	b.buildOf[id] = b.build(id, nil)
	b.w.counts.Reverts++
	b.w.note("%s pushes %s, which reverts %v", by.Name, id, reverted)
}

// checkOnBranch requires that a rollout of a commit has that commit's own build, and not one that leaves others out.
func (c *checker) checkOnBranch(r *api.Rollout) {
	if commit := r.Release.Commit; commit != "" && r.Release.Build != c.w.people.buildOf[commit] {
		c.w.violate("P9", "rollout %s has build %s, which is not that of %s", r.Id, fleet.Short(r.Release.Build), commit)
	}
}

// checkReallyFailed requires that a commit is reverted only if it does not build, is bad, or has crashed on two hosts.
func (c *checker) checkReallyFailed(culprit string) {
	build, crashes := c.w.service().CommitByID(culprit).GetBuild(), 0
	for _, h := range c.w.hosts {
		if c.crashed[hostAndBuild{h.Name, build}] {
			crashes++
		}
	}
	if c.w.people.behaviours[build] == healthy && crashes < 2 {
		c.w.violate("P11", "%s was reverted, although it is sound and has crashed on %d hosts", culprit, crashes)
	}
}

// frameRollout is what a stolen relay says to have a sound commit reverted: that its build fails on every host. It does that
// to every other commit, so that some have a parent that has shipped.
func (r *relay) frameRollout(everyone []byte) []*api.FactSet {
	running := r.w.service().Running()
	if r.w.people.revertible == nil || running.GetToSeq()%2 == 0 || r.w.people.behaviours[running.Release.Build] != healthy {
		return nil
	}
	return []*api.FactSet{{Fact: &api.Fact{Kind: api.Fact_KIND_FAILED, Subject: running.Id}, Hosts: everyone}}
}
