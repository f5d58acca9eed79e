package builder

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// A disk counts as full when it has less than this left.
	minFreeBytes, minFreeInodes = 16 << 20, 100
	watchDiskEvery              = 20 * time.Millisecond
)

// watchDisk watches a folder's disk until stop is called, which reports whether the disk has been full meanwhile. One look
// at the end would not do, because a command that fails may delete its files. The command's output would not do either,
// because a commit can print anything.
func watchDisk(dir string) (stop func() (wasFull bool)) {
	ctx, cancel := context.WithCancel(context.Background())
	full := make(chan bool, 1)
	go func() {
		var before, now syscall.Statfs_t
		for last := false; syscall.Statfs(dir, &now) == nil; last = !wait.Sleep(ctx, watchDiskEvery) {
			if isFull := runsOut(before, now); isFull || last {
				full <- isFull
				return
			}
			before = now
		}
		full <- false
	}()
	return func() bool {
		cancel()
		return <-full
	}
}

// unclearIfDiskIsFull takes an error of the builder's own work on an output, which may be what has filled the disk.
func unclearIfDiskIsFull(err error, dir string) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return unclearFailure("this builder's disk has no room for the output: make that smaller, or make room in %s\n%v", dir, err)
	}
	return err
}

// runsOut reports whether a disk is full or, if it goes on filling as fast, will be by the next look.
func runsOut(before, now syscall.Statfs_t) bool {
	justTaken := max(before.Bavail, now.Bavail) - now.Bavail
	return now.Blocks > 0 && now.Bavail < justTaken+minFreeBytes/uint64(now.Bsize) || now.Files > 0 && now.Ffree < minFreeInodes
}
