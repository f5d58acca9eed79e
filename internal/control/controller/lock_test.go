package controller

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLockHasOneHolderWhoeverRunsTheWork(t *testing.T) {
	var lock rankedLock
	var all sync.WaitGroup
	const goroutines, turns = 40, 500
	count := 0
	for g := range goroutines {
		all.Go(func() {
			for turn, own := 0, 0; turn < turns; turn++ {
				if r := rank(g % (int(ranks) + 1)); r < ranks {
					lock.Do(r, func() { count, own = count+1, own+1 })
				} else {
					lock.Lock()
					count, own = count+1, own+1
					lock.Unlock()
				}
				if own != turn+1 {
					t.Errorf("after %d turns the work has been done %d times", turn+1, own)
					return
				}
			}
		})
	}
	if all.Wait(); count != goroutines*turns {
		t.Errorf("the count is %d, and should be %d", count, goroutines*turns)
	}
}

func TestTheLogGoesFirstAndTheOtherRanksShareTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock rankedLock
		var all sync.WaitGroup
		var order string
		queue := func(r rank, name string, n int, takes time.Duration) {
			for range n {
				all.Go(func() { lock.Do(r, func() { order += name; time.Sleep(takes) }) })
				synctest.Wait()
			}
		}
		lock.Lock()
		queue(callersRank, "c", 3, 3*time.Millisecond)
		queue(usualRank, "u", 9, time.Millisecond)
		queue(logRank, "L", 1, time.Millisecond)
		lock.Unlock()
		if all.Wait(); order != "Lucuucuuucuuu" {
			t.Errorf("the order was %s", order)
		}
	})
}

func TestAnOperatorDoesNotWaitBehindAllOfABuildersCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock rankedLock
		var all sync.WaitGroup
		var order string
		lock.Lock()
		for _, call := range strings.Fields("b1 b2 b3 b4 o1 o2") {
			all.Go(func() { lock.DoFor(callersRank, call[:1], func() { order += call }) })
			synctest.Wait()
		}
		lock.Unlock()
		if all.Wait(); order != "b1o1b2o2b3b4" {
			t.Errorf("the order was %s", order)
		}
	})
}

func TestAPanicUnderTheLockReachesOnlyItsOwnCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock rankedLock
		var all sync.WaitGroup
		panics := make([]any, 4)
		lock.Lock()
		for i := range panics {
			all.Go(func() {
				defer func() { panics[i] = recover() }()
				lock.Do(callersRank, func() {
					if i%2 == 0 {
						panic(fmt.Sprint("bug ", i))
					}
				})
			})
			synctest.Wait()
		}
		lock.Unlock()
		all.Wait()
		for i, cause := range panics {
			if own := strings.HasPrefix(fmt.Sprint(cause), fmt.Sprint("bug ", i)); own != (i%2 == 0) || !own && cause != nil {
				t.Errorf("caller %d has recovered %v", i, cause)
			}
		}
		lock.Lock() // It has been given back.
	})
}
