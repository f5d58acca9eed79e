package builder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// pushTimeout bounds one push.
	pushTimeout = 30 * time.Second
	// revertTries is how often a revert may fail here, a retryPause apart, before the controllers are told. Losing a race
	// with somebody's push does not count.
	revertTries = 3
	retryPause  = time.Second
)

var (
	errBranchMoved = errors.New("somebody else pushed first")
	errMustWait    = errors.New("a commit that may be the fix has yet to be tried")
)

// revertLine is the line with which git says what a commit reverts. For a merge, git goes on after a comma.
var revertLine = regexp.MustCompile(`(?m)^This reverts commit ([0-9a-f]{40,64})\b`)

// keepReverting pushes the reverts that the controllers ask for. It is no part of a job, since a revert must not wait for a
// build to end.
func (b *builder) keepReverting(ctx context.Context) {
	failures := retryLog{log: b.log, what: "asking for a culprit to revert"}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		job, err := call(ctx, b.controllers.ClaimRevert, &api.ClaimRevertRequest{})
		if job.GetCulprit() != nil {
			err = b.runRevert(ctx, job)
		}
		failures.note(ctx, err)
		pause = 0
		if err != nil || job.GetCulprit() == nil {
			pause = idleGap
		}
	}
}

// runRevert reverts a culprit, and tells the controllers how that went.
func (b *builder) runRevert(ctx context.Context, job *api.RevertJob) error {
	space, release := b.workspace(job.Service.Name)
	defer release()
	log := b.log.With("service", job.Service.Name, "culprit", fleet.Short(job.Culprit.Commit))

	var revert string
	var err error
	for failed := 0; failed < revertTries; {
		revert, err = b.tryRevert(ctx, space.mirror, job)
		if errors.Is(err, errMustWait) {
			// The controllers hand the job out again, and it then starts from the branch as it is by then.
			wait.Sleep(ctx, retryPause)
			return nil
		}
		if err == nil || errors.Is(err, errClaimLost) || ctx.Err() != nil {
			break
		}
		if !errors.Is(err, errBranchMoved) {
			failed++
			wait.Sleep(ctx, retryPause)
		}
	}
	if errors.Is(err, errClaimLost) || ctx.Err() != nil {
		return err
	}

	// Report the branch now: the revert's build should not wait for the next poll.
	pollErr := b.poll(ctx, &watcher{service: job.Service.Name, source: job.Service.Source}, space.mirror)
	result := &api.FinishRevertRequest{Service: job.Service.Name, Culprit: job.Culprit.Commit, Commit: revert}
	switch {
	case err != nil:
		log.Error("cannot revert the culprit", "err", err)
		result.Refusal = fleet.Clip(err.Error(), tailBytes)
	case pollErr != nil:
		return pollErr
	default:
		log.Info("the culprit is reverted", "revert", fleet.Short(revert))
	}
	_, err = call(ctx, b.controllers.FinishRevert, result)
	return err
}

// tryRevert returns the commit that reverts a culprit, which it makes and pushes unless the branch has one already.
func (b *builder) tryRevert(ctx context.Context, m *mirror, job *api.RevertJob) (string, error) {
	src := job.Service.Source
	tip, err := m.fetch(ctx, src)
	if err != nil {
		return "", err
	}
	reverts, err := m.revertsBetween(ctx, job.Culprit.Commit, tip)
	if existing := FindRevert(reverts, job.Culprit.Commit); err != nil || existing != "" {
		return existing, err
	}
	address, login, err := b.pushLogin(src)
	if err != nil {
		return "", err
	}
	tree, conflicting, err := m.undoCulprit(ctx, src, job.Culprit, tip, reverts)
	if err != nil {
		return "", err
	}
	message, err := m.revertMessage(ctx, job, conflicting)
	if err != nil {
		return "", err
	}
	revert, err := m.commitTree(ctx, tree, tip, message)
	if err != nil {
		return "", err
	}

	// A fix may have passed since the job was handed out. If the controllers do not answer, nothing is pushed.
	claim := &api.ExtendClaimRequest{Service: job.Service.Name, Commit: job.Culprit.Commit, Revert: true}
	for _, c := range conflicting {
		claim.Conflicting = append(claim.Conflicting, c.Id)
	}
	if answer, err := call(ctx, b.controllers.ExtendClaim, claim); err != nil || answer.Lost {
		return "", errors.Join(errClaimLost, err)
	} else if answer.Wait {
		return "", errMustWait
	}
	if err = m.push(ctx, address, login, src.Branch, tip, revert); err == nil {
		return revert, nil
	}
	if now, _ := remoteTip(ctx, b.dir, src); now != tip && now != "" {
		return "", errBranchMoved
	}
	return "", fmt.Errorf("the repository did not accept the push to %s. If the branch is protected, let Fleetwave's account "+
		"push to it; if a login is missing, set source.push_credential. `fleetwave rebuild %s` tries again.\n%w",
		src.Branch, fleet.Short(job.Culprit.Commit), err)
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

// revertsBetween returns the commits that revert others, among all that one commit contains and an earlier one does not.
func (m *mirror) revertsBetween(ctx context.Context, from, to string) (reverts []*api.Commit, err error) {
	out, err := m.git(ctx, "log", "-z", "--no-show-signature", "--grep=^This reverts commit ", "--format=%H%n%b", to, "^"+from, "--")
	for entry := range strings.SplitSeq(out, "\x00") {
		id, body, _ := strings.Cut(entry, "\n")
		reverts = append(reverts, &api.Commit{Id: id, Reverts: revertedIn(body)})
	}
	return reverts, err
}

// revertedIn returns the commits that a commit message says are reverted.
func revertedIn(message string) (ids []string) {
	for _, match := range revertLine.FindAllStringSubmatch(message, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

// revertMessage says what is reverted and why. Text from elsewhere is kept to one line, so it cannot pass for a revertLine.
func (m *mirror) revertMessage(ctx context.Context, job *api.RevertJob, conflicting []commit) (string, error) {
	found, err := m.log(ctx, "-1", job.Culprit.Commit)
	if err != nil {
		return "", err
	}
	all := append(found, conflicting...)
	var text strings.Builder
	fmt.Fprintf(&text, "Revert \"%s\"\n\n", all[0].Subject)
	for _, c := range all {
		fmt.Fprintf(&text, "This reverts commit %s.\n", c.Id)
	}
	fmt.Fprintf(&text, "\nFleetwave found that %s is bad for the service %s. The evidence:\n\n  %s\n\nThe failure was seen on %s.\n",
		fleet.Short(all[0].Id), job.Service.Name, fleet.Line(job.Because, maxSummaryBytes), strings.Join(job.ProvedBy, ", "))
	if len(conflicting) > 0 {
		text.WriteString("The other commits are not at fault, but it cannot be reverted without them.\n")
	}
	text.WriteString("\nTheir authors must land these again:\n")
	for _, c := range all {
		fmt.Fprintf(&text, "  %s %s (%s)\n", fleet.Short(c.Id), c.Subject, c.Author)
	}
	fmt.Fprintf(&text, "\n%s: %s\n", culpritTrailer, all[0].Id)
	return text.String(), nil
}

// prePushHook stops a push unless the remote branch is still at $FLEETWAVE_TIP. A push without force already fails if
// commits have been added. This also keeps it from restoring commits, or the whole branch, that somebody has just removed.
const prePushHook = `#!/bin/sh
while read -r _ _ _ remote; do
	[ "$remote" = "$FLEETWAVE_TIP" ] || exit 1
done
`

// push moves the remote branch from tip to its child. It never uses force.
func (m *mirror) push(ctx context.Context, address string, login []string, branch, tip, child string) error {
	hooks := filepath.Join(m.dir, "hooks")
	err := errors.Join(os.MkdirAll(hooks, 0o755), os.WriteFile(filepath.Join(hooks, "pre-push"), []byte(prePushHook), 0o755))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	account := m.account().with(login...).with("FLEETWAVE_TIP=" + tip)
	_, err = account.git(ctx, m.dir, "push", "--quiet", "--no-follow-tags", "--", address, child+":refs/heads/"+branch)
	return err
}
