// Package starter is a second run of this binary, which prepares a process and then executes the program in it. A process
// can be frozen for any length of time between checking its permit and calling exec. So the starter sets a timer that
// makes the kernel kill it when the permit ends. A successful exec deletes the timer. A program therefore starts within
// its permit or not at all. If preparing takes longer than the permit lasts, the starter first waits for another.
//
// It runs for every health command too, so it imports nothing that is slow to initialise. See package early.
package starter

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/mountview"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/frozenfs"
)

// The file descriptors that a starter inherits.
const (
	ListenFD  = 3 // where the systemd convention puts the first socket
	ControlFD = 4 // carries the spec in and each Status out; exec closes it
	SelfFD    = 5 // this binary; only in a container
)

// PasswdPath is the file to which Spec.Passwd is added.
const PasswdPath = "/etc/passwd"

// A Spec is everything that the starter needs. It is not passed in arguments, which any user can read.
type Spec struct {
	Args, Env  []string
	Dir        string
	Frozen     frozenfs.Handle // set if Dir is to be made from a frozen build
	LastStart  int64           // when the service last started a program here, in Unix seconds; only for a frozen build
	User       *syscall.Credential
	Passwd     string   // the line for /etc/passwd of a user that the host does not list
	Shared     []string // folders of the host that the program must be able to reach, besides Dir
	Inside     bool     // the starter is in a container already
	Inherits   bool
	PermitEnds time.Duration // on the boot clock; zero for a health command, which needs no permit
	// PermitMargin is the least that must be left of a permit. With less, the starter asks for another.
	PermitMargin time.Duration
	// RenewPermit waits for a further permit, and returns its end, or zero if there is none.
	RenewPermit func() time.Duration `json:"-"`
}

// A Status tells the supervisor that the starter is about to call exec, or why it cannot.
type Status struct {
	NeedsPermit bool // it waits to be sent what renewPermit returns
	Executing   bool
	Started     bool // from a container's init: exec has succeeded
	Entering    bool // it is about to become runc, and the container needs a spec of its own
	Why         string
	HostFault   bool
}

// A hostError is a failure that the host caused, and that does not count against the build.
type hostError struct{ error }

// ErrPermitEnded is no fault of the build's.
var ErrPermitEnded = errors.New("was not started: its permit ran out first")

// BeforeExec is where tests freeze the starter, or make it die.
var BeforeExec = func(step string) {}

// A Control is a starter's end of the connection to its supervisor.
type Control struct {
	in  *json.Decoder
	out *json.Encoder
}

// Receive reads a Spec, or a struct that embeds one, from the connection that this process has inherited.
func Receive(into any) (Control, error) {
	file := os.NewFile(ControlFD, "control")
	c := Control{json.NewDecoder(file), json.NewEncoder(file)}
	if err := c.in.Decode(into); err != nil {
		return c, fmt.Errorf("only a supervisor can launch a program: %w", err)
	}
	return c, nil
}

// Send tells the supervisor how the start is going, if that still listens.
func (c Control) Send(status Status) { _ = c.out.Encode(status) }

// RenewPermit is Spec.RenewPermit, by way of the supervisor.
func (c Control) RenewPermit() (ends time.Duration) {
	c.Send(Status{NeedsPermit: true})
	_ = c.in.Decode(&ends)
	return ends
}

// Main is "fleetwave supervisor launch". It returns an exit code only if it could not become the command.
func Main() int {
	syscall.CloseOnExec(ControlFD)
	var s Spec
	control, err := Receive(&s)
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleetwave supervisor:", err)
		return 1
	}
	s.RenewPermit = control.RenewPermit
	err = s.exec(func() { control.Send(Status{Executing: true}) })
	control.Send(Status{Why: err.Error(), HostFault: errors.As(err, new(hostError))})
	return 1
}

// exec replaces this process with the command, and calls announce just before. It returns only if it fails.
func (s Spec) exec(announce func()) error {
	runtime.LockOSThread() // Some of what follows holds only for the thread that will call exec.
	if err := s.makeView(); err != nil {
		return hostError{fmt.Errorf("was not started: %w", err)}
	}
	notEntered := s.enterFolderAsRoot()
	if notEntered != nil && !s.Inside {
		return hostError{fmt.Errorf("was not started: %w", notEntered)}
	}
	if err := setUser(s.User); err != nil {
		return hostError{fmt.Errorf("could not change to user %d: %w; the agent must run as root for that, "+
			"and if it is in a container that lacks this id, run.user must name another", s.User.Uid, err)}
	}
	if notEntered != nil {
		if err := os.Chdir(s.Dir); err != nil {
			return fmt.Errorf("could not be run in its working folder: %w", err)
		}
	}
	if s.Passwd != "" {
		// A set-uid program of the host must not give back what the change of user took away.
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			return hostError{fmt.Errorf("was not started: %w", err)}
		}
	}
	path, err := s.lookPath()
	if err != nil {
		return fmt.Errorf("could not be run: %w", err)
	}
	if s.Inherits {
		s.Env = append(s.Env, "LISTEN_FDS=1", "LISTEN_PID="+strconv.Itoa(os.Getpid()))
	}
	if s.PermitEnds != 0 {
		for clock.Boot() >= s.PermitEnds-s.PermitMargin {
			ends := s.RenewPermit()
			if ends == 0 {
				break
			}
			s.PermitEnds = ends
		}
		if err := clock.DieAt(s.PermitEnds); err != nil {
			return hostError{fmt.Errorf("was not started: the kernel refused the permit's timer: %w", err)}
		}
		// A timer set in the past fires soon, but perhaps not before exec.
		if clock.Boot() >= s.PermitEnds {
			return hostError{ErrPermitEnded}
		}
	}
	BeforeExec("announcing")
	announce()
	BeforeExec("announced")
	cause := syscall.Exec(path, s.Args, s.Env)
	err = fmt.Errorf("could not be run: %s: %w", path, cause)
	if slices.Contains([]error{unix.ENOMEM, unix.EAGAIN, unix.EMFILE, unix.ENFILE, unix.EIO, unix.ETXTBSY}, cause) {
		return hostError{err}
	}
	return err
}

// enterFolderAsRoot enters the working folder before the user is changed, since the user may have no way through its parents. An
// image chooses its own folder, so in a container this fails if the way leaves the image's own files.
func (s Spec) enterFolderAsRoot() error {
	if !s.Inside {
		return os.Chdir(s.Dir)
	}
	fd, err := unix.Openat2(unix.AT_FDCWD, s.Dir, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV})
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Fchdir(fd)
}

// makeView arranges what the program can see of the host.
func (s *Spec) makeView() error {
	if s.Inside {
		syscall.CloseOnExec(SelfFD)
		if !s.Inherits {
			syscall.CloseOnExec(ListenFD)
		}
		return nil
	}
	if err := s.AttachBuild(); err != nil {
		return err
	}
	err := mountview.ReadOnly(s.Dir)
	if errors.Is(err, mountview.ErrNoView) {
		// Only file modes protect the build now, and Python gets round those: it replaces a stale cache by renaming.
		s.Env = append(s.Env, "PYTHONDONTWRITEBYTECODE=1")
		return nil
	}
	if err != nil || s.User == nil {
		return err
	}
	if err := mountview.OpenWayTo(append([]string{s.Dir}, s.Shared...), s.User); err != nil || s.Passwd == "" {
		return err
	}
	return mountview.AppendInView(PasswdPath, s.Passwd)
}

func setUser(user *syscall.Credential) error {
	if user == nil {
		return nil
	}
	var groups []int
	for _, gid := range user.Groups {
		groups = append(groups, int(gid))
	}
	if err := syscall.Setgroups(groups); err != nil {
		return err
	}
	if err := syscall.Setgid(int(user.Gid)); err != nil {
		return err
	}
	return syscall.Setuid(int(user.Uid))
}

// lookPath finds the command as a shell would, on the program's own PATH.
func (s Spec) lookPath() (string, error) {
	if len(s.Args) == 0 {
		return "", errors.New("the command is empty")
	}
	for _, variable := range s.Env {
		if path, ok := strings.CutPrefix(variable, "PATH="); ok {
			os.Setenv("PATH", path)
		}
	}
	path, err := exec.LookPath(s.Args[0])
	if errors.Is(err, exec.ErrNotFound) {
		return "", fmt.Errorf("%w; write ./%s if it is a file of the build", err, s.Args[0])
	}
	return path, err
}
