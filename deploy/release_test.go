package deploy

import (
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// To be quick, this builds for one kind of processor, and shares Go's cache. CONTRIBUTING.md has the full check.
func TestAReleaseIsReproducible(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	release := func(umask, zone string) (out string) {
		dir := t.TempDir()
		devtest.Run(t, "env", "ARCHES="+runtime.GOARCH, "TZ="+zone, "sh", "-ec", `
			umask $1
			cd ..
			export GIT_DIR="$(git rev-parse --absolute-git-dir)"
			cp -r api cmd deploy docs internal migrate go.mod go.sum LICENSE "$0"
			echo '## 1.2.3 (2030-01-31)' >"$0/CHANGELOG.md"
			"$0/deploy/release" "$0/out"`, dir, umask)
		return filepath.Join(dir, "out")
	}
	one, other := release("022", "UTC"), release("077", "Asia/Tokyo")
	if a, b := read(t, one+"/SHA256SUMS"), read(t, other+"/SHA256SUMS"); a != b || strings.Count(a, "\n") != 3 {
		t.Errorf("one build gave\n%sand the other\n%s", a, b)
	}
	if said := devtest.Run(t, one+"/fleetwave_1.2.3_linux_"+runtime.GOARCH, "version"); !strings.HasPrefix(said, "fleetwave 1.2.3,") {
		t.Errorf("the binary says %s", said)
	}
}
