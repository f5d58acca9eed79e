// Package frozentest does to a frozen file system what only root can.
package frozentest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Remount gives the file system whose root a path leads to the option "rw" or "ro".
func Remount(root, option string) error {
	config, err := unix.Fspick(unix.AT_FDCWD, root, unix.FSPICK_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(config)
	return errors.Join(unix.FsconfigSetFlag(config, option), unix.FsconfigReconfigure(config))
}

// HeldBy returns a path to each file system of package frozenfs that some processes have open, frozen yet or not.
func HeldBy(pids ...int) (roots []string) {
	for _, pid := range pids {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		own, _ := os.Stat(fmt.Sprintf("/proc/%d/root", pid))
		for _, path := range paths {
			var stat unix.Statfs_t
			target, _ := os.Readlink(path)
			if target != "/" || unix.Statfs(path, &stat) != nil || stat.Type != unix.TMPFS_MAGIC {
				continue
			}
			if root, err := os.Stat(path); err == nil && !os.SameFile(root, own) {
				roots = append(roots, path)
			}
		}
	}
	return roots
}

// WhileWritable calls change, and leaves the file system as read-only as it was.
func WhileWritable(root string, change func() error) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(root, &stat); err != nil || stat.Flags&unix.ST_RDONLY == 0 {
		return errors.Join(err, change())
	}
	return errors.Join(Remount(root, "rw"), change(), Remount(root, "ro"))
}
