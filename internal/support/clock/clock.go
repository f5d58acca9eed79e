// Package clock is the only place where Fleetwave reads the machine's clocks for anything but a timeout.
package clock

import (
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Boot returns the time since the machine started. Every process on a machine sees the same value, nobody can set it,
// and it runs on while a process is frozen or the machine is suspended. Permits are counted on it.
func Boot() time.Duration {
	var ts unix.Timespec
	// The call cannot block, so use RawSyscall: an ordinary system call would wake the Go runtime's monitor thread.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); err != 0 {
		panic("clock: this kernel has no CLOCK_BOOTTIME: " + err.Error())
	}
	return time.Duration(ts.Nano())
}

// DieAt has the kernel send this process SIGKILL at the given reading of the boot clock, unless it has called exec.
func DieAt(when time.Duration) error {
	// This is struct sigevent. A notify of zero is SIGEV_SIGNAL.
	event := struct {
		value          uintptr
		signal, notify int32
		_              [52]byte
	}{signal: int32(unix.SIGKILL)}
	var timer int32
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer))); errno != 0 {
		return errno
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(when))}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), unix.TIMER_ABSTIME,
		uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// OffsetFileEnv names a file that holds a duration, such as "-3h", to add to the wall clock. Linux cannot give one
// process a wall clock of its own, so this is how a wrong clock is simulated on a shared machine.
const OffsetFileEnv = "FLEETWAVE_CLOCK_OFFSET_FILE"

var offsetFile = os.Getenv(OffsetFileEnv)

// Wall returns the time of day, which may be hours wrong. Use it only for certificates, tokens and display.
func Wall() time.Time {
	now := time.Now().Round(0)
	if offsetFile == "" {
		return now
	}
	// A missing or half-written file means no offset.
	text, _ := os.ReadFile(offsetFile)
	offset, _ := time.ParseDuration(strings.TrimSpace(string(text)))
	return now.Add(offset)
}
