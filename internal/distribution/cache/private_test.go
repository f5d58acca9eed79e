package cache

import (
	"errors"
	"os"
	"testing"
)

func TestAPrivateCacheIsClosedAgainAfterItWasRemoved(t *testing.T) {
	dir := t.TempDir() + "/builds"
	c, err := Open(dir, Options{Private: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := errors.Join(os.RemoveAll(dir), c.disk.mkdir(dir+"/build/tree")); err != nil {
		t.Fatal(err)
	}
	if info, _ := os.Stat(dir); info.Mode().Perm() != 0o700 {
		t.Errorf("it has the mode %v", info.Mode())
	}
}
