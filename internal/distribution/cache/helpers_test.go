package cache

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const chunk = artifact.MinChunkBytes

var signature = &api.Signed{Body: []byte("body"), Signature: []byte("signature")}

func random(seed byte, n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func text(n int) []byte {
	var b []byte
	for i := 0; len(b) < n; i++ {
		b = fmt.Appendf(b, "line %d of some text that compresses\n", i*i)
	}
	return b[:n]
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// program is a build of one executable, named "server".
func program(t testing.TB, data []byte) *artifact.Source {
	path := filepath.Join(t.TempDir(), "server")
	check(t, os.WriteFile(path, data, 0o755))
	s, err := artifact.Cut(path)
	check(t, err)
	return s
}

// sampleTree is a build with an entry of every kind. Chunks 0 to 2 are bin/server, and chunk 3 is the small files.
func sampleTree(t testing.TB) *artifact.Source {
	dir := t.TempDir()
	check(t, errors.Join(
		os.Mkdir(dir+"/bin", 0o755), os.MkdirAll(dir+"/etc/empty", 0o755), os.Symlink("bin/server", dir+"/run"),
		os.WriteFile(dir+"/bin/server", random(1, 2*chunk+99), 0o755), os.WriteFile(dir+"/etc/a", text(900), 0o644),
		os.WriteFile(dir+"/etc/b", text(50), 0o644), os.WriteFile(dir+"/etc/none", nil, 0o644)))
	s, err := artifact.Cut(dir)
	check(t, err)
	return s
}

func open(t testing.TB, dir string, o Options) *Cache {
	d, err := Open(dir, o)
	check(t, err)
	t.Cleanup(d.Close)
	return d
}

// fetch does what the swarm would: it begins the copy and puts in every chunk that it lacks.
func fetch(d *Cache, s *artifact.Source, base string) (*Copy, error) {
	c, err := d.Begin(s.Manifest, signature, base)
	for i := 0; err == nil && i < s.Manifest.NumChunks(); i++ {
		err = put(c, s, i)
	}
	return c, err
}

func put(c *Copy, s *artifact.Source, i int) error {
	plain, err := s.ReadChunk(i, nil)
	if err != nil {
		return err
	}
	return c.PutPiece(i, artifact.Encode(plain, nil))
}

func mustFetch(t testing.TB, d *Cache, s *artifact.Source) *Copy {
	t.Helper()
	c, err := fetch(d, s, "")
	check(t, err)
	wantWhole(t, c)
	return c
}

// wantWhole checks that the copy claims to be whole, and that its files really hash to the same build.
func wantWhole(t testing.TB, c *Copy) {
	t.Helper()
	select {
	case <-c.Whole():
	default:
		t.Fatalf("the copy is not whole; it has %v", c.Have())
	}
	again, err := artifact.Cut(c.Dir())
	check(t, err)
	if !bytes.Equal(again.Manifest.Bytes(), c.Manifest().Bytes()) {
		t.Fatalf("the copy claims to be whole, but its files differ: %v", again.Manifest.Files)
	}
	for _, f := range c.Manifest().Files {
		if info, err := os.Lstat(filepath.Join(c.Dir(), f.Path)); err != nil || info.Mode()&^fs.ModeSetgid != f.Mode() {
			t.Fatalf("%s does not have mode %v (error %v)", f.Path, f.Mode(), err)
		}
	}
}

// flip changes one bit as a failing disk would, leaving the file's time as it was.
func flip(t testing.TB, path string, offset int64) {
	t.Helper()
	info, err := os.Stat(path)
	check(t, err)
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	b := []byte{0}
	_, err = f.ReadAt(b, offset)
	check(t, err)
	_, err = f.WriteAt([]byte{b[0] ^ 1}, offset)
	check(t, errors.Join(err, f.Close(), os.Chtimes(path, info.ModTime(), info.ModTime())))
}
