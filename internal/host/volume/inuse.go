package volume

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// caches are the paths of a home at which tools put what they can make again.
var caches = []string{".cache", ".npm", ".config/go/telemetry", ".java/fonts", ".wget-hsts", ".rnd", ".bash_history", ".ssh/known_hosts"}

// logName matches the names of logs, also of rotated ones.
var logName = regexp.MustCompile(`(^|[._-])log([.-][-_.0-9]+)?(\.gz)?$|^nohup\.out$`)

// logins are the paths of a home that people write who log in as its user.
var logins = regexp.MustCompile(`^\.(ssh/.*|viminfo|lesshst|[a-z]+_history|bashrc|profile|bash_profile|bash_logout|selected_editor)$`)

// A Home is the folder that a program gets as $HOME. The zero value has no files.
type Home struct {
	path string
	// note is a file that lists the hidden files which only starts have written. It has their times only as part of a digest, since a clock can be set back.
	note string
	// owner is set for one of the machine's users. Many of those have a home such as / that is not theirs, and which does not count.
	owner uint32
}

// OwnHome returns the home of a service's own user.
func OwnHome(path string) Home { return Home{path: path, note: path + ".set-up"} }

// UsersHome returns the home of a run.user. That of root does not count, since it has the files of whoever looks after the machine.
func UsersHome(usersDir, name string) Home {
	account, err := user.Lookup(name)
	if err != nil || usersDir == "" {
		return Home{}
	}
	id, _ := strconv.ParseUint(account.Uid, 10, 32)
	if id == 0 {
		return Home{}
	}
	return Home{path: account.HomeDir, note: filepath.Join(usersDir, "user-"+account.Uid+".set-up"), owner: uint32(id)}
}

// HasKeptFiles is that of OwnHome.
func HasKeptFiles(home string) bool { return OwnHome(home).HasKeptFiles() }

// HasKeptFiles reports whether a home has anything that a program could lose. Outside its caches every file counts, except for a pid file and
// an empty one that is hidden or in a hidden folder: tools leave those as marks and locks.
// The folder .local/share is meant for data.
func (h Home) HasKeptFiles() bool {
	found, _ := h.findKeptFile(func(keptFile) bool { return true })
	return found
}

// MayHaveKeptFiles is true also of a home that cannot be read.
func (h Home) MayHaveKeptFiles() bool { return h.mayHave(func(keptFile) bool { return true }) }

// ShowsAStore is MayHaveKeptFiles without what programs that store nothing leave too: the files of the set-up, and logs that have not changed since a time.
func (h Home) ShowsAStore(since time.Time) bool {
	setUp := h.setUp()
	return h.mayHave(func(f keptFile) bool {
		if f.isLog() {
			return f.changed.After(since)
		}
		return !setUp[f.digest()] && !f.predates
	})
}

// mustFollow reports whether a change of user would leave a store's files behind. Hidden ones from before firstUse count if the service is
// stop-first: that mark may be younger than the store, after an upgrade or an emptied data folder.
func (h Home) mustFollow(run *api.Run) bool {
	return h.ShowsAStore(time.Now().Add(time.Hour)) ||
		run.GetReplace() == api.Run_REPLACE_STOP_FIRST && h.mayHave(func(f keptFile) bool { return f.predates && !f.isLog() })
}

// IsOnlySetUp reports whether the next start can move no client's write into a hidden file. A hidden log may be a store's, which does just that.
func (h Home) IsOnlySetUp() bool {
	setUp := h.setUp()
	return !h.mayHave(func(f keptFile) bool { return !setUp[f.digest()] && !f.predates && (isHidden(f.path) || !f.isLog()) })
}

func (h Home) setUp() map[string]bool {
	text, _ := os.ReadFile(h.note)
	files := map[string]bool{}
	for digest := range strings.FieldsSeq(string(text)) {
		files[digest] = true
	}
	return files
}

// NoteSetUp takes the hidden files that have not changed since the end of a start for the set-up. It reports no failure: the files then count,
// which is the safe side.
func (h Home) NoteSetUp(ended time.Time) {
	var list []byte
	_, _ = h.findKeptFile(func(f keptFile) bool {
		if isHidden(f.path) && !f.changed.After(ended) {
			list = fmt.Appendln(list, f.digest())
		}
		return false
	})
	if former, err := os.ReadFile(h.note); h.path != "" && (err != nil || !bytes.Equal(former, list)) {
		_ = atomicfile.MkdirAll(filepath.Dir(h.note), 0o711)
		_ = atomicfile.WriteFile(h.note, list, 0o600)
	}
}

// NoteWholeRun is for a program that has just stopped in good order, in a home that has no note because it had files before this version came.
// Hidden files that the start wrote, and that neither clients nor the stop have changed, are the set-up.
func (h Home) NoteWholeRun(began, ready time.Time) {
	other := func(f keptFile) bool {
		if isHidden(f.path) {
			return f.changed.Before(began) || f.changed.After(ready)
		}
		return !f.isLog()
	}
	if _, err := os.Stat(h.note); errors.Is(err, fs.ErrNotExist) && !h.mayHave(other) {
		h.NoteSetUp(ready)
	}
}

// A keptFile is one version of a file of a home.
type keptFile struct {
	path    string
	changed time.Time
	// predates is set for a hidden file from before firstUse.
	predates bool
}

func (f keptFile) isLog() bool { return logName.MatchString(filepath.Base(f.path)) }

func (f keptFile) digest() string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(nil, f.changed.UnixNano(), f.path)))
}

func (h Home) mayHave(counts func(keptFile) bool) bool {
	found, unread := h.findKeptFile(counts)
	return found || unread != nil
}

// findKeptFile reports whether a home has a kept file that counts. The error says that some part of it could not be read.
func (h Home) findKeptFile(counts func(keptFile) bool) (found bool, unread error) {
	if h.path == "" {
		return false, nil
	}
	var owner uint32
	firstUse := h.firstUse()
	_ = fs.WalkDir(os.DirFS(h.path), ".", func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		case err != nil:
			unread = err
		case path == ".":
			if owner = ownerOf(info); owner != cmp.Or(h.owner, owner) {
				return fs.SkipAll
			}
		case entry.IsDir() && slices.Contains(caches, path):
			return fs.SkipDir
		case slices.Contains(caches, path) || strings.HasSuffix(path, ".pid") || info.Size() == 0 && isHidden(path):
		case h.owner != 0 && logins.MatchString(path):
		case h.isKept(path, info, owner) && counts(keptFile{path, changedAt(info), isHidden(path) && changedAt(info).Before(firstUse)}):
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found, unread
}

// firstUse returns when the home of one of the machine's users was first looked into. Its older hidden files count as part of the set-up.
func (h Home) firstUse() time.Time {
	if h.owner == 0 {
		return time.Time{}
	}
	mark := strings.TrimSuffix(h.note, ".set-up") + ".first.set-up"
	if !isFile(mark) && atomicfile.MkdirAll(filepath.Dir(mark), 0o711) == nil {
		_ = os.WriteFile(mark, nil, 0o600)
	}
	info, err := os.Stat(mark)
	if err != nil {
		return time.Now()
	}
	return info.ModTime()
}

func changedAt(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
}

// isKept is true of a regular file, and of a link that stands for files which have been moved: one that an operator has
// made, or that leads to a folder of the home's owner.
func (h Home) isKept(path string, info fs.FileInfo, owner uint32) bool {
	if info.Mode().Type() == fs.ModeSymlink {
		target, err := os.Stat(filepath.Join(h.path, path))
		return ownerOf(info) != owner || err == nil && target.IsDir() && ownerOf(target) == owner
	}
	return info.Mode().IsRegular()
}

func isHidden(path string) bool {
	return strings.HasPrefix(path, ".") && !strings.HasPrefix(path, ".local/share/")
}
