// Package devtest gives a test a fleet of real processes.
package devtest

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev"
)

// The commands that tests run inherit this, so that a pattern need not allow for where a table wraps.
//
// A script runs the test binary as the command, and empties the variable to ask for the usual width.
func init() {
	if columns, set := os.LookupEnv("COLUMNS"); !set || columns != "" {
		os.Setenv("COLUMNS", "10000")
	}
}

// A Fleet is stopped when its test ends.
type Fleet struct{ *dev.Fleet }

// Start builds fleetwave, and starts a fleet with one host in each of three regions.
func Start(t *testing.T) Fleet { return StartWith(t, Build(t, "fleetwave", t.TempDir())) }

// StartWith is Start with a copy of a binary that is built already.
func StartWith(t *testing.T, binary string) Fleet {
	// Programs that run as nobody cannot enter a folder of t.TempDir's.
	dir, err := os.MkdirTemp("", "fleet")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	if err := os.Chmod(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	Run(t, "install", "-t", dir, binary)
	fleet, err := dev.Start(t.Context(), dev.Config{
		Dir: filepath.Join(dir, "fleet"), Program: filepath.Join(dir, filepath.Base(binary)), HostsPerRegion: 1, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := fleet.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			if err := KeepLogs(t.Name(), fleet); err != nil {
				t.Log(err)
			}
		}
	})
	return Fleet{fleet}
}

// built has the programs that this process has built, by name. Each file stays open after its folder has been removed.
var built = struct {
	sync.Mutex
	files map[string]*os.File
}{files: map[string]*os.File{}}

// Build puts one of the programs of cmd/ in a folder, and returns its path.
func Build(t *testing.T, name, dir string) string {
	t.Helper()
	// A copy that this process wrote could be open in a child of another test just when it is to be run, so `install` writes it.
	source := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), buildOnce(t, name).Fd())
	program := filepath.Join(dir, name)
	Run(t, "install", source, program)
	return program
}

// buildOnce uses `go run`, which keeps the programs that it has linked. Even so it needs a second to find that nothing has changed.
func buildOnce(t *testing.T, name string) *os.File {
	t.Helper()
	built.Lock()
	defer built.Unlock()
	if built.files[name] == nil {
		dir := t.TempDir()
		Run(t, "env", "CGO_ENABLED=0", "go", "run", "-exec", "install -t '"+dir+"'", "github.com/fleetwave/fleetwave/cmd/"+name)
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		built.files[name] = file
	}
	return built.files[name]
}

// Command is a fleetwave command, given as the admin.
func (f Fleet) Command(args ...string) *exec.Cmd {
	return exec.Command(f.Program, append(args, "--identity", f.Admin())...)
}

// Do runs a fleetwave command that has to succeed, and returns what it printed.
func (f Fleet) Do(t *testing.T, args ...string) string {
	t.Helper()
	return Run(t, f.Program, f.Command(args...).Args[1:]...)
}

// Run runs a program that has to succeed, and returns what it printed.
func Run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, output)
	}
	return string(output)
}

// Long skips a test that takes too long for `make test`. `make test-all` runs it.
func Long(t *testing.T) {
	if testing.Short() {
		t.Skip("too long for -short")
	}
}

// Need skips the test unless the programs are installed.
func Need(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
}

// Me returns the name of the user who runs the test. A program that writes to the test's folders must run as that user,
// since a root agent would otherwise give it one of its own.
func Me(t *testing.T) string {
	me, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	return me.Username
}
