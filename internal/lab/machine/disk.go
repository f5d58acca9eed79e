package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

const (
	// EXT4_IOC_SHUTDOWN, and its flag for writing neither data nor journal.
	ioctlShutdown = 0x8004587d
	noLogFlush    = 2

	loopAttempts = 100
	unmountWait  = 10 * time.Second
)

// A Disk is an ext4 file system on a loop device, which can lose power, fill up and slow down as a real one does. It
// must be made inside a mount namespace, and vanishes with that.
type Disk struct {
	// Dir is where it is mounted.
	Dir  string
	loop *os.File
}

// NewDisk mounts a new disk on dir. Its image is beside that, and takes only the room that is used.
func NewDisk(dir string, sizeBytes int64) (*Disk, error) {
	image, err := os.Create(dir + ".img")
	if err != nil {
		return nil, err
	}
	defer image.Close()
	if err := errors.Join(image.Truncate(sizeBytes), os.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	mkfs := exec.Command("mkfs.ext4", "-q", "-F", "-m0", "-b4096", "-Jsize=32",
		"-Elazy_itable_init=1,lazy_journal_init=1,nodiscard", image.Name())
	if out, err := mkfs.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("mkfs.ext4: %w %s", err, out)
	}
	d := &Disk{Dir: dir}
	if d.loop, err = attachLoop(image); err != nil {
		return nil, fmt.Errorf("attaching a loop device: %w", err)
	}
	if err := d.mount(); err != nil {
		d.loop.Close()
		return nil, err
	}
	return d, nil
}

func attachLoop(image *os.File) (*os.File, error) {
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		return nil, err
	}
	defer control.Close()
	config := &unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	for attempt := 0; ; attempt++ {
		free, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, err
		}
		loop, err := os.OpenFile(fmt.Sprintf("/dev/loop%d", free), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		if err = unix.IoctlLoopConfigure(int(loop.Fd()), config); err == nil {
			return loop, nil
		}
		loop.Close()
		// Somebody else took it first.
		if err != unix.EBUSY || attempt == loopAttempts {
			return nil, err
		}
	}
}

func (d *Disk) mount() error {
	if err := unix.Mount(d.loop.Name(), d.Dir, "ext4", unix.MS_NOATIME, "noinit_itable,discard"); err != nil {
		return fmt.Errorf("mounting %s: %w", d.Dir, err)
	}
	return nil
}

// CutPower makes the disk take no more writes, so that what was not synced is lost. Every use of it fails until Recover.
func (d *Disk) CutPower() error {
	root, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), ioctlShutdown, noLogFlush)
}

// Recover mounts the disk again, as at boot. Nothing may be using it.
func (d *Disk) Recover() error {
	// A process that the lab is just starting holds the lab's open files for a moment.
	if err := whileBusy(func() error { return unix.Unmount(d.Dir, 0) }); err != nil {
		return fmt.Errorf("unmounting %s: %w", d.Dir, err)
	}
	// A mount namespace that another machine has made can hold a copy of the mount for longer. Mounting the device
	// meanwhile would succeed, and bring back the file system that has been shut down.
	if err := whileBusy(d.checkUnused); err != nil {
		return fmt.Errorf("waiting for other mount namespaces to let go of %s: %w", d.Dir, err)
	}
	return d.mount()
}

// checkUnused fails with EBUSY while the device is mounted anywhere.
func (d *Disk) checkUnused() error {
	// A child that is forked while the device is open would keep it claimed until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := unix.Open(d.loop.Name(), unix.O_RDONLY|unix.O_EXCL|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// whileBusy repeats a call for as long as it fails with EBUSY, up to unmountWait.
func whileBusy(call func() error) error {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if err := call(); err != unix.EBUSY || time.Since(began) > unmountWait {
			return err
		}
	}
}

// WrittenBytes syncs the file system, and returns the kernel's count of all that the device has been given to write.
func (d *Disk) WrittenBytes() (int64, error) {
	const sectorsWritten, sectorBytes = 6, 512
	root, err := os.Open(d.Dir)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	_ = unix.Syncfs(int(root.Fd())) // A disk that has lost its power writes no more.
	text, err := os.ReadFile(filepath.Join("/sys/block", filepath.Base(d.loop.Name()), "stat"))
	fields := strings.Fields(string(text))
	if len(fields) <= sectorsWritten {
		return 0, errors.Join(err, fmt.Errorf("the kernel has no counters for %s", d.loop.Name()))
	}
	sectors, err := strconv.ParseInt(fields[sectorsWritten], 10, 64)
	return sectors * sectorBytes, err
}

// SetFull takes all the free room, or gives it back.
func (d *Disk) SetFull(full bool) error {
	path := filepath.Join(d.Dir, "ballast")
	if !full {
		// Unless the removal is synced, a power loss soon afterwards brings the ballast back for good.
		return errors.Join(os.RemoveAll(path), atomicfile.SyncDir(d.Dir))
	}
	ballast, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer ballast.Close()
	size, _ := ballast.Seek(0, 2)
	for step := int64(1 << 30); step >= 4096; {
		switch err := unix.Fallocate(int(ballast.Fd()), 0, size, step); err {
		case nil:
			size += step
		case unix.ENOSPC:
			step /= 2
		case unix.EINTR:
		default:
			return fmt.Errorf("filling %s: %w", d.Dir, err)
		}
	}
	return ballast.Sync()
}

// Close unmounts the disk.
func (d *Disk) Close() {
	// Nothing on it is wanted, and a slow disk would take long to write it.
	d.CutPower()
	unix.Unmount(d.Dir, unix.MNT_DETACH)
	d.loop.Close()
}

// The two places in which a kernel may keep its limits on disks.
const (
	cgroupV1 = "/sys/fs/cgroup/blkio"
	cgroupV2 = "/sys/fs/cgroup"
)

func throttlePrefix(scratch string) string { return "fleetwave-" + filepath.Base(scratch) + "-" }

// Throttle limits how fast a machine reads this disk, and how fast it writes. Zero takes the limit off. Writes still
// land in the page cache at full speed, as on a real machine: it is syncing that waits.
func (d *Disk) Throttle(s Sandbox, m *Machine, bytesPerS int64) error {
	var info unix.Stat_t
	if err := unix.Fstat(int(d.loop.Fd()), &info); err != nil {
		return err
	}
	device := fmt.Sprintf("%d:%d ", unix.Major(info.Rdev), unix.Minor(info.Rdev))
	rate := strconv.FormatInt(bytesPerS, 10)
	root, settings := cgroupV1, map[string]string{"blkio.throttle.read_bps_device": rate, "blkio.throttle.write_bps_device": rate}
	if _, err := os.Stat(cgroupV1); err != nil {
		if bytesPerS == 0 {
			rate = "max"
		}
		root, settings = cgroupV2, map[string]string{"io.max": "rbps=" + rate + " wbps=" + rate}
	}
	group := filepath.Join(root, throttlePrefix(s.Scratch)+strconv.Itoa(m.InitPID()))
	if err := os.MkdirAll(group, 0o755); err != nil {
		return fmt.Errorf("a slow disk needs a cgroup: %w", err)
	}
	for name, value := range settings {
		if err := os.WriteFile(filepath.Join(group, name), []byte(device+value), 0); err != nil {
			return fmt.Errorf("a slow disk needs the kernel's I/O throttle: %w", err)
		}
	}
	for _, pid := range append([]int{m.InitPID()}, m.PIDs(Everything)...) {
		err := os.WriteFile(filepath.Join(group, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0)
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// removeThrottles removes a run's cgroups, which no namespace takes with it.
func removeThrottles(scratch string) {
	for _, root := range []string{cgroupV1, cgroupV2} {
		groups, _ := os.ReadDir(root)
		for _, group := range groups {
			if strings.HasPrefix(group.Name(), throttlePrefix(scratch)) {
				os.Remove(filepath.Join(root, group.Name()))
			}
		}
	}
}
