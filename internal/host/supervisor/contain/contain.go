// Package contain keeps track of every process that a program starts, so that the supervisor can tell which program a
// process belongs to, and can stop them all. It also gives the program a read-only view of its build.
//
// Each program runs in a Container, which knows its processes in two ways. One is a cgroup, where the host has one to
// give. The other is by descent, under a subreaper: that needs no privileges, and also follows the processes that a
// tool such as runc moves to cgroups of its own.
//
// This protects against programs that daemonize, crash or write to their own files. A program that runs as root and
// tries to escape can do so.
package contain

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A Runtime makes containers. They belong to a folder, through which Sweep finds them if their maker is killed.
type Runtime interface {
	// Start starts the command in a new container. The caller must wait for the command, and stop the container. The
	// command must not start a process until it is told to: it may be outside the container until Start returns.
	Start(cmd *exec.Cmd) (Container, error)
}

// A Container is a command and every process that descends from it. It is safe for concurrent use.
type Container interface {
	// Processes lists the container's living processes.
	Processes() []int
	// Stop kills every process, and returns nil once they are all gone. It fails only if the context ends first.
	Stop(ctx context.Context) error
}

// Open returns the best runtime that this host allows. It makes this process a subreaper: see Subreaper.
func Open(dir string) Runtime {
	cgroups, _ := Cgroups(dir)
	return Subreaper(dir, cgroups)
}

// Signal sends a signal to each process of a container, once. It signals whole process groups, so that a child which is
// forked just then gets the signal too. The caller may name processes that it knows of, since listing them takes file descriptors.
// If some may have been missed for that reason it returns a function, which tries the rest again and reports whether it is done.
func Signal(c Container, signal syscall.Signal, known ...int) (again func() (done bool)) {
	signalled := map[int]bool{}
	again = func() bool {
		pids, complete := completely(c.Processes)
		signalGroups(append(pids, known...), signal, signalled)
		known = nil
		return complete
	}
	if again() {
		return nil
	}
	return again
}

// IsEmpty reports whether a container is known to have no process.
func IsEmpty(c Container) bool {
	pids, complete := completely(c.Processes)
	return complete && len(pids) == 0
}

func signalGroups(pids []int, signal syscall.Signal, signalled map[int]bool) {
	for _, pid := range pids {
		target := pid
		if group, err := syscall.Getpgid(pid); err == nil && group > 1 && group != syscall.Getpgrp() {
			target = -group
		}
		if !signalled[target] {
			signalled[target] = true
			_ = syscall.Kill(target, signal)
		}
	}
}

// Sweep stops the containers that belong to a folder, and returns nil once all their processes are gone. The process
// that made them must have ended.
func Sweep(ctx context.Context, dir string) error { return SweepExcept(ctx, dir, 0) }

// SweepExcept is Sweep, but spares some containers. It also stops those of the folder's former owner, if there is one.
func SweepExcept(ctx context.Context, dir string, former Owner, spared ...*Description) error {
	owner, err := ownerOf(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	place, _ := os.Readlink(filepath.Join(dir, recordName))
	err = nil
	for _, o := range slices.Compact([]Owner{owner, former}) {
		if o == 0 {
			continue
		}
		// On a full disk the record may lack the cgroup. It is then most likely this process's own.
		for _, parent := range append(cgroupParents(), place) {
			if filepath.IsAbs(parent) {
				err = errors.Join(err, sweepCgroups(ctx, parent, o, spared))
			}
		}
		if place != "" || o == former {
			err = errors.Join(err, sweepMarked(ctx, o, spared))
		}
	}
	return err
}

const (
	// recordName is a symbolic link in the folder of a runtime that may have containers. It names the cgroup under which
	// they are, or is noCgroup.
	recordName = "containers"
	noCgroup   = "no-cgroup"
)

// notePlace writes the record, unless it is right already. A disk that hangs must not keep a program from being restarted.
func notePlace(dir, place string) {
	record := filepath.Join(dir, recordName)
	if noted, _ := os.Readlink(record); noted != place && (noted == "" || place != noCgroup) {
		_ = os.Remove(record)
		_ = os.Symlink(place, record)
	}
}

// An Owner is a hash of a runtime's folder. It is part of the names and marks of the runtime's containers. It changes if
// the folder is replaced.
type Owner uint64

const ownerBits = 39

// ownerOf hashes more than the path, because agents in different mount namespaces may use the same one.
func ownerOf(dir string) (Owner, error) {
	path, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return 0, err
	}
	var stat syscall.Stat_t
	if err := syscall.Stat(path, &stat); err != nil {
		return 0, err
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", stat.Dev, stat.Ino, path))
	return Owner(binary.BigEndian.Uint64(sum[:]) >> (64 - ownerBits)), nil
}

// Most processes are gone within a millisecond of SIGKILL. One that waits for a dead disk may never go.
const firstPause, longestPause = 200 * time.Microsecond, 50 * time.Millisecond

// killAll kills the processes that list returns, again and again, until there are none and finish succeeds.
func killAll(ctx context.Context, list func() []int, finish func() bool) error {
	for pause := firstPause; ; pause = backoff.Next(pause, firstPause, longestPause) {
		pids, complete := completely(list)
		if len(pids) == 0 && complete && finish() {
			return nil
		}
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		if !wait.Sleep(ctx, pause) {
			return fmt.Errorf("processes %v have been killed, but have not ended: %w", pids, context.Cause(ctx))
		}
	}
}
