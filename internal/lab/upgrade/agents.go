package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/lab/mutation"
)

// The versions that the lab gives its binaries. The faulty ones lie between these, so that no controller is older.
const installedVersion, soundVersion = "900.0.0", "900.9.0"

// An agent is a version of Fleetwave, made from the source with some edits.
type agent struct {
	version string
	edits   []mutation.Edit
}

// faultyAgents are by the name of the step that rolls each out.
var faultyAgents = map[string]agent{
	"crash": {"900.1.0", []mutation.Edit{{
		File: "internal/host/agent/agent.go",
		Old:  "	services := filepath",
		New:  "	if dir != \"\" {\n		panic(\"planted\")\n	}\n	services := filepath",
	}}},
	"hang": {"900.2.0", []mutation.Edit{{
		File: "internal/host/agent/host.go",
		Old:  "	defer timer.Stop()\n",
		New:  "	defer timer.Stop()\n	time.AfterFunc(10*time.Second, func() { l.post(func() { time.Sleep(time.Hour) }) })\n",
	}}},
	"no-programs": {"900.4.0", []mutation.Edit{{
		File: "internal/host/supervisor/starter.go",
		Old:  "syscall.Exec(path, ",
		New:  "syscall.Exec(path+\"-planted\", ",
	}}},
	"no-checks": {"900.5.0", []mutation.Edit{{
		File: "internal/host/supervisor/health.go",
		Old:  "		if !errors.As(err, new(notMade)) {\n",
		New:  "		if err = errors.New(\"planted\"); !errors.As(err, new(notMade)) {\n",
	}}},
	"no-connection": {"900.3.0", []mutation.Edit{{
		File: "internal/host/agent/conn.go",
		Old:  "relay, wire.HostLink)",
		New:  "relay, wire.HostLink+\"-planted\")",
	}}},
}

// build compiles the agent from the repository at root, into a folder of its own under dir.
func (a agent) build(ctx context.Context, root, dir string) (binary string, err error) {
	dir = filepath.Join(dir, a.version)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	overlay, err := mutation.Bug{Name: "of agent " + a.version, Edits: a.edits}.Overlay(root, dir)
	if err != nil {
		return "", err
	}
	binary = filepath.Join(dir, "fleetwave")
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-overlay", overlay, "-o", binary,
		"-ldflags=-s -X github.com/fleetwave/fleetwave/internal/operator/cli.release="+a.version, "./cmd/fleetwave")
	build.Dir, build.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, out)
	}
	return binary, nil
}
