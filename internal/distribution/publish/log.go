package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// A log that is too long loses its middle, because the cause of a failure is usually at the end.
	logTailBytes = 512 << 10
	logHeadBytes = fleet.MaxBuildLogBytes - logTailBytes - 1024

	logMessageBytes = 64 << 10
	logRetry        = time.Second
	// Close waits up to logFlush for one store to have the whole log. Sending to the others continues in the
	// background, for up to logLinger.
	logFlush  = 2 * time.Second
	logLinger = 15 * time.Second
	// logSurvey is how long a reader waits for each store to say how new its log is.
	logSurvey = 2 * time.Second
)

// ErrNoLog means that no store which answered has the log.
var ErrNoLog = errors.New("no store has that build's log: it has not started yet, is too old, or ran in your own CI")

// OpenLog returns a writer that copies a build command's output to every store. Writing never waits for a store and
// never fails, because a log is not worth holding up a build for.
func OpenLog(id *identity.Identity, service, commit string) io.WriteCloser {
	ctx, cancel := context.WithCancel(context.Background())
	stores := id.Servers(api.Role_ROLE_STORE)
	l := &logWriter{delivered: make(chan struct{}, len(stores)), cancel: cancel, began: time.Now()}
	for _, store := range stores {
		go func() {
			logs, hangUp := dialLogs(id, store)
			defer hangUp()
			for l.copyTo(ctx, logs, service, commit) != nil {
				if !wait.Sleep(ctx, logRetry) {
					return
				}
			}
			l.delivered <- struct{}{}
		}()
	}
	return l
}

type logWriter struct {
	delivered chan struct{} // gets a value for each store that has the whole log
	cancel    context.CancelFunc
	began     time.Time

	mu       sync.Mutex
	text     []byte // what is sent to the stores; only ever appended to
	tail     []byte // the last bytes that did not fit into text, which Close appends
	overflow int    // how many bytes did not fit into text
	grew     wait.Signal
	closed   bool
}

func (l *logWriter) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return len(p), nil
	}
	fits := min(len(p), logHeadBytes-len(l.text))
	l.text = append(l.text, p[:fits]...)
	l.tail = append(l.tail, p[fits:]...)
	l.overflow += len(p) - fits
	l.tail = l.tail[max(0, len(l.tail)-logTailBytes):]
	l.grew.Fire()
	return len(p), nil
}

func (l *logWriter) Close() error {
	l.mu.Lock()
	if l.closed {
		l.mu.Unlock()
		return nil
	}
	if lost := l.overflow - len(l.tail); lost > 0 {
		l.text = fmt.Appendf(l.text, "\n[%d bytes of output left out]\n", lost)
	}
	l.text = append(l.text, l.tail...)
	l.closed = true
	l.grew.Fire()
	l.mu.Unlock()

	time.AfterFunc(logLinger, l.cancel)
	if cap(l.delivered) > 0 {
		wait.SleepUnless(context.Background(), logFlush, l.delivered)
	}
	return nil
}

// copyTo sends one store the log from its first byte, and goes on until it is closed.
func (l *logWriter) copyTo(ctx context.Context, logs apiconnect.BuildLogsClient, service, commit string) error {
	stream, err := logs.WriteLog(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&api.WriteLogRequest{Service: service, Commit: commit, BeganUnixMs: l.began.UnixMilli()})
	for sent := 0; err == nil; {
		l.mu.Lock()
		text := l.text[sent:min(len(l.text), sent+logMessageBytes)]
		grew, closed := l.grew.Next(), l.closed
		l.mu.Unlock()
		if len(text) > 0 {
			err = stream.Send(&api.WriteLogRequest{Text: text})
			sent += len(text)
			continue
		}
		if closed {
			break
		}
		if !wait.For(ctx, grew) {
			err = ctx.Err()
		}
	}
	_, refusal := stream.CloseAndReceive()
	return cmp.Or(refusal, err)
}

// ReadLog copies the output of a commit's build to w. With follow it goes on until the build ends. If a store fails,
// the next one carries on from the same byte.
func ReadLog(ctx context.Context, id *identity.Identity, service, commit string, follow bool, w io.Writer) error {
	req := &api.ReadLogRequest{Service: service, Commit: commit, Follow: follow}
	var failures []error
	for _, store := range newestLogFirst(ctx, id, service, commit) {
		err := readLog(ctx, id, store, req, w)
		switch {
		case err == nil || ctx.Err() != nil:
			return err
		case connect.CodeOf(err) == connect.CodeNotFound && req.Offset == 0:
			err = ErrNoLog
		}
		failures = append(failures, fmt.Errorf("store %s: %w", store.Name, err))
	}
	if err := errors.Join(failures...); err != nil && !errors.Is(err, ErrNoLog) {
		return fmt.Errorf("reading the log of %s at %s: %w", service, fleet.Short(commit), err)
	}
	return ErrNoLog
}

// newestLogFirst orders the stores by when the build of each one's log began, since one that has missed a rebuild still has an earlier build's.
func newestLogFirst(ctx context.Context, id *identity.Identity, service, commit string) []*api.Node {
	ctx, cancel := context.WithTimeout(ctx, logSurvey)
	defer cancel()
	stores := slices.Clone(id.Servers(api.Role_ROLE_STORE))
	began := map[*api.Node]*int64{}
	var asking sync.WaitGroup
	for _, store := range stores {
		at := new(int64)
		began[store] = at
		asking.Go(func() {
			logs, hangUp := dialLogs(id, store)
			defer hangUp()
			stream, err := logs.ReadLog(ctx, &api.ReadLogRequest{Service: service, Commit: commit, Offset: fleet.MaxBuildLogBytes})
			if err != nil {
				return
			}
			defer stream.Close()
			if stream.Receive() {
				*at = stream.Msg().BeganUnixMs
			}
		})
	}
	asking.Wait()
	slices.SortStableFunc(stores, func(a, b *api.Node) int { return cmp.Compare(*began[b], *began[a]) })
	return stores
}

func readLog(ctx context.Context, id *identity.Identity, store *api.Node, req *api.ReadLogRequest, w io.Writer) error {
	logs, hangUp := dialLogs(id, store)
	defer hangUp()
	stream, err := logs.ReadLog(ctx, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		n, err := w.Write(stream.Msg().Text)
		req.Offset += int64(n)
		if err != nil {
			return err
		}
	}
	return stream.Err()
}

func dialLogs(id *identity.Identity, store *api.Node) (logs apiconnect.BuildLogsClient, hangUp func()) {
	client := wire.HTTPClientOf(id, store)
	limit := connect.WithReadMaxBytes(fleet.MaxRequestBytes)
	return apiconnect.NewBuildLogsClient(client, "https://"+store.Address, limit), client.CloseIdleConnections
}
