package forge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

// This file gives each proposal one pull request, and follows that to its end. Every step begins by asking the forge for the
// pull request of the proposal's branch, so it does not matter which leader took the step before, or whether it got an answer.

const (
	// The time between two looks at an open pull request doubles from the first of these to the second.
	firstPoll, slowestPoll = 2 * time.Second, time.Minute
	// maxTitleBytes leaves room for what a forge adds when it makes a commit's subject of the title.
	maxTitleBytes = 120
)

// A proposal is what a Reporter knows about a proposal that is unfinished.
type proposal struct {
	*api.Proposal
	service, title string
	culprit        string
	frozen         bool

	// described is the revert that the pull request's body is known to be about.
	described string
	polledAt  time.Time
	pollEvery time.Duration
	retry     retry
	// merging follows the requests to merge it. Those are repeated with every poll, however they end.
	merging retry
}

// hasLostAutoMerge reports whether its pull request may still be set to merge itself, under an earlier file.
func (p *proposal) hasLostAutoMerge() bool {
	return p.State == api.Proposal_STATE_PUSHED && p.Url != ""
}

func (r *Reporter) lookAtProposals(svc *api.ServiceRecord) {
	unfinished := map[string]*proposal{}
	for _, record := range svc.Forge.GetProposals() {
		if record.State > api.Proposal_STATE_OPEN {
			continue
		}
		p, frozen := r.proposals[record.Branch], svc.FrozenBecause != ""
		if p == nil {
			p = &proposal{service: svc.Spec.Name, culprit: cmp.Or(record.Reverts...)}
			if i := slices.IndexFunc(svc.Commits, func(c *api.Commit) bool { return c.Seq == record.CulpritSeq }); i >= 0 {
				p.culprit = svc.Commits[i].Id
				p.title = fleet.Line(fleet.ProposalTitle(p.culprit)+fleet.WithoutSkipMarks(svc.Commits[i].Subject), maxTitleBytes)
			}
		}
		if p.GetCommit() != record.Commit || p.GetObsoleteBecause() != record.ObsoleteBecause || p.frozen != frozen {
			p.pollEvery, p.retry.notBefore = 0, time.Time{}
		}
		p.Proposal, p.frozen = proto.CloneOf(record), frozen
		unfinished[record.Branch] = p
	}
	r.proposals = unfinished
}

func (r *Reporter) proposalTasks() (tasks []task) {
	for _, branch := range slices.Sorted(maps.Keys(r.proposals)) {
		if p := r.proposals[branch]; time.Since(p.polledAt) >= p.pollEvery {
			tasks = append(tasks, task{p.priority(), p.polledAt, &p.retry, func(ctx context.Context) error { return r.follow(ctx, p) }})
		}
	}
	return tasks
}

func (p *proposal) priority() priority {
	if p.pollEvery == 0 || p.State != api.Proposal_STATE_OPEN || p.ObsoleteBecause != "" {
		return pullRequests
	}
	return polls
}

// follow takes the next steps with one proposal.
func (r *Reporter) follow(ctx context.Context, p *proposal) error {
	pr, err := r.client.findPullRequest(ctx, p.Branch)
	if err != nil {
		return during("look for the pull request of "+p.Branch, err)
	}
	p.polledAt, p.pollEvery = time.Now(), backoff.Next(p.pollEvery, firstPoll, slowestPoll)
	switch {
	case pr != nil && pr.closed || p.ObsoleteBecause != "":
		return r.finish(ctx, p, pr)
	case pr == nil && (p.State == api.Proposal_STATE_OPEN || p.hasLostAutoMerge()): // Somebody has deleted it, or aimed it at another branch.
		return r.finish(ctx, p, pr)
	case p.frozen: // An operator has asked that nothing be changed.
		return r.holdBack(ctx, p, pr)
	}
	return r.propose(ctx, p, pr)
}

// holdBack takes back the request to merge a pull request. The first poll after the thaw makes it again.
func (r *Reporter) holdBack(ctx context.Context, p *proposal, pr *pullRequest) error {
	if p.merging = (retry{}); pr == nil || r.Source.Forge.AutoMerge == "" && !p.hasLostAutoMerge() {
		return nil
	}
	return during("keep "+pr.url+" from being merged during the freeze", r.client.cancelMerge(ctx, pr))
}

// propose sees to it that the pull request is open, says what its revert says, and is merged if the service asks for that.
func (r *Reporter) propose(ctx context.Context, p *proposal, pr *pullRequest) (err error) {
	if pr == nil {
		pr, err = r.client.openPullRequest(ctx, p.Branch, p.title, r.body(p))
	} else if p.described != p.Commit {
		err = r.client.editPullRequest(ctx, pr, r.body(p), false)
	}
	if err == nil && p.hasLostAutoMerge() {
		err = r.client.cancelMerge(ctx, pr)
	}
	if err != nil {
		return during("propose the revert of "+fleet.Short(p.culprit), err)
	}
	p.described = p.Commit
	if p.State != api.Proposal_STATE_OPEN {
		opened := &api.Proposal{Branch: p.Branch, State: api.Proposal_STATE_OPEN, Url: pr.url}
		if err := r.record(ctx, &api.ForgeReport{Proposal: opened}); err != nil {
			return err
		}
	}
	// If somebody has added commits, merging those is not for Fleetwave to ask.
	if r.Source.Forge.AutoMerge == "" || pr.head != p.Commit || pr.willMerge {
		p.merging = retry{}
		return nil
	}
	switch err = during("have "+pr.url+" merged", r.client.mergeWhenChecksPass(ctx, pr)); resultOf(err) {
	case OK:
		p.merging = retry{}
	case Refused: // Forges say this for as long as they are working out whether it can be merged.
		p.merging.fail(r.explain(err), 0)
	default:
		return err
	}
	return nil
}

// finish closes a pull request unless somebody has, removes its branch, and records how it ended. There may be no pull request.
func (r *Reporter) finish(ctx context.Context, p *proposal, pr *pullRequest) error {
	ended := &api.Proposal{Branch: p.Branch, State: api.Proposal_STATE_WITHDRAWN, Url: p.Url}
	if pr != nil {
		ended.Url = pr.url
	}
	switch {
	case pr != nil && pr.merged:
		ended.State, ended.MergedAs = api.Proposal_STATE_MERGED, pr.mergedAs
	case p.ObsoleteBecause == "":
		// The branch stays, so that whoever closed it can open it again.
		ended.State = api.Proposal_STATE_DECLINED
		return r.record(ctx, &api.ForgeReport{Proposal: ended})
	case pr != nil && !pr.closed:
		body := fmt.Sprintf("**Fleetwave has closed this, because %s.**\n\n%s", p.ObsoleteBecause, r.body(p))
		// It is finished only once the forge says that it is closed, since it may have been merged just now.
		return during("close "+pr.url, r.client.editPullRequest(ctx, pr, body, true))
	}
	// The branch stays if it has somebody's work that has not been merged.
	head, err := r.client.branchHead(ctx, p.Branch)
	if err == nil && (head == p.Commit || pr != nil && pr.merged && head == pr.head) {
		err = r.client.deleteBranch(ctx, p.Branch)
	}
	if resultOf(err) > Refused { // A refusal means that the branch has gone already, or is not Fleetwave's to delete.
		return during("delete "+p.Branch, err)
	}
	return r.record(ctx, &api.ForgeReport{Proposal: ended})
}

// body quotes the revert's message as code, so that no subject or program's output in it can mention a person, close an issue or
// give the forge a command.
func (r *Reporter) body(p *proposal) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Commit %s is bad for the service `%s`. Later commits cannot ship until this or a fix is merged.\n\n", p.culprit, p.service)
	for line := range strings.Lines(p.Message) {
		text.WriteString("    " + fleet.Line(strings.TrimRight(line, "\n"), len(line)) + "\n")
	}
	if link := dashboardLink(r.Source.Forge.Dashboard, p.service, p.culprit); link != "" {
		fmt.Fprintf(&text, "\n[See the commit on the dashboard](%s).\n", link)
	}
	text.WriteString("\nFleetwave closes this if a fix passes first. If you close it, the commit stays, and ships with its fix.\n")
	return text.String()
}
