package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestMain(m *testing.M) {
	supervisortest.RunProgram()
	if len(os.Args) > 1 && os.Args[1] == "supervisor" {
		// The starter is in the build's folder by then.
		beforeExec = func(step string) {
			if _, err := os.Stat("die"); err == nil {
				panic("out of threads")
			}
			if _, err := os.Stat("freeze"); err == nil && step == "announced" {
				_ = os.WriteFile("../frozen", nil, 0o666)
				_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
				time.Sleep(supervisortest.Patience) // the signal may take a moment to reach this thread
			}
		}
		net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			time.Sleep(time.Hour) // No name server answers.
			return nil, os.ErrDeadlineExceeded
		}}
		newMember = func(front *proxy.Front, sockets proxy.SocketMaker, others ...*proxy.Front) (*proxy.Member, *os.File, error) {
			if _, err := os.Stat(filepath.Join(os.Args[3], "no-groups")); err == nil {
				return nil, nil, proxy.ErrNoGroups
			}
			return front.NewMember(sockets, others...)
		}
		adoptMember = func(front *proxy.Front, socket int) (*proxy.Member, error) {
			holdIfAsked(filepath.Join(os.Args[3], "before-member"))
			defer holdIfAsked(filepath.Join(os.Args[3], "after-member"))
			return front.AdoptMember(socket)
		}
		stepAside = func(front *proxy.Front) error {
			defer holdIfAsked(filepath.Join(os.Args[3], "stepped-aside"))
			return front.StepAside()
		}
		// A test chooses the runtime by exiting its name in the supervisor's folder.
		openRuntime = func(dir string) contain.Runtime {
			if os.Remove(filepath.Join(dir, "lose-survivor")) == nil {
				survivor := readRecord(runDirOf(dir)).Serving.Container
				_ = syscall.Kill(survivor.PID, syscall.SIGKILL)
				for survivor.Alive() {
					time.Sleep(time.Millisecond)
				}
			}
			holdIfAsked(dir)
			if os.Remove(filepath.Join(dir, "die-once")) == nil {
				panic("out of threads")
			} else if _, err := os.Stat(filepath.Join(dir, "die")); err == nil {
				panic("out of threads")
			}
			for name, open := range runtimes {
				if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
					cgroups, _ := open(dir)
					return contain.Subreaper(dir, cgroups)
				}
			}
			return contain.Open(dir)
		}
		syscall.Exit(Main(os.Args[2:]))
	}
	os.Exit(m.Run())
}

// holdIfAsked renames a folder's file "hold", if it has one, to "held", and waits until the test has removed that.
func holdIfAsked(dir string) {
	for _ = os.Rename(filepath.Join(dir, "hold"), filepath.Join(dir, "held")); isFile(filepath.Join(dir, "held")); {
		time.Sleep(time.Millisecond)
	}
}

// A rig plays the agent to one real supervisor.
type rig struct {
	testing.TB
	dir, build, address   string
	run                   *api.Run
	renewable             bool
	candidate             bool
	portsDir, usersDir    string
	portListens           map[string]string
	home                  api.Run_Home
	inheritsHome          bool
	dataDir               string
	homeDir, homeUserFile string
	data                  []*api.DataVersion

	client     *Client
	disconnect context.CancelFunc
	state      *atomic.Pointer[api.SupervisorState]
	orders     uint64
	seen       supervisortest.Processes
	noted      sync.Map // the start and the process id of each program that is in seen
}

func newRig(t testing.TB, front api.Run_Front) *rig {
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	// The supervisor's folder is deeper than a socket's path may be.
	r := &rig{TB: t, dir: filepath.Join(t.TempDir(), strings.Repeat("deep/", 25)), build: t.TempDir()}
	service := &api.Service{Run: &api.Run{Front: front, Health: &api.Health{IntervalMs: 20, TimeoutMs: 5000}}}
	if front != api.Run_FRONT_NONE {
		r.address, service.Run.Health.HttpPath = supervisortest.Address(), "/health"
	}
	fleet.FillDefaults(service)
	r.run = service.Run
	r.connect()
	t.Cleanup(func() {
		r.disconnect()
		if pid := r.supervisorPID(); pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGKILL)
			supervisortest.Eventually(t, "the supervisor dies", func() bool { return !r.seen.Alive(pid) })
		}
		left := readRecord(runDirOf(r.dir))
		left.Serving, left.Stopping = nil, nil // so that no program gets its drain
		_ = left.write(runDirOf(r.dir))
		if err := Stop(context.Background(), r.dir); err != nil {
			t.Error(err)
		}
	})
	return r
}

func (r *rig) connect() {
	ctx, cancel := context.WithCancel(context.Background())
	r.state, r.disconnect = new(atomic.Pointer[api.SupervisorState]), cancel
	latest := r.state
	r.client = Connect(ctx, r.dir, func(state *api.SupervisorState) {
		for _, p := range state.Programs {
			if _, known := r.noted.LoadOrStore([2]int64{p.StartedNs, int64(p.Pid)}, true); !known {
				r.seen.Note(int(p.Pid))
			}
		}
		latest.Store(state)
	})
	supervisortest.Eventually(r, "the first state", func() bool { return r.state.Load() != nil })
}

// supervisorPID finds the supervisor by the folder on its command line. It looks at this process's children first, because a search of
// all processes can take seconds on a busy machine, and the agent kills a supervisor that a test has frozen for too long.
func (r *rig) supervisorPID() int {
	find := func(pids []string) int {
		for _, pid := range pids {
			if line, _ := os.ReadFile("/proc/" + pid + "/cmdline"); string(line) == "fleetwave\x00supervisor\x00serve\x00"+r.dir+"\x00" {
				return r.seen.Note(number(r, pid))
			}
		}
		return 0
	}
	lists, _ := filepath.Glob("/proc/self/task/*/children")
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		if pid := find(strings.Fields(string(children))); pid != 0 {
			return pid
		}
	}
	all, _ := fs.Glob(os.DirFS("/proc"), "[0-9]*") // Those lists can leave a child out while another exits.
	return find(all)
}

// killSupervisor returns once the supervisor is dead.
func (r *rig) killSupervisor() {
	pid := r.supervisorPID()
	if pid == 0 {
		r.Fatal("there is no supervisor")
	}
	_ = syscall.Kill(pid, syscall.SIGKILL)
	r.awaitDeath(pid)
}

// awaitAdoption returns once a program serves, and passes its checks, under a later supervisor than the given state shows.
func (r *rig) awaitAdoption(p *api.Program) (adopted *api.Program) {
	r.Helper()
	supervisortest.Eventually(r, "the program is adopted", func() bool {
		adopted = r.program(p.Id)
		return adopted.GetAdoptedNs() > p.AdoptedNs && adopted.HealthySinceNs != 0 || adopted == nil
	})
	if adopted.GetPid() != p.Pid || adopted.Phase != api.Program_PHASE_SERVING {
		r.Fatalf("the program was {%v}, and is {%v}", p, adopted)
	}
	return adopted
}

// startUnswitched returns a program that is ready and has no traffic, and so dies with its supervisor.
func (r *rig) startUnswitched(command []string) *api.Program {
	return r.await(r.start(command), api.Program_PHASE_READY)
}

func number(t testing.TB, text string) int {
	t.Helper()
	n, err := strconv.Atoi(text)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (r *rig) order(order *api.SupervisorOrder) uint64 {
	r.Helper()
	r.orders++
	order.Number = r.orders
	r.client.Send(order)
	supervisortest.Eventually(r, "the supervisor answers", func() bool { return r.state.Load().Done >= order.Number })
	return r.orders
}

func longPermit() time.Duration { return clock.Boot() + supervisortest.Patience }

func (r *rig) start(command []string) uint64 { return r.startBy(longPermit(), command) }

func (r *rig) startBy(permitEnds time.Duration, command []string) uint64 {
	r.Helper()
	if r.run.Front == api.Run_FRONT_INHERIT && os.Getuid() != 0 {
		r.Skip("the inherit front needs root")
	}
	run := proto.CloneOf(r.run)
	run.Command = command
	env := map[string]string{"FLEETWAVE_HOST": "h1"}
	if r.usersDir != "" {
		env["FLEETWAVE_SERVICE"] = "app"
	}
	return r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Start{Start: &api.StartProgram{
		Program: r.orders + 1, Release: &api.Release{Build: "b", Run: run}, ByNs: int64(permitEnds),
		StartTimeoutMs: run.Health.StartTimeoutMs, Dir: r.build, Listen: r.address, PortListens: r.portListens, Renewable: r.renewable,
		Env: env, Candidate: r.candidate, PortsDir: r.portsDir, UsersDir: r.usersDir, Home: r.home, HomeDir: r.homeDir, HomeUserFile: r.homeUserFile,
		Data: r.data, DataDir: r.dataDir, InheritsFormerHome: r.inheritsHome,
	}}})
}

func (r *rig) switchBy(permitEnds time.Duration, id uint64) {
	r.Helper()
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Switch{Switch: &api.SwitchProgram{Program: id, ByNs: int64(permitEnds)}}})
}

func (r *rig) stop(id uint64) {
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Stop{Stop: id}})
}

// serve starts a program and switches to it.
func (r *rig) serve(command []string) *api.Program {
	r.Helper()
	id := r.start(command)
	r.await(id, api.Program_PHASE_READY)
	r.switchBy(longPermit(), id)
	return r.await(id, api.Program_PHASE_SERVING)
}

func (r *rig) program(id uint64) *api.Program {
	programs := r.state.Load().Programs
	if i := slices.IndexFunc(programs, func(p *api.Program) bool { return p.Id == id }); i >= 0 {
		return programs[i]
	}
	return nil
}

// fresh is program, as of now.
func (r *rig) fresh(id uint64) *api.Program {
	r.order(&api.SupervisorOrder{})
	return r.program(id)
}

// forgotten is the phase of a program that is no longer listed.
const forgotten = api.Program_PHASE_UNSPECIFIED

func (r *rig) await(id uint64, phase api.Program_Phase) (p *api.Program) {
	r.Helper()
	supervisortest.Eventually(r, "the program is in "+phase.String(), func() bool {
		p = r.program(id)
		return p.GetPhase() == phase || p.GetPhase() == api.Program_PHASE_ENDED && phase != forgotten
	})
	if p.GetPhase() != phase {
		r.Fatalf("the program ended instead of reaching %v: it %s", phase, p.Why)
	}
	return p
}

func (r *rig) awaitFault(id uint64, fault api.Program_Fault, why string) *api.Program {
	r.Helper()
	p := r.await(id, api.Program_PHASE_ENDED)
	if p.Fault != fault || !strings.Contains(p.Why, why) {
		r.Fatalf("got %v %q, want %v with %q", p.Fault, p.Why, fault, why)
	}
	return p
}

func (r *rig) expect(path, want string) {
	r.Helper()
	if got := supervisortest.Get(r.address, path); !strings.Contains(got, want) {
		r.Fatalf("GET %s gave %q, want %q", path, got, want)
	}
}

func (r *rig) touch(name string) {
	if err := os.WriteFile(filepath.Join(r.build, name), nil, 0o644); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) awaitDeath(pid int) {
	r.Helper()
	supervisortest.Eventually(r, "the process dies", func() bool { return !r.seen.Alive(pid) })
}

// running reports whether some thread of a process has yet to stop.
func running(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		stat, _ := os.ReadFile(path)
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		return len(fields) > 0 && bytes.ContainsAny(fields[0], "RSD")
	})
}

func (r *rig) log() string {
	text, err := ReadLog(r.dir, 2*MaxLogBytes)
	if err != nil {
		r.Fatal(err)
	}
	return string(text)
}

func eachFront(t *testing.T, test func(*rig)) {
	t.Parallel()
	for _, front := range fronts {
		t.Run(front.String(), func(t *testing.T) { test(newRig(t, front)) })
	}
}

func isFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}
