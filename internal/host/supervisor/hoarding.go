package supervisor

import (
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// noteHoarding is called when a program has failed, before the agent is told. If that was a start beside the serving program, it
// records what the serving one keeps to itself. The agent goes by that in deciding whether to stop it first.
func (s *supervisor) noteHoarding(failed *program) {
	var old *program
	s.mu.Lock()
	for _, p := range s.programs {
		if p.status.Phase == api.Program_PHASE_SERVING && failed.status.ReadyNs == 0 {
			old = p
		}
	}
	s.mu.Unlock()
	if old == nil {
		return
	}
	hoard := s.hoardOf(old, failed.process)
	if hoard != "" {
		s.logf(old, "holds %s, which may keep another program from starting", hoard)
	}
	s.update(func() { old.status.Hoards = hoard })
}

// hoardOf describes something that a program holds and that the failed process, which may be nil, could not have had too.
func (s *supervisor) hoardOf(p *program, failed *process) string {
	refused := failed != nil && contain.Refusals(failed.container) > failed.refusals && !failed.limiter.OutOfProcesses()
	if s.usedUp(p) != "" || refused && contain.CrowdedOut(s.containersOfRelease(p)) == "" {
		return "the host's threads"
	}
	pids := p.process.container.Processes()
	switch {
	case slices.ContainsFunc(pids, holdsLock):
		return "a lock on a file"
	case holdsAbstractName(pids):
		return "the name of a Unix socket"
	}
	return ""
}

var exclusiveLock = regexp.MustCompile(`(?m)^lock:.* WRITE `)

func holdsLock(pid int) bool {
	dir := fmt.Sprintf("/proc/%d/fdinfo/", pid)
	entries, _ := os.ReadDir(dir)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		info, _ := os.ReadFile(dir + entry.Name())
		return exclusiveLock.Match(info)
	})
}

var (
	// abstractSocket finds a socket's inode and name in /proc/net/unix. Unlike a path, such a name cannot be taken over.
	abstractSocket = regexp.MustCompile(`(?m) (\d+) @(.*)$`)
	namedByKernel  = regexp.MustCompile(`^[0-9a-f]{5}$`)
)

func holdsAbstractName(pids []int) bool {
	table, _ := os.ReadFile("/proc/self/net/unix")
	sockets := map[string]bool{}
	for _, match := range abstractSocket.FindAllSubmatch(table, -1) {
		if !namedByKernel.Match(match[2]) {
			sockets[fmt.Sprintf("socket:[%s]", match[1])] = true
		}
	}
	count, _ := countHeld(pids, sockets)
	return count > 0
}
