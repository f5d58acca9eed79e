package agent

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func TestARolloutAndItsRollback(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	load := supervisortest.StartLoad(r.address, 4)
	defer load.Stop(t)

	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	load.Await(t, "v2")
	for _, variable := range []string{"HOST=h1", "REGION=east", "RACK=r1", "SERVICE=web", "BUILD=" + v2.Build} {
		if self := supervisortest.Get(r.address, "/self"); !strings.Contains(self, "\nFLEETWAVE_"+variable+"\n") {
			t.Errorf("%s is missing from:\n%s", variable, self)
		}
	}

	met := &api.Challenge{Service: "web", Release: v2.Id, Nonce: []byte("met")}
	r.relay.send(&api.RelayToHost{Challenge: met})
	r.relay.send(&api.RelayToHost{Challenge: &api.Challenge{Service: "web", Release: v2.Id, HealthyForMs: 3_600_000}})
	r.relay.send(&api.RelayToHost{Challenge: &api.Challenge{Service: "other", Release: v2.Id}})
	r.relay.await(t, "three answers", func() bool { return len(r.relay.proofs) == 3 })
	for _, proof := range r.relay.proofs {
		var want []byte
		if string(proof.Nonce) == "met" {
			want = fleet.Prove(fleet.ProofKey(r.fleet.Secret(), r.host), met)
		}
		if !bytes.Equal(proof.Mac, want) {
			t.Errorf("challenge %q got the MAC %x, want %x", proof.Nonce, proof.Mac, want)
		}
	}

	// The store has nothing left to give, and the rollback needs nothing.
	check(r.store.Cache.Keep(nil))
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	supervisortest.Eventually(t, "the bad build is collected", func() bool {
		return len(must(os.ReadDir(filepath.Join(r.data, buildsDir)))) == 1
	})
}

func TestTheAgentMayDieBeforeAnyStepOnTheDisk(t *testing.T) {
	r := newRig(t)
	stable := r.serve("v0")
	load := supervisortest.StartLoad(r.address, 2)
	defer load.Stop(t)

	// rollOut has the agent die before the nth step of one name, and reports whether there were so many.
	versions := 0
	rollOut := func(step string, n int) (died bool) {
		versions++
		name, crash := fmt.Sprint("v", versions), filepath.Join(r.dir, "crash")
		next := r.publish(name)
		check(os.WriteFile(crash, fmt.Append(nil, step, " ", n), 0o600))
		r.assign(stable, next)
		supervisortest.Eventually(t, "the agent dies, or switches", func() bool {
			return wait.Ready(r.exited) || r.says(api.Fact_KIND_HEALTHY, next.Id)
		})
		r.stopAgent(syscall.SIGKILL)
		died = os.Remove(crash) != nil

		r.startAgent()
		r.await(api.Fact_KIND_HEALTHY, next.Id)
		load.Await(t, name)
		if r.starts(name) != 1 || r.says(api.Fact_KIND_FAILED, next.Rollout) {
			t.Fatalf("after a crash before %q, %s was started %d times, and the report is %v",
				step, name, r.starts(name), r.report())
		}
		stable = next
		return died
	}
	for _, step := range []string{
		"write memory.a", "sync memory.a", "write memory.b", "sync memory.b",
		"space build", "create build", "write build", "sync build", "read build", "remove build",
	} {
		deaths := 0
		for rollOut(step, deaths+1) {
			deaths++
		}
		// Old builds are removed in the background, which the switch does not wait for.
		if t.Logf("died before %q %d times", step, deaths); deaths == 0 && step != "remove build" {
			t.Errorf("the agent never died before %q", step)
		}
	}
}

func TestSIGTERMLeavesTheProgramServing(t *testing.T) {
	r := newRig(t)
	v1, pid := r.serve("v1"), r.programPID()
	if r.stopAgent(syscall.SIGTERM); !r.agent.ProcessState.Success() || r.programPID() != pid {
		t.Fatalf("the agent ended with %v, and process %d serves instead of %d", r.agent.ProcessState, r.programPID(), pid)
	}
	r.startAgent()
	if r.await(api.Fact_KIND_HEALTHY, v1.Id); r.programPID() != pid {
		t.Fatal("the new agent restarted the program")
	}
	if err := StopPrograms(r.data); err == nil {
		t.Fatal("the data folder is not locked")
	}
}

func TestACrashLoopEndsInTheFallbackForGood(t *testing.T) {
	r := newRig(t)
	v1, bad := r.serve("v1"), r.publish("bad", supervisortest.Crashes)
	load := supervisortest.StartLoad(r.address, 2)
	r.assign(v1, bad)
	r.await(api.Fact_KIND_GAVE_UP, bad.Rollout)
	load.Stop(t)
	if trouble := r.report().Trouble; !strings.Contains(trouble, "bad crashes") {
		t.Errorf("the trouble is %q", trouble)
	}

	r.powerCut()
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	r.await(api.Fact_KIND_GAVE_UP, bad.Rollout)
	if n := r.starts("bad"); n != reconcile.MaxTries+1 { // The last is its second look.
		t.Fatalf("the bad build was started %d times", n)
	}
}

func TestAHostThatRebootsCutOffOnACandidateStartsItsLastGoodBuild(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	r.powerCut()
	r.relay.with(func() { r.relay.answer = nil })
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if n := r.starts("v2"); n != 1 {
		t.Fatalf("the candidate was started %d times", n)
	}

	r.relay.with(func() { r.relay.answer = grantBy(r.fleet) })
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
}

func TestAStolenRelayCannotActivateAnything(t *testing.T) {
	r := newRig(t)
	v1, v2, v3 := r.serve("v1"), r.publish("v2"), r.publish("v3")
	var recorded *api.Permit
	r.relay.with(func() {
		r.relay.answer = func(ask *api.Ask) *api.Permit { recorded = grantBy(r.fleet)(ask); return recorded }
	})
	oldGoal := r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	var oldPermit *api.Permit
	r.relay.with(func() { oldPermit = recorded })
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)

	// An old goal changes nothing, and one from another fleet costs the relay its connection.
	strangers, dialled := identitytest.NewFleet(t), 0
	r.relay.with(func() { dialled = r.relay.dialled })
	r.relay.send(&api.RelayToHost{Goals: []*api.Signed{oldGoal}, Permit: oldPermit})
	r.relay.send(&api.RelayToHost{Goals: []*api.Signed{strangers.Sign(&api.Goal{Service: "web", Epoch: 99, Stable: v2})}})
	r.relay.await(t, "the host hangs up and dials again", func() bool { return r.relay.dialled > dialled })

	// The relay holds back a rollback, and must make up the permits for the goal before it.
	forgeries := []func(*api.Ask) *api.Permit{
		grantBy(strangers),
		func(*api.Ask) *api.Permit { return oldPermit },
		func(ask *api.Ask) *api.Permit { return &api.Permit{Grant: oldPermit.Grant, Nonce: ask.Nonce} },
		func(ask *api.Ask) *api.Permit { // genuine, but in answer to another host
			other := grantBy(r.fleet)(&api.Ask{Nonce: []byte("other"), Activation: ask.Activation})
			return &api.Permit{Grant: other.Grant, Nonce: ask.Nonce}
		},
		func(ask *api.Ask) *api.Permit { // genuine, but for the goal that came next
			ask.Activation.Epoch++
			return grantBy(r.fleet)(ask)
		},
	}
	r.relay.with(func() {
		r.relay.asks = 0
		r.relay.answer = func(ask *api.Ask) *api.Permit { return forgeries[(r.relay.asks-1)%len(forgeries)](ask) }
	})
	r.assign(v1, v3)
	r.relay.await(t, "each forgery is tried and spurned", func() bool { return r.relay.asks > len(forgeries) })
	if r.starts("v2") != 1 || r.starts("v3") != 0 {
		t.Fatalf("v2 was started %d times and v3 %d", r.starts("v2"), r.starts("v3"))
	}
	r.relay.with(func() { r.relay.answer = grantBy(r.fleet) })
	r.await(api.Fact_KIND_HEALTHY, v3.Id)
}

func TestFlippedBitsInAKeptBuildNeverRun(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)

	path := filepath.Join(r.data, buildsDir, v1.Build, "tree", "run")
	check(os.Chmod(path, 0o755))
	check(os.Chmod(path, 0o755)) // an agent that is not root write-protects it
	check(os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(" v1"), []byte(" v9"), 1), 0))
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if got := supervisortest.Get(r.address, "/"); got != "v1" || r.starts("v9") > 0 || r.says(api.Fact_KIND_FAILED, v1.Rollout) {
		t.Fatalf("%s serves, and the report is %v", got, r.report())
	}
}

func TestBytesWrittenToAPrefetchedBuildNeverRun(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	staging := r.nextGoal(v1, nil)
	staging.Stage = []*api.Stage{{Build: v2.Build, SizeBytes: v2.SizeBytes}}
	r.relay.send(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(staging)}})
	r.await(api.Fact_KIND_HOLDS, v2.Build)

	path := filepath.Join(r.data, buildsDir, v2.Build, "tree", "run")
	damaged := bytes.Replace(must(os.ReadFile(path)), []byte(" v2"), []byte(" v9"), 1)
	check(os.Chmod(path, 0o755)) // an agent that is not root write-protects it
	check(os.WriteFile(path, damaged, 0))
	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	if got := supervisortest.Get(r.address, "/"); got != "v2" || r.starts("v9") > 0 {
		t.Fatalf("%s serves, and the report is %v", got, r.report())
	}
}

func TestAFullDiskHoldsUpARolloutButNotARollback(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	if err := syscall.Mount("tmpfs", data, "tmpfs", 0, "size=256m"); err != nil {
		t.Skip("mounting a small disk needs root:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(data, syscall.MNT_DETACH) })
	r := newRigOn(t, data)
	v1, v2, v3 := r.serve("v1"), r.publish("v2"), r.publish("v3")
	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	load := supervisortest.StartLoad(r.address, 2)
	defer load.Stop(t)

	filler := filepath.Join(data, "filler")
	fill := func() {
		file := must(os.OpenFile(filler, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
		defer file.Close()
		for block, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = file.Write(block)
		}
	}
	fill()
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)

	supervisortest.Eventually(t, "v2 is collected", func() bool {
		return len(must(os.ReadDir(filepath.Join(data, buildsDir)))) == 1
	})
	fill()
	r.assign(v1, v3)
	supervisortest.Eventually(t, "the host says why it waits", func() bool { return strings.Contains(r.report().Trouble, "space") })
	check(os.Remove(filler))
	if r.await(api.Fact_KIND_HEALTHY, v3.Id); r.says(api.Fact_KIND_FAILED, v3.Rollout) {
		t.Fatal("the build was blamed")
	}
}

func TestOnlyOperatorsReadAProgramsLog(t *testing.T) {
	r := newRig(t)
	r.serve("v1")
	read := func(role api.Role, service string) (*api.ProgramLog, error) {
		client := wire.HTTPClient(r.fleet.Identity(&api.Node{Name: "someone", Role: role}), api.Role_ROLE_HOST)
		defer client.CloseIdleConnections()
		host := apiconnect.NewHostClient(client, "https://"+r.host.Address)
		return host.GetProgramLog(t.Context(), &api.ProgramLogRequest{Service: service})
	}
	supervisortest.Eventually(t, "the log has the program's words", func() bool {
		return bytes.Contains(must(read(api.Role_ROLE_VIEW, "web")).Text, []byte("v1 is starting"))
	})
	if _, err := read(api.Role_ROLE_BUILDER, "web"); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a builder got %v", err)
	}
	if _, err := read(api.Role_ROLE_ADMIN, "../web"); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a path got %v", err)
	}
}

func TestAHostWhoseDiskTakesNoWritesRollsBackAndRestartsItsProgram(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	if err := syscall.Mount(data, data, "", syscall.MS_BIND, ""); err != nil {
		t.Skip("making a folder read-only needs root:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(data, syscall.MNT_DETACH) })
	r := newRigOn(t, data)
	v1, v2 := r.serve("v1"), r.publish("v2")
	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	check(syscall.Mount(data, data, "", syscall.MS_BIND, "")) // No file is open for writing through this second mount.
	t.Cleanup(func() { _ = syscall.Unmount(data, syscall.MNT_DETACH) })
	check(syscall.Mount("", data, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))

	r.assign(v1, nil)
	serves := func() bool { return supervisortest.Get(r.address, "/") == "v1" }
	supervisortest.Eventually(t, "the host goes back", serves)

	r.stopAgent(syscall.SIGKILL)
	r.startAgent()
	crashed := r.programPID()
	check(syscall.Kill(crashed, syscall.SIGKILL))
	supervisortest.Eventually(t, "a new agent restarts the program", func() bool { return !r.seen.Alive(crashed) && serves() })
	r.stopAgent(syscall.SIGKILL)
	memory := &diskMemory{dir: filepath.Join(data, servicesDir), log: slog.Default()}
	defer os.Remove(memory.unsavedPath("web"))
	if found := must(memory.Load()); len(found) != 1 || epochOf(found[0]) != r.epoch || !found[0].Unsaved {
		t.Errorf("the next agent would not know of the rollback: it finds %v", found)
	}
}

func TestADismissalStopsOnlyAHostThatItLeavesOut(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")

	// A stolen relay has the dismissal too. If the host took it, the next goal would be too old.
	goal := r.nextGoal(v1, nil)
	dismissal := fleet.Dismissal(&api.Goal{Service: goal.Service, Epoch: goal.Epoch + 10})
	r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(dismissal), r.fleet.Sign(goal)}})
	r.await(api.Fact_KIND_HEALTHY, v1.Id)

	dismissal.Hosts = &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"elsewhere"}}}}
	r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(dismissal)}})
	supervisortest.Eventually(t, "the host has left the service", func() bool { return r.report() == nil })
}
