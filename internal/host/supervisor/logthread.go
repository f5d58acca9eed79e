package supervisor

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A thread that waits for a hung disk cannot be killed, and the files of its process stay open for as long. A dead supervisor would so keep
// its locks and its socket, and no successor could start. Nearly all that a supervisor writes is its log, so the log is written by a thread
// that has no other files.

// startLoneThread returns a function that passes work to a thread with a table of files of its own. What the work opens, only it can use or close.
// So the thread keeps the owner of those files alive, lest the garbage collector close their numbers in the other table.
func startLoneThread(owner any) func(func()) {
	work := make(chan func())
	go workAlone(work, make(chan struct{}), owner)
	return func(do func()) { work <- do }
}

// workAlone closes placed once some goroutine has found a thread. That must not be the main one, under which others look for this process's files.
func workAlone(work <-chan func(), placed chan struct{}, owner any) {
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() {
		go workAlone(work, placed, owner)
		<-placed
		runtime.UnlockOSThread()
		return
	}
	close(placed)
	leaveFiles()
	for do := range work {
		do()
	}
	runtime.KeepAlive(owner)
}

// leaveFiles keeps only the standard files, and those by which the runtime wakes its other threads. Where that is not allowed, it keeps all.
func leaveFiles() {
	const table = "/proc/thread-self/fd/"
	// The runtime opens its files with the first timer or pollable file, and must do so while this thread still shares the table.
	time.AfterFunc(time.Hour, func() {}).Stop()
	if _, err := os.Stat(table); err != nil || unix.Unshare(unix.CLONE_FILES) != nil {
		return
	}
	entries, _ := os.ReadDir(table)
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		if kind, err := os.Readlink(table + entry.Name()); err == nil && fd > unix.Stderr && kind != "anon_inode:[eventpoll]" && kind != "anon_inode:[eventfd]" {
			unix.Close(fd)
		}
	}
}
