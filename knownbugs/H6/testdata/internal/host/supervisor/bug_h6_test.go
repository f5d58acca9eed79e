package supervisor

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// A withdrawn agent's supervisor is asked to hand over again and again. Its program is healthy, and one client keeps a connection open.
func TestBugH6AWithdrawnSupervisorStaysWhileAClientKeepsItsConnection(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(supervisortest.Command("v1"))
	pid, conn := r.supervisorPID(), mustDial(r)
	defer conn.Close()
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	_, _ = conn.Read(make([]byte, 1))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	replaceByOrigin(ctx, filepath.Dir(r.dir), 0, func(string) bool { return r.seen.Alive(pid) })
	if r.seen.Alive(pid) {
		t.Error("the withdrawn agent's supervisor is still there")
	}
}
