// Package imagetest makes container images for tests, including ones that no honest tool would make.
package imagetest

import (
	"archive/tar"
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// An Entry is a member of a layer.
type Entry struct {
	tar.Header
	Content string
}

// File is a regular file that anyone may read.
func File(path, content string) Entry {
	return Entry{tar.Header{Name: path, Typeflag: tar.TypeReg, Mode: 0o644}, content}
}

// Other is an entry without contents: a folder, a link or a device.
func Other(kind byte, path, target string) Entry {
	return Entry{Header: tar.Header{Name: path, Typeflag: kind, Linkname: target, Mode: 0o755}}
}

// AddLayer returns an image with one more layer.
func AddLayer(t testing.TB, base v1.Image, entries ...Entry) v1.Image {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, e := range entries {
		e.Size = int64(len(e.Content))
		check(t, w.WriteHeader(&e.Header))
		_, err := io.WriteString(w, e.Content)
		check(t, err)
	}
	check(t, w.Close())
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive.Bytes())), nil })
	check(t, err)
	image, err := mutate.AppendLayers(base, layer)
	check(t, err)
	return image
}

// Save writes an image as `docker save` would, and returns the file's path.
func Save(t testing.TB, image v1.Image) string {
	path := filepath.Join(t.TempDir(), "image.tar")
	check(t, tarball.WriteToFile(path, name.MustParseReference("localhost/test"), image))
	return path
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
