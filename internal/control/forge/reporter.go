package forge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// lookEvery is how often a Reporter looks at its service. A state that lasts less may never be sent.
	lookEvery = time.Second
	// recordEvery is how often it puts its progress in the log. A new leader repeats the calls since then.
	recordEvery = 5 * time.Second
	// After each failure in a row, the pause before the next call doubles, up to maxBackoff. The pause before the same call is
	// made again goes further, so that one which the forge will never accept costs little.
	firstBackoff, maxBackoff, maxTaskBackoff = time.Second, 30 * time.Second, 10 * time.Minute
	// A budget that has been too small for longShortage is a trouble. A burst of commits is worked off sooner.
	longShortage = 15 * time.Minute
)

// A Leader is what a Reporter needs from the controller. Its methods fail once the controller no longer leads.
type Leader interface {
	// Look calls look with the service's record, once all of that is durable. Look must keep no part of the record. It holds up
	// the leader, and must be quick.
	Look(ctx context.Context, look func(svc *api.ServiceRecord, where func(*api.Commit) *api.GetCommitResponse)) error
	// Confirm checks that a majority still backs this leader.
	Confirm(ctx context.Context) error
	// Record returns once a report is durable.
	Record(ctx context.Context, report *api.ForgeReport) error
}

// Config is all that a Reporter takes for fixed. When any of it changes, the service needs a new one.
type Config struct {
	Source *api.Source
	// SinceIndex is that of the service's ForgeRecord.
	SinceIndex uint64
	Token      string
	Budget     *Budget
	Transport  http.RoundTripper
}

// A Reporter keeps one service's forge up to date, for as long as one controller leads. It makes one call at a time.
type Reporter struct {
	Config
	leader    Leader
	client    client
	transport *transport

	commits   commits
	tried     map[string]*commit   // by id
	proposals map[string]*proposal // by branch
	deletion  *deletion
	// site has the failures of the latest calls, whatever they were about.
	site retry
	// shortSince is when important work began to wait for the budget, if some has ever since.
	shortSince time.Time
	// recordedTrouble is what the log says is wrong.
	recordedTrouble string
	behind          atomic.Int64
}

// A task is one difference between what the forge has and what it should have.
type task struct {
	priority priority
	// since is when it was last worked on. Of equals, the one that has waited longest goes first.
	since time.Time
	retry *retry
	do    func(context.Context) error
}

// The lowest priority goes first.
type priority int

const (
	// pullRequests is for one that has to be opened, changed or closed, and polls for the later looks at it.
	pullRequests priority = iota
	polls
	badNews
	goodNews
	// The rest are made only with calls that are to spare.
	repeats
	firstStatuses
	progress
)

func (p priority) important() bool { return p < repeats }

// A retry follows the failures in a row of some call.
type retry struct {
	failures  int
	notBefore time.Time
	trouble   string
}

func (r *retry) fail(trouble string, longest time.Duration) {
	r.notBefore = time.Now().Add(backoff.Doubled(firstBackoff, r.failures, longest))
	// One failure is no news. Later ones keep the first description, since each new one would take an entry in the log.
	if r.failures++; r.failures > 1 {
		r.trouble = cmp.Or(r.trouble, trouble)
	}
}

func (r *retry) due() bool { return !time.Now().Before(r.notBefore) }

// NewReporter makes no call.
func NewReporter(leader Leader, cfg Config) (*Reporter, error) {
	site, err := url.Parse(cfg.Source.Forge.Url)
	if err != nil {
		return nil, err
	}
	t := &transport{next: cfg.Transport, token: strings.TrimSpace(cfg.Token), folder: site.Path + "/", budget: cfg.Budget}
	c, err := newClient(cfg.Source, &http.Client{Transport: t})
	return &Reporter{Config: cfg, leader: leader, client: c, transport: t, proposals: map[string]*proposal{}}, err
}

// Calls returns how many calls have ended in one way.
func (r *Reporter) Calls(result Result) uint64 { return r.transport.calls[result].Load() }

// Behind returns how many commits have yet to get the status that they should have.
func (r *Reporter) Behind() int64 { return r.behind.Load() }

// Run returns when the context ends.
func (r *Reporter) Run(ctx context.Context) {
	for recorded := time.Now(); ctx.Err() == nil; {
		next := time.Now().Add(lookEvery)
		if r.leader.Look(ctx, r.look) == nil {
			r.work(ctx, next)
			r.recordWoundUp(ctx)
		}
		if time.Since(recorded) >= recordEvery {
			r.recordProgress(ctx)
			recorded = time.Now()
		}
		wait.Sleep(ctx, time.Until(next))
	}
}

func (r *Reporter) look(svc *api.ServiceRecord, where func(*api.Commit) *api.GetCommitResponse) {
	r.recordedTrouble = svc.Forge.GetTrouble()
	r.commits.look(svc, func(c *api.Commit) status { return statusOf(where(c), r.Source.Forge.Dashboard) })
	r.lookAtProposals(svc)
	r.lookAtTryouts(svc)
	r.lookAtDeletion(svc)
}

// work does what is most important, until it is time to look again.
func (r *Reporter) work(ctx context.Context, until time.Time) {
	tasks := slices.Concat(r.proposalTasks(), r.statusTasks(), r.tryoutTasks(), r.deletionTasks())
	defer func() { r.behind.Store(r.commits.behind()) }()
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Or(cmp.Compare(a.priority, b.priority), a.since.Compare(b.since)) })
	for _, t := range slices.DeleteFunc(tasks, func(t task) bool { return !t.retry.due() }) {
		if !r.site.due() {
			return
		} else if !t.priority.important() {
			r.shortSince = time.Time{}
		}
		if !r.Budget.allows(r, t.priority) {
			if t.priority.important() {
				r.shortSince = cmp.Or(r.shortSince, time.Now())
			}
			return
		}
		// A leader that has been deposed must not overwrite what its successor has said.
		if r.leader.Confirm(ctx) != nil {
			return
		}
		if r.note(t, t.do(ctx)); time.Now().After(until) {
			return
		}
	}
	r.shortSince = time.Time{}
}

// errNotRecorded is a failure of the log, which says nothing about the forge.
var errNotRecorded = errors.New("the controllers could not record it")

// note takes the result of a task.
func (r *Reporter) note(t task, err error) {
	switch result := resultOf(err); {
	case errors.Is(err, errNotRecorded):
	case result == OK:
		r.site, *t.retry = retry{}, retry{}
	case result == Limited: // The budget has been paused, perhaps for long, so this is news at once.
		r.site.trouble = r.explain(err)
	case result == Failed:
		r.site.fail(r.explain(err), maxBackoff)
		t.retry.fail("", 2*maxBackoff) // This lets another call go first, in case the forge fails only on this one.
	case answered(err, http.StatusUnauthorized) || answered(err, http.StatusForbidden) || answered(err, http.StatusNotFound):
		r.site.fail(r.explain(err), maxBackoff)
		fallthrough
	default:
		t.retry.fail(r.explain(err), maxTaskBackoff)
	}
}

// A taskError says what a Reporter was doing when a call failed.
type taskError struct {
	doing string
	error
}

func (e taskError) Unwrap() error { return e.error }

func during(doing string, err error) error {
	if err == nil {
		return nil
	}
	return taskError{doing, err}
}

// explain describes a failure for `fleetwave status`.
func (r *Reporter) explain(err error) string {
	forge, reason := r.Source.Forge, r.transport.quote(err.Error())
	if call, ok := errors.AsType[*callError](err); ok {
		reason = call.message // The client libraries wrap it in the request's address.
	}
	if answered(err, http.StatusUnauthorized) || answered(err, http.StatusForbidden) && resultOf(err) == Refused || answered(err, http.StatusNotFound) {
		reason += fmt.Sprintf(". Check that the token in secret %s is valid, and may write to %s", forge.TokenSecret, forge.Project)
	}
	failed, _ := errors.AsType[taskError](err)
	return fmt.Sprintf("cannot %s at %s: %s", cmp.Or(failed.doing, "make a call"), forge.Url, reason)
}

// trouble returns one thing that is wrong now, or "".
func (r *Reporter) trouble() string {
	var all []string
	for _, p := range r.proposals {
		all = append(all, p.retry.trouble, p.merging.trouble)
	}
	for _, c := range r.commits.byID {
		all = append(all, c.retry.trouble)
	}
	return cmp.Or(r.site.trouble, slices.Max(append(all, "")), r.shortage())
}

func (r *Reporter) shortage() string {
	if r.shortSince.IsZero() || time.Since(r.shortSince) < longShortage {
		return ""
	}
	return fmt.Sprintf("the services that share the token in secret %s need more calls than source.forge.calls_per_hour allows, so statuses are late: "+
		"give some of them a token of another account", r.Source.Forge.TokenSecret)
}

func (r *Reporter) record(ctx context.Context, report *api.ForgeReport) error {
	report.SinceIndex, report.Trouble = r.SinceIndex, r.trouble()
	if r.leader.Record(ctx, report) != nil {
		return errNotRecorded
	}
	return nil
}

// recordProgress tells the log of the commits that have their final statuses, and of any new trouble. If that fails, the next
// call does it.
func (r *Reporter) recordProgress(ctx context.Context) {
	if settled := r.commits.newlySettled(); len(settled) > 0 || r.trouble() != r.recordedTrouble {
		_ = r.recordChecksums(ctx, settled)
	}
}
