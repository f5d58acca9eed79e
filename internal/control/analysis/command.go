package analysis

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
	"github.com/fleetwave/fleetwave/internal/support/tail"
)

// nobody is the user that commands run as when the controller is root, so that they cannot read the fleet's key.
const nobody = 65534

// noDataStatus is the one exit status by which a command says that there is no data. It is EX_TEMPFAIL, which no shell or common tool
// gives for a mistake in the command.
const noDataStatus = 75

// systemFolders is all that a command may read when it runs as the controller's own user. That user may own other keys
// besides this controller's, so it is safer to list what is allowed than what is forbidden.
var systemFolders = []string{
	"/bin", "/sbin", "/lib", "/lib32", "/lib64", "/usr", "/opt", "/etc", "/nix/store", "/proc", "/sys",
	"/etc/resolv.conf", // which is often a link into /run
	"/dev/zero", "/dev/random", "/dev/urandom",
}

// runCommand gives the command the analysis as JSON on its standard input. Exit status 0 is good, 1 is bad, and
// noDataStatus is missing data. Anything else means that the command is broken. The finding quotes the last line of the output.
func runCommand(ctx context.Context, q *rollout.Analysis, hidden []string) rollout.Finding {
	input, err := json.Marshal(map[string]any{
		"service": q.Service, "rollout": q.Rollout, "wave": q.Wave, "window_s": q.Window.Seconds(), "new": q.New, "old": q.Old,
	})
	if err != nil {
		return found(rollout.Missing, "describing the hosts: %v", err)
	}

	output := tail.Buffer{MaxBytes: maxSawBytes}
	err = runConfined(ctx, q, hidden, bytes.NewReader(input), &output)
	exit, _ := errors.AsType[*sandbox.ExitError](err)
	switch said := cmp.Or(output.LastLine(), "it printed nothing"); {
	case err == nil:
		return found(rollout.Good, "%s", said)
	case exit != nil && exit.ExitStatus() == 1:
		return found(rollout.Bad, "%s", said)
	case exit != nil && exit.ExitStatus() == noDataStatus && ctx.Err() == nil:
		return missing(false, "no data from the command: %s", said)
	default:
		return missing(true, "no answer from the command (%v): %s", cmp.Or(ctx.Err(), err), said)
	}
}

// runConfined runs the command so that it cannot read the hidden folders. If that cannot be arranged, it fails without running it.
func runConfined(ctx context.Context, q *rollout.Analysis, hidden []string, input io.Reader, output io.Writer) error {
	tmp, err := os.MkdirTemp("", "fleetwave-comparison")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tmp)
	command := sandbox.Command{Args: q.Command, Dir: "/", Env: []string{
		"PATH=" + os.Getenv("PATH"), "TMPDIR=" + tmp, "FLEETWAVE_SERVICE=" + q.Service, "FLEETWAVE_ROLLOUT=" + q.Rollout,
		"FLEETWAVE_NEW_BUILD=" + q.New.Build, "FLEETWAVE_OLD_BUILD=" + q.Old.Build,
	}}

	if os.Geteuid() == 0 {
		command.User = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(tmp, nobody, nobody); err != nil {
			return err
		}
	} else {
		if err := sandbox.CheckLandlock(); err != nil {
			return fmt.Errorf("not run, since it could read the fleet's keys: %w. Enable it, or run the controllers as root", err)
		}
		command.Files = &sandbox.Files{Read: systemFolders, Write: []string{tmp, os.DevNull}, Hidden: hidden}
		if program, err := exec.LookPath(q.Command[0]); err == nil {
			command.Files.Read = append([]string{program}, systemFolders...)
		}
	}
	return command.Run(ctx, input, output, output)
}
