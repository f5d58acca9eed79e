package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// The machine has the package of 1.0.0, and the rest of the fleet runs 3.0.0. The agent that is rolled out is 2.0.0.
func TestAnUpgradeUnderARealSystemdWithARebootInTheMiddle(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	m, dir := bootMachine(t), t.TempDir()
	build := func(version string) string {
		binary := filepath.Join(dir, version, "fleetwave")
		devtest.Run(t, "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-o", binary,
			"-ldflags=-s -X github.com/fleetwave/fleetwave/internal/operator/cli.release="+version, "../cmd/fleetwave")
		return binary
	}
	fleet := devtest.StartWith(t, build("3.0.0"))
	devtest.Run(t, "env", "VERSION=1.0.0", "debian/build", dir)
	devtest.Run(t, "sh", "-c", `cp "$0"/*.deb /proc/$1/root/fleetwave.deb`, dir, m.systemd())
	agent, web := supervisortest.Address(), supervisortest.Address()
	m.do("dpkg --install /fleetwave.deb && FLEETWAVE_TOKEN=%s fleetwave-join agent --name agent --bind 127.0.0.1 --region eu-west --advertise %s --listen %[2]s",
		strings.TrimSpace(fleet.Do(t, "token", "create", "--role", "host", "--any-host")), agent)
	devtest.Run(t, "cp", supervisortest.Command("")[0], dir+"/server")
	write(t, dir+"/web.yaml", "name: web\nhosts: {name: agent}\nrollout: {waves: [100], bake: 0s}\n"+
		"run: {command: [./server, program, v1], listen: '"+web+"', front: http, health: {http: /health}}\n")
	fleet.Do(t, "apply", dir+"/web.yaml")
	fleet.Do(t, "ship", dir+"/server", "--service", "web")
	await := func(host, versions string) {
		t.Helper()
		eventually(t, host+" to have "+versions, func() bool { return strings.Contains(fleet.Do(t, "hosts", "show", host), " "+versions+", on ") })
	}
	reboot := func() {
		former := m.systemd()
		_ = m.command("systemctl reboot").Run() // The reboot may end this command too.
		m.awaitBoot(former)
	}
	starts := func(onTrial string) int {
		return strings.Count(m.do("journalctl -u fleetwave-agent --no-pager"), "version=2.0.0 on_trial="+onTrial)
	}

	t.Log("what is refused")
	expectFailure(t, fleet.Command("upgrade", build("4.0.0")), "newer than the controller")
	expectFailure(t, fleet.Command("upgrade", os.Args[0]), "not a binary of Fleetwave")

	t.Log("upgrade, and reboot during the trial")
	load, main := supervisortest.StartLoad(web, 2), m.agentPID()
	load.Await(t, "v1")
	fleet.Do(t, "upgrade", build("2.0.0"), "--waves", "100", "--bake", "10s", "--detach")
	await("agent", "2.0.0")
	fleet.Do(t, "pause", "fleetwave-agent") // It must not succeed before the reboot.
	lastPing := func() string { return m.do("systemctl show --value -p WatchdogTimestampMonotonic fleetwave-agent") }
	first := lastPing()
	eventually(t, "the launcher to tell the watchdog of the agent's progress", func() bool { return lastPing() != first })
	if load.Stop(t); m.agentPID() != main {
		t.Error("systemd saw the agent restart")
	}
	reboot()
	fleet.Do(t, "resume", "fleetwave-agent")
	fleet.Do(t, "watch", "fleetwave-agent")
	await("eu-west-1", "3.0.0")
	if starts("true") != 2 || starts("false") != 0 {
		t.Error("the reboot must bring back the old agent, which starts the trial again on a permit")
	}

	t.Log("once it is confirmed, the new agent starts at once, and so do its supervisors")
	eventually(t, "the agent to be confirmed", func() bool {
		return !strings.Contains(m.do("cat /var/lib/fleetwave/agent/data/agents/record.json"), "on_trial")
	})
	reboot()
	await("agent", "2.0.0")
	eventually(t, "the program to serve again", func() bool { return supervisortest.Get(web, "/") == "v1" })
	if starts("true") != 2 || starts("false") != 1 {
		t.Error("a confirmed agent must start without a trial")
	}

	t.Log("a newer installed binary wins, and a rollback returns to whatever is installed")
	load = supervisortest.StartLoad(web, 2)
	devtest.Run(t, "install", fleet.Program, "/proc/"+m.systemd()+"/root/usr/bin/fleetwave")
	m.do("systemctl restart fleetwave-agent")
	await("agent", "3.0.0")
	m.do("dpkg --install /fleetwave.deb")
	await("agent", "2.0.0")
	fleet.Do(t, "rollback", "fleetwave-agent")
	await("agent", "1.0.0")
	load.Stop(t)
}
