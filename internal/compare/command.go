package compare

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/rollout"
	"github.com/fleetwave/fleetwave/internal/tail"
)

// nobody is whom a controller that runs as root runs commands as, so that they cannot read the fleet's key.
const nobody = 65534

// runCommand gives the command the inquiry as JSON on its standard input, and quotes the last line of its output.
func runCommand(ctx context.Context, q *rollout.Inquiry) rollout.Finding {
	input, err := json.Marshal(map[string]any{
		"service": q.Service, "rollout": q.Rollout, "wave": q.Wave, "window_s": q.Window.Seconds(), "new": q.New, "old": q.Old,
	})
	if err != nil {
		return found(rollout.Missing, "describing the hosts: %v", err)
	}

	output := tail.Buffer{MaxBytes: maxSawBytes}
	cmd := exec.CommandContext(ctx, q.Command[0], q.Command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.Dir = bytes.NewReader(input), &output, &output, "/"
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "FLEETWAVE_SERVICE=" + q.Service, "FLEETWAVE_ROLLOUT=" + q.Rollout,
		"FLEETWAVE_NEW_BUILD=" + q.New.Build, "FLEETWAVE_OLD_BUILD=" + q.Old.Build,
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Second

	err = cmd.Run()
	exit, _ := errors.AsType[*exec.ExitError](err)
	switch said := cmp.Or(output.LastLine(), "it printed nothing"); {
	case err == nil:
		return found(rollout.Good, "%s", said)
	case exit != nil && exit.ExitCode() == 1:
		return found(rollout.Bad, "%s", said)
	default:
		return found(rollout.Missing, "no answer from the command (%v): %s", cmp.Or(ctx.Err(), err), said)
	}
}
