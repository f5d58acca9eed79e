package examples

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/fleetwave/fleetwave/internal/distribution/image/imagetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func writeScript(t *testing.T, path, script string) string {
	supervisortest.WriteProgram(t, path, []byte("#!/bin/sh\n"+script+"\n"))
	return path
}

// startWithWeakHost starts a fleet whose first host has a mount namespace of its own, in which a script has run.
func startWithWeakHost(t *testing.T, script string) devtest.Fleet {
	t.Parallel()
	needRoot(t)
	f, dir := devtest.Start(t), t.TempDir()
	program := f.Program
	weaken := writeScript(t, filepath.Join(dir, "weaken"), script+"\nexec "+program+` "$@"`)
	f.Program = writeScript(t, filepath.Join(dir, "agent"), "exec unshare --mount "+weaken+` "$@"`)
	if err := f.Restart(firstHost(f)); err != nil {
		t.Fatal(err)
	}
	f.Program = program
	return f
}

func TestAHostThatTakesLongerThanAPermitToPrepareAProgramStartsItOnce(t *testing.T) {
	devtest.Need(t, "runc", "/usr/sbin/nginx")
	tools := t.TempDir()
	writeScript(t, filepath.Join(tools, "runc"),
		fmt.Sprintf("/bin/sleep %v\nexec %s \"$@\"", fleet.ExtendedPermitLife.Seconds(), must(exec.LookPath("runc"))))
	f := startWithWeakHost(t, "PATH="+tools+":$PATH")
	archive := filepath.Join(t.TempDir(), "image.tar")
	devtest.Run(t, "sh", "container/make-image.sh", archive)

	service := deployed{fleet: f, name: "slow"}
	applyRun(t, f, service.name, "{runtime: container}\nrollout: {waves: [100], bake: 0s, deadline: 1m}")
	service.runScript(t, imagetest.Save(t, withScript(t, must(tarball.ImageFromPath(archive, nil)), "root", "")))
	if log := service.log(); strings.Count(log, "started as process") != 1 || strings.Contains(log, "permit ran out") {
		t.Error(log)
	}
}

func TestAHostWithoutTheMemoryControllerSaysSoBeforeAShip(t *testing.T) {
	f := startWithWeakHost(t, `umount -l /sys/fs/cgroup/memory
		mount --bind /dev/null $(findmnt -nt cgroup2 -o TARGET | head -1)/cgroup.controllers`)
	const lack = "lacks the memory controller"
	dir := t.TempDir()
	plan := func(limits string) string {
		return f.Do(t, "plan", writeScript(t, filepath.Join(dir, "limited.yaml"),
			"name: limited\nrun: {command: sleep 600, limits: {"+limits+"}}\nrollout: {waves: [100], bake: 0s, deadline: 1m}"))
	}
	supervisortest.Eventually(t, "plan warns", func() bool {
		return strings.Contains(plan("memory: 64MiB"), "cannot enforce run.limits.memory, and would not start the program. On "+firstHost(f).Name)
	})
	if output := plan(""); strings.Contains(output, "cannot enforce") {
		t.Errorf("for a service without limits, plan says:\n%s", output)
	}
	if output := plan("memory: 64MiB"); !strings.Contains(output, lack) {
		t.Errorf("plan says:\n%s", output)
	}
	f.Do(t, "apply", filepath.Join(dir, "limited.yaml"))
	f.Do(t, "ship", dir, "--service", "limited", "--detach")
	supervisortest.Eventually(t, "the host names what it lacks", func() bool { return strings.Contains(f.Do(t, "hosts", "--service", "limited"), lack) })
}

func TestAHostThatCannotKeepServicesApartStartsOnlyIfItIsToldToTrustThem(t *testing.T) {
	const withoutCgroupV2 = "umount -l $(findmnt -nt cgroup2 -o TARGET)"
	f, dir := startWithWeakHost(t, withoutCgroupV2), t.TempDir()
	supervisortest.Eventually(t, "the host that trusts its programs is named", func() bool {
		report, _ := f.Command("doctor").CombinedOutput()
		return strings.Contains(string(report), "programs can take each other's ports")
	})
	address := supervisortest.Address()
	output, err := exec.Command("unshare", "--mount", "timeout", "2m", "sh", "-c", withoutCgroupV2+`; exec "$@"`, "sh", f.Program, "agent",
		"--token", strings.TrimSpace(f.Do(t, "token", "create", "--role", "host", "--any-host")), "--identity", dir+"/identity", "--data", dir+"/data",
		"--name", "weak", "--region", "us-east", "--advertise", address, "--listen", address).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "mount cgroup v2") || !strings.Contains(string(output), "--trust-programs") {
		t.Errorf("%v: %s", err, output)
	}
}
