package builder

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Submodules and Git LFS keep files outside the repository. A checkout has only an empty folder or a pointer in their place, since a
// build has no login to fetch them with unless its command brings one. Such a placeholder must never pass for the files.

// lfsPointerStart is how every pointer of Git LFS begins.
const lfsPointerStart = "version https://git-lfs.github.com/spec/"

// An externalFile is a submodule, or else a file of Git LFS.
type externalFile struct {
	path      string
	submodule bool
}

// externalFiles lists the placeholders in a new checkout that a service's paths cover.
func (c checkout) externalFiles(ctx context.Context, paths []string) (files []externalFile, err error) {
	names, err := c.account.git(ctx, c.dir, "ls-files", "-z", "--", ":(attr:filter=lfs)")
	if err != nil {
		return nil, err
	}
	if names != "" {
		// Otherwise `git status`, which build tools run to stamp a version, would open the pointers.
		const script = `git ls-files -z -- ':(attr:filter=lfs)' | git update-index --assume-unchanged -z --stdin`
		if err := c.account.run(ctx, c.dir, nil, nil, "sh", "-c", script); err != nil {
			return nil, err
		}
	}
	inLFS := map[string]bool{}
	for name := range strings.SplitSeq(names, "\x00") {
		inLFS[name] = true
	}
	entries, err := c.account.git(ctx, c.dir, append([]string{"ls-files", "-z", "--stage", "--"}, pathspecs(paths)...)...)
	for entry := range strings.SplitSeq(entries, "\x00") {
		_, path, found := strings.Cut(entry, "\t")
		if submodule := strings.HasPrefix(entry, "160000 "); found && (submodule || inLFS[path]) {
			files = append(files, externalFile{path, submodule})
		}
	}
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(c.dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	// A file that was committed before LFS came to cover it is there in full.
	return slices.DeleteFunc(files, func(file externalFile) bool { return !file.isPlaceholder(root) }), nil
}

// placeholders follows what a build does with some external files. One that nothing opens is not needed, and does no harm. The kernel
// tells which those are, since the output cannot: a pointer may have been compressed, or compiled in.
type placeholders struct {
	dir                     string
	files                   []externalFile
	opened, filled, deleted *fileWatch
}

func (c checkout) watchPlaceholders(files []externalFile) placeholders {
	watch := func(events uint32) *fileWatch { return watchFiles(c.dir, files, events) }
	return placeholders{c.dir, files, watch(unix.IN_OPEN), watch(unix.IN_MODIFY | unix.IN_CREATE | unix.IN_MOVED_TO), watch(unix.IN_DELETE_SELF)}
}

func (p placeholders) close() {
	p.opened.close()
	p.filled.close()
	p.deleted.close()
}

// check fails the commit if a placeholder has been opened, and has been neither filled nor replaced. Hashing the
// output opens all that is in it, so that comes first.
func (p placeholders) check() error {
	unopened, unfilled, undeleted := p.opened.untouched(), p.filled.untouched(), p.deleted.untouched()
	root, err := os.OpenRoot(p.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	_, noLFS := root.Lstat(".git/lfs/objects")
	for _, file := range p.files {
		_, missing := root.Lstat(file.path)
		// What git-lfs has put in a pointer's place may have been moved since.
		replaced := !undeleted[file.path] && (missing == nil || !file.submodule && noLFS == nil)
		if unopened[file.path] || (!unfilled[file.path] || replaced) && !file.isPlaceholder(root) {
			continue
		}
		what := "a pointer of Git LFS"
		if file.submodule {
			what = "an empty submodule"
		}
		return badCommit("%q is %s, which builders do not fetch, and the build has read it: have source.build fetch it or, "+
			"if the build does not need it, exclude it in source.paths", file.path, what)
	}
	return nil
}

// A fileWatch waits for the first of some events on each of some files. It is nil if the kernel has refused.
type fileWatch struct {
	inotify int
	waiting map[uint32]string // paths, by the number of their watch
}

func watchFiles(dir string, files []externalFile, events uint32) *fileWatch {
	if len(files) == 0 {
		return nil
	}
	inotify, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil
	}
	w := &fileWatch{inotify, map[uint32]string{}}
	for _, file := range files {
		if n, err := unix.InotifyAddWatch(inotify, filepath.Join(dir, file.path), events|unix.IN_ONESHOT|unix.IN_DONT_FOLLOW); err == nil {
			w.waiting[uint32(n)] = file.path
		}
	}
	return w
}

// untouched returns the paths that have certainly had no event.
func (w *fileWatch) untouched() map[string]bool {
	if w == nil {
		return nil
	}
	buffer := make([]byte, 64<<10)
	for {
		n, err := unix.Read(w.inotify, buffer)
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			return nil
		}
		for rest := buffer[:n]; len(rest) > 0; {
			var event unix.InotifyEvent
			if _, err := binary.Decode(rest, binary.NativeEndian, &event); err != nil || event.Mask&unix.IN_Q_OVERFLOW != 0 {
				return nil
			}
			if event.Mask&unix.IN_IGNORED == 0 { // That says only that the watch has ended, as it does with its file.
				delete(w.waiting, uint32(event.Wd))
			}
			rest = rest[unix.SizeofInotifyEvent+event.Len:]
		}
	}
	paths := map[string]bool{}
	for _, path := range w.waiting {
		paths[path] = true
	}
	return paths
}

func (w *fileWatch) close() {
	if w != nil {
		_ = unix.Close(w.inotify)
	}
}

func (e externalFile) isPlaceholder(root *os.Root) bool {
	f, err := root.OpenFile(e.path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // The build may have left a pipe there.
	if err != nil {
		return false
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return false
	} else if e.submodule {
		names, err := f.Readdirnames(2) // A fetch that has failed leaves .git behind.
		return errors.Is(err, io.EOF) || slices.Equal(names, []string{".git"})
	}
	start := make([]byte, len(lfsPointerStart))
	_, err = io.ReadFull(f, start)
	return err == nil && string(start) == lfsPointerStart
}
