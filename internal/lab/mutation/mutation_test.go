package mutation

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

const root = "../../.."

func TestEveryPromiseHasABugThatStillApplies(t *testing.T) {
	broken := map[string]bool{}
	for _, b := range Bugs {
		broken[b.Promise] = true
		if _, err := b.Overlay(root, t.TempDir()); err != nil {
			t.Error(err)
		}
		if _, err := os.Stat(filepath.Join(root, b.Check[1])); b.Check[0] == "run" && err != nil {
			t.Error(err)
		}
	}
	for i := 1; i <= 10; i++ {
		if !broken[fmt.Sprint("P", i)] {
			t.Errorf("no bug breaks P%d", i)
		}
	}
}

func TestBatchesPlayEachSeedOnce(t *testing.T) {
	got := fmt.Sprint(inBatches([]string{"explore", "--seeds", "6", "--with", "pins"}))
	want := "[[explore --first 0 --seeds 1 --with pins] [explore --first 1 --seeds 1 --with pins] " +
		"[explore --first 2 --seeds 2 --with pins] [explore --first 4 --seeds 2 --with pins]]"
	if got != want {
		t.Errorf("the batches are %s", got)
	}
}
