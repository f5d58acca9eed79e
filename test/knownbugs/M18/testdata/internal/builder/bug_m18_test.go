package builder

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBugM18DamageBeforeHashingShips(t *testing.T) {
	w := newWorld(t)
	w.service.Source.PlainCheckout = true // The test could not reach a file under an overlay.
	b := w.builder(Config{})
	written, damaged := filepath.Join(t.TempDir(), "written"), filepath.Join(t.TempDir(), "damaged")
	commit := w.script(fmt.Sprintf(`echo sound > out; ln -s "$PWD/out" %s; until test -e %s; do sleep 0.05; done`, written, damaged))
	ended := make(chan string)
	go func() { ended <- w.outcome(b, commit) }()
	w.until("the output", func() bool { _, err := os.Stat(written); return err == nil })
	os.WriteFile(written, []byte("wound\n"), 0o644)
	os.WriteFile(damaged, nil, 0o644)
	if got := <-ended; strings.HasPrefix(got, "built: wound") {
		t.Error(got)
	}
}
