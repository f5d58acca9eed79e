package artifact_test

import (
	"errors"
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

func TestDotDotLeadsWhereItDoesForOtherPrograms(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	if err := errors.Join(os.MkdirAll("real/work", 0o755), os.Mkdir("real/out", 0o755), os.Mkdir("out", 0o755), os.Symlink("real/work", "link"),
		os.WriteFile("real/out/new", nil, 0o644), os.WriteFile("out/old", nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir + "/link")
	for _, path := range []string{"../out", "../out/new", dir + "/link/../out"} {
		if source, err := artifact.Cut(path); err != nil || source.Manifest.Files[0].Path != "new" {
			t.Errorf("%s is not the new build (%v)", path, err)
		}
	}
}
