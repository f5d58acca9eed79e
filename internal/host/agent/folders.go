package agent

import (
	"errors"
	"path/filepath"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/host/volume"
)

func newKeeper(dataDir string, config Config) (*volume.Keeper, error) {
	identityDir, err := filepath.Abs(config.Identity.Dir())
	k := &volume.Keeper{IdentityDir: identityDir, DataDir: dataDir}
	if config.Identity.Dir() == "" {
		err = errors.New("an agent's identity must have a folder")
	}
	if err == nil && config.VolumesDir != "" {
		k.VolumesDir, err = filepath.Abs(config.VolumesDir)
	}
	return k, err
}

// A foldersKey has all that decides which folders a program gets.
type foldersKey struct {
	service, data string
	user          string
	home          api.Run_Home
}

func foldersOf(service string, run *api.Run, home api.Run_Home) foldersKey {
	return foldersKey{service, run.GetData(), run.GetUser(), home}
}

func (l *loop) findFolders(service string, find reconcile.FindFolders, done func(bool, error)) {
	go func() {
		if find.HasLeft {
			l.RemoveDisposables(service)
			l.post(func() { done(false, nil) })
			return
		}
		keepsHome := l.Volumes.KeepsHome(service, find.FormerHome)
		if find.Release == nil {
			l.post(func() { done(keepsHome, nil) })
			return
		}
		found, err := l.searchFolders(service, find)
		l.post(func() {
			l.folders[foldersOf(service, find.Release.GetRun(), find.Home)] = found
			done(keepsHome || err == nil && find.Home == api.Run_HOME_DATA, err)
		})
	}()
}

func (l *loop) searchFolders(service string, find reconcile.FindFolders) (volume.Folders, error) {
	if l.CheckRun != nil {
		if err := l.CheckRun(find.Release.GetRun()); err != nil {
			return volume.Folders{}, err
		}
	}
	if find.RanHere {
		if err := l.Volumes.CheckUnrecorded(service, find.Release.GetRun()); err != nil {
			return volume.Folders{}, err
		}
	}
	mayReturnToUsersHome := !fleet.StatedHomes.KnownTo(l.Installed)
	if find.Home == api.Run_HOME_DATA && (find.HadUsersHome || mayReturnToUsersHome) {
		l.Volumes.KeepAccountHome(service, find.Release.GetRun().GetUser(), find.HadUsersHome)
	}
	if find.InheritsFormerHome {
		find.Home = api.Run_HOME_UNSPECIFIED
	}
	return l.Volumes.Find(service, find.Release.GetRun(), find.Home, find.Idle)
}

// adoptFolders records the folders of the programs that an earlier agent has left running.
func (l *loop) adoptFolders(service string, programs []*api.Program) {
	for _, p := range programs {
		if data := p.GetRelease().GetRun().GetData(); l.Volumes != nil && data != "" && p.Pid != 0 {
			go func() { l.warnUnrecorded(l.Volumes.Adopt(service, data)) }()
		}
		if run := p.GetRelease().GetRun(); l.Volumes != nil && len(run.GetMounts()) > 0 && p.Pid != 0 {
			go func() { l.warnUnrecorded(l.Volumes.CheckMounts(service, run)) }()
		}
	}
}

func (l *loop) warnUnrecorded(err error) {
	if err != nil {
		l.Log.Warn("cannot record a service's data folder, and so would not notice if it went missing", "error", err)
	}
}
