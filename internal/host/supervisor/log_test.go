package supervisor

import (
	"path/filepath"
	"syscall"
	"testing"
)

func TestALogOnADiskThatHangsHoldsNoProgramUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(dir, logName), 0o600); err != nil { // Opening this waits for ever.
		t.Fatal(err)
	}
	log := openLog(dir)
	for range 1000 {
		if n, err := log.Write([]byte("line\n")); n != 5 || err != nil {
			t.Fatal(n, err)
		}
	}
}
