package volume

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
)

// Up to version 0.4.0 a program could write to its home without its file saying so. This file takes such homes over: one that has
// files is recorded as data, where it is. No other code looks into a home, and none looks into one that a file has asked for.

// caches are the paths of a home at which tools put what they can make again.
var caches = []string{".cache", ".npm", ".config/go/telemetry", ".java/fonts", ".wget-hsts", ".rnd", ".bash_history", ".ssh/known_hosts"}

// logins are the paths of a home that people write who log in as its user.
var logins = regexp.MustCompile(`^\.(ssh/.*|viminfo|lesshst|[a-z]+_history|bashrc|profile|bash_profile|bash_logout|selected_editor)$`)

// KeepsHome reports whether a service's home is data on this host. It first records a former home that has files.
func (k *Keeper) KeepsHome(service string, former *api.FormerHome) bool {
	k.shareAccountHome(service)
	defer k.shareAccountHome(service)
	if former.GetUnseen() && !isFile(k.accountHomeFile(service)) {
		if home := k.formerAccountHome(former.User); home.HasFiles() {
			_ = recordFolder(home.Path, k.accountHomeFile(service)) // findDataHome refuses a start without the record.
			k.unrecorded.Store(service, home.Path)
		}
	}
	if _, found := k.unrecorded.Load(service); found || isFile(k.accountHomeFile(service)) {
		return true
	}
	if UsersDir(k.DataDir) == "" {
		return isFile(volume{k, service, namedHome}.recordFile())
	}
	id := k.keepIDs(service)
	if id == 0 {
		return false
	}
	defer k.noteMisplaced(service, id)
	if !isFile(k.homeFile(id)) && (HasKeptFiles(k.usualHome(id)) || HasKeptFiles(HomeIn(UsersDir(k.DataDir), id))) {
		_, _ = k.keepHome(id, false) // The next start reports what is wrong.
		return true
	}
	return isFile(k.homeFile(id))
}

// A FormerHome is a home that a program could write to unasked. The zero value has no files.
type FormerHome struct {
	Path string
	// isAccounts is set for the home of one of the machine's users, which has other people's files too.
	isAccounts bool
	// onlyOf is the user whose files count, if the home itself is somebody else's.
	onlyOf *uint32
	// agents are the agent's own folders, which may lie in there.
	agents []string
}

// AccountHome returns the home of one of the machine's users. Many of those have a home such as / that is not theirs, and which does not count.
func AccountHome(name string) FormerHome {
	account, err := user.Lookup(name)
	if err != nil {
		return FormerHome{}
	}
	id, _ := strconv.Atoi(account.Uid)
	return homeOwnedBy(account.HomeDir, id)
}

// usedAccountHome is AccountHome, but also takes a home that is somebody else's. Packages often give their user a home that belongs to
// root, with a group or a folder for that user.
func usedAccountHome(name string) FormerHome {
	account, err := user.Lookup(name)
	if err != nil {
		return FormerHome{}
	}
	id, _ := strconv.Atoi(account.Uid)
	return homeUsedBy(account.HomeDir, id)
}

func homeUsedBy(path string, id int) FormerHome {
	info, err := os.Stat(path)
	if err != nil || int(ownerOf(info)) == id || info.Mode()&fs.ModeSticky != 0 {
		return homeOwnedBy(path, id)
	}
	home := homeOwnedBy(path, int(ownerOf(info)))
	home.onlyOf = new(uint32(id))
	return home
}

func homeOwnedBy(path string, id int) FormerHome {
	path, _ = filepath.EvalSymlinks(path)
	if info, err := os.Stat(path); err != nil || int(ownerOf(info)) != id || path == "/" || !filepath.IsAbs(path) {
		return FormerHome{}
	}
	return FormerHome{Path: path, isAccounts: true}
}

// formerAccountHome returns the home of a run.user or, under an agent without root, the agent's own.
func (k *Keeper) formerAccountHome(name string) (home FormerHome) {
	if name != "" {
		home = usedAccountHome(name)
	} else if UsersDir(k.DataDir) == "" {
		home = homeOwnedBy(os.Getenv("HOME"), os.Geteuid())
	}
	for _, dir := range []string{k.IdentityDir, k.homesDir(), k.DataDir, k.DataDir + volumesSuffix, k.VolumesDir} {
		if resolved, err := filepath.EvalSymlinks(dir); err == nil {
			home.agents = append(home.agents, resolved)
		}
	}
	return home
}

// HasKeptFiles is HasFiles for the home of a service's own user.
func HasKeptFiles(home string) bool { return FormerHome{Path: home}.HasFiles() }

// HasFiles reports whether a home has anything that a program could lose, or cannot be read. Outside its caches every file counts, except
// for a pid file and an empty one that is hidden or in a hidden folder: tools leave those as marks and locks.
func (h FormerHome) HasFiles() (found bool) {
	if h.Path == "" {
		return false
	}
	var owner uint32
	_ = fs.WalkDir(os.DirFS(h.Path), ".", func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		case err == nil && path == ".":
			owner = *cmp.Or(h.onlyOf, new(ownerOf(info)))
		case slices.Contains(caches, path) || slices.Contains(h.agents, filepath.Join(h.Path, path)):
			if entry.IsDir() {
				return fs.SkipDir
			}
		case h.onlyOf != nil && (err != nil || ownerOf(info) != *h.onlyOf):
		case err != nil || h.isKept(path, info, owner):
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found
}

// isKept is true also of a link that stands for files which have been moved: one that an operator has made, or that leads to a folder
// of the home's owner.
func (h FormerHome) isKept(path string, info fs.FileInfo, owner uint32) bool {
	hidden := strings.HasPrefix(path, ".") && !strings.HasPrefix(path, ".local/share/")
	switch {
	case strings.HasSuffix(path, ".pid") || info.Size() == 0 && hidden || h.isAccounts && logins.MatchString(path):
		return false
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := os.Stat(filepath.Join(h.Path, path))
		return ownerOf(info) != owner || err == nil && target.IsDir() && ownerOf(target) == owner
	}
	return info.Mode().IsRegular()
}
