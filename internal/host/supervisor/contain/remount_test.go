package contain

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
)

func TestAContainerNeverSeesWhatLiesUnderAFileThatIsMountedAgain(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	dir, root := t.TempDir(), t.TempDir()
	path := dir + "/certificate"
	replace := func() error {
		return errors.Join(os.WriteFile(path+".new", []byte("key"), 0o644), os.Rename(path+".new", path))
	}
	container := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec",
		`: >$1/certificate; mount --bind $0/certificate $1/certificate; mount --rbind $1 $0; echo mounted; exec sleep 600`, dir, root)
	output, _ := container.StdoutPipe()
	if err := errors.Join(replace(), container.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = container.Wait() })
	_, notMounted := bufio.NewReader(output).ReadString('\n')
	view, err := OpenView(container.Process.Pid)
	if err := errors.Join(notMounted, err); err != nil {
		t.Fatal(err)
	}
	defer view.Close()

	inside := fmt.Sprint("/proc/", container.Process.Pid, "/root", path)
	var empty atomic.Int64
	go func() {
		for t.Context().Err() == nil {
			if info, err := os.Stat(inside); err == nil && info.Size() == 0 {
				empty.Add(1)
			}
		}
	}()
	for range 100 {
		if err := errors.Join(replace(), view.MountAgain(path, false)); err != nil {
			t.Fatal(err)
		}
	}
	present, _ := os.Stat(path)
	if seen, _ := os.Stat(inside); !os.SameFile(seen, present) {
		t.Error("it has a former file")
	}
	var major, minor int
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	_, _ = fmt.Sscanf(string(release), "%d.%d", &major, &minor)
	if n := empty.Load(); n > 0 && (major > 6 || major == 6 && minor >= 5) {
		t.Errorf("the file was seen empty %d times", n)
	}
}
