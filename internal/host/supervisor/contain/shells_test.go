package contain

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAStopSignalPassesOverOnlyAShellThatEndsWithItsChild(t *testing.T) {
	for line, isPassedOver := range map[string]bool{"/bin/sleep 600 </dev/null": true, "while :; do /bin/sleep 600; done": false} {
		shell := exec.Command("/bin/dash", "-c", line)
		shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err := shell.Start(); err != nil {
			t.Fatal(err)
		}
		pid := shell.Process.Pid
		t.Cleanup(func() {
			_ = syscall.Kill(-pid, syscall.SIGKILL)
			_ = shell.Wait()
		})
		for began := time.Now(); len(children(pid)) == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%q has no child", line)
			}
		}
		if got := PastWrappers(pid, syscall.SIGTERM); (got != pid) != isPassedOver {
			t.Errorf("the signal for %q, which is process %d, goes to %d", line, pid, got)
		}
	}
}
