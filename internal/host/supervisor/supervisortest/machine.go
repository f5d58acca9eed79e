package supervisortest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// Port returns a port that is free on every address, and that no other test will be given until this one ends.
func Port(t testing.TB) string {
	for {
		// These lie below those of Address, of supervisors and of outgoing connections.
		port := fmt.Sprint(10000 + rand.IntN(7000))
		lock, err := net.ListenPacket("unixgram", "@fleetwave/test-port/"+port)
		if err != nil {
			continue
		}
		t.Cleanup(func() { lock.Close() })
		if isFree(port) {
			return port
		}
	}
}

func isFree(port string) bool {
	syscall.ForkLock.RLock() // A child that another test starts would hold the port until its exec.
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", ":"+port)
	return err == nil && listener.Close() == nil
}

// WriteProgram writes a file that can be executed at once.
func WriteProgram(t testing.TB, path string, text []byte) {
	t.Helper()
	syscall.ForkLock.RLock() // A child that another test starts would have it open for writing until its exec.
	defer syscall.ForkLock.RUnlock()
	if err := os.WriteFile(path, text, 0o755); err != nil {
		t.Fatal(err)
	}
}

// Alive reports whether a process with this number exists, and is no zombie. To see that one has ended, use Processes.
func Alive(pid int) bool { return startTime(pid) != "" }

// startTime returns when the living process or thread with a number started, or "" if there is none.
func startTime(pid int) string {
	const position = 19 // after the name, which may hold any characters
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat)[strings.LastIndexByte(string(stat), ')')+1:])
	// A zombie is shown as X while it is being reaped.
	if len(fields) <= position || fields[0] == "Z" || fields[0] == "X" {
		return ""
	}
	return fields[position]
}

// Processes tells those that a test has seen from later ones with the same numbers. A busy machine uses each number again within
// seconds. The zero value is ready for use, and is safe for concurrent use.
type Processes struct{ started sync.Map }

// Note remembers the process that has a number now, and returns the number.
func (p *Processes) Note(pid int) int {
	p.started.Store(pid, startTime(pid))
	return pid
}

// Alive reports whether the process that was noted under a number is alive. If none was, any process will do.
func (p *Processes) Alive(pid int) bool {
	now := startTime(pid)
	noted, ok := p.started.Load(pid)
	return now != "" && (!ok || noted == now)
}

// Signal signals the process that was noted under a number, if that is alive.
func (p *Processes) Signal(pid int, signal syscall.Signal) {
	if p.Alive(pid) {
		_ = syscall.Kill(pid, signal)
	}
}
