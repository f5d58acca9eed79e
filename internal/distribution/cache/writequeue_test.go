package cache

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestQueuedWritesNeverOverlapAndEachGetsItsOwnResult(t *testing.T) {
	var queue writeQueue
	var writing atomic.Int32
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for range 200 {
				want := errors.New("the result of this write")
				got := queue.do(func() error {
					if writing.Add(1) > 1 {
						t.Error("two writes ran at once")
					}
					runtime.Gosched()
					writing.Add(-1)
					return want
				})
				if got != want {
					t.Errorf("a write got a result that is not its own: %v", got)
				}
			}
		})
	}
	writers.Wait()
}
