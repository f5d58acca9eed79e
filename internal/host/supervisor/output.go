package supervisor

import (
	"context"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/redact"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// lateOutputWait is how long a dead process's children, which may keep its output open for ever, have to add to it.
	lateOutputWait = 20 * time.Millisecond
	// maxOutputWait bounds the wait for output that has been written, and that a slow disk holds up.
	maxOutputWait = 2 * logHangsAfter
	outputPoll    = 2 * time.Millisecond
)

// An outputPipe passes on what a process writes, and knows how far it has got. A nil one has no output.
type outputPipe struct {
	file   *os.File
	closed context.Context // done once nothing is left that could write to it, and all has been passed on

	mu       sync.Mutex // held while bytes are taken from the pipe, so that each is either in it or counted
	taken    int64
	passedOn atomic.Int64
}

// passOn copies a pipe, which must be non-blocking, until it ends. It then closes it.
func passOn(to io.Writer, pipe *os.File, secrets redact.Secrets) *outputPipe {
	closed, markClosed := context.WithCancel(context.Background())
	o := &outputPipe{file: pipe, closed: closed}
	go func() {
		defer markClosed()
		defer pipe.Close()
		secrets.Copy(to, o)
	}()
	return o
}

// Read is called only when all that it returned before has been passed on.
func (o *outputPipe) Read(buffer []byte) (n int, err error) {
	o.passedOn.Store(o.taken)
	raw, err := o.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	_ = raw.Read(func(fd uintptr) (done bool) {
		o.mu.Lock()
		defer o.mu.Unlock()
		n, err = unix.Read(int(fd), buffer)
		o.taken += int64(max(n, 0))
		return err != unix.EAGAIN
	})
	if n <= 0 {
		return 0, io.EOF
	}
	return n, nil
}

// written returns how many bytes have been written to the pipe. If it has no writer left, it returns more than will ever be passed on,
// since only its end is then worth waiting for.
func (o *outputPipe) written() int64 {
	total := int64(math.MaxInt64)
	if raw, err := o.file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			o.mu.Lock()
			defer o.mu.Unlock()
			state := []unix.PollFd{{Fd: int32(fd)}}
			if _, _ = unix.Poll(state, 0); state[0].Revents&unix.POLLHUP == 0 {
				waiting, _ := unix.IoctlGetUint32(int(fd), unix.TIOCINQ)
				total = o.taken + int64(waiting)
			}
		})
	}
	return total
}

// awaitLastWords returns once all that a process wrote before it died has been passed on.
func (o *outputPipe) awaitLastWords() {
	if o == nil || !wait.Sleep(o.closed, lateOutputWait) {
		return
	}
	ctx, cancel := withRunningTimeout(o.closed, maxOutputWait)
	defer cancel()
	for written := o.written(); o.passedOn.Load() < written && wait.Sleep(ctx, outputPoll); {
	}
}
