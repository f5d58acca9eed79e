package branch

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Apply carries out a command about commits, builds, bars, canary runs or the freeze, or rejects it and changes nothing. Review must follow
// a command that it has not rejected.
func (br Editor) Apply(cmd *api.Command) error {
	switch kind := cmd.Kind.(type) {
	case *api.Command_Freeze:
		return br.freeze(cmd.By, kind.Freeze.GetReason())
	case *api.Command_Thaw:
		if unmended := br.CheckMended(); cmd.OnlyIfMended && unmended != nil {
			return unmended
		}
		return br.Thaw(cmd.By, kind.Thaw)
	case *api.Command_RegisterBuild:
		return br.registerBuild(cmd.By, kind.RegisterBuild)
	case *api.Command_BuildStored:
		return br.buildStored(kind.BuildStored)
	case *api.Command_GiveUpBuilds:
		br.giveUpBuilds(cmd.By, kind.GiveUpBuilds.GetLastResort())
		return nil
	case *api.Command_RecoverBuild:
		return br.recoverBuild(kind.RecoverBuild)
	case *api.Command_ObserveCommits:
		return br.observeCommits(kind.ObserveCommits)
	case *api.Command_FinishCommit:
		return br.finishCommit(cmd.By, kind.FinishCommit)
	case *api.Command_FinishRevert:
		return br.finishRevert(cmd.By, kind.FinishRevert)
	case *api.Command_Publish:
		return br.publish(cmd.By, kind.Publish)
	case *api.Command_ForgeReport:
		br.TakeForgeReport(kind.ForgeReport)
		return nil
	case *api.Command_Rebuild:
		return br.rebuild(cmd.By, kind.Rebuild)
	case *api.Command_BeginRound:
		return br.beginRound(kind.BeginRound)
	case *api.Command_HoldCommit:
		return br.holdCommit(cmd.By, kind.HoldCommit)
	case *api.Command_FreeCommit:
		return br.freeCommit(cmd.By, kind.FreeCommit)
	case *api.Command_PrefetchNext:
		return br.prefetchNext(kind.PrefetchNext)
	case *api.Command_BeginIncident:
		hosts, err := fleet.DecodeHosts(kind.BeginIncident.FailedHosts)
		if err == nil {
			br.BeginIncidentOn(hosts, kind.BeginIncident.Reason)
		}
		return err
	case *api.Command_BranchRead:
		br.UnreadSinceMs = 0
		br.endWaitForTip()
		return nil
	case *api.Command_AcceptTip:
		return br.acceptTip(cmd.By, kind.AcceptTip)
	case *api.Command_ReportHotfix:
		return br.reportHotfix(kind.ReportHotfix)
	case *api.Command_LiftBar:
		return br.liftBarOnOrder(cmd.By, kind.LiftBar)
	case *api.Command_StartCanaryRound:
		return br.startCanaryRound(kind.StartCanaryRound)
	case *api.Command_OpenCanaryRound:
		return br.openCanaryRound(kind.OpenCanaryRound)
	case *api.Command_EndCanaryRound:
		return br.endCanaryRound(kind.EndCanaryRound)
	}
	return rejection.Invalidf("this controller does not know the command %T: upgrade it", cmd.Kind)
}

// Review must follow every change to the record. It derives the line anew, for builds that get the settings next, and writes down what
// follows from that: the floor, holds, culprits, reverts and their webhooks.
func (br Editor) Review(next *api.Run) {
	br.passIgnored()
	br.rebuildOutdated()
	br.tidyCanaries()
	br.reopenForgottenBuilds()
	br.CondenseOldBars(keptBars)
	br.Derive(next)
	if raised := br.raiseFloor(); br.endIdleRounds() || raised {
		br.deriveLine()
	}
	if br.holdWhatWavesReject() {
		br.deriveLine()
	}
	br.showLine()
	br.showReverts()
	br.showProposals()
}

// DropUnneeded comes after Review. It calls off the prefetch of a commit that may no longer ship, and forgets the builds that nothing needs.
func (br Editor) DropUnneeded() {
	if !br.MayPrefetch(br.Commit(br.Next.GetSeq())) {
		br.Next = nil
	}
	br.forgetOldBuilds()

}

// Derive is the part of Review that does not change the record.
func (br Editor) Derive(next *api.Run) {
	br.next, br.nextDigest = next, SettingsDigest(next)
	br.deriveLine()
}

// Follow takes up a record that a leader has changed, and makes the lookups into it. Every controller does so, so no rule belongs here.
func (br Editor) Follow(record *api.ServiceRecord) {
	br.ServiceRecord = record
	br.indexCanaryRuns()
	br.indexBars()
	br.indexCommits()
}

// Clear forgets the commits, the builds and the canaries of a service that is being deleted. Its bars stay.
func (br Editor) Clear() {
	br.Builds, br.Hotfixes, br.FrozenBecause = nil, nil, ""
	br.Commits, br.DroppedHolds, br.Head, br.Next, br.FloorCommit = nil, nil, "", nil, ""
	br.endWaitForTip()
	br.ShippedSeq, br.ThawedSeq, br.FloorSeq, br.FloorSettlesMs, br.UnreadSinceMs = 0, 0, 0, 0, 0
	br.CanaryGroups, br.CanaryRounds, br.DoubtedHosts, br.Incidents = nil, nil, nil, nil
	br.setCanaryRuns(nil)
}
