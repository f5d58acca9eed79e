package supervisor

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// The agent dials again as soon as it has lost its connection, which may be before the supervisor has let go of its listeners.
func TestASupervisorThatHasGivenWayKeepsNoAgentWaiting(t *testing.T) {
	dir, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	listener, err := listenIn(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	s := new(supervisor)
	s.mu.Lock()
	s.gaveWay.Store(true)
	go s.acceptAgents(listener)

	conn, err := net.DialUnix("unix", nil, socketPath(dir))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the agent's connection was not closed: %v", err)
	}
}
