package oci

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	specs "github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

const (
	bundle = mountPoint + "/bundle"
	// Each container has runc's state folder to itself, so all can have one name.
	containerName = "program"
)

// ErrNoRunc means that the host cannot run containers.
var ErrNoRunc = errors.New("containers need runc, which is not on the agent's PATH: install the package runc")

// FindRunc returns the path of runc.
func FindRunc() (string, error) {
	path, err := exec.LookPath("runc")
	if err != nil {
		return "", ErrNoRunc
	}
	return path, nil
}

// A Container is one run of an image. It shares the host's network, and nothing else but the paths that are named.
type Container struct {
	Runc  string
	Build string
	// FirstID is the host's id for the container's root. If it is zero, the container has the host's own users.
	FirstID uint32
	Mounts  []Mount
}

// A Command is a process to run in a container. It inherits this process's first Files files after the standard three.
type Command struct {
	Args  []string
	Files int
}

// Start replaces this process with runc, which runs the command as the container's root and first process. The namespace is one
// from Layers.Open. It returns only if it fails.
func (c Container) Start(namespace int, command Command) error {
	if err := enter(namespace); err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("making a mount namespace: %w", err)
	}
	if err := c.makeBundle(command); err != nil {
		return err
	}
	// The container must stay in the cgroups that the supervisor has made. Told that it is rootless, runc does without
	// cgroups of its own if it cannot make them.
	if err := makeReadOnly("/sys"); err != nil {
		return err
	}
	return c.execRunc("run", "--bundle", bundle, "--no-new-keyring", "--preserve-fds", fmt.Sprint(command.Files), containerName)
}

// Join is like Start, but adds the command to a running container. The namespace is that of the process that called Start.
func (c Container) Join(namespace int, command Command) error {
	if err := enter(namespace); err != nil {
		return err
	}
	return c.execRunc(slices.Concat([]string{"exec", "--preserve-fds", fmt.Sprint(command.Files), containerName}, command.Args)...)
}

func enter(namespace int) error {
	runtime.LockOSThread()
	if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(namespace, unix.CLONE_NEWNS), unix.Close(namespace)); err != nil {
		return fmt.Errorf("entering the container's mount namespace: %w", err)
	}
	return nil
}

func (c Container) execRunc(args ...string) error {
	args = append([]string{"runc", "--root", bundle + "/state", "--rootless", "true"}, args...)
	return fmt.Errorf("running %s: %w", c.Runc, syscall.Exec(c.Runc, args, []string{"GOMAXPROCS=1"}))
}

// makeBundle mounts the container's root, and writes runc's configuration beside it.
func (c Container) makeBundle(command Command) error {
	defer unix.Umask(unix.Umask(0o022))
	if err := errors.Join(os.MkdirAll(bundle, 0o755), mountMemory(bundle), os.Chdir(bundle)); err != nil {
		return err
	}
	for _, dir := range []string{"root", "build", "written", "work"} {
		if err := os.Mkdir(dir, 0o755); err != nil {
			return err
		}
	}
	if err := os.Chown("written", int(c.FirstID), int(c.FirstID)); err != nil {
		return err
	}
	// The build is mounted first, since its own path may have characters that overlayfs takes for separators.
	if err := unix.Mount(filepath.Join(c.Build, image.RootFS), "build", "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("mounting the build: %w", err)
	}
	options := "lowerdir=" + attributeLayer + ":build,upperdir=written,workdir=work,metacopy=on,redirect_dir=on"
	if err := unix.Mount("overlay", "root", "overlay", unix.MS_NODEV, options); err != nil {
		return fmt.Errorf("mounting the container's root with overlayfs: %w", err)
	}
	mounts, err := c.prepareMounts(bundle + "/root")
	if err != nil {
		return err
	}
	config, err := json.Marshal(c.config(command, mounts))
	if err != nil {
		return err
	}
	return os.WriteFile("config.json", config, 0o644)
}

// capabilities are those that Docker grants, without raw sockets and device files.
var capabilities = []string{
	"CAP_AUDIT_WRITE", "CAP_CHOWN", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_FSETID", "CAP_KILL", "CAP_NET_BIND_SERVICE",
	"CAP_SETFCAP", "CAP_SETGID", "CAP_SETPCAP", "CAP_SETUID", "CAP_SYS_CHROOT",
}

// config takes nothing from the image, so an image cannot ask for any privilege.
func (c Container) config(command Command, mounts []specs.Mount) *specs.Spec {
	config := &specs.Spec{
		Version: "1.0.2",
		Root:    &specs.Root{Path: "root"},
		Process: &specs.Process{
			Args: command.Args, Cwd: "/", Env: []string{"GOMAXPROCS=1", "HOME=/"},
			Capabilities: &specs.LinuxCapabilities{Bounding: capabilities, Effective: capabilities, Permitted: capabilities},
			// With the host's own users, an image's set-uid file would make its program the host's root.
			NoNewPrivileges: c.FirstID == 0,
		},
		Mounts: mounts,
		Linux: &specs.Linux{
			Namespaces: []specs.LinuxNamespace{
				{Type: specs.PIDNamespace}, {Type: specs.MountNamespace}, {Type: specs.IPCNamespace}, {Type: specs.UTSNamespace},
			},
			MaskedPaths: []string{
				"/proc/acpi", "/proc/kcore", "/proc/keys", "/proc/latency_stats", "/proc/sched_debug", "/proc/scsi",
				"/proc/timer_list", "/sys/firmware",
			},
			ReadonlyPaths: []string{"/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"},
			Seccomp:       systemCallFilter(),
		},
	}
	if c.FirstID != 0 {
		ids := []specs.LinuxIDMapping{{ContainerID: 0, HostID: c.FirstID, Size: image.MaxID + 1}}
		config.Linux.UIDMappings, config.Linux.GIDMappings = ids, ids
		config.Linux.Namespaces = append(config.Linux.Namespaces, specs.LinuxNamespace{Type: specs.UserNamespace})
	}
	return config
}

// systemCallFilter refuses the calls that need no capability and through which kernels are most often attacked. Above all it
// refuses new user namespaces, in which a process would have every capability.
func systemCallFilter() *specs.LinuxSeccomp {
	newUsers := []specs.LinuxSeccompArg{{Value: unix.CLONE_NEWUSER, ValueTwo: unix.CLONE_NEWUSER, Op: specs.OpMaskedEqual}}
	return &specs.LinuxSeccomp{
		DefaultAction: specs.ActAllow,
		Syscalls: []specs.LinuxSyscall{
			{Names: []string{"clone", "unshare"}, Action: specs.ActErrno, Args: newUsers},
			{Names: []string{"add_key", "bpf", "keyctl", "perf_event_open", "request_key", "userfaultfd"}, Action: specs.ActErrno},
			// Programs fall back to older calls if they are told that the kernel lacks these.
			{Names: []string{"clone3", "io_uring_setup"}, Action: specs.ActErrno, ErrnoRet: new(uint(unix.ENOSYS))},
		},
	}
}
