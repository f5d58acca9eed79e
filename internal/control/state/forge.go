package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file keeps the little that must outlast a leader about a service's forge. Package forge does the rest.

// ForgeToken returns the secret with which a service calls its forge, or nil.
func (s *State) ForgeToken(spec *api.Service) *api.Secret {
	if svc := s.services[spec.Name]; svc != nil && svc.HasLeftForge() {
		return svc.ForgeLeft.GetToken()
	}
	return fleet.NewestSecret(s.Secrets(), spec.Name, spec.Source.GetForge().GetTokenSecret())
}

// checkSiteSecrets refuses a file that would send a site a secret which the service's programs have been given.
func (svc *Service) checkSiteSecrets(spec *api.Service) error {
	for _, secret := range fleet.SiteSecrets(spec) {
		if svc != nil && svc.UsesSecretCalled(secret.Name) {
			return rejection.Invalidf("programs of %s have been given secret %s: put the token for %s in a secret of its own",
				spec.Name, secret.Name, secret.Site)
		}
	}
	return nil
}

// tieSiteSecrets ties each secret that a file sends to a site to that site, for good.
func (s *State) tieSiteSecrets(spec *api.Service) {
	for _, use := range fleet.SiteSecrets(spec) {
		secret := fleet.NewestSecret(s.Secrets(), spec.Name, use.Name)
		tied := proto.CloneOf(secret)
		tied.ForgeUrl = use.Site
		s.Data().Secrets = slices.Clone(s.Secrets()) // A dry run shares the list with the real state.
		s.Data().Secrets[slices.Index(s.Secrets(), secret)] = tied
	}
}

// SecretForSite returns the newest version of a secret if that is tied to the site, and otherwise nil.
func (s *State) SecretForSite(service string, use fleet.SiteSecret) *api.Secret {
	if secret := fleet.NewestSecret(s.Secrets(), service, use.Name); secret != nil && secret.ForgeUrl == use.Site {
		return secret
	}
	return nil
}

func withoutForge(src *api.Source) *api.Source {
	if src = proto.CloneOf(src); src != nil {
		src.Forge = nil
	}
	return src
}

func sameProject(a, b *api.Forge) bool {
	return a.GetUrl() == b.GetUrl() && a.GetProject() == b.GetProject()
}

// checkLeavesNoPullRequest refuses a file after which nobody would look after a revert that may yet be merged. A forge that is
// in trouble may be left, since it may have moved.
func (svc *Service) checkLeavesNoPullRequest(spec *api.Service) error {
	if svc == nil || svc.Forge.GetTrouble() != "" || sameProject(svc.Spec.GetSource().GetForge(), spec.Source.GetForge()) {
		return nil
	}
	for _, p := range svc.Forge.GetProposals() {
		if branch.Unfinished(p) && p.Url != "" {
			return rejection.Conflictf("the revert %s is open at the present forge: merge or close it first", p.Url)
		}
	}
	return nil
}

// applyForge takes the forge of a file that is being applied, before that replaces the service's own. It forgets what was known of
// any other project.
func (s *State) applyForge(svc *Service, spec *api.Service) {
	if spec.Source == nil && svc.ForgeLeft.GetFormerSource() != nil {
		return // It is still being told.
	}
	old, next := svc.ForgeSource().GetForge(), spec.Source.GetForge()
	svc.Forge, svc.ForgeLeft = svc.ForgeToTell(), nil
	if svc.Forge != nil && sameProject(old, next) {
		svc.Forge.Token, svc.Forge.FormerSource = nil, nil
		for _, p := range svc.Forge.Proposals {
			if branch.Unfinished(p) && old.GetAutoMerge() != "" && next.GetAutoMerge() == "" {
				p.State = api.Proposal_STATE_PUSHED // Its pull request has yet to be set up as the file says.
			}
		}
		return
	}
	svc.Forge = nil
	if next != nil {
		svc.Forge = &api.ForgeRecord{SinceIndex: s.Index(), FirstSeq: svc.ShippedSeq}
	}
	for _, c := range svc.Commits {
		c.ForgeChecksum = 0
	}
}

// leaveForgeWithSource comes before a file without a source drops the service's waiting commits. Those that have set out go on, and so
// the forge is kept informed of them.
func (s *State) leaveForgeWithSource(svc *Service) {
	if svc.Forge == nil {
		return
	}
	firstSeq := svc.Forge.FirstSeq
	if s.leaveForge(svc); svc.ForgeLeft != nil {
		svc.ForgeLeft.FormerSource, svc.ForgeLeft.FirstSeq = svc.Spec.Source, firstSeq
	}
}

// leaveForge notes what the forge must be told of a service that is being deleted: that its commits are no longer on their way, how its
// tryouts have ended, and that its reverts are no longer wanted. The token is kept until then.
func (s *State) leaveForge(svc *Service) {
	if svc.Forge == nil && svc.HasLeftForge() {
		// It has lost its source, and the forge is still being told. Some of its commits may have arrived since.
		if left := svc.ForgeLeft; left != nil {
			left.SinceIndex, left.Abandoned = s.Index(), slices.DeleteFunc(left.Abandoned, func(id string) bool {
				c := svc.CommitByID(id)
				return c != nil && svc.StateOf(c, noActivity{}).Stage == fleet.CommitLive
			})
		}
		return
	}
	if svc.ForgeLeft = nil; svc.Forge == nil {
		return
	}
	// With a new index, no report from before the deletion counts.
	left := &api.ForgeRecord{SinceIndex: s.Index(), Abandoned: svc.Forge.Abandoned, Token: s.ForgeToken(svc.Spec)}
	for _, c := range svc.CommitsNotYetLive() {
		if c.ForgeChecksum == 0 && c.Seq >= svc.Forge.FirstSeq {
			left.Abandoned = append(left.Abandoned, c.Id)
		}
	}
	left.Abandoned = lists.Newest(left.Abandoned, branch.MaxQueuedCommits)
	for _, p := range svc.Forge.Proposals {
		if branch.Unfinished(p) {
			p.CulpritSeq, p.ObsoleteBecause = 0, cmp.Or(p.ObsoleteBecause, "the service has been deleted")
			left.Proposals = append(left.Proposals, p)
		}
	}
	if svc.Forge = nil; len(left.Abandoned)+len(left.Proposals)+len(svc.Tryouts) > 0 {
		svc.ForgeLeft = left
	}
}
