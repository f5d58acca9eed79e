// Package filelock takes advisory locks on open files and folders. A lock lasts until it is released, or until every copy of the
// descriptor has been closed, so it can be handed to a child process, and never outlives its holders.
package filelock

import (
	"os"

	"golang.org/x/sys/unix"
)

// ErrHeld means that somebody else has the lock. Other errors mean that the file system has no locks.
var ErrHeld error = unix.EWOULDBLOCK

// Lock waits for the exclusive lock.
func Lock(f *os.File) error { return flock(f, unix.LOCK_EX) }

// TryLock takes the exclusive lock, or returns ErrHeld.
func TryLock(f *os.File) error { return flock(f, unix.LOCK_EX|unix.LOCK_NB) }

// TryShare takes a lock that others may share, or returns ErrHeld.
func TryShare(f *os.File) error { return flock(f, unix.LOCK_SH|unix.LOCK_NB) }

// Unlock releases the lock, also for a child that has just been forked with a copy of the descriptor.
func Unlock(f *os.File) error { return flock(f, unix.LOCK_UN) }

func flock(f *os.File, how int) error {
	for {
		if err := unix.Flock(int(f.Fd()), how); err != unix.EINTR {
			return err
		}
	}
}
