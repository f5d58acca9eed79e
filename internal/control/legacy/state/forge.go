// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/legacy/fleet"
)

// This file keeps the little that must outlast a leader about a service's forge. Package forge does the rest.

// ForgeToken returns the secret with which a service calls its forge, or nil.
func (s *State) ForgeToken(spec *api.Service) *api.Secret {
	return fleet.NewestSecret(s.data.Secrets, spec.Name, spec.Source.GetForge().GetTokenSecret())
}

func (svc *Service) usesSecretCalled(name string) bool {
	return slices.ContainsFunc(svc.liveSettings(), func(run *api.Run) bool {
		return slices.ContainsFunc(fleet.SecretRefs(run), func(ref *api.SecretRef) bool { return ref.Name == name })
	})
}

func withoutForge(src *api.Source) *api.Source {
	if src = proto.CloneOf(src); src != nil {
		src.Forge = nil
	}
	return src
}

// applyForge takes the forge of a file that is being applied, before that replaces the service's own. It ties the token to the
// site, and forgets what was known of any other project.
func (s *State) applyForge(svc *Service, spec *api.Service) {
	old, next := svc.Spec.Source.GetForge(), spec.Source.GetForge()
	if token := s.ForgeToken(spec); token != nil {
		tied := proto.CloneOf(token)
		tied.ForgeUrl = next.Url
		s.data.Secrets = slices.Clone(s.data.Secrets) // A dry run shares the list with the real state.
		s.data.Secrets[slices.Index(s.data.Secrets, token)] = tied
	}
	if svc.Forge != nil && old.GetUrl() == next.GetUrl() && old.GetProject() == next.GetProject() {
		return
	}
	svc.Forge = nil
	if next != nil {
		svc.Forge = &api.ForgeRecord{SinceIndex: s.data.Index, FirstSeq: svc.ShippedSeq}
	}
	for _, c := range svc.Commits {
		c.ForgeChecksum = 0
	}
}

func (s *State) takeForgeReport(svc *Service, report *api.ForgeReport) {
	if svc.Forge == nil || report.GetSinceIndex() != svc.Forge.SinceIndex {
		return
	}
	svc.Forge.Trouble = fleet.Line(report.GetTrouble(), maxFailureBytes)
	for seq, checksum := range report.GetChecksums() {
		if c := svc.Commit(seq); c != nil {
			c.ForgeChecksum = checksum
		}
	}
	s.followPullRequest(svc, report.GetProposal())
}
