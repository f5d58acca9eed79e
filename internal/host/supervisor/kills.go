package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A program that is killed at the end of its drain, or that fails as it stops, may have lost work, and nothing else would show that. So the
// host reports it for a while.

const reportedFor = 24 * time.Hour

// These are files in the service's folder. Their times are those of the last such stop, for later supervisors.
const killedName, failedToStopName = "killed", "failed-to-stop"

// noteKill records that a program is about to be killed.
func (s *supervisor) noteKill(p *program, why error) {
	s.logf(p, "is killed: %v", why)
	s.update(func() { s.killedAt = clock.Wall() })
	go writeKill(s.dir) // A disk that hangs must not hold up the kill.
}

// noteHowItStopped is for a program that has exited after its signal. One that had failed before has been reported for that.
func (s *supervisor) noteHowItStopped(p *program) {
	s.mu.Lock()
	sound := p.status.Fault == api.Program_FAULT_UNSPECIFIED && p.status.ReadyNs != 0
	s.mu.Unlock()
	if !sound || p.process.exited.Err() == nil || p.stoppedInGoodOrder() {
		return
	}
	s.logf(p, "failed as it stopped: it %v", p.process.exitError())
	s.update(func() { s.failedToStopAt = clock.Wall() })
	ctx, cancel := withRunningTimeout(p.grace, maxDiskWait) // This supervisor may be about to exit.
	defer cancel()
	holdsInTime(ctx, func() bool { return writeMark(s.dir, failedToStopName) == nil })
}

// stoppedInGoodOrder is true also of a program that its stop signal has ended, and of a shell's way to say so. The words are compared
// since a container's init passes on only those.
func (p *program) stoppedInGoodOrder() bool {
	err, signal := p.process.err, p.stopSignal()
	return err == nil || errors.Is(err, errUnknownEnding) || errors.As(err, new(hostError)) || err.Error() == exitedWith(0).Error() ||
		err.Error() == killedBy(signal).Error() || err.Error() == exitedWith(128+int(signal)).Error()
}

func writeKill(dir string) { _ = writeMark(dir, killedName) }

func writeMark(dir, name string) error {
	return os.WriteFile(filepath.Join(dir, name), []byte(clock.Wall().UTC().Format(time.RFC3339)+"\n"), 0o600)
}

// recallBadStops learns of the last ones before this supervisor started.
func (s *supervisor) recallBadStops() {
	for name, at := range map[string]*time.Time{killedName: &s.killedAt, failedToStopName: &s.failedToStopAt} {
		if info, err := os.Stat(filepath.Join(s.dir, name)); err == nil {
			s.update(func() {
				if info.ModTime().After(*at) {
					*at = info.ModTime()
				}
			})
		}
	}
}

func isReported(at time.Time) bool { return clock.Wall().Sub(at).Abs() < reportedFor }
