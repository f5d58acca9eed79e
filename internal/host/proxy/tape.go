package proxy

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

// maxTape is the most that common servers let a client send before they have taken its request.
const maxTape = 1 << 20

// A tape keeps the beginning of an HTTP/2 request's body. The transport can then send the request again if the program says that it has not
// taken it, as one does that is renewing its connection.
type tape struct {
	source   io.Reader
	reading  sync.Mutex // held while source is read, which an attempt that has been given up may still be doing
	answered atomic.Bool

	mu      sync.Mutex
	kept    []byte
	dropped int // how many bytes came before those
	current *tapeReader
}

var errNotKept = errors.New("the request's body cannot be sent again")

func (t *tape) rewind() (io.ReadCloser, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.dropped > 0 {
		return nil, errNotKept
	}
	t.current = &tapeReader{tape: t}
	return t.current, nil
}

// A tapeReader is the body of one attempt.
type tapeReader struct {
	*tape
	at int // guarded by mu
}

func (r *tapeReader) Read(p []byte) (int, error) {
	if n, err := r.replay(p); n > 0 || err != nil {
		return n, err
	}
	r.reading.Lock()
	defer r.reading.Unlock()
	if n, err := r.replay(p); n > 0 || err != nil {
		return n, err
	}
	n, err := r.source.Read(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.at += n; r.current == r && (r.answered.Load() || r.at > maxTape) {
		r.kept, r.dropped = nil, r.at
	} else {
		r.kept = append(r.kept, p[:n]...)
	}
	return n, err
}

func (r *tapeReader) replay(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current != r {
		return 0, errNotKept
	}
	n := copy(p, r.kept[r.at-r.dropped:])
	r.at += n
	return n, nil
}

func (r *tapeReader) Close() error { return nil }
