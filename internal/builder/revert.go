package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// pushTimeout bounds one push.
	pushTimeout = 30 * time.Second
	// revertTries is how often a revert must be refused, a retryPause apart, before the controllers are told.
	revertTries = 3
	retryPause  = time.Second
	// revertBackoff is the pause after a revert has failed without being refused. It outlasts the claim, so that a builder that
	// can reach the repository gets the job.
	revertBackoff = 5 * time.Second
	// maxFilesNamed bounds the examples in a refusal.
	maxFilesNamed = 3
)

var (
	errBranchMoved = errors.New("somebody else pushed first")
	errMustWait    = errors.New("a commit that may be the fix has yet to be tried, or to be seen")
)

// A refusal is a reason not to revert that only a person can remove, so the controllers are told of it. After any other error
// they are told nothing, and hand the job out again for as long as they want the revert.
type refusal struct{ error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// signsOfAnOutage match what git, curl and ssh say when a server has given no answer, or has asked for patience.
var signsOfAnOutage = regexp.MustCompile(`(?i)(returned error:|HTTP) (5\d\d|408|429)|internal server error|could not resolve|` +
	`failed to connect|connection (refused|reset|closed|timed out)|operation timed out|empty reply|RPC failed; curl|` +
	`no route to host|network is unreachable`)

// serverMessage matches what a server has sent for people to read, in which its hooks may say anything.
var serverMessage = regexp.MustCompile(`remote: .*`)

// keepReverting pushes the reverts that the controllers ask for. It is no part of a job, since a revert must not wait for a
// build to end.
func (b *builder) keepReverting(ctx context.Context) {
	failures := retryLog{log: b.log, what: "reverting culprits"}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		job, err := call(ctx, b.controllers.ClaimRevert, &api.ClaimRevertRequest{Branches: b.reports.Shorten(b.branches())})
		b.reports.Answered(job.GetReadList())
		pause = idleGap
		if job.GetCulprit() != nil {
			if err = b.runRevert(ctx, job); err == nil {
				pause = 0
				b.noteRevert(job, nil)
			} else if !errors.Is(err, errClaimLost) && connect.CodeOf(err) == connect.CodeUnknown { // not the controllers' error
				pause = revertBackoff
				b.noteRevert(job, err)
			}
		}
		failures.note(ctx, err)
	}
}

// noteRevert records how a try at a revert has ended, so that the controllers can show one that keeps failing.
func (b *builder) noteRevert(job *api.RevertJob, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := b.revertSetbacks[job.Service.Name]
	delete(b.revertSetbacks, job.Service.Name)
	if err != nil {
		b.revertSetbacks[job.Service.Name] = &api.Setback{Commit: job.Culprit.Commit, Reason: summarize(err), Count: last.GetCount() + 1}
	}
}

// runRevert reverts a culprit, and tells the controllers once that has been done or refused.
func (b *builder) runRevert(ctx context.Context, job *api.RevertJob) error {
	if job.Culprit.Before == "" { // The controllers know no earlier commit. Its rounds have left it out in the same way.
		job.Culprit.Before = job.Culprit.Commit + "^"
	}
	m, release := b.mirror(job.Service.Source.Repository)
	defer release()
	log := b.log.With("service", job.Service.Name, "culprit", fleet.Short(job.Culprit.Commit))
	result := &api.FinishRevertRequest{Service: job.Service.Name, Culprit: job.Culprit.Commit}
	for refusals := 0; result.Commit == "" && result.Proposal == nil && result.Refusal == ""; {
		revert, proposal, err := b.tryRevert(ctx, m, job)
		_, refused := errors.AsType[refusal](err)
		switch {
		case err == nil && proposal != nil:
			log.Info("the culprit's revert is ready to be merged", "branch", proposal.Branch, "revert", fleet.Short(proposal.Commit))
			result.Proposal = proposal
		case err == nil:
			log.Info("the culprit is reverted", "revert", fleet.Short(revert))
			result.Commit = revert
		case errors.Is(err, errBranchMoved):
		case errors.Is(err, errMustWait):
			// The controllers hand the job out again, and it then starts from the branch as it is by then.
			wait.Sleep(ctx, retryPause)
			return nil
		case !refused:
			m.noteFailure(ctx, job.Service.Source, err)
			return err
		case refusals+1 < revertTries:
			refusals++
			wait.Sleep(ctx, retryPause)
		default:
			log.Error("cannot revert the culprit", "err", err)
			result.Refusal = fleet.Clip(err.Error(), tailBytes)
		}
	}

	// Report the branch now: the revert's build should not wait for the next poll.
	err := b.poll(ctx, &watcher{service: job.Service.Name, source: job.Service.Source}, m)
	if err == nil || result.Refusal != "" {
		_, err = call(ctx, b.controllers.FinishRevert, result)
	}
	return err
}

// tryRevert returns the commit that reverts a culprit, which it makes and pushes unless the branch has one already. If
// the revert is only to be proposed, it returns the proposal instead.
func (b *builder) tryRevert(ctx context.Context, m *mirror, job *api.RevertJob) (string, *api.Proposal, error) {
	src := job.Service.Source
	// A fetch from a server that hangs takes far longer to fail than this does.
	if _, err := remoteTip(ctx, b.dir, src); err != nil {
		return "", nil, err
	}
	tip, err := m.fetch(ctx, src)
	if err != nil {
		return "", nil, err
	}
	// Either a replica is behind, or the branch has been rewritten. The job changes if an operator accepts that.
	line := append([]string{job.Culprit.Commit}, job.Later...)
	if forward, err := m.includes(ctx, tip, line[len(line)-1]); err != nil || !forward {
		return "", nil, cmp.Or(err, errMustWait)
	}
	job = proto.CloneOf(job)
	if src, err = m.sourceAt(ctx, src, tip); err != nil {
		return "", nil, err
	}
	job.Service.Source = src
	later, err := m.commitsAfter(ctx, job, tip)
	if existing := FindRevert(records(later), job.Culprit.Commit); err != nil || existing != "" {
		return existing, nil, err
	}
	if job.OntoTriedTip {
		if untried, err := m.changedFiles(ctx, src.Paths, line[len(line)-1], tip); err != nil || len(untried) > 0 {
			return "", nil, cmp.Or(err, errMustWait)
		}
	}
	if err := b.reportPossibleFixes(ctx, m, job, later); err != nil {
		return "", nil, err
	}
	tree, undone, err := m.undoCulprit(ctx, job, later, tip)
	if err != nil {
		return "", nil, err
	}
	target := pushTarget{src.Branch, tip}
	if job.Proposal != nil {
		var existing *api.Proposal
		if target, existing, err = m.findProposal(ctx, job, tip); err != nil || existing != nil {
			return "", existing, err
		}
	}

	// A fix may have passed since the job was handed out. If the controllers do not answer, nothing is pushed.
	claim := &api.ExtendClaimRequest{Service: job.Service.Name, Commit: job.Culprit.Commit, Revert: true}
	revert, cannotRevert := m.commitRevert(ctx, job, undone, tip, tree)
	if answer, err := call(ctx, b.controllers.ExtendClaim, claim); err != nil || answer.Lost {
		return "", nil, errors.Join(errClaimLost, err)
	} else if answer.Wait {
		return "", nil, errMustWait
	} else if cannotRevert != nil { // Only now is it worth calling a person.
		return "", nil, cannotRevert
	}
	if err := b.pushRevert(ctx, m, job, target, revert); err != nil || job.Proposal == nil {
		return revert, nil, err
	}
	proposal, err := m.describeProposal(ctx, job, tip, revert)
	return "", proposal, err
}

// reportPossibleFixes returns errMustWait if it has told the controllers of possible fixes that they did not know.
func (b *builder) reportPossibleFixes(ctx context.Context, m *mirror, job *api.RevertJob, later []commit) error {
	fixes, err := m.possibleFixes(ctx, job, later)
	if err != nil || len(fixes) == 0 || slices.Equal(fixes, job.PossibleFixes) {
		return err
	}
	report := &api.FinishRevertRequest{Service: job.Service.Name, Culprit: job.Culprit.Commit, PossibleFixes: fixes}
	_, err = call(ctx, b.controllers.FinishRevert, report)
	return cmp.Or(err, errMustWait)
}

// commitRevert makes the commit that takes the branch from its tip to a tree without some changes.
func (m *mirror) commitRevert(ctx context.Context, job *api.RevertJob, undone []*api.Change, tip, tree string) (string, error) {
	changed, err := m.changedFiles(ctx, nil, tip, tree)
	if err != nil {
		return "", err
	}
	if err := m.checkPaths(ctx, job.Service, undone, tip, tree, changed); err != nil {
		return "", err
	}
	if ordered := job.Service.Source.InOrder; len(ordered) > 0 {
		if files, err := m.changedFiles(ctx, ordered, tip, tree); err != nil || len(files) > 0 {
			return "", cmp.Or(err, refuse("the revert would change files under source.in_order, which may have been acted on: merge a fix"))
		}
	}
	message, err := m.revertMessage(ctx, job, undone, len(changed) == 0)
	if err != nil {
		return "", err
	}
	// The message of a large revert does not fit into an argument.
	file := filepath.Join(m.dir, "REVERT_MSG")
	if err := os.WriteFile(file, []byte(message), 0o644); err != nil {
		return "", err
	}
	return m.commitTree(ctx, tree, tip, "-F", file)
}

// checkPaths refuses a revert that changes any file outside a service's paths. Such a file is another team's, whose own
// service would ship the revert.
func (m *mirror) checkPaths(ctx context.Context, service *api.Service, undone []*api.Change, tip, tree string, changed []string) error {
	inside, err := m.changedFiles(ctx, service.Source.Paths, tip, tree)
	if err != nil || len(inside) == len(changed) {
		return err
	}
	var examples, newestFirst []string
	for _, file := range changed {
		if len(examples) < maxFilesNamed && !slices.Contains(inside, file) {
			examples = append(examples, fleet.Line(file, maxTextBytes))
		}
	}
	for _, change := range slices.Backward(undone) {
		newestFirst = append(newestFirst, fleet.Short(change.Commit))
	}
	return refuse("the revert would change files outside the source.paths of %s, such as %s. Merge a fix or, if the owners of "+
		"those files agree, a revert: git revert %s", service.Name, strings.Join(examples, ", "), strings.Join(newestFirst, " "))
}

// A pushTarget is a branch of the repository, and the commit that it was at when the builder looked. That is empty if the
// branch did not exist.
type pushTarget struct{ branch, tip string }

// pushRevert pushes a revert. If that fails, it works out whether the repository has refused.
func (b *builder) pushRevert(ctx context.Context, m *mirror, job *api.RevertJob, to pushTarget, revert string) error {
	src := job.Service.Source
	address, login, err := b.pushLogin(src)
	if err != nil {
		return refusal{err}
	}
	pushing, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	if err = m.push(pushing, address, login, to, revert); err == nil {
		return nil
	}
	_, exited := errors.AsType[*exec.ExitError](err)
	unanswered := !exited || pushing.Err() != nil || signsOfAnOutage.MatchString(serverMessage.ReplaceAllString(err.Error(), ""))
	switch now, pollErr := remoteBranch(ctx, b.dir, src, to.branch); {
	case pollErr == nil && now != to.tip:
		return errBranchMoved
	case strings.Contains(err.Error(), "(stale info)"): // The branch has moved, and the replica that was asked does not know yet.
		return errMustWait
	case pollErr != nil || unanswered:
		return err
	}
	advice := "If the branch is protected, set source.on_culprit to propose"
	if job.Proposal != nil {
		advice = "Let Fleetwave's account push to branches under fleetwave/"
	}
	return refuse("the repository did not accept the push to %s. %s; if a login is missing, set source.push_credential. "+
		"`fleetwave rebuild %s` tries again.\n%w", to.branch, advice, fleet.Short(job.Culprit.Commit), err)
}

// FindRevert returns the id of the commit in a list that reverts the given one, or "". A builder that finds one on the branch
// pushes nothing, which is what keeps a culprit from being reverted twice.
func FindRevert(commits []*api.Commit, id string) string {
	for _, c := range commits {
		if slices.Contains(c.Reverts, id) {
			return c.Id
		}
	}
	return ""
}

// push moves a remote branch to a commit, provided that it is still at the tip that the builder saw. So it neither replaces commits
// that somebody has just added, nor restores any that somebody has just removed. On a service's branch the commit is always a child of
// that tip, so the server sees an ordinary push.
func (m *mirror) push(ctx context.Context, address string, login []string, to pushTarget, commit string) error {
	ref := "refs/heads/" + to.branch
	account := m.account().with(login...).with("LC_ALL=C") // signsOfAnOutage are in English.
	_, err := account.git(ctx, m.dir,
		"push", "--quiet", "--no-follow-tags", "--no-verify", "--force-with-lease="+ref+":"+to.tip, "--", address, commit+":"+ref)
	return err
}
