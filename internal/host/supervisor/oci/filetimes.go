package oci

import (
	"bytes"
	"crypto/sha256"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

// File servers answer "not modified" unless a file is newer than the client's copy. So a file that differs from another image's gets a new
// time, if it is not the newer already. All others keep theirs, on which caches such as Python's depend.

// maxCompared keeps a large file from holding a rollback up. One that the builds do not share is taken to differ.
const maxCompared = 16 << 20

// retimeAfter reports no failure, since no start depends on it.
func (l layer) retimeAfter(other layer) {
	ours, noOurs := os.Open(filepath.Join(l.build, image.RootFS))
	theirs, noTheirs := os.Open(filepath.Join(other.build, image.RootFS))
	defer ours.Close()
	defer theirs.Close()
	if noOurs != nil || noTheirs != nil {
		return
	}
	_ = fs.WalkDir(os.DirFS(ours.Name()), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		name, shown := openPlain(l.names, path)
		defer name.Close()
		otherName, replaced := openPlain(other.names, path)
		defer otherName.Close()
		if shown != nil && replaced != nil && shown.ModTime().Unix() <= replaced.ModTime().Unix() && differs(ours, theirs, path) {
			_ = unix.Futimes(int(name.Fd()), nil)
		}
		return nil
	})
}

// openPlain returns nil for anything but a regular file. It follows no link, since an image's links may lead to any file of the host.
func openPlain(root *os.File, path string) (*os.File, fs.FileInfo) {
	fd, err := unix.Openat2(int(root.Fd()), path, &unix.OpenHow{Flags: unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return nil, nil
	}
	file := os.NewFile(uintptr(fd), path)
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		file.Close()
		return nil, nil
	}
	return file, info
}

func differs(ours, theirs *os.File, path string) bool {
	a, first := openPlain(ours, path)
	defer a.Close()
	b, second := openPlain(theirs, path)
	defer b.Close()
	switch {
	case first == nil || second == nil || os.SameFile(first, second): // Builds share the files that they have in common.
		return false
	case first.Size() != second.Size() || first.Size() > maxCompared:
		return true
	}
	return !bytes.Equal(digestOf(a), digestOf(b))
}

func digestOf(file io.Reader) []byte {
	hash := sha256.New()
	_, _ = io.Copy(hash, file)
	return hash.Sum(nil)
}
