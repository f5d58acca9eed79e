package play

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
)

// startBeside starts the config's shell command, as the fleet's admin and behind the lab's own link. The function that it returns closes the
// command's input, to say that the steps have ended, and waits for it to exit.
func (r *run) startBeside(ctx context.Context) (finish func()) {
	if r.Beside == "" {
		return func() {}
	}
	command := exec.CommandContext(ctx, "/bin/sh", "-c", r.Beside)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), "FLEETWAVE="+r.Fleetwave, "FLEETWAVE_IDENTITY="+r.Admin.Dir(), "SCRATCH="+filepath.Clean(r.Scratch()))
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	return func() {
		if err == nil {
			input.Close()
			err = command.Wait()
		}
		if err != nil {
			r.Violation("the command beside the steps failed: %v", err)
		}
	}
}
