// Package statetest sets up replicated states for tests, through the same commands as a real fleet.
package statetest

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ServiceName is the one service that a Log starts with.
const ServiceName = "search"

// A Log applies commands to a replicated state in order, at a time that the test moves.
type Log struct {
	*state.State
	T    testing.TB
	Time time.Duration
	// WallOffset is how wrong the wall clock is.
	WallOffset time.Duration
	// RefusesRefs means that builders cannot push the trees that leave commits out.
	RefusesRefs bool
	// OtherService, if set, takes the place of ServiceName.
	OtherService string

	mirror mirror
}

// New returns a fleet with stores in two regions and one service. Its hosts are h1, h2 and so on, dealt round three
// regions in racks of ten.
func New(t testing.TB, hosts int, policy *api.Policy) *Log {
	l := &Log{State: state.New(), T: t}
	l.Data().Version = state.SupportedVersion()
	l.Enrol(api.Role_ROLE_STORE, &api.Node{Name: "store-a", Region: "a"}, &api.Node{Name: "store-a2", Region: "a"},
		&api.Node{Name: "store-b", Region: "b"})
	var nodes []*api.Node
	for i := range hosts {
		nodes = append(nodes, &api.Node{
			Name: fmt.Sprint("h", i+1), Region: string(rune('a' + i%3)), Rack: fmt.Sprint("r", i/30),
		})
	}
	l.Enrol(api.Role_ROLE_HOST, nodes...)
	if policy == nil {
		policy = &api.Policy{}
	}
	if len(policy.WavesPercent) == 0 { // A test has only the waves and the bake that it asks for.
		policy.WavesPercent = []float64{100}
	}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: &api.Service{
		Name: ServiceName, Run: &api.Run{Command: []string{"./server"}}, Policy: policy,
		Source: &api.Source{Repository: "repo", BuildCommand: "make", Output: "out"},
	}}})
	return l
}

// Hash makes a build's id, a key or a token's hash out of a word.
func Hash(word string) []byte {
	sum := sha256.Sum256([]byte(word))
	return sum[:]
}

// BuildID is the id of the build that a word stands for.
func BuildID(word string) string { return hex.EncodeToString(Hash(word)) }

// Stamp is the present time.
func (l *Log) Stamp() *api.Stamp {
	return &api.Stamp{FleetMs: l.Time.Milliseconds(), WallUnixMs: (1000*time.Hour + l.Time + l.WallOffset).Milliseconds()}
}

// Svc is the service.
func (l *Log) Svc() *state.Service {
	if svc, err := l.Service(l.OtherService); l.OtherService != "" && err == nil {
		return svc
	}
	return l.Services()[0]
}

// Do applies a command about the service, as a leader that has waited for the permits would.
func (l *Log) Do(cmd *api.Command) state.Result {
	cmd.At, cmd.Service = l.Stamp(), cmp.Or(l.OtherService, ServiceName)
	state.MarkDrained(cmd, l.Revokes(cmd))
	return l.Apply(l.Index()+1, cmd)
}

// Must is Do for a command that has to be accepted.
func (l *Log) Must(cmd *api.Command) state.Result {
	l.T.Helper()
	result := l.Do(cmd)
	if result.Err != nil {
		l.T.Fatalf("%v was rejected: %v", cmd, result.Err)
	}
	return result
}

// RestartAsReleased restarts the controllers on the state as an earlier release would have left it, and has them migrate it.
func (l *Log) RestartAsReleased() {
	l.T.Helper()
	l.Data().Version = 0
	snapshot, err := l.Snapshot()
	if err == nil {
		l.State, err = state.Restore(snapshot)
	}
	if err != nil {
		l.T.Fatal(err)
	}
	l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}})
}

// Enrol adds nodes, each with the key that its name stands for.
func (l *Log) Enrol(role api.Role, nodes ...*api.Node) {
	l.T.Helper()
	token, entry := Hash(role.String()), &api.Enrolments{}
	request := &api.Token{Hash: token, Role: role, TtlMs: 60_000}
	if role == api.Role_ROLE_HOST {
		request.MaxHosts = fleet.MaxHostNumber
	}
	l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: request}})
	for _, n := range nodes {
		n.Address, n.PublicKey = n.Name+":1", Hash(n.Name)
		entry.Enrolments = append(entry.Enrolments, &api.Enrolment{TokenHash: token, Node: n})
	}
	for _, enrolled := range l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: entry}}).Enrolled {
		if enrolled.Err != nil {
			l.T.Fatal(enrolled.Err)
		}
	}
}

// Register registers the build that a word stands for, as held by these stores.
func (l *Log) Register(word string, stores ...string) string {
	l.T.Helper()
	return l.register(BuildID(word), stores...)
}

func (l *Log) register(id string, stores ...string) string {
	l.T.Helper()
	l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: id, SizeBytes: 1}}})
	l.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: id, Stores: stores}}})
	return id
}

// Publish makes a build ready.
func (l *Log) Publish(word string) string { return l.Register(word, "store-a", "store-b") }

// Start is the order to roll a build out.
func Start(word string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_StartRollout{
		StartRollout: &api.StartRolloutRequest{Build: BuildID(word), DespiteFreeze: true},
	}}
}

// Merge adds commits to the branch.
func (l *Log) Merge(ids ...string) {
	l.T.Helper()
	seen := &api.ObserveCommitsRequest{After: l.Svc().Head}
	for _, id := range ids {
		seen.Commits = append(seen.Commits, &api.Commit{Id: id})
	}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
}

// Built says that commits have been built, each into a ready build that its id stands for.
func (l *Log) Built(ids ...string) {
	l.T.Helper()
	for _, id := range ids {
		l.BuiltAs(id, id)
	}
}

// BuiltAs says that the present attempt at a commit has made the ready build that a word stands for.
func (l *Log) BuiltAs(id, word string) {
	l.T.Helper()
	l.Finish("", &api.FinishCommitRequest{Commit: id, Build: l.Publish(word)})
}

// Word returns the word that stands for the build of a tree: the commit's id, and then a minus before each commit that it lacks.
func Word(tree *api.Tree) string {
	return strings.Join(append([]string{tree.Commit}, tree.Without...), " -")
}

// Reproduce plays a builder whose builds are reproducible, for every round on hosts that has yet to be built.
func (l *Log) Reproduce() {
	l.T.Helper()
	for _, job := range l.Svc().Agenda() {
		if job.Round != nil && job.Round.OnHosts && l.Svc().NeedsBuilder(job) {
			done := &api.FinishCommitRequest{Commit: job.Id, Build: l.buildOf(job.Round.Suspect.Tree)}
			if control := job.Round.Control; control.EarlierBuild != "" {
				done.ControlBuild = l.register(control.EarlierBuild, "store-a", "store-b")
			} else {
				done.ControlBuild = l.Publish(control.StandsFor)
			}
			l.FinishJob("builder-a", l.Svc().BuildJob(job), done)
		}
	}
}

// buildOf returns the build that a tree has had, or else the one that its Word stands for. It is ready.
func (l *Log) buildOf(tree *api.Tree) string {
	for _, r := range slices.Backward(l.Svc().CommitByID(tree.Commit).Results) {
		if r.Build != "" && slices.Equal(r.Without, tree.Without) {
			l.register(r.Build, "store-a", "store-b")
			return r.Build
		}
	}
	return l.Publish(Word(tree))
}

// Entry returns a commit's entry in the line, or nil.
func (l *Log) Entry(id string) *judge.Entry { return l.Svc().Line().Entry(l.Svc().CommitByID(id)) }

// Finish reports the result of the job that a builder would be given for a commit now. If the commit is on trial, that is its next round.
func (l *Log) Finish(builder string, done *api.FinishCommitRequest) {
	l.T.Helper()
	e := l.Entry(done.Commit)
	if e != nil && e.Next != nil {
		l.Time = max(l.Time, e.Next.Due)
		l.Must(&api.Command{Kind: &api.Command_BeginRound{BeginRound: &api.BeginRound{Commit: e.Id}}})
		e = l.Entry(done.Commit)
	}
	job := append(e.RoundJobs(), cmp.Or(e, &judge.Entry{Commit: l.Svc().CommitByID(done.Commit)}).Job())[0]
	l.FinishJob(builder, l.Svc().BuildJob(job), done)
}

// FinishJob reports the result of a job.
func (l *Log) FinishJob(builder string, job *api.ClaimCommitResponse, done *api.FinishCommitRequest) {
	l.T.Helper()
	l.Time += time.Millisecond // Results are ordered by their times.
	done.Commit, done.Job, done.Attempt, done.Without, done.BuiltFrom = job.Commit.Id, job.Job, job.Commit.Rebuilds+1, job.Tree.Without, ""
	if len(done.Without) > 0 && !l.RefusesRefs {
		done.BuiltFrom = "ref-" + job.Tree.Commit
	}
	l.Must(&api.Command{By: builder, Kind: &api.Command_FinishCommit{FinishCommit: done}})
}

// FailedOn says that one attempt to build a commit has failed. If that was a round of a trial, the control was built.
func (l *Log) FailedOn(builder, id string) {
	l.T.Helper()
	l.Finish(builder, &api.FinishCommitRequest{Commit: id, Failure: "exit status 1"})
}

// Broke says that commits do not build, and that those which become suspects lose two rounds.
func (l *Log) Broke(ids ...string) {
	l.T.Helper()
	for _, id := range ids {
		l.FailedOn("builder-a", id)
		for _, builder := range []string{"builder-b", "builder-a"} {
			if l.Entry(id).OnTrial {
				l.FailedOn(builder, id)
			}
		}
	}
}

// Culprits returns the commits that have been named as bad.
func (l *Log) Culprits() []string {
	var ids []string
	for _, c := range l.Svc().Commits {
		if c.CulpritBecause != "" {
			ids = append(ids, c.Id)
		}
	}
	return ids
}
