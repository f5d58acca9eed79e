package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

const lockTimeout = 5 * time.Second

// A folder is storage in files: log.db, and the one newest snapshot under snapshots/.
type folder struct {
	*raftboltdb.BoltStore
	*raft.FileSnapshotStore
	dir string
}

// openFolder opens the log in dir. If it is damaged, the files are moved to damaged/ and the node starts empty, which
// the guard makes safe.
func openFolder(dir string, log *slog.Logger) (*disk, error) {
	d, err := readFolder(dir, log)
	if errors.Is(err, errDamaged) {
		aside := filepath.Join(dir, "damaged")
		log.Error("the log is damaged, so this controller starts empty and catches up", "error", err, "kept_in", aside)
		err = errors.Join(os.RemoveAll(aside), os.Mkdir(aside, 0o700))
		for _, name := range []string{"log.db", "snapshots"} {
			err = errors.Join(err, os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)))
		}
		if err == nil {
			d, err = readFolder(dir, log)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	return d, nil
}

func readFolder(dir string, log *slog.Logger) (d *disk, err error) {
	f := folder{dir: dir}
	if err := atomicfile.MkdirAll(filepath.Join(dir, "snapshots"), 0o700); err != nil {
		return nil, err
	}
	if err := f.deleteSnapshots("*.tmp"); err != nil { // left by a crash
		return nil, err
	}
	if f.FileSnapshotStore, err = raft.NewFileSnapshotStoreWithLogger(dir, 1, raftLogger(log)); err != nil {
		return nil, err
	}
	if err := checkPages(filepath.Join(dir, "log.db")); err != nil {
		return nil, err
	}
	// Bolt trusts its pages, and a damaged one makes it panic or read outside its mapping.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if failure := recover(); failure != nil {
			d, err = nil, fmt.Errorf("log.db is %w: %v", errDamaged, failure)
		} else if err != nil && f.BoltStore != nil {
			f.Close()
		}
	}()
	f.BoltStore, err = raftboltdb.New(raftboltdb.Options{Path: filepath.Join(dir, "log.db"),
		BoltOptions: &bbolt.Options{Timeout: lockTimeout}})
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, errInUse
	case errors.Is(err, bolterrors.ErrInvalid), errors.Is(err, bolterrors.ErrChecksum),
		errors.Is(err, bolterrors.ErrVersionMismatch), errors.Is(err, bolterrors.ErrIncompatibleValue),
		err != nil && strings.Contains(err.Error(), "file size too small"):
		return nil, fmt.Errorf("log.db is %w: %v", errDamaged, err)
	case err != nil: // such as a full disk, which is no reason to give up the log
		return nil, err
	}
	// The snapshot's description has no checksum, but its folder is named after it.
	metas, _ := f.List()
	for _, meta := range metas {
		if !strings.HasPrefix(meta.ID, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)) {
			return nil, fmt.Errorf("the description of snapshot %s is %w", meta.ID, errDamaged)
		}
	}
	if err := atomicfile.SyncDir(dir); err != nil {
		return nil, err
	}
	return checkDisk(f, log)
}

func (f folder) DeleteSnapshots() error { return f.deleteSnapshots("*") }

func (f folder) deleteSnapshots(pattern string) error {
	dir := filepath.Join(f.dir, "snapshots")
	found, err := fs.Glob(os.DirFS(dir), pattern)
	for _, name := range found {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	return errors.Join(err, atomicfile.SyncDir(dir))
}
