package cache

import "sync"

// A writeQueue runs the writes to one file, one at a time. Linux allows no more, and has the other writers spin.
//
// A mutex would leave the file idle between writes, until the next holder's thread had woken and found a core. That takes as
// long as the write itself. So while writes are waiting, one goroutine does them all, one after another.
type writeQueue struct {
	mu      sync.Mutex
	busy    bool
	waiting []queuedWrite
}

type queuedWrite struct {
	write  func() error
	result chan error
}

// do calls write in its turn, and returns its result. If the file is idle, it wakes no other thread.
func (q *writeQueue) do(write func() error) error {
	q.mu.Lock()
	if q.busy {
		result := make(chan error, 1)
		q.waiting = append(q.waiting, queuedWrite{write, result})
		q.mu.Unlock()
		return <-result
	}
	q.busy = true
	q.mu.Unlock()

	err := write()
	if writes := q.takeWaiting(); len(writes) > 0 {
		go q.drain(writes)
	}
	return err
}

// drain does these writes, and then all that have come meanwhile.
func (q *writeQueue) drain(writes []queuedWrite) {
	for ; len(writes) > 0; writes = q.takeWaiting() {
		for _, w := range writes {
			w.result <- w.write()
		}
	}
}

// takeWaiting returns the writes that the caller must do next. If there are none, the file is idle again.
func (q *writeQueue) takeWaiting() []queuedWrite {
	q.mu.Lock()
	defer q.mu.Unlock()
	writes := q.waiting
	q.waiting, q.busy = nil, len(writes) > 0
	return writes
}
