package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHealthCommandsProgramSharesTheMachinesFoldersWhileAnOlderAgentMayReturn(t *testing.T) {
	order := &api.StartProgram{
		Release: &api.Release{Run: &api.Run{Command: []string{"true"}, Health: &api.Health{Command: []string{"true"}}}}, Home: api.Run_HOME_SCRATCH,
		UsersDir: t.TempDir(), Env: map[string]string{"FLEETWAVE_SERVICE": "app"}, MayLoseOwnFolders: true,
	}
	s, p := &supervisor{}, newProgram(order, 0)
	if err := s.giveTemporaryFolders(p); err != nil || p.template.OwnFolders != nil {
		t.Errorf("it gets %v: %v", p.template.OwnFolders, err)
	}
	if err := os.MkdirAll(filepath.Join(s.disposablesDir(order), "var-tmp"), 0o700); err != nil || s.needsSharedFolders(p) {
		t.Errorf("it loses the folders that it has had: %v", err)
	}
}
