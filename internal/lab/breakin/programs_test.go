package breakin

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// A sharedHost is one host of a target, on which services run as users of their own.
type sharedHost struct {
	*target
	node *api.Node
	// mail is a folder that any user may write to. Programs and the test tell each other there how far they have got.
	mail string
}

func newSharedHost(t *testing.T) sharedHost {
	if os.Geteuid() != 0 {
		t.Skip("services have users of their own only under a root agent")
	}
	devtest.Need(t, "python3")
	f := newTarget(t)
	return f.sharedHost(t, 0)
}

func (f target) sharedHost(t *testing.T, i int) sharedHost {
	f.t = t
	mail := must(os.MkdirTemp(filepath.Dir(f.Dir), "mail"))(t)
	must(0, os.Chmod(mail, 0o777))(t)
	return sharedHost{&f, f.Of(host)[i], mail}
}

func (h sharedHost) write(dir, name, text string) string {
	path := filepath.Join(dir, name)
	must(0, os.WriteFile(path, []byte(text), 0o755))(h.t)
	return path
}

// await returns a file of the mail folder, once it has any text.
func (h sharedHost) await(name string) (text string) {
	h.t.Helper()
	h.eventually("a program to write "+name, func() bool {
		bytes, _ := os.ReadFile(filepath.Join(h.mail, name))
		text = string(bytes)
		return text != ""
	})
	return text
}

// define makes a service of this host alone, from the keys of its run section.
func (h sharedHost) define(name, run string) {
	h.Do(h.t, "apply", h.write(h.t.TempDir(), "service.yaml",
		fmt.Sprintf("name: %s\nrun: {%s}\nhosts: {name: %s}\nrollout: {waves: [100], bake: 0s, deadline: 1m}\n", name, run, h.node.Name)))
}

const pythonPrelude = `
import fcntl, os, socket, time
os.chdir(%q)
def tell(name, text="yes"):
    open(name + ".new", "w").write(text)
    os.rename(name + ".new", name)
def hear(name):
    while not os.path.exists(name): time.sleep(0.01)
    return open(name).read()
def take(ip, port, listen=True):
    s = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, listen)
    try: s.bind((ip, int(port)))
    except OSError: return None
    if listen: s.listen()
    return s
`

// shipPython ships a script, with some more keys for its run section.
func (h sharedHost) shipPython(name, run, script string) {
	h.t.Helper()
	h.define(name, "command: [/usr/bin/python3, run.py], "+run)
	build := h.t.TempDir()
	h.write(build, "run.py", fmt.Sprintf(pythonPrelude, h.mail)+script+"\ntime.sleep(600)\n")
	h.Do(h.t, "ship", build, "--service", name)
}

// restartsAgentDespite has a script do its worst while the agent is down. The script tells "done" when it has.
func (h sharedHost) restartsAgentDespite(script string) {
	h.shipPython("thief", "", "hear('agent is down')\n"+script+"\ntell('done')")
	h.Halt(h.node)
	h.write(h.mail, "agent is down", "yes")
	h.await("done")
	must(0, h.Restart(h.node))(h.t)
	h.shipPython("other", "", "")
}

func TestAProgramSeesNeitherTheTemporaryFilesNorTheArgumentsOfAnother(t *testing.T) {
	h := newSharedHost(t)
	h.shipPython("victim", "", `
paths = ["%s/orders-%d" % (folder, os.getpid()) for folder in ["/tmp", "/var/tmp"]]
for path in paths: open(path, "w").close()
tell("paths", " ".join(paths + ["/proc/%d/cmdline" % os.getpid()]))
tell("own", str([os.access(path, os.R_OK) for path in hear("paths").split()]))`)
	h.shipPython("thief", "", `tell("seen", str([path for path in hear("paths").split() if os.path.exists(path)]))`)
	if own, seen := h.await("own"), h.await("seen"); own != "[True, True, True]" || seen != "[]" {
		t.Errorf("the one can read %s, and the other sees %s", own, seen)
	}
}

func TestAProgramCannotLockTheAgentOut(t *testing.T) {
	h := newSharedHost(t)
	h.restartsAgentDespite(fmt.Sprintf(`
data = %q
for path in [data] + [os.path.join(folder, name) for folder, folders, files in os.walk(data) for name in folders + files]:
    try: fcntl.flock(os.open(path, os.O_RDONLY | os.O_NONBLOCK), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError: pass`, filepath.Join(h.Dir, "data", h.node.Name)))
}

func TestAProgramCannotTakeTheAgentsPorts(t *testing.T) {
	h := newSharedHost(t)
	h.restartsAgentDespite(fmt.Sprintf(`held = [take(*address.split(":")) for address in [%q, %q]]`, h.node.Address, h.MetricsAddress(h.node)))
}

// The thief lets go as soon as its victim has failed, so that looking at the ports afterwards would show nothing.
func TestAProgramCannotTakeAnotherServicesPorts(t *testing.T) {
	h := newSharedHost(t)
	h.shipPython("thief", "", `
port, admin = hear("ports").split()
held = [take("127.0.0.1", port, listen=False), take("::", port, listen=False), take("127.0.0.1", admin)]
tell("taken", str([s.getsockname() for s in held if s]))
hear("failed")
held = None
tell("released")`)
	main, admin := supervisortest.Address(), supervisortest.Address()
	h.shipPython("victim", fmt.Sprintf("listen: %q, front: tcp, ports: {admin: {listen: %q}}", main, admin), `
tell("ports", os.environ["PORT"] + " " + os.environ["PORT_ADMIN"])
hear("taken")
held = [take("127.0.0.1", os.environ[name]) for name in ["PORT", "PORT_ADMIN"]]
if None in held:
    tell("failed")
    hear("released")
    exit(1)`)
	if taken := h.await("taken"); taken != "[]" {
		t.Errorf("the thief has bound %s", taken)
	}
}

func TestAProgramCannotTakeTheAddressOfAServiceThatIsDown(t *testing.T) {
	h := newSharedHost(t)
	address := supervisortest.Address()
	h.shipPython("victim", fmt.Sprintf("listen: %q, front: tcp", address), `held = take("127.0.0.1", os.environ["PORT"])`)
	ip, port, _ := net.SplitHostPort(address)
	h.shipPython("thief", "", fmt.Sprintf(`
hear("victim is down")
tell("while down", str(take(%q, %s)))
hear("victim is deleted")
while not take(%[1]q, %s): time.sleep(0.01)
tell("free")`, ip, port))

	h.Halt(h.node)
	must(0, supervisor.Stop(t.Context(), filepath.Join(h.Dir, "data", h.node.Name, "services", "victim")))(t)
	h.write(h.mail, "victim is down", "yes")
	if got := h.await("while down"); !strings.HasPrefix(got, "None") {
		t.Fatalf("the thief has %s", got)
	}

	must(0, h.Restart(h.node))(t)
	h.eventually("the victim to listen again", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	h.Do(t, "delete", "victim", "--reason", "test")
	h.write(h.mail, "victim is deleted", "yes")
	h.await("free")
}

func TestAProgramCannotReadAnotherServicesBuild(t *testing.T) {
	h := newSharedHost(t)
	// Python opens its script by its absolute path, so each of these can reach its own build.
	h.shipPython("victim", "", `tell("build", __file__)`)
	for name, user := range map[string]string{"thief": "", "named-thief": "user: nobody"} {
		h.shipPython(name, user, fmt.Sprintf(`tell(%q, str(os.access(hear("build"), os.R_OK)))`, name))
		if got := h.await(name); got != "False" {
			t.Errorf("%s can read %s", name, h.await("build"))
		}
	}
}

// A stop-first service starts again only when the agent has found all of a dead supervisor's processes gone.
func TestAProgramCannotPassForAnotherServicesProcess(t *testing.T) {
	h := newSharedHost(t)
	h.shipPython("victim", "replace: stop-first, home: read-only", `
import resource
tell("again" if os.path.exists("mark") else "mark", "%d %d %d" % (resource.getrlimit(10)[0], os.getppid(), os.getpid()))`)
	var mark, supervisorID, programID int
	must(fmt.Sscan(h.await("mark"), &mark, &supervisorID, &programID))(t)
	h.shipPython("thief", "", fmt.Sprintf(`
import resource
resource.setrlimit(10, (%d, -1)) # RLIMIT_LOCKS
tell("marked")
hear("again")
tell("not swept")`, mark))
	h.await("marked")
	// The program would be adopted if it were alive.
	must(0, syscall.Kill(supervisorID, syscall.SIGSTOP))(t)
	must(0, syscall.Kill(programID, syscall.SIGKILL))(t)
	must(0, syscall.Kill(supervisorID, syscall.SIGKILL))(t)
	h.await("not swept")
	if log := must(os.ReadFile(filepath.Join(h.Dir, "data", h.node.Name, "services/thief/program.log")))(t); strings.Contains(string(log), "killed") {
		t.Errorf("the sweep took the thief for the victim's:\n%s", log)
	}
}

// The kernel applies the filters of the cgroup in which a socket was made. A connection that is accepted from an inherited socket
// counts as made where that was, and connect(AF_UNSPEC) turns it into a blank socket again.
const blankSockets = `
import ctypes
listener = socket.socket(fileno=3)
listener.setblocking(True)
def blank():
    client = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
    s, _ = listener.accept()
    ctypes.CDLL(None).connect(s.fileno(), bytes(16), 16)
    return s
def works(call, ip, port):
    try: call((ip, int(port)))
    except OSError: return False
    return True
socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b"READY=1", "\0" + os.environ["NOTIFY_SOCKET"][1:])
`

func TestAnInheritedSocketGivesNoWayToAnotherServicesPorts(t *testing.T) {
	h := newSharedHost(t)
	h.shipPython("victim", fmt.Sprintf("listen: %q, front: tcp, ports: {spare: {}}", supervisortest.Address()), `
held = take("127.0.0.1", os.environ["PORT"])
tell("ports", os.environ["PORT"] + " " + os.environ["PORT_SPARE"])`)
	// The socket is made while the service has another front, and is kept. The second address is one of IPv6 too.
	for name, listensOn := range map[string]string{"thief": "127.0.0.1", "other": "::"} {
		address, ip := net.JoinHostPort(listensOn, supervisortest.Port(t)), strings.Replace(listensOn, "::", "::ffff:127.0.0.1", 1)
		h.shipPython(name, fmt.Sprintf("listen: %q, front: tcp, drain: 1s", address), `held = take("127.0.0.1", os.environ["PORT"])`)
		h.shipPython(name, fmt.Sprintf("listen: %q, front: inherit", address), blankSockets+fmt.Sprintf(`
hear("%[1]s serves")
port, spare = hear("ports").split()
tell(%[1]q, str([works(blank().bind, %[2]q, spare), works(blank().connect, %[2]q, port)]))`, name, ip))
		h.write(h.mail, name+" serves", "yes")
		if got := h.await(name); got != "[False, False]" {
			t.Errorf("listening on %s, it could bind and connect: %s", address, got)
		}
	}
}

// A program that believes the PROXY header cannot tell its front from a neighbour.
func TestAProgramCannotConnectToAPortThatWasDrawnForAnotherService(t *testing.T) {
	h := newSharedHost(t)
	public := supervisortest.Address()
	h.shipPython("victim", fmt.Sprintf("listen: %q, front: tcp", public), `
held = take("::", os.environ["PORT"])
socket.create_connection(("127.0.0.1", int(os.environ["PORT"]))).close()
tell("port", os.environ["PORT"])`)
	h.shipPython("thief", "", fmt.Sprintf(`
port, reached = int(hear("port")), []
def attempt(how, ip, call):
    try: call(socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET, proto=262 if how == "multipath" else 0), (ip, port))
    except OSError: return
    reached.append(how + " " + ip)
for ip in ["127.0.0.1", "127.9.9.9", "0.0.0.0", "::1", "::", "::ffff:127.0.0.1", "::ffff:0.0.0.0"]:
    attempt("plain", ip, socket.socket.connect)
    attempt("multipath", ip, socket.socket.connect)
    attempt("fast open", ip, lambda s, to: s.sendto(b"x", socket.MSG_FASTOPEN, to))
socket.create_connection(%q.split(":"))
tell("reached", str(reached))`, public))
	if got := h.await("reached"); got != "[]" {
		t.Errorf("the thief has reached it by %s", got)
	}
}
