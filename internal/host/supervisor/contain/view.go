package contain

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrNoView means that this host does not let this process mount anything, usually because it is not root.
var ErrNoView = errors.New("no mount namespace can be made")

// ViewReadOnly gives the calling goroutine, and the program that it goes on to execute, a mount namespace in which the
// folder is read-only. Other processes can still write to the folder. The goroutine stays locked to its thread.
func ViewReadOnly(dir string) error {
	runtime.LockOSThread()
	err := mountReadOnly(dir)
	for _, refusal := range []error{unix.EPERM, unix.EACCES, unix.ENOSYS, unix.EINVAL} {
		if errors.Is(err, refusal) {
			return fmt.Errorf("%w: %w", ErrNoView, err)
		}
	}
	return err
}

func mountReadOnly(dir string) error {
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("making a mount namespace: %w", err)
	}
	// What the host mounts or unmounts later reaches the program, and what is mounted here does not reach the host.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("detaching from the host's mounts: %w", err)
	}
	return bindReadOnly(dir, 0)
}

// AlsoReadOnly makes further folders read-only, but for some within them and for what is mounted there. It must follow a successful ViewReadOnly.
func AlsoReadOnly(dirs, writable []string) error {
	for _, dir := range writable {
		if len(dirs) == 0 {
			break
		}
		if err := unix.Mount(dir, dir, "", unix.MS_BIND|unix.MS_REC, ""); err != nil && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("mounting %s: %w", dir, err)
		}
	}
	for _, dir := range dirs {
		if err := bindReadOnly(dir, unix.MS_REC); err != nil {
			return err
		}
	}
	return nil
}

func bindReadOnly(dir string, flags uintptr) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if err := unix.Mount(dir, dir, "", unix.MS_BIND|flags, ""); err != nil {
		return fmt.Errorf("mounting %s: %w", dir, err)
	}
	// A remount clears the flags that it does not repeat.
	kept := uintptr(stat.Flags) & (unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC)
	if err := unix.Mount("", dir, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|kept, ""); err != nil {
		return fmt.Errorf("making %s read-only: %w", dir, err)
	}
	return nil
}

// OpenWayTo lets a user reach some paths, even through folders that are closed to that user. It covers such a folder
// with an empty one, and mounts the paths in that. So it reveals nothing else, and hides nothing that the user
// could reach. It must follow a successful ViewReadOnly.
func OpenWayTo(paths []string, user *syscall.Credential) error {
	var originals []*os.File
	for _, path := range paths {
		original, err := os.OpenFile(path, unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer original.Close()
		originals = append(originals, original)
	}
	defer unix.Umask(unix.Umask(0o022))
	for _, original := range originals {
		if closed := firstClosedParent(original.Name(), user); closed != "" {
			if err := unix.Mount("tmpfs", closed, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755"); err != nil {
				return fmt.Errorf("covering %s: %w", closed, err)
			}
		}
		if _, err := os.Stat(original.Name()); err == nil {
			continue
		}
		if err := os.MkdirAll(original.Name(), 0o755); err != nil {
			return err
		}
		if err := unix.Mount(pathOf(original), original.Name(), "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
			return fmt.Errorf("mounting %s: %w", original.Name(), err)
		}
	}
	return nil
}

func pathOf(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// firstClosedParent returns the outermost folder above a path that the user cannot pass through, or "".
func firstClosedParent(path string, user *syscall.Credential) (closed string) {
	for dir := filepath.Dir(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if !mayPass(user, dir) {
			closed = dir
		}
	}
	return closed
}

// mayPass returns true when in doubt, as about a folder with an access control list.
func mayPass(user *syscall.Credential, dir string) bool {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil || stat.Uid == user.Uid || stat.Mode&unix.S_IXOTH != 0 {
		return true
	}
	_, noList := unix.Getxattr(dir, "system.posix_acl_access", nil)
	return stat.Mode&unix.S_IXGRP != 0 && (noList == nil || stat.Gid == user.Gid || slices.Contains(user.Groups, stat.Gid))
}

// AppendInView makes a list of users seem to have another line, if it exists. A user that it lists already gets only that line's home.
// It must follow a successful ViewReadOnly.
func AppendInView(path, text string) error {
	original, err := os.ReadFile(path)
	if err != nil {
		return nil
	}
	// The copy needs a file system for a moment. Its own mount keeps that alive afterwards.
	const scratch, copyPath = "/dev", "/dev/copy"
	if err := unix.Mount("tmpfs", scratch, "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("making room for a copy of %s: %w", path, err)
	}
	return errors.Join(
		os.WriteFile(copyPath, []byte(withUser(string(original), text)), 0o644),
		os.Chmod(copyPath, 0o644),
		unix.Mount(copyPath, path, "", unix.MS_BIND, ""),
		unix.Unmount(scratch, unix.MNT_DETACH))
}

func withUser(list, line string) string {
	const nameField, homeField = 0, 5
	lines, wanted := strings.Split(list, "\n"), strings.Split(line, ":")
	for i := range lines {
		if fields := strings.Split(lines[i], ":"); min(len(fields), len(wanted)) > homeField && fields[nameField] == wanted[nameField] {
			fields[homeField] = wanted[homeField]
			lines[i] = strings.Join(fields, ":")
			return strings.Join(lines, "\n")
		}
	}
	return strings.TrimSuffix(list, "\n") + "\n" + line
}

// CanViewReadOnly reports whether this process's children can use ViewReadOnly.
func CanViewReadOnly() bool {
	err := tryStart(func(cmd *exec.Cmd) error {
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		return cmd.Start()
	})
	return err == nil
}

// Lacks returns one sentence for each thing that keeps this process from containing programs fully, with the remedy.
func Lacks() (lacks []string) {
	if !v2.isUsable() && !v1.isUsable() {
		lacks = append(lacks, "programs get no cgroup, so a process that hides where it came from can outlive its program: "+
			"run the agent as root with a writable /sys/fs/cgroup, or in a systemd unit with Delegate=yes")
	}
	if !CanViewReadOnly() {
		lacks = append(lacks, "programs get no read-only view of their builds, so only file modes keep them "+
			"from changing those: run the agent as root, with CAP_SYS_ADMIN")
	}
	return lacks
}

// tryStart finds out whether a way of starting commands works, without running one. It starts a file that cannot exist,
// and only an attempt that got as far as exec fails with ENOTDIR.
func tryStart(start func(*exec.Cmd) error) error {
	if err := start(&exec.Cmd{Path: "/dev/null/probe"}); !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return nil
}
