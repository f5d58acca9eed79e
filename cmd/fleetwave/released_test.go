package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/cgi"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/volume"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// This file shows that the present code opens the data of every release. testdata/released/README.md explains it.

const (
	releasedFiles = "testdata/released"
	// A fleet's addresses are in its certificates and its log, so these can never change.
	releasedAddress    = "127.75.0.1:7399"
	releasedRepository = "127.75.0.1:7398"
	maxFixtureBytes    = 1_000_000
)

var (
	freeze     = flag.String("freeze", "", "make the fixture of this `version`, and open none")
	freezeFrom = flag.String("freeze-from", "", "the `folder` with the fleetwave that makes the fixture, if it is not the present code")
)

func TestTheDataOfEveryReleaseStillOpens(t *testing.T) {
	devtest.Long(t)
	if *freeze != "" {
		if *freezeFrom != "" {
			t.Setenv("PATH", *freezeFrom+":"+os.Getenv("PATH"))
		}
		t.Run("freeze", func(t *testing.T) { playReleased(t, "make.txtar", filepath.Join(releasedFiles, *freeze+".tar.zst")) })
		return
	}
	t.Parallel()
	fixtures, _ := filepath.Glob(releasedFiles + "/*.tar.zst") // The pattern is valid.
	if len(fixtures) == 0 {
		t.Fatal("there is no fixture")
	}
	self, err := exec.LookPath("fleetwave")
	if err != nil {
		t.Fatal(err)
	}
	devtest.Run(t, "../../migrate/build", filepath.Dir(self))
	for _, fixture := range fixtures {
		t.Run(strings.TrimSuffix(filepath.Base(fixture), ".tar.zst"), func(t *testing.T) { playReleased(t, "open.txtar", fixture) })
	}
}

func playReleased(t *testing.T, script, fixture string) {
	params := scriptParams(filepath.Join(releasedFiles, script))
	params.Cmds["fleet"], params.Cmds["shows"] = releasedFleet, shows
	// A version is a condition, which holds while its fixture is open.
	params.Condition = func(version string) (bool, error) {
		named := filepath.Join(releasedFiles, version+".tar.zst")
		_, err := os.Stat(named)
		return named == fixture, err
	}
	params.Cmds["noise"] = func(ts *testscript.TestScript, _ bool, args []string) {
		content := make([]byte, 256<<10)
		rand.NewChaCha8([32]byte{}).Read(content)
		ts.Check(os.WriteFile(ts.MkAbs(args[0]), append([]byte(args[1]), content...), 0o644))
	}
	params.Cmds["pack"] = func(ts *testscript.TestScript, _ bool, paths []string) { pack(ts, fixture, paths) }
	params.Cmds["unpack"] = func(ts *testscript.TestScript, _ bool, _ []string) { unpack(ts, fixture) }
	testscript.Run(t, params)
}

// fleet, in these scripts, starts a new fleet. fleet PAUSE takes over the one that has been unpacked, that long after it was
// stopped, and starts none of its nodes.
func releasedFleet(ts *testscript.TestScript, _ bool, args []string) {
	program, err := exec.LookPath("fleetwave")
	ts.Check(err)
	// Under root a program has a user of its own, who must be able to reach its build and the command serve.
	ts.Check(os.Chmod(inWork(ts, ".."), 0o755))
	server, err := exec.LookPath("serve")
	ts.Check(err)
	ts.Check(os.Chmod(filepath.Dir(filepath.Dir(server)), 0o755))
	config := dev.Config{
		Dir: inWork(ts, "fleet"), Program: program, HostsPerRegion: 2, Address: releasedAddress, Log: slog.New(slog.DiscardHandler),
	}
	open := dev.Start
	if made, err := os.ReadFile(inWork(ts, "made")); err == nil {
		then, err := time.Parse(time.RFC3339, string(made))
		ts.Check(err)
		pause, err := time.ParseDuration(args[0])
		ts.Check(err)
		ts.Check(os.WriteFile(inWork(ts, "clock"), []byte(time.Until(then.Add(pause)).String()), 0o644))
		open, config.Env = dev.Reopen, []string{clock.OffsetFileEnv + "=" + inWork(ts, "clock")}
		ts.Setenv(clock.OffsetFileEnv, inWork(ts, "clock"))
	} else {
		ts.Setenv(clock.OffsetFileEnv, os.Getenv(clock.OffsetFileEnv))
	}
	fleet, err := open(context.Background(), config)
	ts.Check(err)
	ts.Defer(func() { ts.Check(fleet.Stop()) })
	*fleetOf(ts) = *fleet
	ts.Setenv("FLEETWAVE_IDENTITY", fleet.Admin())
	serveRepositories(ts)
}

// serveRepositories gives the repositories in $WORK an address that does not depend on that folder.
func serveRepositories(ts *testscript.TestScript) {
	path, err := exec.LookPath("git")
	ts.Check(err)
	listener, err := net.Listen("tcp", releasedRepository)
	ts.Check(err)
	server := &http.Server{Handler: &cgi.Handler{
		Path: path, Args: []string{"http-backend"}, Stderr: io.Discard,
		Env: []string{"GIT_PROJECT_ROOT=" + inWork(ts, ""), "GIT_HTTP_EXPORT_ALL=1", "REMOTE_USER=fleetwave"},
	}}
	go server.Serve(listener)
	ts.Defer(func() { server.Close() })
}

// pack PATH... stops the fleet, and makes the fixture of these paths in $WORK.
func pack(ts *testscript.TestScript, fixture string, paths []string) {
	ts.Check(fleetOf(ts).Stop())
	ts.Check(os.WriteFile(inWork(ts, "made"), []byte(clock.Wall().Format(time.RFC3339)), 0o644))
	archive, err := exec.Command("tar", append([]string{"-c", "--numeric-owner", "-C", inWork(ts, ""), "made"}, paths...)...).Output()
	ts.Check(err)
	// With a window that spans the archive, the copies of a build cost nothing.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(128<<20))
	ts.Check(err)
	packed := encoder.EncodeAll(archive, nil)
	if len(packed) > maxFixtureBytes {
		ts.Fatalf("the fixture has %d bytes, which is too many to keep for ever", len(packed))
	}
	ts.Check(os.WriteFile(fixture, packed, 0o644))
}

// unpack puts the fixture's files in $WORK.
func unpack(ts *testscript.TestScript, fixture string) {
	packed, err := os.ReadFile(fixture)
	ts.Check(err)
	archive, err := zstd.NewReader(bytes.NewReader(packed))
	ts.Check(err)
	defer archive.Close()
	tar := exec.Command("tar", "-xp", "--no-same-owner", "-C", inWork(ts, ""))
	tar.Stdin = archive
	if output, err := tar.CombinedOutput(); err != nil {
		ts.Fatalf("%v: %s", err, output)
	}
	moveRecords(ts)
}

// moveRecords points the hosts' records of their folders at the place where the fixture now is, and at that disk. A host starts no
// program whose folder is not where it was.
func moveRecords(ts *testscript.TestScript) {
	disk, err := exec.Command("stat", "--format", "%m", inWork(ts, "")).Output()
	ts.Check(err)
	for _, pattern := range []string{"volumes/*/[^.]*", "users/*.home"} {
		files, _ := filepath.Glob(inWork(ts, "fleet/identities/*/"+pattern))
		for _, file := range files {
			var record map[string]json.RawMessage
			var path string
			ts.Check(json.Unmarshal([]byte(ts.ReadFile(file)), &record))
			ts.Check(json.Unmarshal(record["path"], &path))
			_, within, _ := strings.Cut(path, "/fleet/")
			record["path"], _ = json.Marshal(inWork(ts, "fleet/"+within))
			record["mount_point"], _ = json.Marshal(strings.TrimSpace(string(disk)))
			// A copy of an empty folder cannot be told from one that has replaced it.
			if dir := inWork(ts, "fleet/"+within); volume.IsEmpty(dir) {
				var stat unix.Statx_t
				ts.Check(unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat))
				record["inode"], _ = json.Marshal(stat.Ino)
				record["created_ns"], _ = json.Marshal(stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec))
			}
			moved, _ := json.Marshal(record)
			ts.Check(os.WriteFile(file, moved, 0o600))
		}
	}
}

// shows FILE COMMAND... repeats a command until the JSON that it prints has all that is in the file. It may have more.
func shows(ts *testscript.TestScript, _ bool, args []string) {
	var want any
	ts.Check(json.Unmarshal([]byte(ts.ReadFile(args[0])), &want))
	var problem error
	if !await(func() bool {
		var got any
		if problem = ts.Exec(args[1], args[2:]...); problem == nil {
			problem = json.Unmarshal([]byte(ts.ReadFile("stdout")), &got)
		}
		if problem == nil {
			problem = covers(got, want)
		}
		return problem == nil
	}) {
		ts.Fatalf("%v", problem)
	}
}

// covers returns an error unless each field of want is in got, and so is each element of its lists.
func covers(got, want any) error {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, field := range want {
			if err := covers(fields[name], field); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	case []any:
		elements, _ := got.([]any)
		for _, element := range want {
			if !slices.ContainsFunc(elements, func(e any) bool { return covers(e, element) == nil }) {
				return fmt.Errorf("there is no %v", element)
			}
		}
	default:
		if got != want {
			return fmt.Errorf("it is %v, and was %v", got, want)
		}
	}
	return nil
}
