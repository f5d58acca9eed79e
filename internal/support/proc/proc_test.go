package proc

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
)

// A program chooses its own name, and must not be able to pass for a zombie or for another's child.
func TestAProcessWithAnOddNameIsReadUntilItEnds(t *testing.T) {
	const name = "a) Z 1\n(b"
	path := filepath.Join(t.TempDir(), name)
	if err := os.Symlink("/bin/sh", path); err != nil {
		t.Fatal(err)
	}
	cmd := &exec.Cmd{Path: path, Args: []string{"sh", "-c", "echo; read line"}}
	input, _ := cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	output.Read(make([]byte, 1))
	stat, err := Of(cmd.Process.Pid, procfs.Proc.Stat)
	if err != nil || stat.Comm != name || stat.State == "Z" || stat.PPID != os.Getpid() {
		t.Errorf("read %+v: %v", stat, err)
	}
	input.Close()
	cmd.Wait()
	if after, err := Of(cmd.Process.Pid, procfs.Proc.Stat); err == nil && after.Starttime == stat.Starttime {
		t.Errorf("after its end, read %+v", after)
	}
}

func TestASettingThatCannotBeReadIsZero(t *testing.T) {
	if ports := Sysctl("net.ipv4.ip_local_port_range", 2); ports[0] == 0 || ports[1] < ports[0] {
		t.Errorf("the outgoing ports are %v", ports)
	}
	if values := Sysctl("kernel.no_such_setting", 2); !slices.Equal(values, []int{0, 0}) {
		t.Errorf("got %v", values)
	}
}
