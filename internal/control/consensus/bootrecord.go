package consensus

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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
	// comingTerm and comingLast are what the writes in progress will make them, or zero. A process can be killed with such a write
	// done or not, and has told nobody of it, so the disk may agree with either.
	comingTerm uint64
	comingLast position
}

type recordFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
}

// RuntimeDir returns the folder in which a controller should keep what must not outlive its machine. It is the one that systemd
// gives the service, if there is one, and never one to which every user can write.
func RuntimeDir() string {
	usual := "/run"
	if os.Geteuid() != 0 {
		usual = cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), usual)
	}
	return cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), usual)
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

// A description is the content of a record.
type description struct {
	Terms [2]uint64
	Lasts [2][2]uint64 // each is a term and an index
}

// describe needs the record's lock.
func (d *disk) describe() []byte {
	term, last := d.term.Load(), d.last()
	coming := cmp.Or(d.record.comingLast, last)
	data, _ := binary.Append(nil, binary.BigEndian, description{
		Terms: [2]uint64{term, cmp.Or(d.record.comingTerm, term)},
		Lasts: [2][2]uint64{{last.term, last.index}, {coming.term, coming.index}},
	})
	return data
}

// useRecord compares the disk with its record, before anything has been written to either.
func (d *disk) useRecord(file recordFile) {
	var found description
	err := binary.Read(io.NewSectionReader(file, 0, int64(binary.Size(found))), binary.BigEndian, &found)
	last := d.last()
	d.record.file = file
	d.setWhole(err == nil && slices.Contains(found.Terms[:], d.term.Load()) && slices.Contains(found.Lasts[:], [2]uint64{last.term, last.index}))
}

func (d *disk) isWhole() bool {
	d.record.mu.Lock()
	defer d.record.mu.Unlock()
	return d.record.whole
}

func (d *disk) setWhole(whole bool) {
	d.changeRecord(func(r *bootRecord) { r.whole = whole && r.file != nil })
}

func (d *disk) changeRecord(change func(*bootRecord)) {
	d.record.mu.Lock()
	change(&d.record)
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
