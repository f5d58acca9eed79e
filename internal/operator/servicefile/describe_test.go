package servicefile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAServiceIsDescribedInTheWordsOfItsFile(t *testing.T) {
	sections := map[string]map[string]string{
		"source": {"repository": "/r", "build": "make", "output": "out", "verify": "check", "timeout": "5s", "tags": "false", "on_culprit": "revert"},
		"run":    {"command": "[server]", "limits": "{memory: 100MB, cpu: 0.5}"},
		"rollout": {
			"waves": "[10, 100]", "max_unavailable": "10%", "compare": "[{name: errors, command: [check], interval: 1s, if_missing: pass}]",
		},
	}
	file := "name: web\n"
	for section, keys := range sections {
		file += section + ":\n"
		for key, value := range keys {
			file += "  " + key + ": " + value + "\n"
		}
	}
	services, err := ParseAll("f", []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	described := fleet.DescribeService(services[0])
	for section, keys := range sections {
		for key, want := range keys {
			if got := described[section+"."+key]; got != want {
				t.Errorf("%s.%s is described as %q, and was written as %q", section, key, got, want)
			}
		}
	}
}

func TestARelativeRepositoryIsFoundOrRefused(t *testing.T) {
	folder := t.TempDir()
	origin := filepath.Join(folder, "origin.git")
	if err := os.Mkdir(origin, 0o755); err != nil {
		t.Fatal(err)
	}
	for written, want := range map[string]string{"origin.git": origin, "./origin.git": origin, "/srv/x": "/srv/x", "git@host:x/y": "git@host:x/y"} {
		if got, err := locateRepository(folder, written); got != want {
			t.Errorf("%s became %q: %v", written, got, err)
		}
	}
	if _, err := locateRepository(folder, "example.com/corvane/search"); err == nil || !strings.Contains(err.Error(), "no URL") {
		t.Errorf("an address without a scheme gave %v", err)
	}
}
