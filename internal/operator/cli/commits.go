package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// maxSubjectWidth is how much of a commit's subject a list shows.
const maxSubjectWidth = 50

// commitPoll is how often `where --wait` asks for the commit's stage.
const commitPoll = 250 * time.Millisecond

func (a *app) whereCommand() *cobra.Command {
	var (
		request api.GetCommitRequest
		timeout time.Duration
	)
	c := command("where COMMIT", "Show how far a commit has got on its way to the fleet",
		a.connected(func(ctx context.Context, args []string) error {
			request.Commit, request.OrHotfix = args[0], true
			if err := a.checkService(ctx, request.Service); err != nil {
				return err
			} else if timeout > 0 {
				return a.awaitCommit(ctx, &request, timeout)
			}
			found, err := a.client.GetCommit(ctx, &request)
			if isNoCommitID(request.Commit, err) {
				return noCommitID(request.Commit)
			} else if connect.CodeOf(err) == connect.CodeNotFound {
				return fmt.Errorf("%s: if it was pushed just now add --wait 1m, and otherwise see `fleetwave status`",
					client.Message(err))
			} else if err != nil {
				return err
			}
			return a.show(found, func() { a.printCommit(found) })
		}))
	a.serviceFlag(c, &request.Service, "look in this `service` only")
	c.Flags().DurationVar(&timeout, "wait",
		0, "follow it for up to this long, until it is live in every service (exit code 0) or has failed in one (3)")
	return c
}

// isNoCommitID reports whether a commit was not found, and never will be, because what names it is not an id.
func isNoCommitID(commit string, err error) bool {
	return connect.CodeOf(err) == connect.CodeNotFound && strings.Trim(commit, "0123456789abcdefABCDEF") != ""
}

func noCommitID(commit string) error {
	return fmt.Errorf("no commit %q is known: name a commit by its id, which `git rev-parse` prints for HEAD, a branch or a tag", commit)
}

// checkService fails if a service has been named that is known not to exist. Waiting for a commit of it would be in vain.
func (a *app) checkService(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	if _, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: name}); connect.CodeOf(err) == connect.CodeNotFound {
		return err
	}
	return nil
}

func (a *app) awaitCommit(ctx context.Context, request *api.GetCommitRequest, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began, lastStage, lastProblem := time.Now(), "not seen yet", ""
	branchesRead := request.Service != ""
	for ctx.Err() == nil {
		found, err := a.client.GetCommit(ctx, request)
		if code := connect.CodeOf(err); err != nil && code != connect.CodeNotFound && code != connect.CodeUnavailable {
			return err
		} else if isNoCommitID(request.Commit, err) {
			return noCommitID(request.Commit)
		}
		switch stage := found.GetStage(); {
		case (stage == fleet.CommitLive || stage == fleet.CommitIgnored) && !branchesRead:
			unread := a.unreadBranch(ctx, found, began)
			if branchesRead = unread == ""; branchesRead {
				continue // A builder may have found it there just now.
			} else if lastStage = stage + ", but " + unread; unread != lastProblem {
				lastProblem = unread
				a.notef("The commit is %s.", lastStage)
			}
		case stage == fleet.CommitLive || stage == fleet.CommitIgnored:
			return a.show(found, func() { a.printCommit(found) })
		case willNotShip(found):
			a.show(found, func() { a.printCommit(found) })
			return &exitError{code: ExitRolledBack}
		case connect.CodeOf(err) == connect.CodeNotFound:
			// A second line says what may keep the builders from seeing the commit.
			if _, problem, _ := strings.Cut(client.Message(err), "\n"); problem != "" && problem != lastProblem {
				lastProblem = problem
				a.notef("The commit has not been seen yet. %s", problem)
			}
		case err == nil && stage != lastStage:
			lastStage = stage
			if !a.json {
				summary, _, _ := strings.Cut(found.Explanation, "\n")
				if len(found.Others) > 0 {
					summary += " (" + found.Service + ")"
				}
				t := newTable()
				t.addf(fmt.Sprintf("%6.1fs", time.Since(began).Seconds()), "%s: %s", stageName(stage), summary)
				a.printf("%s", t)
			}
		}
		wait.Sleep(ctx, commitPoll)
	}
	return &exitError{ExitUnknown,
		fmt.Errorf("stopped waiting for commit %s, which was %s", short(request.Commit), stageName(lastStage))}
}

// willNotShip reports whether a commit goes no further unless somebody does something about it.
func willNotShip(found *api.GetCommitResponse) bool {
	switch found.GetStage() {
	case fleet.CommitFailed, fleet.CommitDropped, fleet.CommitReverted:
		return true
	case fleet.CommitHeld, fleet.CommitWithdrawn:
		return found.Commit.GetCulpritBecause() != ""
	}
	return false
}

// unreadBranch says why a commit may yet turn up in a service that follows another branch of its repository, or is empty.
func (a *app) unreadBranch(ctx context.Context, found *api.GetCommitResponse, since time.Time) string {
	waited := time.Since(since)
	list, err := a.client.ListServices(ctx, &api.ListServicesRequest{})
	if err != nil {
		return "the other services could not be listed"
	}
	having := map[string]bool{found.Service: true}
	for _, other := range found.Others {
		having[other.Service] = true
	}
	for _, s := range list.Services {
		src := s.Service.GetSource()
		if src == nil || having[s.Service.Name] || s.BranchUnreadable || s.BranchReadMsAgo != nil && fleet.Millis(*s.BranchReadMsAgo)+branchLag < waited {
			continue
		}
		if slices.ContainsFunc(list.Services, func(other *api.GetServiceResponse) bool {
			theirs := other.Service.GetSource()
			return having[other.Service.Name] && theirs.GetBranch() != src.Branch && fleet.SameBranch(src, &api.Source{Repository: theirs.GetRepository(), Branch: src.Branch})
		}) {
			return fmt.Sprintf("no builder has looked for it on the branch of %s yet", s.Service.Name)
		}
	}
	return ""
}

func stageName(stage string) string { return strings.ReplaceAll(stage, "_", " ") }

func (a *app) printCommitIn(found *api.GetCommitResponse, oneOfSeveral bool) {
	commit := found.Commit
	t := newTable()
	if found.Tryout != nil || found.Stage == fleet.CommitHotfix {
		a.printTried(found)
		return
	}
	t.addf("Commit", "%s of %s: %s (%s)", short(commit.GetId()), found.Service, commit.GetSubject(), commit.GetAuthor())
	label := "Stage"
	for line := range strings.Lines(stageName(found.Stage) + ": " + found.Explanation) {
		t.add(label, line)
		label = ""
	}
	if len(found.LandAgain) > 0 {
		addCommitList(t, "Land again", found.LandAgain)
	} else {
		addCommitList(t, "Merges", commit.GetMergedCommits())
	}
	if found.PublishedBy != "" {
		t.add("Published", "by "+found.PublishedBy)
	}
	addCommitStages(t, found)
	if run := commit.GetCanary(); run != nil {
		t.add("Canaries", describeCanaryRun(run))
	}
	if commit.GetCulpritBecause() != "" && found.Stage == fleet.CommitLive {
		t.add("Culprit", "it shipped with its fix: "+commit.CulpritBecause)
	}
	if flaky := flakyFailure(commit); flaky != nil {
		label = "Flaky"
		for line := range strings.Lines(fmt.Sprintf("the same sources failed to build on %s, and passed later: %s", flaky.Builder, flaky.Failure)) {
			t.add(label, line)
			label = ""
		}
	}
	if found.Rollout != "" {
		t.add("Rollout", found.Rollout)
	}
	if len(found.Lacks) > 0 {
		t.addf("Without", "%s: that release lacks these earlier commits, which are held", fleet.ShortIDs(found.Lacks))
	}
	if found.BuiltFrom != "" {
		t.addf("Built as", "%s, which the repository has under refs/fleetwave/", short(found.BuiltFrom))
	}
	if found.ForgeTrouble != "" {
		t.add("Forge", found.ForgeTrouble)
	}
	for _, p := range diagnosis.Shortages(found.Service, found.Shortage) {
		t.add("Shortage", describeProblem(p))
	}
	if !found.RunsOnce {
		t.add("Live on", liveOn(found))
	}
	if !commit.GetIgnored() {
		t.addf("Time", "%s queued, %s building, %s transferring, %s starting, %s baking",
			millis(found.QueueMs), millis(found.BuildMs), millis(found.TransferMs), millis(found.StartMs), millis(found.BakeMs))
	}
	if found.AfterMs > 0 {
		t.addf("", "%s of the queueing was a wait for earlier services", millis(found.AfterMs))
	}
	a.printf("%s", t)
	if len(commit.GetFailedOn()) > 0 && found.Stage == fleet.CommitReverted {
		a.printf("\nSee `fleetwave logs build %s --service %s`.", short(commit.Id), found.Service)
	} else if len(commit.GetFailedOn()) > 0 && found.Stage != fleet.CommitLive {
		which := short(commit.Id)
		if oneOfSeveral {
			which += " --service " + found.Service
		}
		a.printf("\nSee `fleetwave logs build %[1]s`. If the commit is not at fault, run `fleetwave rebuild %[1]s`.", which)
	}
}

// flakyFailure returns the latest failed attempt at a tree that has since been built, or nil. The later attempt has replaced its log.
func flakyFailure(commit *api.Commit) *api.BuildResult {
	for i, r := range slices.Backward(commit.GetResults()) {
		isLaterPass := func(later *api.BuildResult) bool { return later.Build != "" && slices.Equal(later.Without, r.Without) }
		if r.Failure != "" && !r.Overdue && slices.ContainsFunc(commit.Results[i+1:], isLaterPass) {
			return r
		}
	}
	return nil
}

// liveOn counts the canaries apart, since they are busy with other builds even when all is well.
func liveOn(found *api.GetCommitResponse) string {
	text := fmt.Sprintf("%d of %s", found.LiveHosts-found.LiveCanaryHosts, count(found.HostCount-found.CanaryHosts, "host"))
	if found.UnknownHosts > 0 {
		text += fmt.Sprintf(" for certain, and perhaps on %d more", found.UnknownHosts)
	}
	if found.CanaryHosts > 0 {
		text += fmt.Sprintf(", not counting the %d that are canaries", found.CanaryHosts)
	}
	if found.Returning != nil {
		text += "; still serving it, although it was rolled back: " + diagnosis.Names(found.Returning)
	}
	if found.Unreturned != nil {
		text += "; silent since the rollback, and perhaps still running it: " + diagnosis.Names(found.Unreturned)
	}
	return text
}

func addCommitList(t *table, label string, commits []*api.Commit) {
	for _, c := range commits {
		t.addf(label, "%s %s (%s)", short(c.Id), c.Subject, c.Author)
		label = ""
	}
}

// commitOrder returns a command that gives an order about a commit, in the one service that has it. done says what then happens.
func (a *app) commitOrder(use, short, done string, give func(context.Context, *api.CommitOrder) (*api.Done, error)) (*cobra.Command, *api.CommitOrder) {
	order := &api.CommitOrder{}
	c := a.order(use, short, func(ctx context.Context, key string, args []string) error {
		found, err := a.client.GetCommit(ctx, &api.GetCommitRequest{Service: order.Service, Commit: args[0]})
		if err != nil {
			return err
		}
		if order.Service == "" && len(found.Others) > 0 {
			return usageError("several services have that commit: name one before it, or with --service")
		}
		order.Key, order.Service, order.Commit = key, found.Service, found.Commit.GetId()
		answer, err := give(ctx, order)
		if err != nil {
			return orderError(err, key)
		}
		return a.showf(answer, done, fleet.Short(order.Commit), order.Service)
	})
	a.serviceFlag(c, &order.Service, "the `service`, if several have the commit")
	return c, order
}

func (a *app) rebuildCommand() *cobra.Command {
	c, _ := a.commitOrder("rebuild COMMIT", "Retry the failed build of a commit",
		"Commit %[1]s of %[2]s will be built again. Follow it with `fleetwave where %[1]s --wait 30m`.",
		func(ctx context.Context, order *api.CommitOrder) (*api.Done, error) {
			return a.client.Rebuild(ctx, &api.RebuildRequest{Key: order.Key, Service: order.Service, Commit: order.Commit})
		})
	return c
}

func (a *app) holdCommand() *cobra.Command {
	c, order := a.commitOrder("hold COMMIT", "Keep a commit that has yet to ship out of every release",
		"Commit %[1]s of %[2]s is held, with those that need it, until `fleetwave free %[1]s`. `fleetwave where %[1]s` says whether later commits ship.",
		func(ctx context.Context, order *api.CommitOrder) (*api.Done, error) {
			return a.client.HoldCommit(ctx, order)
		})
	c.Flags().StringVarP(&order.Reason, "reason", "m", "", "why, for its author and the audit record (required)")
	return c
}

func (a *app) freeCommand() *cobra.Command {
	c, order := a.commitOrder("free COMMIT", "Let a held commit ship, once its build passes the canaries",
		"Commit %[1]s of %[2]s is free. Follow it with `fleetwave where %[1]s --wait 30m`.",
		func(ctx context.Context, order *api.CommitOrder) (*api.Done, error) {
			return a.client.FreeCommit(ctx, order)
		})
	c.Flags().StringVarP(&order.Reason, "reason", "m", "", "why, for the audit record")
	return c
}

// holdState says in a few words why a commit is held.
func holdState(c *api.Commit) string {
	switch c.Hold.GetReason() {
	case api.Hold_REASON_SUSPECT:
		return "on trial"
	case api.Hold_REASON_ORDER:
		return fmt.Sprintf("held by %s: %s", c.HoldOrder.GetBy(), c.HoldOrder.GetReason())
	case api.Hold_REASON_NEEDS:
		return "held: it needs " + fleet.ShortIDs(c.Hold.Needs)
	case api.Hold_REASON_RETURNING:
		return "freed, and ships with the next build"
	}
	return "held: it " + fleet.Losses(c.Trial)
}

func (a *app) commitsCommand() *cobra.Command {
	var limit uint32
	c := command("commits SERVICE", "List a service's newest commits, with the newest last",
		a.connected(func(ctx context.Context, args []string) error {
			list, err := a.client.ListCommits(ctx, &api.ListCommitsRequest{Service: args[0], Limit: limit, Newest: true, WithStates: true})
			if err != nil {
				return err
			}
			t := newTable("COMMIT", "SEEN", "BUILD", "STAGE", "SUBJECT", "DETAIL")
			for _, c := range list.Commits {
				subject := shorten(c.Subject, min(maxSubjectWidth, screenColumns()/4))
				t.add(short(c.Id), briefly(c.Seen), short(c.Build), stageName(c.State.GetStage()), subject, briefReason(c))
			}
			return a.show(list, func() {
				a.printf("%s", t.oneLineEach("`fleetwave where COMMIT`", "BUILD"))
				if len(list.Commits) > 0 && list.Commits[0].Seq > 1 {
					a.notef("These are the newest %d of %d. Give --limit for more.", len(list.Commits), list.Commits[len(list.Commits)-1].Seq)
				}
			})
		}))
	limitFlag(c, &limit, 20)
	return a.onService(c)
}

// briefReason words the reason for a commit's state in a list, where its summary would be too long.
func briefReason(c *api.Commit) string {
	switch c.State.GetReason() {
	case api.CommitState_REASON_IGNORED:
		return "ignored: it changes nothing under source.paths"
	case api.CommitState_REASON_DROPPED, api.CommitState_REASON_DROPPED_AFTER_SHIPPING:
		return "no longer on the branch"
	case api.CommitState_REASON_REVERTED:
		return briefRevert(c)
	case api.CommitState_REASON_SHIPPED:
		if c.CulpritBecause != "" {
			return "culprit, shipped with its fix in " + c.State.Rollout
		} else if c.Shipped != nil {
			return fmt.Sprintf("shipped in %s, after %s", c.State.Rollout, between(c.Seen, c.Shipped))
		}
	case api.CommitState_REASON_CULPRIT, api.CommitState_REASON_CULPRIT_BEING_REVERTED:
		return briefBlame(c)
	case api.CommitState_REASON_HELD, api.CommitState_REASON_LOST_ROUND:
		if c.Hold != nil {
			return holdState(c)
		}
	case api.CommitState_REASON_ON_TRIAL:
		return "on trial"
	case api.CommitState_REASON_FAILED:
		if len(c.FailedOn) > 0 {
			return "did not build"
		}
	case api.CommitState_REASON_AWAITS_TRAIN:
		if len(c.Without) > 0 {
			return "built without " + fleet.ShortIDs(c.Without)
		}
		return "built"
	}
	return c.State.GetSummary()
}

func briefRevert(c *api.Commit) string {
	switch {
	case c.CulpritBecause != "":
		return "culprit, reverted by " + short(c.RevertedBy)
	case c.RevertedWith != "":
		return fmt.Sprintf("reverted by %s with the culprit %s: land it again", short(c.RevertedBy), short(c.RevertedWith))
	}
	return "reverted by " + short(c.RevertedBy)
}

func briefBlame(c *api.Commit) string {
	switch {
	case c.Revert.GetRefusal() != "":
		return "culprit, not reverted " + certainty(c)
	case c.Revert.GetProposal().GetUrl() != "":
		return "culprit, revert proposed in " + c.Revert.Proposal.Url
	}
	return "culprit " + certainty(c)
}

// certainty says how sure it is that a culprit is one.
func certainty(c *api.Commit) string {
	if len(c.CulpritProvedBy) == 0 {
		return "(likely; it had no trial)"
	}
	return "(it failed its trial)"
}

func canaryResult(run *api.CanaryRun) string {
	switch {
	case run.Ended != nil:
		return strings.ToLower(strings.TrimPrefix(run.Result.String(), "RESULT_"))
	case run.Opened != nil:
		return "under way"
	}
	return "fetching the build"
}

// inTrial says which part a run has in a trial, if it has any.
func inTrial(run *api.CanaryRun) string {
	switch {
	case run.Control:
		return fmt.Sprintf(", as the control in round %d of a trial", run.Round)
	case run.Round > 0:
		return fmt.Sprintf(", in round %d of its trial", run.Round)
	}
	return ""
}

func describeCanaryRun(run *api.CanaryRun) string {
	text := fmt.Sprintf("run %s on group %d%s: %s", run.Id, run.Group, inTrial(run), canaryResult(run))
	if run.Reason != "" {
		text += ": " + run.Reason
	}
	return text
}
