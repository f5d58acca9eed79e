package cache

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestARunningHostThatLosesAWholeBaseKeepsBothGoodBuilds(t *testing.T) {
	t.Parallel()
	everyFile := func(spoil func(path string) error) func(*testing.T, string) {
		return func(t *testing.T, dir string) {
			for _, parity := range []bool{false, true} {
				spoilEach(t, dir, parity, func(t *testing.T, path string) { check(t, spoil(path)) })
			}
		}
	}
	losses := map[string]func(t *testing.T, dir string){
		"overwritten": everyFile(func(path string) error {
			defer os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)) // The file system's clock may not have ticked yet.
			return os.WriteFile(path, random(9, int(sizeOf(path))), 0o644)
		}),
		"cut short":   everyFile(func(path string) error { return os.Truncate(path, sizeOf(path)/2) }),
		"files gone":  everyFile(os.Remove),
		"folder gone": func(t *testing.T, dir string) { check(t, os.RemoveAll(dir)) },
	}
	builds := relinks(t, 4, 4)
	for lost := range builds {
		for name, lose := range losses {
			t.Run(fmt.Sprintf("build %d, %s", lost, name), func(t *testing.T) {
				d := open(t, t.TempDir(), withMemory(t))
				top := fetchChain(t, d, builds)
				good := []*Copy{top, top.base()}
				if first, second := top.WasDisturbed(), top.WasDisturbed(); first || second {
					t.Fatal("a sound chain counts as disturbed")
				}
				lose(t, d.peek(builds[lost].Manifest.ID()).files.tree.dir)
				if !top.WasDisturbed() {
					t.Fatal("the loss has gone unnoticed")
				}
				check(t, top.ScrubDisk(t.Context()))
				d.background.Wait()
				if top.Links() == 0 && good[1].Links() == 0 {
					t.Error("both builds were written whole")
				}
				d = open(t, d.dir, withMemory(t)) // A reboot empties the memory.
				for _, good := range builds[2:] {
					check(t, get(t, d, good).Verify(t.Context()))
				}
			})
		}
	}
}
