package builder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Submodules and Git LFS keep files outside the repository. A checkout has only an empty folder or a pointer in their place, since a
// build has no login to fetch them with unless its command brings one. Such a placeholder must never pass for the files.

// lfsPointerStart is how every pointer of Git LFS begins.
const lfsPointerStart = "version https://git-lfs.github.com/spec/"

// maxPointerBytes is the limit that the specification sets.
const maxPointerBytes = 1024

// maxPackedPointerBytes leaves room for what tar or a compressor adds to one.
const maxPackedPointerBytes = 16 << 10

// These bound the search for submodules inside submodules.
const (
	maxSubmoduleDepth  = 4
	maxGitmodulesBytes = 64 << 10
)

// An externalFile is a submodule, or else a file of Git LFS.
type externalFile struct {
	path      string
	submodule bool
	pointer   string // what a file of Git LFS has in the checkout
	// twins are the paths of ordinary files with the same contents, such as a test's fixture.
	twins []string
	// covered is source.paths.
	covered fleet.Paths
}

// externalFiles lists the placeholders in a new checkout that a service's paths cover.
func (c checkout) externalFiles(ctx context.Context, paths []string) (files []externalFile, err error) {
	names, err := c.preparer().git(ctx, c.dir, "ls-files", "-z", "--", ":(attr:filter=lfs)")
	if err != nil {
		return nil, err
	}
	if names != "" {
		// Otherwise `git status`, which build tools run to stamp a version, would open the pointers.
		const script = `git ls-files -z -- ':(attr:filter=lfs)' | git update-index --assume-unchanged -z --stdin`
		if err := c.preparer().run(ctx, c.dir, nil, nil, "sh", "-c", script); err != nil {
			return nil, err
		}
	}
	inLFS := map[string]bool{}
	for name := range strings.SplitSeq(names, "\x00") {
		inLFS[name] = true
	}
	entries, err := c.preparer().git(ctx, c.dir, "ls-files", "-z", "--stage")
	covered := fleet.ParsePaths(paths)
	objects, ordinary := map[string]string{}, map[string][]string{}
	for entry := range strings.SplitSeq(entries, "\x00") {
		head, path, found := strings.Cut(entry, "\t")
		mode, object, _ := strings.Cut(head, " ")
		switch submodule := mode == submoduleMode; {
		case !found:
		case (submodule && covered.CoversSubmodule(path)) || (inLFS[path] && covered.Covers(path)):
			files, objects[path] = append(files, externalFile{path: path, submodule: submodule, covered: covered}), object
		case len(names) > 0 && !inLFS[path] && covered.Covers(path):
			ordinary[object] = append(ordinary[object], path)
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
	files = slices.DeleteFunc(files, func(file externalFile) bool { return !file.isPlaceholder(root) })
	for i, file := range files {
		if info, err := root.Lstat(file.path); err == nil && info.Mode().IsRegular() && info.Size() <= maxPointerBytes {
			text, _ := root.ReadFile(file.path)
			files[i].pointer, files[i].twins = string(text), ordinary[objects[file.path]]
		}
	}
	return files, nil
}

// placeholders follows what a build does with some external files. One that nothing opens is not needed, and does no harm. The kernel
// tells which those are, since the output cannot: a pointer may have been compressed, or compiled in.
type placeholders struct {
	dir                     string
	files                   []externalFile
	opened, filled, deleted *fileWatch
	// read sees only the reads that come before any write.
	read *fileWatch
}

func (c checkout) watchPlaceholders(files []externalFile) placeholders {
	watch := func(events uint32) *fileWatch { return watchFiles(c.dir, files, events) }
	read := watch(unix.IN_ACCESS | unix.IN_MODIFY)
	read.ignored = unix.IN_MODIFY
	return placeholders{c.dir, files, watch(unix.IN_OPEN), watch(unix.IN_MODIFY | unix.IN_CREATE | unix.IN_MOVED_TO), watch(unix.IN_DELETE_SELF), read}
}

func (p placeholders) close() {
	p.opened.close()
	p.filled.close()
	p.deleted.close()
	p.read.close()
}

// check fails the commit if a placeholder has been opened, and has been neither filled nor replaced. Hashing the
// output opens all that is in it, so that comes first.
func (p placeholders) check() error {
	unopened, noOpens := p.opened.untouched()
	unfilled, noFills := p.filled.untouched()
	undeleted, noDeletions := p.deleted.untouched()
	unread, noReads := p.read.untouched()
	blind := cmp.Or(noOpens, noFills, noDeletions, noReads)
	root, err := os.OpenRoot(p.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	_, noLFS := root.Lstat(".git/lfs/objects")
	for _, file := range p.files {
		_, missing := root.Lstat(file.path)
		if missing == nil && blind != nil && !file.isPlaceholder(root) {
			continue
		} else if blind != nil { // That is no fault of the commit's.
			return fmt.Errorf("cannot tell whether the build needs %q, which it has not fetched: raise the limits in fs.inotify (%w)", file.path, blind)
		}
		if file.pointer != "" && !unread[file.path] && noLFS != nil && file.hasOtherContents(root) {
			return file.failure() // They may have been made of the pointer.
		}
		// What git-lfs has put in a pointer's place may have been moved since.
		replaced := !undeleted[file.path] && (missing == nil || !file.submodule && noLFS == nil)
		if unopened[file.path] || (!unfilled[file.path] || replaced) && !file.isPlaceholder(root) {
			continue
		}
		return file.failure()
	}
	return nil
}

// checkCopies fails the commit if its output has a copy of a pointer, which was made before the pointer was replaced. A file that
// may be either that or a twin's copy fails it too, with another remedy.
func (p placeholders) checkCopies(output *artifact.Source) error {
	unopened, _ := p.opened.untouched() // If that is not known, any may have been opened.
	pointers, sizes := map[string][]externalFile{}, map[int64]bool{}
	for _, file := range p.files {
		if file.pointer != "" {
			pointers[file.pointer], sizes[int64(len(file.pointer))] = append(pointers[file.pointer], file), true
		}
	}
	var offset int64
	var doubt error
	for _, f := range output.Manifest.Files {
		if f.Mode().IsRegular() && sizes[f.Size] {
			text := make([]byte, f.Size)
			if _, err := output.ReadAt(text, offset); err != nil {
				return err
			}
			if same := pointers[string(text)]; len(same) > 0 {
				file := slices.MaxFunc(same, func(a, b externalFile) int { return commonEnd(f.Path, a.path) - commonEnd(f.Path, b.path) })
				if !file.twinExplains(f.Path, unopened[file.path]) {
					return file.failure()
				} else if !unopened[file.path] {
					doubt = file.doubt(f.Path)
				}
			}
		}
		offset += f.Size
	}
	return doubt
}

// submodulePath matches a line of .gitmodules.
var submodulePath = regexp.MustCompile(`(?m)^\s*path\s*=\s*"?(.+?)"?\s*$`)

// checkEmptyFolders fails the commit if its output has an empty folder at the path of an unfetched submodule. Git can make one without
// opening the placeholder, and those inside a fetched submodule are not watched.
func (p placeholders) checkEmptyFolders(output *artifact.Source) error {
	root, err := os.OpenRoot(p.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	var unfetched []externalFile
	for _, file := range p.files {
		unfetched = append(unfetched, file.unfetchedSubmodules(root, maxSubmoduleDepth)...)
	}
	if len(unfetched) == 0 {
		return nil
	}
	filled, roots := map[string]bool{}, map[string]bool{".": true}
	for _, f := range output.Manifest.Files {
		if filled[filepath.Dir(f.Path)] = true; filepath.Base(f.Path) == ".gitmodules" {
			roots[filepath.Dir(f.Path)] = true
		}
	}
	for _, f := range output.Manifest.Files {
		for _, file := range unfetched {
			mayBeChance := !strings.Contains(file.path, "/") && !roots[filepath.Dir(f.Path)] // as var/data is, beside a submodule data
			if f.Kind == artifact.Folder && !filled[f.Path] && !mayBeChance && strings.HasSuffix("/"+f.Path, "/"+file.path) {
				return file.emptyFolder(f.Path)
			}
		}
	}
	return nil
}

// unfetchedSubmodules returns a submodule if it is empty, and otherwise those inside it that are.
func (e externalFile) unfetchedSubmodules(root *os.Root, depth int) (unfetched []externalFile) {
	if !e.submodule || depth == 0 {
		return nil
	} else if e.isPlaceholder(root) {
		return []externalFile{e}
	}
	list := filepath.Join(e.path, ".gitmodules")
	if info, err := root.Lstat(list); err != nil || !info.Mode().IsRegular() || info.Size() > maxGitmodulesBytes {
		return nil
	}
	text, _ := root.ReadFile(list)
	seen := map[string]bool{}
	for _, match := range submodulePath.FindAllStringSubmatch(string(text), -1) {
		inner := externalFile{path: filepath.Join(e.path, match[1]), submodule: true, covered: e.covered}
		info, err := root.Lstat(inner.path)
		if err == nil && info.IsDir() && !seen[inner.path] && strings.HasPrefix(inner.path, e.path+"/") && e.covered.CoversSubmodule(inner.path) {
			unfetched = append(unfetched, inner.unfetchedSubmodules(root, depth-1)...)
		}
		seen[inner.path] = true
	}
	return unfetched
}

// twinExplains reports whether a file of the output, which has the pointer's text, may be a copy of a twin. The paths tell. Where they
// do not, that takes a pointer which nothing has opened.
func (e externalFile) twinExplains(copied string, unopened bool) bool {
	return slices.ContainsFunc(e.twins, func(twin string) bool {
		closer := commonEnd(copied, twin) - commonEnd(copied, e.path)
		return closer > 0 || closer == 0 && unopened && filepath.Base(copied) != filepath.Base(e.path)
	})
}

// commonEnd counts the names that two paths share at their ends.
func commonEnd(a, b string) (n int) {
	x, y := strings.Split(a, "/"), strings.Split(b, "/")
	for n < min(len(x), len(y)) && x[len(x)-1-n] == y[len(y)-1-n] {
		n++
	}
	return n
}

func (e externalFile) failure() error {
	what := "a pointer of Git LFS"
	if e.submodule {
		what = "an empty submodule"
	}
	return badCommit("%q is %s, which builders do not fetch, and the build has read it: have source.build fetch it or, "+
		"if the build does not need it, exclude it in source.paths", e.path, what)
}

// emptyFolder fails the commit, although a sound build may make such a folder for its own use.
func (e externalFile) emptyFolder(folder string) error {
	return badCommit("%q is an empty submodule, which builders do not fetch, and the output has the empty folder %q: have source.build fetch it or, "+
		"if that folder is the build's own, put a file in it or exclude the submodule in source.paths", e.path, folder)
}

// doubt fails the commit, although a sound build may give the same bytes: no further try could tell.
func (e externalFile) doubt(copied string) error {
	return badCommit("%q in the output may be a pointer of Git LFS: change a byte of %q, which has the same text as the unfetched %q, "+
		"or leave it out of the output", copied, e.twins[0], e.path)
}

// watchesPerQueue keeps a queue from overflowing. A watch causes two events at most, and by default a queue holds 16,384.
const watchesPerQueue = 8000

// A fileWatch waits for the first of some events on each of some files.
type fileWatch struct {
	queues map[int]map[uint32]string // by instance of inotify, the paths by the number of their watch
	err    error                     // why some file is not watched
	// ignored are the events that end the watch on a file, and leave it untouched.
	ignored uint32
}

func watchFiles(dir string, files []externalFile, events uint32) *fileWatch {
	w := &fileWatch{queues: map[int]map[uint32]string{}}
	for some := range slices.Chunk(files, watchesPerQueue) {
		var inotify, n int
		if inotify, w.err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK); w.err != nil {
			return w
		}
		w.queues[inotify] = map[uint32]string{}
		for _, file := range some {
			if n, w.err = unix.InotifyAddWatch(inotify, filepath.Join(dir, file.path), events|unix.IN_ONESHOT|unix.IN_DONT_FOLLOW); w.err != nil {
				return w
			}
			w.queues[inotify][uint32(n)] = file.path
		}
	}
	return w
}

// untouched returns the paths that have had no event, or an error if the kernel's limits keep that from being known.
func (w *fileWatch) untouched() (map[string]bool, error) {
	paths := map[string]bool{}
	for inotify, waiting := range w.queues {
		if err := dropTouched(inotify, waiting, w.ignored); err != nil {
			return nil, err
		}
		for _, path := range waiting {
			paths[path] = true
		}
	}
	return paths, w.err
}

func dropTouched(inotify int, waiting map[uint32]string, ignored uint32) error {
	buffer := make([]byte, 64<<10)
	for {
		n, err := unix.Read(inotify, buffer)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
		for rest := buffer[:n]; len(rest) > 0; {
			var event unix.InotifyEvent
			if _, err := binary.Decode(rest, binary.NativeEndian, &event); err != nil || event.Mask&unix.IN_Q_OVERFLOW != 0 {
				return errors.New("events have been lost")
			}
			if event.Mask&(ignored|unix.IN_IGNORED) == 0 { // IN_IGNORED says only that the watch has ended, as it does with its file.
				delete(waiting, uint32(event.Wd))
			}
			rest = rest[unix.SizeofInotifyEvent+event.Len:]
		}
	}
}

func (w *fileWatch) close() {
	for inotify := range w.queues {
		_ = unix.Close(inotify)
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

// hasOtherContents reports whether the file in a pointer's place is small, and not the one that the pointer names.
func (e externalFile) hasOtherContents(root *os.Root) bool {
	f, err := root.OpenFile(e.path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() || info.Size() > maxPackedPointerBytes {
		return false
	}
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	return err == nil && !strings.Contains(e.pointer, fmt.Sprintf("oid sha256:%x", sum.Sum(nil)))
}
