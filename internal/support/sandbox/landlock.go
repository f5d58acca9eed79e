package sandbox

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/landlock-lsm/go-landlock/landlock"
	ll "github.com/landlock-lsm/go-landlock/landlock/syscall"
)

// Files lists the files and folders that a command may open. The kernel's Landlock denies it all others, as well as the
// memory and the environment of processes outside the sandbox. From Linux 6.12 it cannot signal those processes either.
type Files struct {
	Read  []string // may be read and executed
	Write []string // may be written, read and executed
	// Hidden is refused even where it lies inside one of those. Its paths must exist.
	Hidden []string
}

const (
	readRights = ll.AccessFSExecute | ll.AccessFSReadFile | ll.AccessFSReadDir
	// fileRights are the rights that can be granted on a file. The others apply only to folders.
	fileRights = ll.AccessFSExecute | ll.AccessFSReadFile | ll.AccessFSWriteFile | ll.AccessFSTruncate
)

// withAbsolutePaths makes the hidden paths absolute, because the reaper has another working folder.
func (f Files) withAbsolutePaths() (_ *Files, err error) {
	f.Hidden = slices.Clone(f.Hidden)
	for i := range f.Hidden {
		if f.Hidden[i], err = filepath.Abs(f.Hidden[i]); err != nil {
			return nil, err
		}
	}
	return &f, nil
}

// CheckLandlock returns an error if Command.Files cannot be enforced on this machine.
func CheckLandlock() error {
	if _, err := ll.LandlockGetABIVersion(); err != nil {
		return fmt.Errorf("this kernel offers no Landlock (%w)", err)
	}
	return nil
}

// enforce restricts the calling thread, and whatever it starts. The library's own Restrict would take in every thread, and the
// command could then signal the reaper.
func (f *Files) enforce() error {
	version, err := ll.LandlockGetABIVersion()
	if err != nil {
		return err
	}
	handled := landlock.V9.HandledAccessFS &^ ll.AccessFSIoctlDev
	if version < 2 {
		handled &^= ll.AccessFSRefer // The library would enforce nothing at all, sooner than deny this right.
	}
	var rules ruleset
	for _, path := range f.Hidden {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return fmt.Errorf("finding what is to be hidden: %w", err)
		}
		rules.hidden = append(rules.hidden, path)
	}
	for rights, paths := range map[landlock.AccessFSSet][]string{readRights: f.Read, handled: f.Write} {
		for _, path := range paths {
			if path, err = filepath.EvalSymlinks(path); err == nil { // What is not there needs no rule.
				rules.allow(path, rights)
			}
		}
	}
	fd, flags, err := landlock.Config{HandledAccessFS: handled, Scoped: landlock.V9.Scoped}.BestEffort().NewRulesetFD(rules.rules...)
	if err != nil {
		return err
	}
	defer syscall.Close(fd)
	return ll.LandlockRestrictSelf(fd, flags)
}

type ruleset struct {
	rules  []landlock.Rule
	hidden []string // absolute, with no links in them
}

// allow grants rights on path and all that is under it. Landlock has no rule that denies, so a folder that contains
// something hidden is granted entry by entry.
func (r *ruleset) allow(path string, rights landlock.AccessFSSet) {
	info, err := os.Lstat(path)
	switch {
	case err != nil, slices.ContainsFunc(r.hidden, func(hidden string) bool { return within(hidden, path) }):
	case info.Mode()&fs.ModeSymlink != 0: // Its target either has a rule of its own or is meant to be denied.
	case !info.IsDir():
		r.rules = append(r.rules, landlock.PathAccess(rights&fileRights, path).IgnoreIfMissing())
	case !slices.ContainsFunc(r.hidden, func(hidden string) bool { return within(path, hidden) }):
		r.rules = append(r.rules, landlock.PathAccess(rights, path).IgnoreIfMissing())
	default:
		entries, _ := os.ReadDir(path) // What cannot be listed stays refused.
		for _, entry := range entries {
			r.allow(filepath.Join(path, entry.Name()), rights)
		}
	}
}

func within(folder, path string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}
