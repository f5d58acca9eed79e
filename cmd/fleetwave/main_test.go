package main

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// patience bounds every wait for a condition. No test depends on being quick.
const patience = 2 * time.Minute

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"fleetwave": main, "serve": serve}) }

// TestScripts plays testdata/*.txtar: the real command, against fleets of real processes.
func TestScripts(t *testing.T) { testscript.Run(t, scriptParams(scriptFiles()...)) }

func scriptParams(files ...string) testscript.Params {
	return testscript.Params{
		Files: files,
		Setup: func(env *testscript.Env) error {
			env.Setenv("HOME", env.WorkDir)
			env.Setenv("COLUMNS", "10000") // so that a pattern need not allow for where a table wraps
			fleet := new(dev.Fleet)
			env.Values[fleetKey{}] = fleet
			env.Defer(func() {
				if err := devtest.KeepLogs(filepath.Base(env.WorkDir), fleet); err != nil {
					env.T().Log(err)
				}
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"fleet": startFleet, "signal": signalNodes, "exits": exits, "eventually": eventually, "capture": capture,
			"nothing-runs-in": nothingRunsIn, "halt": haltNodes, "restart": restartNodes,
			// These are in app_test.go.
			"app": startApp, "configure": configure, "commit": commit, "land": land, "serves": serves,
			"blamed": blamed, "reverted": reverted, "occupy": occupy,
			// These are in recovery_test.go.
			"forget-past": forgetPast, "eventually-revoked": eventuallyRevoked, "movable-clock": movableClock, "age": age,
			"list-revoked": listRevoked, "lurk": lurk,
			// These are in balancer_test.go.
			"balancer": startBalancer, "load": startLoad,
			// These are in load_test.go.
			"keeps-serving": keepsServing, "kept-serving": keptServing,
			// This is in forge_test.go.
			"forge": startForge,
			// This is in liveupgrade_test.go.
			"load-every-host": load,
			// These are in signals_test.go.
			"clients": clients, "prometheus": startPrometheus,
		},
	}
}

type fleetKey struct{}

func fleetOf(ts *testscript.TestScript) *dev.Fleet { return ts.Value(fleetKey{}).(*dev.Fleet) }

// fleet [-hosts PER_REGION] [-builders COUNT] starts three regions, and makes the script their admin.
func startFleet(ts *testscript.TestScript, _ bool, args []string) {
	program, err := exec.LookPath("fleetwave")
	ts.Check(err)
	config := dev.Config{Dir: ts.MkAbs("fleet"), Program: program, Log: slog.New(slog.DiscardHandler)}
	config.Env = []string{clock.OffsetFileEnv + "=" + ts.Getenv(clock.OffsetFileEnv)}
	// The controllers keep their boot records here.
	memory, err := os.MkdirTemp("/dev/shm", "fleetwave-test-")
	ts.Check(err)
	ts.Defer(func() { os.RemoveAll(memory) })
	ts.Setenv("MEMORY", memory)
	config.Env = append(config.Env, "RUNTIME_DIRECTORY="+memory)
	flags := flag.NewFlagSet("fleet", flag.ContinueOnError)
	flags.IntVar(&config.HostsPerRegion, "hosts", 1, "")
	flags.IntVar(&config.Builders, "builders", 1, "")
	ts.Check(flags.Parse(args))
	fleet, err := dev.Start(context.Background(), config)
	ts.Check(err)
	ts.Defer(func() { ts.Check(fleet.Stop()) })
	ts.Defer(func() { logHosts(ts, fleet) })
	*fleetOf(ts) = *fleet
	ts.Setenv("FLEETWAVE_IDENTITY", fleet.Admin())
}

// logHosts adds the end of each host's log to the script's, which is shown if the script fails.
func logHosts(ts *testscript.TestScript, fleet *dev.Fleet) {
	const lines = 15
	for _, host := range fleet.Of(api.Role_ROLE_HOST) {
		text, _ := os.ReadFile(filepath.Join(fleet.LogDir(), host.Name+".log"))
		all := slices.Collect(strings.Lines(string(text)))
		ts.Logf("The log of %s, at %s, ends:\n%s", host.Name, host.Address, strings.Join(all[max(len(all)-lines, 0):], ""))
	}
}

// signal SIGNAL NODE...
func signalNodes(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args[1:] {
		ts.Check(fleetOf(ts).Signal(name, unix.SignalNum(args[0])))
	}
}

// halt NODE... stops nodes as an init system would.
func haltNodes(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args {
		fleetOf(ts).Halt(node(ts, name))
	}
}

// restart NODE... starts nodes again.
func restartNodes(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args {
		ts.Check(fleetOf(ts).Restart(node(ts, name)))
	}
}

func node(ts *testscript.TestScript, name string) *api.Node {
	nodes := fleetOf(ts).Nodes
	i := slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Name == name })
	if i < 0 {
		ts.Fatalf("there is no node %s", name)
	}
	return nodes[i]
}

// exits CODE COMMAND...
func exits(ts *testscript.TestScript, _ bool, args []string) {
	code, err := 0, ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	ts.Check(err)
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("the exit code is %d", code)
	}
}

// [!] eventually PATTERN COMMAND... repeats the command until its stdout matches or, with !, until it succeeds without a match.
func eventually(ts *testscript.TestScript, negated bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	done := await(func() bool {
		err := ts.Exec(args[1], args[2:]...)
		if pattern.MatchString(ts.ReadFile("stdout")) {
			return !negated
		}
		return negated && err == nil
	})
	if !done {
		ts.Fatalf("gave up waiting")
	}
}

// await polls a condition until it holds, and returns false if that takes too long.
func await(condition func() bool) bool {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

// capture VARIABLE PATTERN sets a variable to the pattern's group, in the last command's output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile("(?m)" + args[1]).FindStringSubmatch(ts.ReadFile("stdout") + ts.ReadFile("stderr"))
	if match == nil {
		ts.Fatalf("no match")
	}
	ts.Setenv(args[0], match[1])
}

// nothing-runs-in DIR fails if a process names the folder in its arguments, or stands in it.
func nothingRunsIn(ts *testscript.TestScript, _ bool, args []string) {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		command, _ := os.ReadFile(process + "/cmdline")
		cwd, _ := os.Readlink(process + "/cwd")
		if strings.Contains(string(command)+cwd, args[0]) {
			ts.Fatalf("%s is still there: %q in %s", process, command, cwd)
		}
	}
}
