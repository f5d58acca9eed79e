package starter

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/frozenfs"
)

const (
	// FrozenMounts stays empty on the host.
	FrozenMounts = "/run/fleetwave-build"
	// FrozenDir has the build itself. A program runs in a folder beside it, which has the same files.
	FrozenDir = FrozenMounts + "/frozen"
)

// AttachBuild gives the calling goroutine a mount namespace that has a frozen build at Dir. The goroutine stays locked to its thread.
func (s Spec) AttachBuild() error {
	if s.Frozen == "" {
		return nil
	}
	mount, err := s.Frozen.Open()
	if err != nil {
		return err
	}
	defer mount.Close()
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("making a mount namespace: %w", err)
	}
	defer unix.Umask(unix.Umask(0o022))
	for _, step := range []func() error{
		func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "") },
		func() error { return os.MkdirAll(FrozenMounts, 0o755) },
		func() error {
			return unix.Mount("tmpfs", FrozenMounts, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755")
		},
		func() error { return errors.Join(os.Mkdir(FrozenDir, 0o755), os.MkdirAll(s.Dir, 0o755)) },
		func() error { return frozenfs.Attach(mount, FrozenDir) },
		s.showBuild,
	} {
		if err := step(); err != nil {
			return fmt.Errorf("mounting the build at %s: %w", FrozenMounts, err)
		}
	}
	return nil
}

// showBuild makes Dir show what FrozenDir has. Files that seem too old (see the supervisor's filetimes.go) get new times in a layer on top, which has none
// of their bytes. On a host without overlayfs they keep their times.
func (s Spec) showBuild() error {
	const times, work = FrozenMounts + "/times", FrozenMounts + "/work"
	frozen, err := os.Stat(FrozenDir)
	if err != nil {
		return err
	}
	overlaid := frozen.ModTime().Unix() <= s.LastStart && errors.Join(os.Mkdir(times, 0o755), os.Mkdir(work, 0o700),
		unix.Mount("overlay", s.Dir, "overlay", unix.MS_NOSUID|unix.MS_NODEV, "metacopy=on,lowerdir="+FrozenDir+",upperdir="+times+",workdir="+work)) == nil
	if !overlaid {
		return unix.Mount(FrozenDir, s.Dir, "", unix.MS_BIND, "")
	}
	now := clock.Wall()
	err = filepath.WalkDir(s.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			return os.Chtimes(path, time.Time{}, now)
		}
		return err
	})
	return errors.Join(err, unix.Mount("", FrozenMounts, "", unix.MS_REMOUNT|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, ""))
}
