package branch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file follows the reverts that are proposed as pull requests.
//
// Each decision to revert has one branch, whose name follows from the decision. Builders push only there, and the leader asks the
// forge for that branch's pull request before it opens one. So any number of builders and leaders make one pull request.

// Unfinished reports whether a proposal's pull request is open, or has yet to be opened.
func Unfinished(p *api.Proposal) bool { return p.GetState() <= api.Proposal_STATE_OPEN }

// Proposal returns the proposal to revert a culprit, which has only its branch until a builder has pushed there. It is nil if
// the revert is not to be proposed.
func (br *Branch) Proposal(c *api.Commit) *api.Proposal {
	if c.GetRevert() == nil || !br.revertsCulprits() {
		return nil
	}
	branch := fmt.Sprintf("fleetwave/revert-%s-%s-%d", fleet.Short(c.Id), br.Name(), c.Revert.Decided.GetFleetMs())
	if !br.proposesRevertOf(c, br.proposalOn(branch) != nil) {
		return nil
	}
	return cmp.Or(br.proposalOn(branch), &api.Proposal{Branch: branch, CulpritSeq: c.Seq})
}

// proposesRevertOf is also true, where there is a forge, of a revert that could only be pushed onto commits that may be the fix.
func (br *Branch) proposesRevertOf(c *api.Commit, hasProposal bool) bool {
	src, e := br.Spec.Source, br.line.Entry(c)
	outrun := e != nil && e.Outrun || e == nil && hasProposal // A commit leaves the line with its revert.
	return src.OnCulprit == api.Source_ON_CULPRIT_PROPOSE || src.Forge != nil && outrun
}

func (br *Branch) proposalOn(branch string) *api.Proposal {
	proposals := br.ForgeToTell().GetProposals()
	return lists.At(proposals, slices.IndexFunc(proposals, func(p *api.Proposal) bool { return p.Branch == branch }))
}

// ProposalIsCurrent reports whether a culprit has a proposal about which builders need do nothing. Whenever the branch moves, one
// of them must find out whether the revert still applies.
func (br *Branch) ProposalIsCurrent(c *api.Commit) bool {
	p := br.Proposal(c)
	return p != nil && (p.CheckedAgainst == br.Head || !Unfinished(p))
}

// takeProposal records what a builder has left on a proposal's branch. It does so even if the revert is no longer wanted, so that
// the branch is removed.
func (br Editor) takeProposal(c *api.Commit, pushed *api.Proposal) error {
	if c == nil || br.Forge == nil || !strings.HasPrefix(pushed.Branch, "fleetwave/revert-") {
		return rejection.Conflictf("%s has no such proposal", br.Name())
	}
	p := br.proposalOn(pushed.Branch)
	if p == nil {
		p = &api.Proposal{Branch: pushed.Branch, CulpritSeq: c.Seq}
		forgotten := func(old *api.Proposal) bool { return !Unfinished(old) && br.Commit(old.CulpritSeq) == nil }
		br.Forge.Proposals = append(slices.DeleteFunc(br.Forge.Proposals, forgotten), p)
	}
	if !Unfinished(p) {
		return nil
	}
	p.Commit, p.CheckedAgainst = pushed.Commit, pushed.CheckedAgainst
	p.Message, p.Reverts = fleet.Clip(pushed.Message, fleet.MaxRevertMessageBytes), pushed.Reverts[:min(len(pushed.Reverts), maxMergedCommits)]
	if br.Proposal(c) == p && len(c.Revert.RefusedOn) > 0 {
		c.Revert.Refusal, c.Revert.RefusedOn = "", nil
	}
	return nil
}

// followPullRequest records what the forge has said of a proposal.
func (br Editor) followPullRequest(found *api.Proposal) {
	p := br.proposalOn(found.GetBranch())
	if p == nil || !Unfinished(p) || found.State <= p.State {
		return
	}
	isNew := p.Url == ""
	p.State, p.Url, p.MergedAs = found.State, fleet.Line(found.Url, maxFailureBytes), fleet.Line(found.MergedAs, maxSubjectBytes)
	if !Unfinished(p) {
		p.Message = ""
	}
	if culprit := br.Commit(p.CulpritSeq); isNew && p.State == api.Proposal_STATE_OPEN && br.Proposal(culprit) == p {
		br.notifyOfRevert(culprit, "commit.revert_proposed")
		br.registry.Record(orders.ByTrain, "proposed to revert commit %s of %s: %s", fleet.Short(culprit.Id), br.Name(), p.Url)
	}
	if merge := br.CommitByID(p.MergedAs); merge != nil && !merge.Dropped {
		br.recogniseProposals(merge)
		br.noteReverts(merge)
	}
}

// recogniseProposals gives a commit that has merged a proposal all that the proposal reverts. A squash can lose the message that
// says so. The title is then usually left, and failing that the forge names the commit.
func (br *Branch) recogniseProposals(c *api.Commit) {
	for _, p := range br.ForgeToTell().GetProposals() {
		culprit := br.Commit(p.CulpritSeq)
		if culprit == nil || culprit.RevertedBy != "" {
			continue
		}
		titled := func(c *api.Commit) bool { return strings.HasPrefix(c.Subject, fleet.ProposalTitle(culprit.Id)) }
		// Another team can choose any title, for a commit that changes nothing of the service's.
		merges := c.Id == p.MergedAs || p.ObsoleteBecause == "" && !c.Ignored && (titled(c) || slices.ContainsFunc(c.MergedCommits, titled))
		if merges && !slices.Contains(c.Reverts, culprit.Id) {
			c.Reverts = slices.Concat(c.Reverts, p.Reverts)
		}
		// Even a revert that changes nothing is built, since the commits before it are waiting to ship with it.
		if slices.Contains(c.Reverts, culprit.Id) && c.Seq > br.ShippedSeq {
			c.Ignored = false
		}
	}
}

// showProposals marks the proposals that are no longer wanted, and copies the others into their culprits, where the API shows them.
func (br *Branch) showProposals() {
	for _, p := range br.ForgeToTell().GetProposals() {
		c := br.Commit(p.CulpritSeq)
		if p.ObsoleteBecause == "" {
			p.ObsoleteBecause = br.whyObsolete(p, c)
		}
		if br.Proposal(c) == p {
			c.Revert.Proposal = proto.CloneOf(p)
			c.Revert.Proposal.Message = ""
		}
	}
}

func (br *Branch) whyObsolete(p *api.Proposal, c *api.Commit) string {
	switch e := br.line.Entry(c); {
	case c == nil || c.Dropped:
		return "the commit is no longer on the branch"
	case c.RevertedBy != "":
		return fmt.Sprintf("commit %s has reverted it", fleet.Short(c.RevertedBy))
	case e == nil || e.Fixed:
		return "a later commit has fixed the fault"
	case !e.Named:
		return "the evidence against the commit has been set aside"
	case br.Proposal(c) != p:
		return "the service no longer asks for it"
	case Unfinished(p) && c.Revert.Refusal != "" && len(c.Revert.RefusedOn) == 0: // A builder's refusal may pass with the next commit.
		return c.Revert.Refusal
	}
	return ""
}
