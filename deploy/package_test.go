package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// startUnit runs a unit's command as systemd would, but under another root.
func startUnit(t *testing.T, root, role string) *os.Process {
	setting := func(path, key string) string {
		return regexp.MustCompile(`(?m)^` + key + `=(.*)`).FindStringSubmatch(read(t, root+path))[1]
	}
	unit := "/usr/lib/systemd/system/fleetwave-" + role + ".service"
	line := strings.ReplaceAll(" "+setting(unit, "ExecStart"), " /", " "+root+"/")
	flags := setting(strings.TrimPrefix(setting(unit, "EnvironmentFile"), "-"), "FLAGS")
	args := strings.Fields(strings.Replace(line, "$FLAGS", flags, 1))
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if user := userOf(t, root, role); user != nil {
		cmd.SysProcAttr.Credential = user
		devtest.Run(t, "chown", "-R", fmt.Sprint(user.Uid, ":", user.Gid), root+"/var/lib/fleetwave/"+role)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return cmd.Process
}

// userOf returns the user that a role's unit names, as systemd-sysusers made it, or nil for root.
func userOf(t *testing.T, root, role string) *syscall.Credential {
	unit := read(t, root+"/usr/lib/systemd/system/fleetwave-"+role+".service")
	name := regexp.MustCompile(`(?m)^User=(.*)`).FindStringSubmatch(unit)
	if name == nil || os.Geteuid() != 0 {
		return nil
	}
	_, entry, _ := strings.Cut("\n"+read(t, root+"/etc/passwd"), "\n"+name[1]+":x:")
	var user syscall.Credential
	if _, err := fmt.Sscanf(entry, "%d:%d", &user.Uid, &user.Gid); err != nil {
		t.Fatalf("the package does not make the user %s", name[1])
	}
	return &user
}

func checkThatEachRoleReadsOnlyItsOwnKey(t *testing.T, root string) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	for _, reader := range []string{"controller", "relay", "store"} {
		for _, owner := range []string{"controller", "relay", "store", "agent"} {
			cat := exec.Command("cat", root+"/var/lib/fleetwave/"+owner+"/identity/key.pem")
			cat.SysProcAttr = &syscall.SysProcAttr{Credential: userOf(t, root, reader)}
			if err := cat.Run(); (err == nil) != (reader == owner) {
				t.Errorf("the %s's user reading the %s's key: error %v", reader, owner, err)
			}
		}
	}
}

// With no controller to answer, enrolment goes on for as long as it takes to look at the processes.
func checkThatATokenStaysInNoArguments(t *testing.T, root, token string) {
	join, folder := root+"/usr/sbin/fleetwave-join", t.TempDir()
	for name, args := range map[string][]string{
		"in the environment": {"env", "FLEETWAVE_TOKEN=" + token, join, "builder"},
		"on standard input":  {join, "builder", "-"},
		"as an argument":     {join, "builder", token},
		"as a flag":          {root + "/usr/bin/fleetwave", "builder", "--identity", folder, "--data", folder, "--token", token},
	} {
		health := supervisortest.Address()
		cmd := exec.Command(args[0], append(args[1:], "--region", "eu", "--metrics-listen", health)...)
		cmd.Env, cmd.Stdin, cmd.Stderr = append(os.Environ(), "FLEETWAVE_ROOT="+root), strings.NewReader(token), t.Output()
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		stop := sync.OnceFunc(func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL); _ = cmd.Wait() })
		defer stop()
		supervisortest.Eventually(t, "enrolment with the token "+name, func() bool {
			return strings.Contains(supervisortest.Get(health, "/metrics"), "# HELP")
		})
		files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, file := range files {
			if args, _ := os.ReadFile(file); strings.Contains(string(args), token) {
				t.Errorf("with the token %s, anybody can read %.80q", name, args)
			}
		}
		stop()
	}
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
	devtest.Run(t, "sh", "-n", root+"/DEBIAN/postrm")
	if os.Geteuid() == 0 {
		devtest.Run(t, "install", "-d", "-m", "755", filepath.Dir(dir), dir, root+"/etc")
		devtest.Run(t, "systemd-sysusers", "--root", root)
	}
	program := root + "/usr/bin/fleetwave"
	if version := devtest.Run(t, program, "version"); !strings.HasPrefix(version, "fleetwave 1.2.3,") {
		t.Errorf("it calls itself %s", version)
	}

	units, _ := filepath.Glob(root + "/usr/lib/systemd/system/*.service")
	if len(units) != 7 || !strings.Contains(read(t, units[0]), "\nKillMode=process\n") {
		t.Errorf("of %v, the agent's must leave its programs running", units)
	}
	verify := []string{"verify", "--man=no"}
	for _, unit := range units {
		moved := filepath.Join(dir, filepath.Base(unit))
		text := strings.ReplaceAll(read(t, unit), "/usr/bin/fleetwave", program)
		if err := os.WriteFile(moved, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		verify = append(verify, moved)
	}
	if complaints := devtest.Run(t, "systemd-analyze", verify...); complaints != "" {
		t.Error(complaints)
	}

	join := func(role, credentials string, flags ...string) []string {
		return append([]string{"FLEETWAVE_ROOT=" + root, root + "/usr/sbin/fleetwave-join", role, credentials}, flags...)
	}
	admin := func(args ...string) string {
		return strings.TrimSpace(devtest.Run(t, program, append(args, "--identity", dir+"/keys/admin")...))
	}
	address := supervisortest.Address()
	devtest.Run(t, program, "fleet", "create", "--dir", dir+"/keys", "--controller", "c1=eu="+address)
	devtest.Run(t, "env", join("controller", dir+"/keys/c1", "--listen", address)...)
	controller := startUnit(t, root, "controller")
	supervisortest.Eventually(t, "the controller leads", func() bool {
		return exec.Command(program, "audit", "--identity", dir+"/keys/admin").Run() == nil
	})
	for _, role := range [][2]string{{"relay", "--name=relay"}, {"store", "--name=store"}, {"agent", "--any-host"}} {
		address, health := supervisortest.Address(), supervisortest.Address()
		flags := []string{"--name", role[0], "--region", "eu", "--advertise", address, "--listen", address, "--metrics-listen", health}
		if role[0] == "agent" {
			flags = append(flags, "--trust-programs") // This test needs no root.
		}
		expectFailure(t, exec.Command("env", join(role[0], "fw1.wrong", flags...)...), "copy the whole line")
		devtest.Run(t, "env", join(role[0], admin("token", "create", "--role", role[0], role[1]), flags...)...)
		startUnit(t, root, role[0])
		supervisortest.Eventually(t, role[0]+" is well", func() bool { return supervisortest.Get(health, "/healthz") == "ok\n" })
	}
	t.Run("a token stays in no arguments", func(t *testing.T) {
		token := admin("token", "create", "--role", "builder")
		if err := controller.Signal(syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		checkThatATokenStaysInNoArguments(t, root, token)
	})
	t.Run("each role reads only its own key", func(t *testing.T) { checkThatEachRoleReadsOnlyItsOwnKey(t, root) })
}
