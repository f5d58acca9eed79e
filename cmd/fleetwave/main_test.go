package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/operator/dev"
)

// patience bounds every wait for a condition. No test depends on being quick.
const patience = 2 * time.Minute

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"fleetwave": main}) }

// TestScripts plays testdata/*.txtar: the real command, against fleets of real processes.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("HOME", env.WorkDir)
			env.Setenv("COLUMNS", "10000") // so that a pattern need not allow for where a table wraps
			env.Values[fleetKey{}] = new(dev.Fleet)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"fleet": startFleet, "signal": signalNodes, "exits": exits, "eventually": eventually, "capture": capture,
			"nothing-runs-in": nothingRunsIn,
		},
	})
}

type fleetKey struct{}

// fleet starts three regions of one host each, and makes the script their admin.
func startFleet(ts *testscript.TestScript, _ bool, _ []string) {
	program, err := exec.LookPath("fleetwave")
	ts.Check(err)
	fleet, err := dev.Start(context.Background(), dev.Config{
		Dir: ts.MkAbs("fleet"), Program: program, HostsPerRegion: 1, Log: slog.New(slog.DiscardHandler),
	})
	ts.Check(err)
	ts.Defer(func() { ts.Check(fleet.Stop()) })
	*ts.Value(fleetKey{}).(*dev.Fleet) = *fleet
	ts.Setenv("FLEETWAVE_IDENTITY", fleet.Admin())
}

// signal SIGNAL NODE...
func signalNodes(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args[1:] {
		ts.Check(ts.Value(fleetKey{}).(*dev.Fleet).Signal(name, unix.SignalNum(args[0])))
	}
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

// eventually PATTERN COMMAND... repeats the command until its stdout matches.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if ts.Exec(args[1], args[2:]...); pattern.MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("it never matched")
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
