package builder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBugCN74AnUnfetchedSubmoduleShipsIfTheBuildWritesThere(t *testing.T) {
	w := newWorld(t)
	os.Mkdir(filepath.Join(w.repo, "theme"), 0o755)
	w.git("update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("1", 40)+",theme")
	commit := w.script("echo dark > theme/settings; mkdir out; cp -r theme out")
	if got := w.outcome(w.builder(Config{}), commit); strings.HasPrefix(got, "built") {
		t.Error(got)
	}
}
