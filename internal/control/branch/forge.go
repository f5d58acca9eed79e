package branch

import (
	"cmp"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ForgeToTell returns the record of the forge that is kept informed of the service, or of its leaving, or nil.
func (br *Branch) ForgeToTell() *api.ForgeRecord {
	if br.HasLeftForge() && br.ForgeSource().GetForge() != nil {
		return br.ForgeLeft
	}
	return br.Forge
}

// ForgeSource returns the source that names that forge.
func (br *Branch) ForgeSource() *api.Source {
	return cmp.Or(br.Spec.Source, br.ForgeLeft.GetFormerSource())
}

// HasLeftForge reports whether the service has been deleted, or has lost its source and has yet to say so there.
func (br *Branch) HasLeftForge() bool {
	return br.Deleted || br.Spec.Source == nil && br.ForgeLeft.GetFormerSource() != nil
}

// TakeForgeReport records what the leader has told the forge, and heard from it. A report about an earlier forge is ignored.
func (br Editor) TakeForgeReport(report *api.ForgeReport) {
	forge := br.ForgeToTell()
	if forge == nil || report.GetSinceIndex() != forge.SinceIndex {
		return
	}
	forge.Trouble = fleet.Line(report.GetTrouble(), maxFailureBytes)
	for seq, checksum := range report.GetChecksums() {
		if c := br.Commit(seq); c != nil {
			c.ForgeChecksum = checksum
		}
	}
	br.followPullRequest(report.GetProposal())
	if report.GetWoundUp() && br.HasLeftForge() {
		br.ForgeLeft = nil
	} else if report.GetWoundUp() {
		br.Forge.Abandoned = nil
	}
}
