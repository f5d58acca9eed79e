package builder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBugTR107AFolderOfTheBuildsOwnIsTakenForASubmodule(t *testing.T) {
	w := newWorld(t)
	os.Mkdir(filepath.Join(w.repo, "data"), 0o755)
	w.git("update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("1", 40)+",data")
	if got := w.outcome(w.builder(Config{}), w.script("mkdir -p out/data; echo done > out/file")); !strings.HasPrefix(got, "built") {
		t.Error(got)
	}
}

func TestBugTR107ASmallFileThatIsFetchedAndChangedIsTakenForItsPointer(t *testing.T) {
	w := newWorld(t)
	w.write(".gitattributes", "*.bin filter=lfs\n")
	w.write("model.bin", lfsPointerStart+"v1\noid sha256:"+strings.Repeat("1", 64)+"\nsize 8\n")
	commit := w.script("cat model.bin; echo fetched > model.bin; echo done > model.bin; cp model.bin out")
	if got := w.outcome(w.builder(Config{}), commit); !strings.HasPrefix(got, "built") {
		t.Error(got)
	}
}
