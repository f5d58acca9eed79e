package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// A bootRecord is a copy of a controller's term and last position, in the machine's memory. It outlives the process, but not the
// machine, and no snapshot of a disk has it. So if the disk agrees with it at a start, only the process has restarted, and the
// controller has forgotten nothing.
type bootRecord struct {
	mu   sync.Mutex
	file recordFile // nil if there is nowhere to keep it
	// whole means that the disk has all that this controller has promised. The record is empty while that is not known.
	whole bool
}

type recordFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
}

// RuntimeDir returns the folder in which a controller should keep what must not outlive its machine. It is the one that systemd
// gives the service, if there is one.
func RuntimeDir() string {
	if dir := os.Getenv("RUNTIME_DIRECTORY"); dir != "" {
		return dir
	}
	if os.Geteuid() == 0 && inMemory("/run") {
		return "/run"
	}
	return "/dev/shm"
}

func inMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}

// openRecordFile opens the record of one controller and data folder. Other users may be able to write to the RuntimeDir.
func openRecordFile(cfg Config) (recordFile, error) {
	if !inMemory(cfg.RuntimeDir) {
		return nil, fmt.Errorf("%s is not a folder on a memory file system", cfg.RuntimeDir)
	}
	dir, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %s %s", cfg.Identity.FleetFingerprint(), cfg.Identity.Node().Name, dir))
	path := filepath.Join(cfg.RuntimeDir, fmt.Sprintf("fleetwave-controller-%x", sum[:12]))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil || int(stat.Uid) != os.Geteuid() || stat.Nlink != 1 || stat.Mode&0o077 != 0 {
		return nil, errors.Join(fmt.Errorf("%s is not this user's alone", path), file.Close())
	}
	return file, nil
}

func (d *disk) describe() []byte {
	last := d.last()
	description, _ := binary.Append(nil, binary.BigEndian, []uint64{d.term.Load(), last.term, last.index})
	return description
}

// useRecord compares the disk with its record, before anything has been written to either.
func (d *disk) useRecord(file recordFile) {
	want := d.describe()
	found := make([]byte, len(want))
	_, err := file.ReadAt(found, 0)
	d.record.file = file
	d.setWhole(err == nil && bytes.Equal(found, want))
}

func (d *disk) isWhole() bool {
	d.record.mu.Lock()
	defer d.record.mu.Unlock()
	return d.record.whole
}

func (d *disk) setWhole(whole bool) {
	d.record.mu.Lock()
	d.record.whole = whole && d.record.file != nil
	d.record.mu.Unlock()
	d.updateRecord()
}

// updateRecord must follow each write, before anybody is told of it.
func (d *disk) updateRecord() {
	r := &d.record
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil {
		return
	}
	if r.whole {
		if _, err := r.file.WriteAt(d.describe(), 0); err == nil {
			return
		}
	}
	_ = r.file.Truncate(0) // That needs no room, so it works on a memory file system that is full.
}

// Close leaves the record as it is, for the next process.
func (d *disk) Close() error {
	d.record.mu.Lock()
	if file := d.record.file; file != nil {
		file.Close()
		d.record.file = nil
	}
	d.record.mu.Unlock()
	return d.storage.Close()
}
