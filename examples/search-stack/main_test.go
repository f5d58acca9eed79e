package main

import (
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestNoRequestFailsNoShardRunsShortAndNoMigrationRunsTwice(t *testing.T) {
	devtest.Long(t)
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	devtest.Need(t, "git", "python3", "haproxy")
	if err := play(t.Context(), devtest.Build(t, "fleetwave", t.TempDir()), t.Output()); err != nil {
		t.Fatal(err)
	}
}
