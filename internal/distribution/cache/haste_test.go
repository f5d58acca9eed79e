package cache

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAHastenedBuildIsHashedBeforeAnyOther(t *testing.T) {
	dir, needed, other := t.TempDir(), program(t, random(1, 1<<20)), program(t, random(2, 1<<20))
	before := open(t, dir, Options{})
	mustFetch(t, before, needed)
	mustFetch(t, before, other)

	var unread atomic.Int64
	unread.Store(int64(needed.Manifest.NumChunks()))
	began := make(chan struct{})
	holdUp := sync.OnceFunc(func() {
		close(began)
		time.Sleep(50 * time.Millisecond) // a chance for the other to push in
	})
	d := open(t, dir, Options{BeforeStep: func(step Step, path string) error {
		switch {
		case step != StepRead:
		case strings.Contains(path, needed.Manifest.ID()+"/"+treeName):
			holdUp()
			unread.Add(-1)
		case strings.Contains(path, treeName) && unread.Load() > 0:
			t.Errorf("%s was read first", path)
		}
		return nil
	}})
	var hastening sync.WaitGroup
	hastening.Go(func() { d.Hasten(needed.Manifest.ID()) })
	<-began
	c, _ := d.Get(other.Manifest.ID())
	hastening.Wait()
	wantWhole(t, c)
}

// BenchmarkRestart times how soon the one build of four that a host needs is whole again.
func BenchmarkRestart(b *testing.B) {
	dir := b.TempDir()
	for seed := range byte(4) {
		mustFetch(b, open(b, dir, Options{}), program(b, random(seed, 400e6)))
	}
	for _, hasten := range []bool{false, true} {
		b.Run(fmt.Sprint("hasten=", hasten), func(b *testing.B) {
			for b.Loop() {
				d := open(b, dir, Options{})
				var all sync.WaitGroup
				for _, id := range d.List() {
					all.Go(func() { d.Get(id) })
				}
				if hasten {
					d.Hasten(d.List()[0])
				}
				d.Get(d.List()[0])
				b.StopTimer()
				all.Wait()
				b.StartTimer()
			}
		})
	}
}
