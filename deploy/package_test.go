package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/internal/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/keeper/keepertest"
)

// startUnit runs a unit's command as systemd would, but under another root.
func startUnit(t *testing.T, root, role string) {
	setting := func(path, key string) string {
		return regexp.MustCompile(`(?m)^` + key + `=(.*)`).FindStringSubmatch(read(t, root+path))[1]
	}
	unit := "/usr/lib/systemd/system/fleetwave-" + role + ".service"
	line := strings.ReplaceAll(" "+setting(unit, "ExecStart"), " /", " "+root+"/")
	flags := setting(strings.TrimPrefix(setting(unit, "EnvironmentFile"), "-"), "FLAGS")
	args := strings.Fields(strings.Replace(line, "$FLAGS", flags, 1))
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
}

func TestThePackageMakesAFleet(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "dpkg-deb", "systemd-analyze")
	dir := t.TempDir()
	root := filepath.Join(dir, "root")
	devtest.Run(t, "env", "VERSION=1.2.3", "debian/build", dir)
	packages, _ := filepath.Glob(dir + "/fleetwave_1.2.3_*.deb")
	devtest.Run(t, "dpkg-deb", "--raw-extract", strings.Join(packages, " "), root)
	devtest.Run(t, "sh", "-n", root+"/DEBIAN/postinst")
	devtest.Run(t, "sh", "-n", root+"/DEBIAN/prerm")
	program := root + "/usr/bin/fleetwave"
	if version := devtest.Run(t, program, "version"); !strings.HasPrefix(version, "fleetwave 1.2.3,") {
		t.Errorf("it calls itself %s", version)
	}

	units, _ := filepath.Glob(root + "/usr/lib/systemd/system/*.service")
	if len(units) != 5 || !strings.Contains(read(t, units[0]), "\nKillMode=process\n") {
		t.Errorf("of %v, the agent's must leave its programs running", units)
	}
	for _, unit := range units {
		moved := filepath.Join(dir, filepath.Base(unit))
		text := strings.ReplaceAll(read(t, unit), "/usr/bin/fleetwave", program)
		if err := os.WriteFile(moved, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if complaints := devtest.Run(t, "systemd-analyze", "verify", "--man=no", moved); complaints != "" {
			t.Error(complaints)
		}
	}

	join := func(role, credentials string, flags ...string) []string {
		return append([]string{"FLEETWAVE_ROOT=" + root, root + "/usr/sbin/fleetwave-join", role, credentials}, flags...)
	}
	admin := func(args ...string) string {
		return strings.TrimSpace(devtest.Run(t, program, append(args, "--identity", dir+"/keys/admin")...))
	}
	address := keepertest.Address()
	devtest.Run(t, program, "fleet", "create", "--dir", dir+"/keys", "--controller", "c1=eu="+address)
	devtest.Run(t, "env", join("controller", dir+"/keys/c1", "--listen", address)...)
	startUnit(t, root, "controller")
	keepertest.Eventually(t, "the controller leads", func() bool {
		return exec.Command(program, "audit", "--identity", dir+"/keys/admin").Run() == nil
	})
	for _, role := range [][2]string{{"relay", "relay"}, {"store", "store"}, {"agent", "host"}} {
		address, health := keepertest.Address(), keepertest.Address()
		flags := []string{"--region", "eu", "--advertise", address, "--listen", address, "--metrics-listen", health}
		expectFailure(t, exec.Command("env", join(role[0], "fw1.wrong", flags...)...), "copy the whole line")
		devtest.Run(t, "env", join(role[0], admin("token", "create", "--role", role[1]), flags...)...)
		startUnit(t, root, role[0])
		keepertest.Eventually(t, role[0]+" is well", func() bool { return keepertest.Get(health, "/healthz") == "ok\n" })
	}
}
