package analysis

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
)

// This file keeps a comparison's command away from the controller. Like a build, it gets namespaces of its own. Under root it also gets
// another user. Otherwise it has the controller's, so all files are read-only to it, and it can open only the system's.

// nobody is the user that commands run as when the controller is root, so that they cannot read the fleet's key.
const nobody = 65534

// systemFolders is all that a command may read when it runs as the controller's own user. That user may own other keys
// besides this controller's, so it is safer to list what is allowed than what is forbidden.
var systemFolders = []string{
	"/bin", "/sbin", "/lib", "/lib32", "/lib64", "/usr", "/opt", "/etc", "/nix/store", "/proc", "/sys",
	"/etc/resolv.conf", // which is often a link into /run
	"/dev/zero", "/dev/random", "/dev/urandom",
}

// privateTmp is the command's $TMPDIR, if it has namespaces.
const privateTmp = "/tmp/comparison"

// hasNamespaces is set once a command has had them. A failure is not remembered, since it may pass.
var hasNamespaces atomic.Bool

// CheckNamespaces returns an error unless this machine lets a command have them.
func CheckNamespaces() error {
	if hasNamespaces.Load() {
		return nil
	}
	err := sandbox.Command{Args: []string{"true"}, Dir: "/", Namespaces: namespacesFor("", "", nil)}.Run(context.Background(), nil, nil, nil)
	hasNamespaces.CompareAndSwap(false, err == nil)
	return err
}

// CheckConfined returns an error if a comparison is a command that this machine cannot keep apart from the controller. Run would run it
// all the same, without namespaces, unless it could then read the controller's keys.
func CheckConfined(c *api.Comparison) error {
	if len(c.Command) == 0 {
		return nil
	} else if err := CheckNamespaces(); err != nil {
		return fmt.Errorf("the command of %s cannot be kept apart from the leading controller: let that make namespaces, "+
			"or start the controllers with --trust-comparisons (%w)", c.Name, err)
	}
	return nil
}

// namespacesFor replaces the folders in which other processes keep their files and sockets. Program and tmp may be empty.
func namespacesFor(program, tmp string, hidden []string) *sandbox.Namespaces {
	n := &sandbox.Namespaces{ReadOnly: os.Geteuid() != 0}
	for _, folder := range append([]string{"/tmp", "/var/tmp", "/dev/shm", "/dev/mqueue", "/run"}, hidden...) {
		if folder, err := filepath.Abs(folder); err == nil {
			n.Mounts = append(n.Mounts, sandbox.Mount{Target: folder})
		}
	}
	n.Mounts = append(n.Mounts, sandbox.Mount{Source: tmp, Target: privateTmp, Create: true, Writable: true})
	// Either file may lie in one of those folders, or be a link into one.
	for _, path := range []string{program, "/etc/resolv.conf"} {
		if target, err := filepath.EvalSymlinks(path); err == nil && filepath.IsAbs(path) {
			n.Mounts = append(n.Mounts, sandbox.Mount{Source: target, Target: target, Create: true}, sandbox.Mount{Source: target, Target: path, Create: true})
		}
	}
	return n
}

// runConfined runs the command so that it cannot read the hidden folders. If that cannot be arranged, it fails without running it.
func runConfined(ctx context.Context, q *rollout.Analysis, hidden []string, input io.Reader, output io.Writer) error {
	tmp, err := os.MkdirTemp("", "fleetwave-comparison")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tmp)
	command, seenTmp := sandbox.Command{Args: q.Command, Dir: "/"}, tmp
	program, _ := exec.LookPath(q.Command[0]) // The sandbox reports a program that is missing.
	if CheckNamespaces() == nil {
		command.Namespaces, seenTmp, hidden = namespacesFor(program, tmp, hidden), privateTmp, nil
	}
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "TMPDIR=" + seenTmp, "FLEETWAVE_SERVICE=" + q.Service, "FLEETWAVE_ROLLOUT=" + q.Rollout,
		"FLEETWAVE_NEW_BUILD=" + q.New.Build, "FLEETWAVE_OLD_BUILD=" + q.Old.Build,
	}

	if os.Geteuid() == 0 {
		command.User = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(tmp, nobody, nobody); err != nil {
			return err
		}
	} else {
		if err := sandbox.CheckLandlock(); err != nil {
			return fmt.Errorf("not run, since it could read the fleet's keys: %w. Enable it, or run the controllers as root", err)
		}
		command.Files = &sandbox.Files{Read: systemFolders, Write: []string{seenTmp, os.DevNull}, Hidden: hidden}
		if program != "" {
			command.Files.Read = append([]string{program}, systemFolders...)
		}
	}
	return command.Run(ctx, input, output, output)
}
