package artifact

import "sync"

// freeList reuses values that hold megabytes of buffers. It keeps only as many as were ever in use at once, where a
// sync.Pool would come to keep one for each core.
type freeList[T any] struct {
	mu   sync.Mutex
	idle []*T
}

func (l *freeList[T]) get() *T {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.idle) == 0 {
		return new(T)
	}
	v := l.idle[len(l.idle)-1]
	l.idle = l.idle[:len(l.idle)-1]
	return v
}

func (l *freeList[T]) put(v *T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle = append(l.idle, v)
}
