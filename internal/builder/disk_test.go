package builder

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFullDiskIsNotBlamedOnTheCommit(t *testing.T) {
	w, data := newWorld(t), t.TempDir()
	if err := unix.Mount("tmpfs", data, "tmpfs", 0, "size=64m,nr_inodes=2000"); err != nil {
		t.Skipf("needs root, to mount a small file system: %v", err)
	}
	defer unix.Unmount(data, unix.MNT_DETACH)
	b := w.builder(Config{DataDir: data})
	// Each command says nothing, and frees the space again, as a compiler that cleans up after itself does.
	const fillBytes = "set +e; cat /dev/zero > big 2>/dev/null; sleep 2; rm big; false"
	const fillInodes = "set +e; mkdir many; (cd many; seq 2000 | xargs touch 2>/dev/null); sleep 2; rm -r many; false"
	for _, script := range []string{fillBytes, fillInodes} {
		if got := w.outcome(b, w.script(script)); !strings.HasPrefix(got, "unclear: the build command failed with this builder's disk full") {
			t.Errorf("%q gave %q", script, got)
		}
	}

	w.service.Source.VerifyCommand = fillBytes
	commit := w.script("echo one > out")
	for range 2 {
		if got := w.outcome(b, commit); !strings.HasPrefix(got, "unclear") {
			t.Errorf("a disk that was full for source.verify gave %q", got)
		}
	}
}
