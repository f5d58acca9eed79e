package testbed

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	snapshotsPerAge   = 10
	minSnapshotPeriod = 500 * time.Millisecond
	// A file above this size is copied after the node has been thawed, so that a snapshot is not itself a fault.
	largeFileBytes = 4 << 20
)

// A snapshot is a copy of a node's data folder. The first snapshot has no folder, and represents the empty disk.
type snapshot struct {
	at    time.Duration
	dir   string
	large map[string]fs.FileInfo
}

// takeSnapshots copies the node's disk periodically, and keeps enough copies for Rewind to go back by age.
func (n *Node) takeSnapshots(age time.Duration) {
	n.Locked(func(*machine.Machine) error {
		n.snapshots = []snapshot{{at: clock.Boot()}}
		return nil
	})
	for i, last := 0, (snapshot{}); wait.Sleep(n.bed.life, max(age/snapshotsPerAge, minSnapshotPeriod)); i++ {
		s := snapshot{dir: n.bed.Scratch(fmt.Sprintf("%s.past%d", n.Name, i)), large: map[string]fs.FileInfo{}}
		var later []func() error
		err := n.Frozen(func() (err error) {
			s.at = clock.Boot()
			later, err = s.copyFrom(n.DataDir, last)
			return err
		})
		for _, finish := range later {
			err = errors.Join(err, finish())
		}
		if err != nil {
			n.bed.Log.Warn("a snapshot for old_disk failed", "node", n.Name, "error", err)
			machine.RemoveAll(s.dir)
			continue
		}
		last = s
		n.Locked(func(*machine.Machine) error {
			for n.snapshots = append(n.snapshots, s); len(n.snapshots) > 1 && s.at-n.snapshots[1].at > age; n.snapshots = n.snapshots[1:] {
				machine.RemoveAll(n.snapshots[0].dir)
			}
			return nil
		})
	}
}

// copyFrom copies dir into the snapshot's folder. Large files that are unchanged since the last snapshot are linked. Those
// that changed are only opened: the caller copies them by calling the returned functions.
func (s snapshot) copyFrom(dir string, last snapshot) (later []func() error, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		name, _ := filepath.Rel(dir, path)
		to := filepath.Join(s.dir, name)
		switch {
		case info.IsDir():
			return os.MkdirAll(to, info.Mode().Perm()|0o700)
		case info.Mode()&fs.ModeSymlink != 0:
			target, _ := os.Readlink(path)
			return os.Symlink(target, to)
		case !info.Mode().IsRegular():
			return nil
		case info.Size() > largeFileBytes:
			s.large[name] = info
			if old := last.large[name]; old != nil && os.SameFile(old, info) && old.ModTime().Equal(info.ModTime()) {
				return os.Link(filepath.Join(last.dir, name), to)
			}
		}
		from, err := os.Open(path)
		if err != nil {
			return err
		}
		finish := func() error {
			defer from.Close()
			file, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE, info.Mode().Perm())
			if err != nil {
				return err
			}
			_, err = io.Copy(file, from)
			return errors.Join(err, file.Close())
		}
		if info.Size() > largeFileBytes {
			later = append(later, finish)
			return nil
		}
		return finish()
	})
	return later, err
}

// Wipe empties the node's disk and memory. Pass it to Kill as the after function.
func (n *Node) Wipe() error {
	return errors.Join(machine.RemoveAll(n.DataDir), os.MkdirAll(n.DataDir, 0o755), n.syncDisk(), n.ClearMemory())
}

// syncDisk keeps a later power loss from undoing what the lab has done to the disk.
func (n *Node) syncDisk() error {
	if n.Disk == nil {
		return nil
	}
	dir, err := os.Open(n.DataDir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
}

// Rewind puts the node's disk back as it was at least age ago, or empties it if the node is not that old. It returns
// how far back it went. It is for the after function of Kill.
func (n *Node) Rewind(age time.Duration) (time.Duration, error) {
	if len(n.snapshots) == 0 {
		return 0, errors.New("no snapshots of its disk were taken")
	}
	now := clock.Boot()
	young := slices.IndexFunc(append(slices.Clip(n.snapshots), snapshot{at: now}), func(s snapshot) bool { return now-s.at < age })
	then := n.snapshots[max(young-1, 0)]
	if err := n.Wipe(); err != nil || then.dir == "" {
		return now - then.at, err
	}
	later, err := snapshot{dir: n.DataDir, large: map[string]fs.FileInfo{}}.copyFrom(then.dir, snapshot{})
	for _, finish := range later {
		err = errors.Join(err, finish())
	}
	return now - then.at, errors.Join(err, n.syncDisk())
}
