package oci

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

// A build may have absolute links, and the agent is root. An image must not learn the names and sizes of the host's files.
func TestAnImageCannotLookThroughALinkInItsBuild(t *testing.T) {
	names, contents, private := t.TempDir(), t.TempDir(), t.TempDir()
	err := errors.Join(os.WriteFile(filepath.Join(private, "key"), []byte("secret"), 0o600),
		os.Symlink(private, filepath.Join(contents, "host")), os.Mkdir(filepath.Join(names, "host"), 0o700))
	if err != nil {
		t.Fatal(err)
	}
	open := func(path string) int {
		dir, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { dir.Close() })
		return int(dir.Fd())
	}
	f := filler{names: open(names), contents: open(contents)}
	if err := f.createFile(image.Entry{Path: "host/key", Type: image.File}); !errors.Is(err, image.ErrInvalid) {
		t.Errorf("a file behind a link gave %v", err)
	}
}
