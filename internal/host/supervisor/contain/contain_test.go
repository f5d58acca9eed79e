package contain

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// Containers are tested with real programs in package supervisor.

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "lacks" {
		fmt.Print(strings.Join(Lacks(), "\n"))
		return
	}
	m.Run()
}

func TestAnUnprivilegedProcessSaysWhatItLacks(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing user needs root")
	}
	if lacks := Lacks(); len(lacks) > 0 {
		t.Skip("even root lacks something here:", lacks)
	}
	cmd := exec.Command("/proc/self/exe", "lacks")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	out, err := cmd.Output()
	if err != nil || !strings.Contains(string(out), "no cgroup") || !strings.Contains(string(out), "no read-only view") {
		t.Fatalf("got %q, %v", out, err)
	}
}

func TestTheOwnCgroupIsFoundInEachLayout(t *testing.T) {
	const (
		unit    = "/system.slice/fleetwave-agent.service"
		unified = "35 24 0:30 / /sys/fs/cgroup rw,nosuid shared:9 - cgroup2 cgroup2 rw,nsdelegate\n"
		hybrid  = "30 25 0:26 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw\n" +
			"31 25 0:27 / /sys/fs/cgroup/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n" +
			"32 25 0:28 / /sys/fs/cgroup/pids rw - cgroup cgroup rw,pids\n"
		inHybrid = "3:pids:/a\n2:cpu,cpuacct:/b\n0::/c\n"
		docker   = "32 25 0:28 /docker/1f /sys/fs/cgroup/pids rw - cgroup cgroup rw,pids\n"
	)
	for _, c := range []struct {
		hierarchy                 hierarchy
		memberships, mounts, want string
	}{
		{v2, "0::" + unit + "\n", unified, "/sys/fs/cgroup" + unit},
		{v1, "0::" + unit + "\n", unified, ""},
		{v2, inHybrid, hybrid, "/sys/fs/cgroup/unified/c"},
		{v1, inHybrid, hybrid, "/sys/fs/cgroup/pids/a"},
		{v1, "3:pids:/docker/1f\n", docker, "/sys/fs/cgroup/pids"},
		{v1, "3:pids:/docker/2e\n", docker, ""},
		{v2, "3:pids:/a\n", hybrid, ""},
	} {
		if got := findCgroup(c.hierarchy, c.memberships, c.mounts); got != c.want {
			t.Errorf("hierarchy %q of %q is at %q, want %q", c.hierarchy, c.memberships, got, c.want)
		}
	}
}
