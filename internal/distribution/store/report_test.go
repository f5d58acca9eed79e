package store

import (
	"sync"
	"testing"
	"time"
)

func TestAStoreSaysThatItIsFailingWhileItsDiskHangs(t *testing.T) {
	r, b := newRig(t), newBuild(t, random(1000))
	var disk sync.Mutex
	east := r.store("east", func(s *rigStore) {
		s.testOptions.diskPatience = 100 * time.Millisecond
		s.testOptions.checkWrite = func() {
			disk.Lock()
			defer disk.Unlock()
		}
	})
	r.publish(b)
	east.awaitStored(b)
	disk.Lock()
	await(t, "it to be failing", func() bool { return east.inventory().Failing })
	if !east.lists(b.id) || !east.logged("the disk does not answer") {
		t.Errorf("it has not said why, or has dropped a build from %v", east.inventory())
	}
	disk.Unlock()
	await(t, "it to be sound", func() bool { return !east.inventory().Failing })
}
