package world

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/builder"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// These are as in package builder.
const (
	pollEvery   = time.Second
	extendEvery = 400 * ms
	// claimWait is how long a builder's request for work waits at the leader.
	claimWait = 2 * time.Second
)

// BuilderSlots is how many jobs a builder takes at once, and also how many build commands it runs at once.
const BuilderSlots = builder.DefaultJobs

// A Repository is the source that a builder follows, and what it takes to build that.
type Repository interface {
	// Branch returns the commits that have been merged for a service, oldest first.
	Branch(service string) []string
	// Build builds and publishes a commit, reports the result to the leader, and calls Job.End.
	Build(job *Job)
}

// A builderNode reports new commits to the leader, and builds those that the leader hands it.
type builderNode struct {
	*Process
	repository Repository
	// idle counts the free places for jobs. While there is one, the builder has one request for work under way.
	idle int
	// read has, by service, when the leader was last found to know the whole branch.
	read map[string]time.Duration
}

// A Job is a builder's claim on one tree, or on the two of a round.
type Job struct {
	ID, Service string
	// Commit is the one that the job is about. Tip is the position to build, and Without has the commits to leave out of that.
	Commit, Tip string
	Without     []string
	Attempt     uint32
	// Control is set for a round of a trial. That commit is built at the same time.
	Control string
	// PublishControl means that the trial is on hosts, which need the control's build too. ControlWithout is what that leaves out.
	PublishControl bool
	ControlWithout []string
	// RepeatedElsewhere means that the builder need not repeat the tree if it fails beside the control.
	RepeatedElsewhere bool
	// Over is set once the job has ended, or the leader has taken the claim away.
	Over bool
	// OnEnd, if set, is called then.
	OnEnd func()

	builder *builderNode
	began   time.Duration
}

// AddBuilder makes a process a builder for some services.
func (w *World) AddBuilder(p *Process, repository Repository, services []string) {
	b := &builderNode{Process: p, repository: repository}
	p.onStart = func() {
		b.read = map[string]time.Duration{}
		for _, service := range services {
			b.After(time.Duration(p.Random.Int64N(int64(pollEvery))), func() { b.watch(service) })
		}
		b.idle = BuilderSlots
		b.claim()
		if reverter, ok := repository.(Reverter); ok {
			b.claimRevert(reverter)
		}
	}
	p.onStart()
}

// watch tells the leader of the commits that come after the last one that it knows.
func (b *builderNode) watch(service string) {
	// The leader of the term informed is known to have the branch up to this head.
	var informed *Term
	known := ""
	b.While(pollEvery, func() bool {
		branch, began := b.repository.Branch(service), b.Now()
		switch {
		case b.Lacks(scenario.OfGit):
		case head(branch) == known && informed == b.World.Log.Leader():
			b.read[service] = began
		default:
			b.report(service, branch, func(t *Term, upToDate bool) {
				if upToDate {
					informed, known, b.read[service] = t, head(branch), began
				}
			})
		}
		return true
	})
}

// report gives the leader the commits of a branch that it lacks, and then says whether it lacked none.
func (b *builderNode) report(service string, branch []string, then func(t *Term, upToDate bool)) {
	b.call(func(t *Term, reply func(func())) {
		record, err := t.state.Service(service)
		if err != nil { // It has yet to be created.
			reply(func() { then(t, false) })
			return
		}
		seen := b.changeSince(record, branch)
		if waits := seen.GetDoubted(); waits && seen.Tip == record.WaitingTip() || !waits && len(seen.GetCommits()) == 0 {
			reply(func() { then(t, !waits) })
			return
		}
		cmd := &api.Command{By: b.Name, Service: service, Kind: &api.Command_ObserveCommits{ObserveCommits: seen}}
		t.Order(cmd, func(leaderdriver.Outcome) { reply(func() { then(t, false) }) })
	}, nil)
}

func head(branch []string) string {
	if len(branch) == 0 {
		return ""
	}
	return branch[len(branch)-1]
}

func (b *builderNode) describe(service string, ids []string) (commits []*api.Commit) {
	for _, id := range ids {
		c := &api.Commit{Id: id}
		if reverter, ok := b.repository.(Reverter); ok {
			c.Reverts = reverter.Reverts(service, id)
		}
		if untidy, ok := b.repository.(UntidyRepository); ok {
			untidy.Describe(service, c)
		}
		commits = append(commits, c)
	}
	return commits
}

func (b *builderNode) claim() {
	life, branches := b.life, &api.ClaimCommitRequest{Jobs: BuilderSlots, ReadMsAgo: map[string]int64{}}
	for service, at := range b.read {
		branches.ReadMsAgo[service] = (b.Now() - at).Milliseconds()
	}
	b.call(func(t *Term, reply func(func())) {
		t.driver.Leader.NoteBranches(t.stamp(), b.Name, branches)
		giveUpAt := t.Now() + claimWait
		t.While(2*t.World.StepEvery, func() bool {
			if t.over || b.life != life {
				return false
			}
			if claim := t.driver.Leader.Claim(t.stamp(), b.Name); claim != nil {
				reply(b.newJob(claim).begin)
				return false
			}
			if t.Now() >= giveUpAt {
				reply(b.claim)
			}
			return t.Now() < giveUpAt
		})
	}, nil)
}

func (b *builderNode) newJob(claim *api.ClaimCommitResponse) *Job {
	job := &Job{
		ID: claim.Job, Service: claim.Service.Name, Commit: claim.Commit.Id, Tip: claim.Tree.Commit, Without: claim.Tree.Without,
		Attempt: claim.Commit.Rebuilds + 1, Control: claim.Control, PublishControl: claim.PublishControl, builder: b,
		RepeatedElsewhere: claim.RepeatedElsewhere,
	}
	for _, change := range claim.ControlLeaveOut {
		job.ControlWithout = append(job.ControlWithout, change.Commit)
	}
	return job
}

func (j *Job) begin() {
	b := j.builder
	j.began = b.Now()
	b.idle--
	if b.idle > 0 {
		b.claim()
	}
	b.While(extendEvery, func() bool {
		if !j.Over {
			b.call(j.extend, nil)
		}
		return !j.Over
	})
	b.repository.Build(j)
}

func (j *Job) extend(t *Term, reply func(func())) {
	if t.driver.Leader.ExtendClaim(t.stamp(), j.builder.Name, j.Service, j.ID) {
		reply(func() {})
	} else {
		reply(j.End)
	}
}

// AwaitTurn calls then once the leader lets the job upload its build, unless the job is over by then.
func (j *Job) AwaitTurn(then func()) {
	j.builder.call(func(t *Term, reply func(func())) {
		mustWait := t.driver.Leader.MustWaitToUpload(t.stamp(), j.Service, j.ID)
		reply(func() {
			switch {
			case j.Over:
			case mustWait:
				j.builder.After(fleet.AskToUploadEvery, func() { j.AwaitTurn(then) })
			default:
				then()
			}
		})
	}, nil)
}

// Lacks reports whether an outage of one kind reaches the job's builder now.
func (j *Job) Lacks(of string) bool { return j.builder.Lacks(of) }

// Finish returns the command that reports an outcome of the job.
func (j *Job) Finish(outcome *api.FinishCommitRequest) *api.Command {
	outcome.Service, outcome.Commit, outcome.Attempt = j.Service, j.Commit, j.Attempt
	outcome.Without, outcome.Job, outcome.TookMs = j.Without, j.ID, (j.builder.Now() - j.began).Milliseconds()
	return &api.Command{By: j.builder.Name, Service: j.Service, Kind: &api.Command_FinishCommit{FinishCommit: outcome}}
}

// Builder is the name of the builder that has the job.
func (j *Job) Builder() string { return j.builder.Name }

// End frees the job's place for another commit.
func (j *Job) End() {
	if j.Over {
		return
	}
	j.Over = true
	if j.OnEnd != nil {
		j.OnEnd()
	}
	j.builder.idle++
	if j.builder.idle == 1 {
		j.builder.claim()
	}
}
