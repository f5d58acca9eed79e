package contain

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ownProcessesOnly makes a /proc that lists only the processes of whoever reads it. Before Linux 5.8, where such an option would hold for the
// whole host, the kernel refuses this spelling.
const ownProcessesOnly = "invisible"

// HideOthersProcesses leaves the program a list of only its own user's processes, if the host allows that. CannotSeparate says whether it does.
// It must follow a successful ViewReadOnly.
func HideOthersProcesses() {
	_ = unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "hidepid="+ownProcessesOnly)
}

// ReplaceFolders shows the program folders of its own in place of some of the host's, such as /tmp. The map has the former by the latter. A folder
// within such a one stays in sight if it is on the way to a needed path, and one that is itself needed is not replaced. It must follow a successful ViewReadOnly.
func ReplaceFolders(own map[string]string, needed []string) error {
	var covers, kept []bind
	for shared, private := range own {
		shared, err := filepath.EvalSymlinks(shared)
		isShared := func(path string) bool {
			resolved, _ := filepath.EvalSymlinks(path)
			return resolved == shared
		}
		if err != nil || slices.ContainsFunc(needed, isShared) || slices.ContainsFunc(covers, func(b bind) bool { return b.target == shared }) {
			continue
		}
		covers = append(covers, bind{source: private, target: shared})
		for _, entry := range entriesOnTheWay(shared, needed) {
			kept = append(kept, bind{source: entry, target: entry, isKept: true})
		}
	}
	if err := bindAll(append(covers, kept...)); err != nil {
		return fmt.Errorf("giving it temporary folders of its own: %w", err)
	}
	return nil
}

// entriesOnTheWay returns the folders directly within one that some paths lead through.
func entriesOnTheWay(dir string, paths []string) (entries []string) {
	for _, path := range paths {
		resolved, _ := filepath.EvalSymlinks(path)
		for _, path := range []string{filepath.Clean(path), resolved} {
			within, found := strings.CutPrefix(path, dir+"/")
			first, _, _ := strings.Cut(within, "/")
			entry := filepath.Join(dir, first)
			if info, err := os.Stat(entry); found && err == nil && info.IsDir() && !slices.Contains(entries, entry) {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

// A bind mounts one folder at another. One that isKept brings its own mounts along, and its target has yet to be made.
type bind struct {
	source, target string
	isKept         bool
}

// bindAll opens every source first, since a mount may hide it.
func bindAll(binds []bind) error {
	var sources []*os.File
	for _, b := range binds {
		source, err := os.OpenFile(b.source, unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer source.Close()
		sources = append(sources, source)
	}
	for i, b := range binds {
		flags := uintptr(unix.MS_BIND)
		if b.isKept {
			flags |= unix.MS_REC
			if err := makeMountPoint(b.target); err != nil {
				return err
			}
		}
		if err := unix.Mount(pathOf(sources[i]), b.target, "", flags, ""); err != nil {
			return fmt.Errorf("mounting %s: %w", b.target, err)
		}
	}
	return nil
}

// makeMountPoint is for a folder that a program can write to, and so refuses anything that the program has put in its place.
func makeMountPoint(dir string) error {
	_ = os.Mkdir(dir, 0o755)
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR || stat.Uid != 0 {
		return cmp.Or(err, fmt.Errorf("an earlier program has taken the name %s", dir))
	}
	return nil
}

// CannotSeparate returns an error unless this process can give programs temporary folders and a list of processes of their own.
func CannotSeparate() error {
	if !CanViewReadOnly() {
		return fmt.Errorf("programs would share /tmp and see each other's arguments, since %w: run the agent as root, with CAP_SYS_ADMIN", ErrNoView)
	}
	// A file system that is never attached changes nothing.
	fd, err := unix.Fsopen("proc", unix.FSOPEN_CLOEXEC)
	if err == nil {
		defer unix.Close(fd)
		err = unix.FsconfigSetString(fd, "hidepid", ownProcessesOnly)
	}
	if err != nil {
		return fmt.Errorf("programs would see each other's arguments (%w): that takes Linux 5.8, and the right to mount /proc", err)
	}
	return nil
}
