// Command fleetwave-migrate turns a controller's log of commands, as versions 0.1.0 and 0.2.0 kept it, into a log of records.
//
// It can be killed at any point, and run again. The marks in the data folder say how far it has got:
//
//	format-2 alone       raft is the old log, and raft.new may be half written
//	format-2 and -3      raft.new was whole, and the two folders are being renamed; the old versions refuse to start
//	format-3 alone       raft is the new log, and raft.old the old one
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/controller"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

const (
	oldMark, newMark    = "format-2", "format-3"
	live, coming, aside = "raft", "raft.new", "raft.old"
)

func main() {
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: fleetwave-migrate FOLDER\n\nConverts the --data folder of a stopped controller of Fleetwave 0.1.0 or 0.2.0. "+
			"The old log is kept in FOLDER/"+aside+".")
	}
	if flag.Parse(); flag.NArg() != 1 {
		flag.Usage()
		os.Exit(2)
	}
	if err := migrate(flag.Arg(0)); err != nil {
		fmt.Fprintf(os.Stderr, "fleetwave-migrate: %s: %v\n", flag.Arg(0), err)
		os.Exit(1)
	}
}

func migrate(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := errors.Join(folder.Chdir(), becomeOwner(folder)); err != nil {
		return err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil { // An earlier run may have outlived its controller.
		return err
	}
	switch {
	case exists(newMark):
		return swap()
	case !exists(oldMark) || !exists(live):
		return errors.New("this is not the data folder of a controller of version 0.1.0 or 0.2.0")
	case exists(aside):
		return fmt.Errorf("%s is in the way: move it elsewhere", filepath.Join(dir, aside))
	case isElsewhere(live):
		return fmt.Errorf("%[1]s is a link or a mount point, so it cannot be replaced, and nothing has been changed: move its files to a "+
			"plain folder %[1]s, run fleetwave-migrate, and then move the new ones back", filepath.Join(dir, live))
	}
	if err := os.RemoveAll(coming); err != nil {
		return err
	}
	err = consensus.Translate(live, coming, controller.NewTranslator(), slog.Default(), func() error {
		if err := atomicfile.SyncDir("."); err != nil {
			return err
		}
		if err := atomicfile.WriteFile(newMark, nil, 0o644); err != nil {
			return err
		}
		return swap()
	})
	if err != nil && !exists(newMark) { // The disk may be full, and the earlier version may have to run on it again.
		return errors.Join(err, os.RemoveAll(coming))
	}
	return err
}

// swap takes the steps that are left once the new log is whole.
func swap() error {
	if !exists(oldMark) {
		return nil
	}
	if exists(coming) && exists(live) {
		if err := synced(os.Rename(live, aside)); err != nil {
			return err
		}
	}
	if exists(coming) {
		if err := synced(os.Rename(coming, live)); err != nil {
			return err
		}
	}
	return synced(os.Remove(oldMark))
}

func synced(err error) error {
	if err != nil {
		return err
	}
	return atomicfile.SyncDir(".")
}

// isElsewhere reports whether a folder is a link, or is mounted apart from the present one.
func isElsewhere(folder string) bool {
	if info, err := os.Lstat(folder); err == nil && !info.IsDir() {
		return true
	}
	// The kernel compares the mounts before it looks for the file, and so also finds a bind mount of the same disk.
	const none = "no such file"
	return errors.Is(syscall.Rename(filepath.Join(folder, none), none), syscall.EXDEV)
}

func exists(name string) bool {
	_, err := os.Lstat(name)
	return !errors.Is(err, fs.ErrNotExist)
}

// becomeOwner keeps root from making files that the controller's own user could not open.
func becomeOwner(folder *os.File) error {
	info, err := folder.Stat()
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	return errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
}
