package contain

import (
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// The supervisor mounts the line again, but only once it has noticed.
func TestAnAppendedLineOutlastsTheReplacementOfItsFile(t *testing.T) {
	path := t.TempDir() + "/passwd"
	replace := func() error {
		return errors.Join(os.WriteFile(path+".new", []byte("root\n"), 0o644), os.Rename(path+".new", path))
	}
	runtime.LockOSThread()
	if err := errors.Join(replace(), unix.Unshare(unix.CLONE_NEWNS)); err != nil {
		t.Skip(err)
	}
	if err := errors.Join(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""), AppendInView(path, "service\n"), onSpareThread(replace)); err != nil {
		t.Skip(err)
	}
	if text, _ := os.ReadFile(path); !strings.Contains(string(text), "service") {
		t.Errorf("the program sees only %q", text)
	}
}
