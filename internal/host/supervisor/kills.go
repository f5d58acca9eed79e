package supervisor

import (
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A program that is killed at the end of its drain may have lost work, and nothing else would show that. So the host reports it for a while.

const (
	killReportedFor = 24 * time.Hour
	// killedName is a file in the service's folder. Its time is that of the last kill, for later supervisors.
	killedName = "killed"
)

// noteKill records that a program is about to be killed.
func (s *supervisor) noteKill(p *program, why error) {
	s.logf(p, "is killed: %v", why)
	s.update(func() { s.killedAt = clock.Wall() })
	go writeKill(s.dir) // A disk that hangs must not hold up the kill.
}

func writeKill(dir string) {
	_ = os.WriteFile(filepath.Join(dir, killedName), []byte(clock.Wall().UTC().Format(time.RFC3339)+"\n"), 0o600)
}

// recallKill learns of the last kill before this supervisor started.
func (s *supervisor) recallKill() {
	info, err := os.Stat(filepath.Join(s.dir, killedName))
	if err != nil {
		return
	}
	s.update(func() {
		if info.ModTime().After(s.killedAt) {
			s.killedAt = info.ModTime()
		}
	})
}

// hasKilled reports whether there is a kill to report. The caller holds mu.
func (s *supervisor) hasKilled() bool { return clock.Wall().Sub(s.killedAt).Abs() < killReportedFor }
