package cache

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
)

func TestARestartedStoreHashesFewBuildsAtOnceAndItsBasesFirst(t *testing.T) {
	dir := t.TempDir()
	before := open(t, dir, Options{Seed: true})
	for seed := range byte(6) {
		mustFetch(t, before, program(t, random(seed, 1000)))
	}
	before.Close()
	synctest.Test(t, func(t *testing.T) {
		var read sync.Map
		goOn := make(chan struct{})
		d := open(t, dir, Options{Seed: true, BeforeStep: func(step Step, path string) error {
			if build, _, inTree := strings.Cut(strings.TrimPrefix(path, dir+"/"), "/"+treeName); step == StepRead && inTree {
				read.Store(build, true)
				<-goOn
			}
			return nil
		}})
		unread := func() (builds []string) {
			synctest.Wait()
			for _, id := range d.List() {
				if _, ok := read.Load(id); !ok {
					builds = append(builds, id)
				}
			}
			return builds
		}
		var getting sync.WaitGroup
		defer getting.Wait()
		defer close(goOn)
		for _, id := range d.List() {
			getting.Go(func() { d.Get(id) })
		}
		waiting := unread()
		if len(waiting) != 4 {
			t.Fatalf("%d of 6 builds wait, want 4", len(waiting))
		}
		if d.ExpectBases(waiting[:1]); len(unread()) != 3 {
			t.Error("a base waits behind the others")
		}
	})
}
