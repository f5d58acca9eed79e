package track

import "github.com/fleetwave/fleetwave/api"

// Apply carries out a command about rollouts, stages or hosts, and passes any other on to the branch. It returns the rollout that
// the command has started, steered or undone, if any. Tidy must follow a command that it has not rejected.
func (tr Editor) Apply(cmd *api.Command) (*api.Rollout, error) {
	if err := tr.checkSuitsOnce(cmd); err != nil {
		return nil, err
	}
	if cmd.Tryout != "" && tr.main == nil {
		return nil, tr.applyToTryout(cmd)
	}
	switch kind := cmd.Kind.(type) {
	case *api.Command_Try:
		id, err := tr.orderTryout(cmd, kind.Try)
		return &api.Rollout{Id: id}, err // Its rollout will have that id.
	case *api.Command_ReportTryout:
		return nil, tr.reportTryout(cmd, kind.ReportTryout)
	case *api.Command_Depart:
		return tr.depart(kind.Depart)
	case *api.Command_RollOutSettings:
		if err := tr.checkGrouped(); err != nil {
			return nil, err
		}
		return tr.rollOutSettings(kind.RollOutSettings)
	case *api.Command_Rotate:
		if err := tr.checkGrouped(); err != nil {
			return nil, err
		}
		return tr.rotate(kind.Rotate)
	case *api.Command_StartRollout:
		return tr.shipOnOrder(cmd, kind.StartRollout)
	case *api.Command_Restart:
		return nil, tr.orderRestart(cmd, kind.Restart)
	case *api.Command_BeginRestart:
		return tr.beginRestart(kind.BeginRestart)
	case *api.Command_OpenWave:
		return nil, tr.openWave(kind.OpenWave)
	case *api.Command_ReachWave:
		return nil, tr.reachWave(kind.ReachWave)
	case *api.Command_Succeed:
		return nil, tr.succeed(cmd, kind.Succeed)
	case *api.Command_Fail:
		return nil, tr.fail(cmd, kind.Fail)
	case *api.Command_Rollback:
		return tr.rollback(cmd, kind.Rollback)
	case *api.Command_PermitRun:
		return nil, tr.permitRun(kind.PermitRun)
	case *api.Command_Resolve:
		return nil, tr.resolve(cmd.By, kind.Resolve)
	case *api.Command_FollowRollback:
		return nil, tr.followRollback(cmd)
	case *api.Command_EndLingering:
		tr.endLingering()
		return nil, nil
	case *api.Command_Approve:
		return tr.approve(cmd.By, kind.Approve)
	case *api.Command_EnterStage:
		if err := tr.checkGrouped(); err != nil {
			return nil, err
		}
		return tr.enterStage(kind.EnterStage)
	case *api.Command_RegroupStages:
		tr.regroup(tr.Running())
		tr.tendPins()
		return nil, nil
	case *api.Command_Hotfix:
		return nil, tr.orderHotfix(cmd, kind.Hotfix)
	case *api.Command_StartHotfix:
		return tr.startHotfix(cmd, kind.StartHotfix)
	case *api.Command_ReportHotfix:
		return nil, tr.reportHotfix(cmd)
	case *api.Command_Pin:
		return nil, tr.pin(cmd.By, kind.Pin)
	case *api.Command_Unpin:
		return nil, tr.unpin(cmd.By, kind.Unpin)
	case *api.Command_NameOldRelease:
		return nil, tr.nameOldRelease(kind.NameOldRelease)
	case *api.Command_NoteBadFindings:
		tr.BadFindings = kind.NoteBadFindings
		return nil, nil
	case *api.Command_Steer:
		return tr.steer(cmd, kind.Steer)
	case *api.Command_GroupCanaries:
		return nil, tr.groupCanaries(kind.GroupCanaries)
	case *api.Command_RestartSoak:
		return nil, tr.restartSoak(int(kind.RestartSoak), cmd.SoakFailures)
	case *api.Command_KeepHome:
		tr.keepHome(kind.KeepHome)
		return nil, nil
	case *api.Command_StopFirstOn:
		tr.stopFirstOn(kind.StopFirstOn)
		return nil, nil
	case *api.Command_NarrowRecall:
		tr.narrowRecall(kind.NarrowRecall)
		return nil, nil
	case *api.Command_LetSwitch:
		return nil, tr.letSwitch(kind.LetSwitch, cmd.DeferToo)
	case *api.Command_ChangeTurns:
		return nil, tr.changeTurns(kind.ChangeTurns)
	case *api.Command_IgnoreHosts:
		return nil, tr.ignoreHosts(kind.IgnoreHosts)
	case *api.Command_NoteHosts:
		return nil, tr.noteHosts(kind.NoteHosts)
	}
	return nil, tr.editBranch().Apply(cmd)
}

// Tidy must follow every change to the record. It applies the retention policy, and then has the branch review its commits.
func (tr Editor) Tidy() {
	tr.remakeEdits()
	tr.giveGatesTheirSecrets()
	tr.tidyDeferral()
	tr.keepAgedReleases()
	tr.trimGoodReleases()
	tr.noteDataFolders()
	tr.noteHostsWithNewFolder()
	tr.ForgetOldRollouts(keptRollouts)
	tr.forgetEndedFreezes()
	tr.forgetMissedRestart()
	tr.forgetOldChanges()
	rounds := len(tr.CanaryRounds)
	if tr.editBranch().Review(tr.deriveSettings()); len(tr.CanaryRounds) < rounds {
		tr.tidyDeferral() // The end of an incident gives a borrowed host back.
	}
	tr.tendTryouts()
}

// Derive works out what the rules make of the record, and does not change it. Only a leader does so. The record may not have been
// migrated yet.
func (tr Editor) Derive() { tr.editBranch().Derive(tr.deriveSettings()) }

// deriveSettings returns the settings that the next build gets.
func (tr Editor) deriveSettings() *api.Run {
	tr.coming = tr.ComingSettings()
	return tr.settingsWith(tr.waitingChanges())
}

// Follow takes up a record that a leader has changed. It runs no rule. With newSpec, the service's file may be another.
func (tr Editor) Follow(record *api.ServiceRecord, newSpec bool) {
	tr.editBranch().Follow(record)
	tr.coming = nil
	if newSpec {
		tr.forgetMembers()
	}
}

// Clear forgets the releases and the settings of a service that is being deleted, and its branch. No rollout may be running.
func (tr Editor) Clear() {
	tr.DropReleases(func(*api.Release) bool { return true })
	tr.editBranch().Clear()
	tr.DeferredHosts, tr.DrainedHosts, tr.GrantedHosts, tr.MovedHosts = nil, nil, nil, nil
	tr.Restart, tr.MissedRestart = nil, nil
	tr.DueRollback, tr.Lingering = nil, nil
	tr.Changes, tr.Recalls, tr.Turns, tr.WaivedHosts, tr.Pins = nil, nil, nil, nil, nil
}
