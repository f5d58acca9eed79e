package builder

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/sandbox"
	"github.com/fleetwave/fleetwave/internal/support/tail"
)

const (
	// gitTimeout has room for the first fetch of a large repository.
	gitTimeout = 30 * time.Minute
	// strayOutputWait is how long a finished command's background children may keep its output open.
	strayOutputWait = time.Second
	tailBytes       = 1500
)

// An account is who a command runs as, and with what environment.
type account struct {
	credential *syscall.Credential // nil for the builder's own
	env        []string
	view       *sandbox.View // nil if its commands see the machine's own files
	launch     launcher
	// launchOnline is set if launch may give a command no network. Git needs none to prepare a checkout.
	launchOnline launcher
}

type launcher func(ctx context.Context, c sandbox.Command, stdout, stderr io.Writer) error

// online returns the account for a command that needs the network.
func (a account) online() account {
	if a.launchOnline != nil {
		a.launch = a.launchOnline
	}
	return a
}

// self is the builder's own account. Its environment may hold the token that it enrolled with, which is not passed on.
func self() account {
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "FLEETWAVE_") })
	// Systemd gives a service of root's none. Git would then miss the settings and the logins that work at a prompt.
	if os.Getenv("HOME") == "" {
		if me, err := user.Current(); err == nil {
			env = append(env, "HOME="+me.HomeDir)
		}
	}
	return account{env: env, launch: runInProcessGroup}
}

func (a account) mkdir(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil || a.credential == nil {
		return err
	}
	return os.Lchown(dir, int(a.credential.Uid), int(a.credential.Gid))
}

func (a account) with(env ...string) account {
	a.env = slices.Concat(a.env, env)
	return a
}

func (a account) run(ctx context.Context, dir string, stdout, stderr io.Writer, args ...string) error {
	return a.launch(ctx, sandbox.Command{Args: args, Dir: dir, Env: a.env, User: a.credential}.In(a.view), stdout, stderr)
}

// runSandboxed runs a command that a commit can influence. None of its processes outlives it.
func runSandboxed(ctx context.Context, c sandbox.Command, stdout, stderr io.Writer) error {
	return c.Run(ctx, nil, stdout, stderr)
}

// runInProcessGroup runs one of the builder's own git commands. Its process group is killed when it ends, or when the
// builder dies. This is cheaper than a sandbox, which matters because every branch is polled every second.
func runInProcessGroup(ctx context.Context, c sandbox.Command, stdout, stderr io.Writer) error {
	// The kernel can tie a child's life to ours, but not a grandchild's. So the group is led by a guard, which kills it
	// when the guard's input closes: below, or when this process dies.
	guard := exec.Command("sh", "-c", "read _; kill -s KILL 0")
	guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := guard.StdinPipe()
	if err != nil {
		return err
	}
	if err := guard.Start(); err != nil {
		return err
	}
	killGroup := func() error { return syscall.Kill(-guard.Process.Pid, syscall.SIGKILL) }
	defer func() {
		_ = killGroup()
		lifeline.Close()
		_ = guard.Wait()
	}()

	cmd := exec.CommandContext(ctx, c.Args[0], c.Args[1:]...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = c.Dir, c.Env, stdout, stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: guard.Process.Pid}
	cmd.Cancel, cmd.WaitDelay = killGroup, strayOutputWait
	return cmd.Run()
}

// A gitError is the failure of a git command.
type gitError struct {
	command string
	cause   error
	stderr  string
}

func (e gitError) Error() string { return fmt.Sprintf("git %s: %v: %s", e.command, e.cause, e.stderr) }
func (e gitError) Unwrap() error { return e.cause }

// progressLines match what git prints about its progress and its packets, which explains no failure.
var progressLines = regexp.MustCompile(`(?m)^(packet: .*\n?|.*\r|.*, done\. *(\n|$)|remote: Total .*\n?)`)

// git returns the output of a git command. If the command fails, the error includes the end of its stderr.
func (a account) git(ctx context.Context, dir string, args ...string) (string, error) {
	return a.watchGit(ctx, dir, io.Discard, args...)
}

// watchGit is git, and also copies the command's stderr to progress.
func (a account) watchGit(ctx context.Context, dir string, progress io.Writer, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, gitTimeout)
	defer cancel()
	var stdout bytes.Buffer
	stderr := tail.Buffer{MaxBytes: tailBytes}
	// If one of our repositories is damaged, the ceiling keeps git from using a repository that encloses the data
	// folder instead.
	a = a.with("GIT_TERMINAL_PROMPT=0", "GIT_CEILING_DIRECTORIES="+filepath.Dir(dir))
	command := []string{
		"git", "-c", "gc.autoDetach=false", "-c", "maintenance.autoDetach=false", "-c", "core.fsmonitor=false",
		"-c", "i18n.commitEncoding=UTF-8",
	}
	if err := a.run(ctx, dir, &stdout, io.MultiWriter(&stderr, progress), append(command, args...)...); err != nil {
		said := withoutLogins(stderr.String())
		if progress != io.Discard {
			said = progressLines.ReplaceAllString(said, "")
		}
		return "", gitError{args[0], err, said}
	}
	return strings.TrimSpace(stdout.String()), nil
}
