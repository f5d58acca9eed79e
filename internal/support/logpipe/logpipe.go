// Package logpipe keeps a node from dying or hanging with the reader of its log.
package logpipe

import (
	"bytes"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// patience is how long one line may hold up a node.
const patience = 250 * time.Millisecond

// maxBacklog is how many lines are kept for a reader that has stalled. Later ones are lost.
const maxBacklog = 4096

type line struct {
	text    []byte
	written chan struct{}
}

type writer struct {
	lines chan line

	mu      sync.Mutex
	overdue chan struct{} // that of the last line which was not waited for to the end; may be nil
}

// New returns a writer that passes each line on before it returns, unless the reader has stalled or gone. It never fails.
func New(to io.Writer) io.Writer {
	// Children would inherit a signal that is ignored, but not one that is caught.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	w := &writer{lines: make(chan line, maxBacklog)}
	go func() {
		for l := range w.lines {
			_, _ = to.Write(l.text)
			close(l.written)
		}
	}()
	return w
}

func (w *writer) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-w.overdue:
		w.overdue = nil
	default:
	}
	l := line{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- l:
	default:
		return len(text), nil
	}
	if w.overdue == nil {
		select {
		case <-l.written:
			return len(text), nil
		case <-time.After(patience):
		}
	}
	w.overdue = l.written
	return len(text), nil
}
