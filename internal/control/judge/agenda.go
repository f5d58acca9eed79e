package judge

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An Urgency says how soon a job needs whatever builder or canary it still needs. The lowest goes first.
type Urgency int

// The urgencies.
const (
	// Blocking is a suspect's first round, or a tree that must be tried before a suspect can be found.
	Blocking Urgency = iota
	// Newest is the tree that would carry the most commits.
	Newest
	Waiting
	// OnTopOfAFault is a tree that will probably fail as an earlier one has.
	OnTopOfAFault
	// Spare is work that no commit is waiting for: a tree that a later one carries, or a round that will probably be lost again.
	Spare
	Needless
)

// A Job is something to build and to try: an entry's tree, its probe, or the two trees of its open round.
type Job struct {
	*Entry
	Round   *api.Round
	IsProbe bool
	Urgency Urgency
}

// ID names the job among those of its service. For a commit as it is on the branch, it is the commit's id.
func (j Job) ID() string {
	switch {
	case j.Round != nil:
		return fmt.Sprintf("%s/round-%d-%s", j.Id, j.Round.Number, fleet.TreeID(j.Round.Suspect.Tree))
	case j.IsProbe:
		return j.Id + fleet.ProbeSuffix
	case len(j.Lacks) > 0:
		return j.Id + "/" + fleet.TreeID(j.Tree())
	}
	return j.Id
}

func (j Job) isTree() bool { return j.Round == nil && !j.IsProbe }

// BuiltAt returns when a builder last finished the job, or nil.
func (j Job) BuiltAt() *api.Stamp {
	if j.Round != nil {
		return j.Round.Built
	} else if j.IsProbe {
		return j.Probe.GetEnded()
	}
	return j.Built
}

// CommitOf returns the id of the commit that a job's ID is about, and whether the job is a round.
func CommitOf(job string) (commit string, round bool) {
	commit, rest, _ := strings.Cut(job, "/")
	return commit, strings.HasPrefix(rest, "round-")
}

// Job returns the job of the entry's own tree.
func (e *Entry) Job() Job { return Job{Entry: e, Urgency: e.Urgency} }

// RoundJob returns the job of the entry's open round, if it has one that still matters.
func (e *Entry) RoundJob() (Job, bool) {
	if e == nil || !e.OnTrial || e.Trial.GetOpen() == nil {
		return Job{}, false
	}
	return Job{Entry: e, Round: e.Trial.Open, Urgency: e.roundUrgency}, true
}

// agenda gives each entry its urgency, and returns the jobs in order. Among equals rounds go first, and then the newest tree.
func (l Line) agenda() (jobs []Job) {
	head, carried, takenBack := l.Head(), false, l.withRevertedCommits()
	for _, e := range slices.Backward(l) {
		switch spare := carried || !e.Waits; {
		case e.Out || e.Stopped || e.AwaitsRevert != "", spare && (len(e.Lacks) > 0 || e.Trial.GetReturnsAt() > e.Seq || takenBack[e]):
			e.Urgency = Needless
		case spare:
			e.Urgency = Spare
		case e == head && e.Fault == nil:
			e.Urgency = Newest
		case e == head || e.Fault == nil:
			e.Urgency = Waiting
		default:
			e.Urgency = OnTopOfAFault
		}
		carried = carried || e.Status == Passed && e.MayShip()
	}

	for _, e := range l {
		if job, open := e.RoundJob(); open {
			jobs = append(jobs, job)
		}
	}
	jobs = append(jobs, l.followLeads()...)
	var newestBuilt uint64
	for _, e := range l {
		if e.Settled.GetBuild() != "" && !e.Out {
			newestBuilt = e.Seq
		}
	}
	for _, e := range l {
		// A conflict may be an earlier commit's too, until a later tree without this one has been built.
		unexplained := e.Status == Conflicting && e.Seq > newestBuilt || e.Failing() && !e.Out && !e.Fixed && !e.OnTrial && e.Fault == nil
		if !unexplained || e.Stopped {
			continue
		}
		for _, untested := range e.worthSearching() {
			if untested.Urgency != Blocking && !untested.Stopped {
				untested.Urgency = Blocking
				jobs = append(jobs, untested.Job())
			}
		}
	}
	for _, e := range slices.Backward(l) {
		if e.Urgency != Blocking && e.Urgency != Needless {
			jobs = append(jobs, e.Job())
		}
	}
	for _, e := range l {
		if job, awaited := e.ProbeJob(); awaited {
			jobs = append(jobs, job)
		}
	}
	slices.SortStableFunc(jobs, func(a, b Job) int { return cmp.Compare(a.Urgency, b.Urgency) })
	// Such trees are finished all at once. However many the canaries can take, these are then spread evenly, and close in on the next fault.
	sortOvertaking(jobs, func(a, b Job) int { return cmp.Compare(bits.TrailingZeros64(b.Seq), bits.TrailingZeros64(a.Seq)) })
	return jobs
}

// Overtakes reports whether the job is a tree that leaves commits out, and is neither the newest nor spare.
func (j Job) Overtakes() bool {
	return j.isTree() && j.Urgency == Waiting && len(j.Lacks) > 0 && j.Fault == nil
}

// ForBuilders returns an agenda in which the oldest trees that overtake go first. Those after the next fault will be built once more anyway.
func ForBuilders(agenda []Job) []Job {
	jobs := slices.Clone(agenda)
	sortOvertaking(jobs, func(a, b Job) int { return cmp.Compare(a.Seq, b.Seq) })
	return jobs
}

// sortOvertaking sorts the trees that overtake, and leaves the other jobs in their places.
func sortOvertaking(jobs []Job, compare func(a, b Job) int) {
	var trees []Job
	for _, j := range jobs {
		if j.Overtakes() {
			trees = append(trees, j)
		}
	}
	slices.SortStableFunc(trees, compare)
	for i, j := range jobs {
		if j.Overtakes() {
			jobs[i], trees = trees[0], trees[1:]
		}
	}
}

// withRevertedCommits returns the entries whose trees have a commit that a later one reverts.
func (l Line) withRevertedCommits() map[*Entry]bool {
	revertedAt := map[string]uint64{}
	for _, e := range l {
		for _, id := range e.Reverts {
			revertedAt[id] = e.Seq
		}
	}
	found := map[*Entry]bool{}
	var until uint64
	for _, e := range l {
		until = max(until, revertedAt[e.Id])
		for _, id := range e.Merged {
			until = max(until, revertedAt[id])
		}
		if e.Seq < until {
			found[e] = true
		}
	}
	return found
}

// suspicion returns the entries whose results would show where a failing entry's fault began: those before it that have yet to take
// the same test, in the order of a bisection.
func (e *Entry) suspicion() (untested []*Entry) {
	onCanaries := e.Status == Failed || e.Status == Barred && e.NeedsLongRun
	for p := e.Parent; p != nil && (p.Status == Unbuilt || p.Status == Untried && onCanaries); p = p.Parent {
		if untested = append(untested, p); !p.Waits && onCanaries {
			break
		}
	}
	return halves(untested)
}

// halves returns the middle entry, then the middle of each half, and so on. However many are tried at once, they are spread evenly.
func halves(entries []*Entry) (ordered []*Entry) {
	for parts := [][]*Entry{entries}; len(parts) > 0; parts = parts[1:] {
		if part, middle := parts[0], len(parts[0])/2; len(part) > 0 {
			ordered, parts = append(ordered, part[middle]), append(parts, part[middle+1:], part[:middle])
		}
	}
	return ordered
}
