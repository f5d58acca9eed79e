package deploy

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

var eventually = waittest.Poller(100*time.Millisecond, 3*time.Minute)

// A machine is a container whose process 1 is a real systemd. See testdata/machine.sh.
type machine struct {
	t      *testing.T
	cgroup string
}

func bootMachine(t *testing.T) machine {
	devtest.Need(t, "systemctl", "dpkg", "nsenter", "setpriv")
	hierarchy := regexp.MustCompile(`(?m)^\S+ (\S+) cgroup2 `).FindStringSubmatch(read(t, "/proc/mounts"))
	if os.Geteuid() != 0 || hierarchy == nil {
		t.Skip("needs root and cgroup v2")
	}
	cgroup, err := os.MkdirTemp(hierarchy[1], "fleetwave-test-")
	if err != nil {
		t.Fatal(err)
	}
	m := machine{t, cgroup}
	script, _ := filepath.Abs("testdata/machine.sh")
	power := exec.Command("sh", script, "run", t.TempDir(), cgroup)
	power.Stderr = t.Output()
	power.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL}
	t.Cleanup(m.removeCgroups)
	if err := power.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			journal, _ := m.command("journalctl --no-pager --lines 150").CombinedOutput()
			t.Logf("%s", journal)
		}
		_ = power.Process.Kill()
		_ = power.Wait()
	})
	m.awaitBoot("")
	return m
}

func (m machine) removeCgroups() {
	var all []string
	_ = filepath.WalkDir(m.cgroup, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			all = append(all, path)
		}
		return nil
	})
	for _, path := range slices.Backward(all) {
		_ = os.Remove(path)
	}
}

// systemd returns the id of the machine's process 1, or "" while it has none.
func (m machine) systemd() string {
	lists, _ := filepath.Glob(m.cgroup + "/*/init.scope/cgroup.procs")
	for _, list := range lists {
		processes, _ := os.ReadFile(list)
		for pid := range strings.FieldsSeq(string(processes)) {
			if status, _ := os.ReadFile("/proc/" + pid + "/status"); regexp.MustCompile(`NSpid:.*\t1\n`).Match(status) {
				return pid
			}
		}
	}
	return ""
}

// awaitBoot waits until a systemd other than the former one has started everything.
func (m machine) awaitBoot(former string) {
	eventually(m.t, "the machine to boot", func() bool {
		return m.systemd() != former && m.command("systemctl is-active multi-user.target").Run() == nil
	})
}

func (m machine) command(script string) *exec.Cmd {
	cmd := exec.Command("nsenter", "--target="+m.systemd(), "--all", "--root", "--wd", "sh", "-ec", script)
	cmd.Env = []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin"}
	return cmd
}

// do runs a script that has to succeed, and returns what it printed.
func (m machine) do(format string, args ...any) string {
	m.t.Helper()
	script := fmt.Sprintf(format, args...)
	output, err := m.command(script).CombinedOutput()
	if err != nil {
		m.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return strings.TrimSpace(string(output))
}

func (m machine) agentPID() string { return m.do("systemctl show --value -p MainPID fleetwave-agent") }

// slowRequest takes some time over its body. It reports whether the host took the request, and whether that failed.
func slowRequest(address string, lasts time.Duration, onTaken func()) (taken bool, err error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(lasts + supervisortest.Patience))
	fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
	in := bufio.NewReader(conn)
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return false, err
	}
	if response.StatusCode == http.StatusContinue {
		onTaken()
		time.Sleep(lasts)
		fmt.Fprint(conn, "!")
	}
	for response.StatusCode == http.StatusContinue { // The front and the program may each say so.
		if response, err = http.ReadResponse(in, nil); err != nil {
			return true, err
		}
	}
	if body, err := io.ReadAll(response.Body); response.StatusCode != http.StatusOK || !strings.HasSuffix(string(body), "!") {
		return true, fmt.Errorf("%s %q: %v", response.Status, body, err)
	}
	return true, nil
}

// rebootUnderLoad keeps slow requests coming. A host that is going down may turn new ones away, but must finish the others.
func (m machine) rebootUnderLoad(address string) {
	var (
		clients         sync.WaitGroup
		taken           atomic.Int32
		ordered, booted atomic.Bool
	)
	defer clients.Wait()
	defer booted.Store(true)
	request := func(lasts time.Duration) {
		clients.Go(func() {
			if wasTaken, err := slowRequest(address, lasts, func() { taken.Add(1) }); err != nil && (wasTaken || !ordered.Load()) {
				m.t.Errorf("a request of %v failed: %v", lasts, err)
			}
		})
	}
	request(100 * time.Second) // This is within the service's drain, and longer than systemd gives a unit by default.
	clients.Go(func() {
		for ; !booted.Load(); time.Sleep(50 * time.Millisecond) {
			request(4 * time.Second)
		}
	})
	eventually(m.t, "requests to be under way", func() bool { return taken.Load() >= 20 })
	former := m.systemd()
	ordered.Store(true)
	_ = m.command("systemctl reboot").Run() // The reboot may end this command too.
	m.awaitBoot(former)
	m.t.Logf("%d slow requests were taken", taken.Load())
}

func TestThePackageUnderARealSystemd(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	m, fleet, dir := bootMachine(t), devtest.Start(t), t.TempDir()
	devtest.Run(t, "env", "VERSION=1", "debian/build", dir)
	devtest.Run(t, "sh", "-c", `cp "$0"/*.deb /proc/$1/root/fleetwave.deb`, dir, m.systemd())
	m.do("dpkg --install /fleetwave.deb")

	t.Log("join")
	join := func(role, tokenFlag, address, flags string) string {
		token := strings.TrimSpace(fleet.Do(t, "token", "create", "--role", role, tokenFlag))
		if role == "agent" {
			flags = "--bind 127.0.0.1 " + flags // The machine may add no route for remote clients, since it shares this one's network.
		}
		return fmt.Sprintf("FLEETWAVE_TOKEN=%s fleetwave-join %s --name %[2]s --region eu-west --advertise %s --listen %[3]s %s",
			token, role, address, flags)
	}
	agent, relay, web := supervisortest.Address(), supervisortest.Address(), supervisortest.Address()
	m.do("%s", join("relay", "--name=relay", relay, ""))
	m.do("%s", join("agent", "--any-host", agent, ""))
	_, withoutToken, _ := strings.Cut(join("agent", "--any-host", agent, `--label "note=a b" --rack '"$it'"'"'s \n'`), " ")
	m.do("%s", withoutToken)
	if args := m.do(`tr '\0' '|' </proc/%s/cmdline`, m.agentPID()); !strings.HasSuffix(args, `|--label|note=a b|--rack|"$it's \n|`) {
		t.Errorf("the agent's arguments are %s", args)
	}
	// Enrolment lets this mistake pass, since the host has enrolled already.
	mistaken := strings.Replace(join("agent", "--any-host", agent, ""), "--listen "+agent, "--listen 127.0.0.1:-1", 1)
	expectFailure(t, m.command(mistaken), "invalid port")
	m.do("%s", join("agent", "--any-host", agent, ""))

	t.Log("ship")
	build := filepath.Join(t.TempDir(), "server")
	devtest.Run(t, "cp", supervisortest.Command("")[0], build)
	write(t, dir+"/web.yaml", "name: web\nhosts: {name: agent}\nrollout: {waves: [100], bake: 0s}\n"+
		// A program that finished its requests by itself would pass without being drained.
		"run: {command: [./server, program, v1, "+supervisortest.DiesOnSIGTERM+"],\n"+
		"  listen: '"+web+"', front: http, health: {http: /health}, data: files, replace: start-first, drain: 5m}\n")
	fleet.Do(t, "apply", dir+"/web.yaml")
	fleet.Do(t, "ship", build, "--service", "web")

	t.Log("restart the agent, upgrade it, and have it stop making progress")
	load := supervisortest.StartLoad(web, 2)
	load.Await(t, "v1")
	m.do(`mkdir /run/systemd/system/fleetwave-agent.service.d && cd /run/systemd/system/fleetwave-agent.service.d
		grep ^WatchdogSec /usr/lib/systemd/system/fleetwave-agent.service
		printf '[Service]\nWatchdogSec=15\n' >short.conf
		systemctl daemon-reload && systemctl restart fleetwave-agent && dpkg --install /fleetwave.deb`)
	lastPing := func() string { return m.do("systemctl show --value -p WatchdogTimestampMonotonic fleetwave-agent") }
	stuck, first := m.agentPID(), lastPing()
	eventually(t, "the agent to tell the watchdog of its progress", func() bool { return lastPing() != first })
	m.do("kill -STOP %s", stuck)
	eventually(t, "the watchdog to replace the agent, which leaves its goroutines in the journal", func() bool {
		return !slices.Contains([]string{stuck, "0"}, m.agentPID()) &&
			strings.Contains(m.do("journalctl -u fleetwave-agent --no-pager"), "agent.Host.Run")
	})
	load.Stop(t)

	t.Log("reboot")
	m.rebootUnderLoad(web)
	eventually(t, "the program to serve again", func() bool { return supervisortest.Get(web, "/") == "v1" })
	m.do("systemctl is-active fleetwave-relay")
	if journal := m.do("journalctl -u fleetwave-programs"); !strings.Contains(journal, "Deactivated successfully") {
		t.Errorf("the shutdown went on before the programs had drained:\n%s", journal)
	}

	t.Log("purge")
	const precious = "/var/lib/fleetwave/agent/data/builds/db/precious"
	said := m.do(`file=%s && mkdir -p "${file%%/*}" && touch "$file" && dpkg --purge fleetwave`, precious)
	m.do("test -e %s", precious)
	if !strings.Contains(said, "\n/var/lib/fleetwave/agent\n") {
		t.Errorf("a purge must say what it has left, and said:\n%s", said)
	}
	if left := m.do(`find /etc/fleetwave /etc/systemd/system/*/fleetwave* ! -type d 2>/dev/null || :`); left != "" {
		t.Errorf("a purge must delete the settings, and left:\n%s", left)
	}
	if running := m.do(`cat /proc/[0-9]*/comm`); strings.Contains(running, "fleetwave") || supervisortest.Get(web, "/") == "v1" {
		t.Errorf("after a purge these are running:\n%s", running)
	}
}

func TestProgramsAreDrainedUnderARealSystemdWhereverTheDataFolderIs(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	m, fleet, dir := bootMachine(t), devtest.Start(t), t.TempDir()
	devtest.Run(t, "env", "VERSION=1", "debian/build", dir)
	devtest.Run(t, "sh", "-c", `cp "$0"/*.deb /proc/$1/root/fleetwave.deb`, dir, m.systemd())
	m.do("dpkg --install /fleetwave.deb")
	agent, web := supervisortest.Address(), supervisortest.Address()
	token := strings.TrimSpace(fleet.Do(t, "token", "create", "--role", "host", "--any-host"))
	m.do("FLEETWAVE_TOKEN=%s fleetwave-join agent --name agent --bind 127.0.0.1 --region eu-west --advertise %s --listen %[2]s --data /srv/large-disk", token, agent)
	build := filepath.Join(t.TempDir(), "server")
	devtest.Run(t, "cp", supervisortest.Command("")[0], build)
	write(t, dir+"/web.yaml", "name: web\nhosts: {name: agent}\nrollout: {waves: [100], bake: 0s}\nrun: {command: [./server, program, v1], listen: '"+web+"', health: {http: /health}}\n")
	fleet.Do(t, "apply", dir+"/web.yaml")
	fleet.Do(t, "ship", build, "--service", "web")

	m.do("systemctl stop fleetwave-programs")
	if supervisortest.Get(web, "/") == "v1" {
		t.Error("the program has not been drained")
	}
}
