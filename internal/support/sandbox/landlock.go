package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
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
	readRights = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_READ_DIR
	// fileRights are the rights that can be granted on a file. The others apply only to folders.
	fileRights = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE |
		unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE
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
	_, err := landlockVersion()
	return err
}

func landlockVersion() (int, error) {
	version, _, errno := syscall.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if errno != 0 {
		return 0, fmt.Errorf("this kernel offers no Landlock (%w)", errno)
	}
	return int(version), nil
}

// strictest returns the restrictions that the sandbox uses, as far as this version of Landlock supports them.
func strictest(version int) unix.LandlockRulesetAttr {
	// Version 1 has every right up to this one.
	attr := unix.LandlockRulesetAttr{Handled_access_fs: unix.LANDLOCK_ACCESS_FS_MAKE_SYM<<1 - 1}
	if version >= 2 {
		attr.Handled_access_fs |= unix.LANDLOCK_ACCESS_FS_REFER
	}
	if version >= 3 {
		attr.Handled_access_fs |= unix.LANDLOCK_ACCESS_FS_TRUNCATE
	}
	if version >= 6 {
		attr.Scoped = unix.LANDLOCK_SCOPE_SIGNAL | unix.LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET
	}
	if version >= 9 {
		attr.Handled_access_fs |= unix.LANDLOCK_ACCESS_FS_RESOLVE_UNIX
	}
	return attr
}

// enforce restricts the calling thread, and whatever it starts.
func (f *Files) enforce() error {
	version, err := landlockVersion()
	if err != nil {
		return err
	}
	attr := strictest(version)
	fd, _, errno := syscall.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr), 0)
	if errno != 0 {
		return errno
	}
	defer syscall.Close(int(fd))

	rules := ruleset{fd: fd}
	for _, path := range f.Hidden {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return fmt.Errorf("finding what is to be hidden: %w", err)
		}
		rules.hidden = append(rules.hidden, path)
	}
	for rights, paths := range map[uint64][]string{readRights: f.Read, attr.Handled_access_fs: f.Write} {
		for _, path := range paths {
			if path, err = filepath.EvalSymlinks(path); err != nil {
				continue // What is not there needs no rule.
			}
			if err := rules.allow(path, rights); err != nil {
				return err
			}
		}
	}
	if _, _, errno := syscall.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, fd, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

type ruleset struct {
	fd     uintptr
	hidden []string // absolute, with no links in them
}

// allow grants rights on path and all that is under it. Landlock has no rule that denies, so a folder that contains
// something hidden is granted entry by entry.
func (r ruleset) allow(path string, rights uint64) error {
	if slices.ContainsFunc(r.hidden, func(hidden string) bool { return within(hidden, path) }) {
		return nil
	}
	if !slices.ContainsFunc(r.hidden, func(hidden string) bool { return within(path, hidden) }) {
		return r.addRule(path, rights)
	}
	entries, _ := os.ReadDir(path) // What cannot be listed stays refused.
	for _, entry := range entries {
		if err := r.allow(filepath.Join(path, entry.Name()), rights); err != nil {
			return err
		}
	}
	return nil
}

func within(folder, path string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}

func (r ruleset) addRule(path string, rights uint64) error {
	// A symlink is not followed. Its target either has a rule of its own or is meant to be denied.
	file, err := os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.IsDir() {
		rights &= fileRights
	}
	rule := unix.LandlockPathBeneathAttr{Allowed_access: rights, Parent_fd: int32(file.Fd())}
	_, _, errno := syscall.Syscall6(unix.SYS_LANDLOCK_ADD_RULE,
		r.fd, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
	if errno != 0 {
		return fmt.Errorf("allowing %s: %w", path, errno)
	}
	return nil
}
