package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWhoMayUseAFolder(t *testing.T) {
	for files, want := range map[string]string{
		"":                             "controller agent builder store",
		"raft/snapshots/1":             "controller",
		"agent.lock":                   "agent",
		"builder.lock":                 "builder store",
		"services/web/mirror.git/HEAD": "builder store",
		"fleetwave-store":              "builder store",
		"agent.lock builder.lock":      "agent",
		"agent.lock raft/log.db":       "controller",
	} {
		dir := filepath.Join(t.TempDir(), "[data]")
		for file := range strings.FieldsSeq(files) {
			os.MkdirAll(filepath.Dir(filepath.Join(dir, file)), 0o755)
			os.WriteFile(filepath.Join(dir, file), nil, 0o644)
		}
		var may []string
		for _, o := range owners {
			if o.CheckFree(dir) == nil {
				may = append(may, o.name)
			}
		}
		if got := strings.Join(may, " "); got != want {
			t.Errorf("a folder with %q is open to %q, want %q", files, got, want)
		}
	}
}
