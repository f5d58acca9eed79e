package main

import (
	"strings"
	"testing"
)

func TestUpgradesOfTheAgent(t *testing.T) {
	needRoot(t)
	t.Parallel()
	lab := buildLab(t)
	// The bake has to outlast the hang, and then the life of the agent's last report.
	for steps, bake := range map[string]string{"crash power-cut rollback": "2s", "hang": "20s", "no-connection": "2s", "no-programs no-checks": "2s"} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			args := []string{"upgrade", "testdata/upgrade.yaml", "--source", "../..", "--waves", "30,100", "--bake", bake}
			if r := runLab(t, lab, append(args, strings.Fields(steps)...)...); !r.OK || r.ProbeRequests == 0 {
				t.Error("want an ok run with clients")
			}
		})
	}
}
