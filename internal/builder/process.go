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
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/tail"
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
}

// self is the builder's own account. Its environment may hold the token that it enrolled with, which is not passed on.
func self() account {
	return account{env: slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "FLEETWAVE_") })}
}

// findAccount returns the account for builds. A user of their own gets a home in the data folder, for compilers'
// caches, and none of the environment in which the builder's credentials for git may be.
func findAccount(name, dataDir string) (account, error) {
	if name == "" {
		return self(), nil
	}
	u, err := user.Lookup(name)
	if err != nil {
		return account{}, fmt.Errorf("--build-user: %w", err)
	}
	uid, _ := strconv.ParseUint(u.Uid, 10, 32)
	gid, _ := strconv.ParseUint(u.Gid, 10, 32)
	home := filepath.Join(dataDir, "home")
	a := account{
		credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)},
		env:        []string{"HOME=" + home, "USER=" + name, "LOGNAME=" + name, "PATH=" + os.Getenv("PATH"), "LANG=C.UTF-8"},
	}
	if err = a.mkdir(home); err == nil {
		_, err = a.git(context.Background(), home, "version")
	}
	if err != nil {
		return account{}, fmt.Errorf("--build-user %s: %w: run the builder as root, and let that user into %s",
			name, err, dataDir)
	}
	return a, nil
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

// run runs a command, and leaves nothing of its process group behind, even if the builder is killed meanwhile.
func (a account) run(ctx context.Context, dir string, stdout, stderr io.Writer, name string, args ...string) error {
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

	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, a.env, stdout, stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: guard.Process.Pid, Credential: a.credential}
	cmd.Cancel, cmd.WaitDelay = killGroup, strayOutputWait
	return cmd.Run()
}

// git returns what a git command prints, or an error with what it complained of.
func (a account) git(ctx context.Context, dir string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, gitTimeout)
	defer cancel()
	var stdout bytes.Buffer
	stderr := tail.Buffer{MaxBytes: tailBytes}
	// The ceiling keeps git from taking a repository that encloses the data folder for one of ours that is damaged.
	a = a.with("GIT_TERMINAL_PROMPT=0", "GIT_CEILING_DIRECTORIES="+filepath.Dir(dir))
	options := []string{"-c", "gc.autoDetach=false", "-c", "maintenance.autoDetach=false", "-c", "core.fsmonitor=false"}
	if err := a.run(ctx, dir, &stdout, &stderr, "git", append(options, args...)...); err != nil {
		return "", fmt.Errorf("git %s: %w: %s", args[0], err, &stderr)
	}
	return strings.TrimSpace(stdout.String()), nil
}
