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
	Round *api.Round
	// IsRepeat means that the job is only the suspect's tree of that round, on another builder.
	IsRepeat bool
	// Hedge is the tree to build, if that is not the entry's own.
	Hedge   *api.Tree
	IsProbe bool
	// ProbeFrom is the seq of the oldest commit that shares a probe which has yet to be built.
	ProbeFrom uint64
	Urgency   Urgency
}

// ID names the job among those of its service. For a commit as it is on the branch, it is the commit's id.
func (j Job) ID() string {
	switch {
	case j.IsRepeat:
		return fmt.Sprintf("%s/round-%d-%s%s", j.Id, j.Round.Number, fleet.TreeID(j.Round.Suspect.Tree), fleet.RepeatSuffix)
	case j.Round != nil:
		return fmt.Sprintf("%s/round-%d-%s", j.Id, j.Round.Number, fleet.TreeID(j.Round.Suspect.Tree))
	case j.IsProbe && j.ProbeFrom > 0 && j.ProbeFrom < j.Seq:
		return fmt.Sprintf("%s/from-%d%s", j.Id, j.ProbeFrom, fleet.ProbeSuffix)
	case j.IsProbe:
		return j.Id + fleet.ProbeSuffix
	case j.Hedge != nil && len(j.Hedge.Without) > 0 || j.Hedge == nil && len(j.Lacks) > 0:
		return j.Id + "/" + fleet.TreeID(j.Tree())
	}
	return j.Id
}

// Tree returns the tree of a job that is neither a round nor a probe.
func (j Job) Tree() *api.Tree {
	if j.Hedge != nil {
		return j.Hedge
	}
	return j.Entry.Tree()
}

// IsOwnTree reports whether the job is the entry's own tree.
func (j Job) IsOwnTree() bool { return j.Round == nil && !j.IsProbe && j.Hedge == nil }

// BuiltAt returns when a builder last finished the job, or nil.
func (j Job) BuiltAt() *api.Stamp {
	if j.Round != nil {
		return j.Round.Built
	} else if j.IsProbe {
		return j.Probe.GetEnded()
	} else if j.Hedge != nil {
		return j.HedgeResult().GetEnded()
	}
	return j.Built
}

// CommitOf returns the id of the commit that a job's ID is about, and whether the job is a round.
func CommitOf(job string) (commit string, round bool) {
	commit, rest, _ := strings.Cut(job, "/")
	return commit, strings.HasPrefix(rest, "round-")
}

// ProbeOf returns the probe of the entry that a job's ID names, whether that has yet to be built or to run.
func (e *Entry) ProbeOf(job string) (Job, bool) {
	if built, awaited := e.ProbeJob(); awaited || e == nil {
		return built, awaited
	}
	from := e.Seq
	_, _ = fmt.Sscanf(strings.TrimPrefix(job, e.Id), "/from-%d", &from) // Without that part, the commit is alone.
	return e.NewProbe(from)
}

// Job returns the job of the entry's own tree.
func (e *Entry) Job() Job { return Job{Entry: e, Urgency: e.Urgency} }

// RoundJobs returns the jobs of the entry's open rounds, if those still matter.
func (e *Entry) RoundJobs() (jobs []Job) {
	if e == nil || !e.OnTrial {
		return nil
	}
	for _, round := range OpenRounds(e.Trial) {
		job := Job{Entry: e, Round: round, Urgency: e.roundUrgency}
		if round.InHearing {
			job.Urgency = Waiting
		}
		if jobs = append(jobs, job); round.Repeat != nil {
			job.IsRepeat = true
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// agenda gives each entry its urgency, and returns the jobs in order. Among equals rounds go first, and then the newest tree.
func (w *walk) agenda() (jobs []Job) {
	l := w.line
	head, carried, takenBack := l.Head(), false, l.withRevertedCommits()
	for _, e := range slices.Backward(l) {
		switch spare := carried || !e.Waits; {
		case e.Out || e.Stopped || e.AwaitsRevert != "", spare && (len(e.Lacks) > 0 || e.Trial.GetReturnsAt() > e.Seq || takenBack[e]):
			e.Urgency = Needless
		case spare:
			e.Urgency = Spare
		case e == head && e.Fault == nil && !w.Crowded:
			e.Urgency = Newest
		case e == head || e.Fault == nil || w.Probing && w.mayBeAnAccident(e.Fault):
			e.Urgency = Waiting
		default:
			e.Urgency = OnTopOfAFault
		}
		carried = carried || e.Status == Passed && e.MayShip()
	}

	for _, e := range w.onTrial {
		jobs = append(jobs, e.RoundJobs()...)
	}
	var newestBuilt uint64
	for _, e := range l {
		if e.Settled.GetBuild() != "" && !e.Out {
			newestBuilt = e.Seq
		}
	}
	for _, e := range l {
		if e.Status == Unbuilt && e.Urgency < Spare && e.Urgency != Blocking && e.mayConflict() {
			e.Urgency, jobs = Blocking, append(jobs, Job{Entry: e, Urgency: Blocking})
		}
		// A conflict may be an earlier commit's too, until a later tree without this one has been built.
		unexplained := e.Status == Conflicting && e.Seq > newestBuilt || e.Failing() && !e.Out && !e.Fixed && !e.OnTrial && e.Fault == nil
		if !unexplained || e.Stopped {
			continue
		}
		for _, untested := range w.worthSearching(e) {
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

// CompareJobs puts the more urgent job first. Among equals that is a round, then the newest tree, and then the oldest probe.
func CompareJobs(a, b Job) int {
	rank := func(j Job) (kind int, seq int64) {
		switch {
		case j.Round != nil:
			return 0, int64(j.Seq)
		case j.IsProbe:
			return 2, int64(j.Seq)
		}
		return 1, -int64(j.Seq)
	}
	kindA, seqA := rank(a)
	kindB, seqB := rank(b)
	return cmp.Or(cmp.Compare(a.Urgency, b.Urgency), cmp.Compare(kindA, kindB), cmp.Compare(seqA, seqB))
}

// overtakes reports whether the job is a tree that leaves commits out, and is neither the newest nor spare.
func (j Job) overtakes() bool {
	return j.IsOwnTree() && j.Urgency == Waiting && len(j.Lacks) > 0 && j.Fault == nil
}

// sortOvertaking sorts the trees that overtake, and leaves the other jobs in their places.
func sortOvertaking(jobs []Job, compare func(a, b Job) int) {
	var trees []Job
	for _, j := range jobs {
		if j.overtakes() {
			trees = append(trees, j)
		}
	}
	slices.SortStableFunc(trees, compare)
	for i, j := range jobs {
		if j.overtakes() {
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
