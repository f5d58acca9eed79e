package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestBugOP71AFileThatRootRestoresAmongManyStaysRoots(t *testing.T) {
	const owner = 60123
	dir := t.TempDir()
	err := os.Chown(dir, owner, owner)
	for i := range restoreSample + 1 {
		path := filepath.Join(dir, fmt.Sprint(i))
		err = errors.Join(err, os.WriteFile(path, nil, 0o600), os.Chown(path, owner, owner))
	}
	folder, unopened := os.Open(dir)
	if err = errors.Join(err, unopened); err != nil {
		t.Skip(err)
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0)
	restored := filepath.Join(dir, names[restoreSample])
	if err := os.Chown(restored, 0, 0); err != nil {
		t.Skip(err)
	}
	handOverRestored(dir, true)
	if info, err := os.Stat(restored); err == nil && ownerOf(info) != owner {
		t.Error("the program cannot write to it")
	}
}
