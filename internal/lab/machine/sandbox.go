package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

const (
	envScratch  = "LAB_SCRATCH"
	envNoShapes = "LAB_UNSHAPED_BECAUSE"
	lifelineFD  = 3
	// exitNoNamespaces asks the outer process to try again without.
	exitNoNamespaces = 77
)

// ErrNoNamespaces, from a Sandboxed function, has it called again on plain loopback.
var ErrNoNamespaces = errors.New("this machine cannot shape a network")

// A Sandbox is where a lab runs.
type Sandbox struct {
	// Scratch is a folder for the nodes' files, which is removed afterwards.
	Scratch string
	// UnshapedBecause is empty if the process has network, mount and PID namespaces of its own.
	UnshapedBecause string
}

// An ExitError is the failure of a sandboxed function, which has already been printed.
type ExitError int

func (e ExitError) Error() string { return fmt.Sprintf("exit status %d", int(e)) }

// Sandboxed runs this command again with the same arguments, and there calls f. Two processes make cleaning up certain:
// whichever is killed, the other removes the scratch folder, and as root the kernel does the rest, since namespaces,
// mounts and processes all end with the inner one. The scratch folder is made in dataDir, or else among the temporary
// files.
func Sandboxed(dataDir string, unshaped bool, f func(context.Context, Sandbox) error) error {
	if scratch := os.Getenv(envScratch); scratch != "" {
		return inside(Sandbox{scratch, os.Getenv(envNoShapes)}, f)
	}
	switch {
	case unshaped:
		return outside(dataDir, "that was asked for")
	case os.Geteuid() != 0:
		return outside(dataDir, "the lab is not root")
	}
	err := outside(dataDir, "")
	if errors.Is(err, ErrNoNamespaces) {
		return outside(dataDir, ErrNoNamespaces.Error())
	}
	return err
}

func outside(dataDir, unshapedBecause string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if dataDir != "" {
		if err := os.MkdirAll(dataDir, 0o755); err != nil {
			return err
		}
	}
	scratch, err := os.MkdirTemp(dataDir, "lab")
	if err != nil {
		return err
	}
	defer clean(scratch)
	absolute, err := filepath.Abs(scratch)
	if err != nil {
		return err
	}
	theirs, lifeline, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirs.Close()
	defer lifeline.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	context.AfterFunc(ctx, func() { lifeline.Close() })

	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Env = append(os.Environ(), envScratch+"="+absolute, envNoShapes+"="+unshapedBecause)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, []*os.File{theirs}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if unshapedBecause == "" {
		cmd.SysProcAttr.Cloneflags = unix.CLONE_NEWNET | unix.CLONE_NEWNS | unix.CLONE_NEWPID
	}
	stopCgroups, err := startInCgroup(cmd, scratch)
	if err != nil && unshapedBecause == "" {
		fmt.Fprintln(os.Stderr, "entering namespaces:", err)
		return ErrNoNamespaces
	} else if err != nil {
		return err
	}
	defer stopCgroups()
	err = cmd.Wait()
	switch code := cmd.ProcessState.ExitCode(); {
	case code == exitNoNamespaces:
		return ErrNoNamespaces
	case code > 0:
		return ExitError(code)
	}
	return err
}

// startInCgroup starts the command in a cgroup of its own, if it can. Supervisors make their programs' cgroups under that one,
// and leave them behind when their machines are killed. The function that is returned removes them all.
func startInCgroup(cmd *exec.Cmd, scratch string) (stop func(), err error) {
	contain.RemoveAbandoned() // by earlier labs that were killed
	cgroups, err := contain.Cgroups(scratch)
	if err != nil {
		return func() {}, cmd.Start()
	}
	cgroup, err := cgroups.Start(cmd)
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), killWait)
		defer cancel()
		cgroup.Stop(ctx)
	}, err
}

func inside(s Sandbox, f func(context.Context, Sandbox) error) error {
	os.Unsetenv(envScratch)
	syscall.CloseOnExec(lifelineFD)
	// With the outer process gone, nobody may be reading the output. That must not cut the cleaning short.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	go func() {
		io.Copy(io.Discard, os.NewFile(lifelineFD, "lifeline"))
		cancel()
	}()
	defer clean(s.Scratch)

	var err error
	if s.UnshapedBecause == "" {
		// Where the kernel shares cores by session, the lab would get no more than one node does. But it carries every
		// packet between regions, and a network does not slow down when the hosts are busy.
		os.WriteFile("/proc/self/autogroup", []byte("-10"), 0)
		if err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err == nil {
			// Each program has a copy of these mounts. Unmounting a disk must reach those, or its file system lives on.
			err = errors.Join(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""), unix.Mount("proc", "/proc", "proc", 0, ""))
		}
		if err != nil {
			err = fmt.Errorf("%w: mounting /proc: %w", ErrNoNamespaces, err)
		}
	}
	if err == nil {
		err = f(ctx, s)
	}
	if errors.Is(err, ErrNoNamespaces) {
		fmt.Fprintln(os.Stderr, err)
		return ExitError(exitNoNamespaces)
	}
	return err
}

func clean(scratch string) {
	removeThrottles(scratch)
	RemoveAll(Sandbox{Scratch: scratch}.MemoryDir())
	RemoveAll(scratch)
}

// RemoveAll removes a tree, read-only folders and all.
func RemoveAll(dir string) error {
	if os.RemoveAll(dir) == nil {
		return nil
	}
	filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() {
			os.Chmod(path, 0o700)
		}
		return nil
	})
	return os.RemoveAll(dir)
}
