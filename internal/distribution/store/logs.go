package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// The oldest logs are deleted beyond this count or this total size. The count is two days' worth at 5,000 commits a
	// day.
	maxLogs         = 10_000
	maxAllLogsBytes = 1 << 30
	// maxOpenLogs bounds the logs being written at once.
	maxOpenLogs  = 1024
	logReadBytes = 64 << 10
	// A file's mode says whether its log reached its end, so that a restarted store knows that too.
	unfinishedLogMode, wholeLogMode = 0o400, 0o600
)

// logs keeps the output of build commands, in one file each, whose time is when its build began. The files are not synced or repaired, because every store
// has a copy and no guarantee depends on them.
type logs struct {
	dir string

	mu       sync.Mutex
	closed   bool
	open     map[string]*wait.Signal // each fires when its log grows or ends
	finished []finishedLog           // oldest first
	bytes    int64                   // the total size of the finished logs
}

type finishedLog struct {
	name      string
	bytes     int64
	truncated bool // the builder's connection broke before the log ended
}

func openLogs(dir string) (*logs, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var found []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			found = append(found, info)
		}
	}
	slices.SortFunc(found, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	l := &logs{dir: dir, open: map[string]*wait.Signal{}}
	for _, info := range found {
		l.keep(finishedLog{name: info.Name(), bytes: info.Size(), truncated: info.Mode() == unfinishedLogMode})
	}
	return l, nil
}

// close keeps a call that outlives the server from making a file.
func (l *logs) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
}

// logName is a hash so that no service or commit, however spelt, can name a path.
func logName(service, commit string) string {
	sum := sha256.Sum256([]byte(service + "\x00" + commit))
	return hex.EncodeToString(sum[:16])
}

// WriteLog records what a builder sends.
func (l *logs) WriteLog(ctx context.Context, stream *connect.ClientStream[api.WriteLogRequest]) (*api.Done, error) {
	if err := allow(ctx, "write a build log", api.Role_ROLE_BUILDER); err != nil {
		return nil, err
	}
	if !stream.Receive() {
		return &api.Done{}, stream.Err()
	}
	name := logName(stream.Msg().Service, stream.Msg().Commit)
	began := time.UnixMilli(cmp.Or(stream.Msg().BeganUnixMs, clock.Wall().UnixMilli()))
	file, log, err := l.begin(name)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("starting a build log: %w", err))
	}
	defer file.Close()
	written := finishedLog{name: name, truncated: true}
	defer func() { l.end(log, written) }()
	for more := true; more; more = stream.Receive() {
		text := stream.Msg().Text
		if written.bytes+int64(len(text)) > fleet.MaxBuildLogBytes {
			return nil, connect.NewError(connect.CodeResourceExhausted,
				fmt.Errorf("a build log may have %d bytes at most", fleet.MaxBuildLogBytes))
		}
		n, err := file.Write(text)
		written.bytes += int64(n)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("writing a build log: %w", err))
		}
		stamp := unix.NsecToTimeval(began.UnixNano())
		_ = unix.Futimes(int(file.Fd()), []unix.Timeval{stamp, stamp}) // Without it, the log only seems newer.
		log.Fire()
	}
	if err := stream.Err(); err != nil {
		return nil, err
	}
	written.truncated = false
	return &api.Done{}, file.Chmod(wholeLogMode)
}

// begin starts a log in a new file. A builder that has lost its claim then goes on writing to a deleted file, and
// cannot spoil the log of its successor.
func (l *logs) begin(name string) (*os.File, *wait.Signal, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, nil, errors.New("it is shutting down")
	} else if len(l.open) >= maxOpenLogs {
		return nil, nil, fmt.Errorf("%d logs are being written already", maxOpenLogs)
	}
	if i := slices.IndexFunc(l.finished, func(f finishedLog) bool { return f.name == name }); i >= 0 {
		l.bytes -= l.finished[i].bytes
		l.finished = slices.Delete(l.finished, i, i+1)
	}
	os.Remove(filepath.Join(l.dir, name))
	file, err := os.OpenFile(filepath.Join(l.dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, unfinishedLogMode)
	if err != nil {
		return nil, nil, err
	}
	l.open[name] = new(wait.Signal)
	return file, l.open[name], nil
}

func (l *logs) end(log *wait.Signal, f finishedLog) {
	l.mu.Lock()
	defer l.mu.Unlock()
	log.Fire()
	if l.open[f.name] == log {
		delete(l.open, f.name)
		l.keep(f)
	}
}

// keep adds a finished log, and removes the oldest if that makes too many.
func (l *logs) keep(f finishedLog) {
	l.finished = append(l.finished, f)
	l.bytes += f.bytes
	for len(l.finished) > maxLogs || l.bytes > maxAllLogsBytes {
		os.Remove(filepath.Join(l.dir, l.finished[0].name))
		l.bytes -= l.finished[0].bytes
		l.finished = l.finished[1:]
	}
}

// ReadLog sends a log to an operator.
func (l *logs) ReadLog(ctx context.Context, req *api.ReadLogRequest, stream *connect.ServerStream[api.LogText]) error {
	if err := allow(ctx, "read a build log", api.Role_ROLE_VIEW, api.Role_ROLE_DEPLOY, api.Role_ROLE_ADMIN); err != nil {
		return err
	}
	name := logName(req.Service, req.Commit)
	if info, err := os.Stat(filepath.Join(l.dir, name)); err == nil {
		if err := stream.Send(&api.LogText{BeganUnixMs: info.ModTime().UnixMilli()}); err != nil {
			return err
		}
	}
	buf := make([]byte, logReadBytes)
	for offset := req.Offset; ; {
		n, grew, err := l.read(name, buf, offset)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("no log of %s at %s", req.Service, req.Commit))
		case err != nil && err != io.EOF:
			return err
		case n > 0:
			offset += int64(n)
			if err := stream.Send(&api.LogText{Text: buf[:n]}); err != nil {
				return err
			}
		case grew == nil && l.isTruncated(name):
			// The error makes the reader try another store, which may have received the rest.
			return connect.NewError(connect.CodeUnavailable, errors.New("its connection to the builder broke before the log ended"))
		case grew == nil || !req.Follow:
			return nil
		case !wait.For(ctx, grew):
			return ctx.Err()
		}
	}
}

func (l *logs) isTruncated(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.finished, func(f finishedLog) bool { return f.name == name && f.truncated })
}

// read returns part of a log and, if the log is still being written, a channel that tells when to read again.
func (l *logs) read(name string, buf []byte, offset int64) (n int, grew <-chan struct{}, err error) {
	l.mu.Lock()
	if log := l.open[name]; log != nil {
		grew = log.Next()
	}
	file, err := os.Open(filepath.Join(l.dir, name))
	l.mu.Unlock()
	if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	n, err = file.ReadAt(buf, offset)
	return n, grew, err
}

func allow(ctx context.Context, what string, roles ...api.Role) error {
	caller := wire.Caller(ctx)
	if caller == nil {
		return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("a certificate is needed to %s", what))
	}
	if !slices.Contains(roles, caller.Role) {
		return connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("%s has %v, and only %v may %s", caller.Name, caller.Role, roles, what))
	}
	return nil
}
