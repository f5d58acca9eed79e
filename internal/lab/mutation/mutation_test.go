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
