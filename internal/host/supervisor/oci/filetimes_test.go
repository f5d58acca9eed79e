package oci

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

// imageAt returns a build with a page and a library, which both have one time.
func imageAt(t *testing.T, modTime int64, page string) string {
	if os.Geteuid() != 0 {
		t.Skip("containers need root")
	}
	build, d := t.TempDir(), new(image.Description)
	err := os.Mkdir(filepath.Join(build, image.RootFS), 0o755)
	for _, file := range [][2]string{{"library", "the same"}, {"page", page}} {
		d.Entries = append(d.Entries, image.Entry{Path: file[0], Type: image.File, Mode: 0o644, ModTime: modTime})
		err = errors.Join(err, os.WriteFile(filepath.Join(build, image.RootFS, file[0]), []byte(file[1]), 0o644))
	}
	if err := errors.Join(err, d.Write(build)); err != nil {
		t.Fatal(err)
	}
	return build
}

// timeIn returns the time of a file, as a container that starts now would see it.
func timeIn(t *testing.T, layers *Layers, build, path string) int64 {
	_, namespace, err := layers.Open(build, 0, image.MaxMemoryBytes)
	if errors.Is(err, unix.EPERM) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer namespace.Close()
	var stat unix.Stat_t
	for _, kept := range layers.kept {
		if kept.build == build {
			err = unix.Fstatat(int(kept.names.Fd()), path, &stat, 0)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return stat.Mtim.Sec
}

func TestAfterARollbackOnlyTheFilesThatDifferHaveANewTime(t *testing.T) {
	layers, earlier, bad := new(Layers), imageAt(t, 1000, "one"), imageAt(t, 2000, "two")
	if first, second := timeIn(t, layers, earlier, "page"), timeIn(t, layers, bad, "page"); first != 1000 || second != 2000 {
		t.Errorf("on the way forward, the page has the times %d and %d", first, second)
	}
	if page, library := timeIn(t, layers, earlier, "page"), timeIn(t, layers, earlier, "library"); page <= 2000 || library != 1000 {
		t.Errorf("the page has the time %d, and the library %d", page, library)
	}
}
