package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// On a host without root or Linux 5.14 the program sees a connection of the supervisor's, and not its client's.
func TestAProgramThatInheritsSeesItsClientsOwnConnectionOnAnyHost(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	if err := os.MkdirAll(filepath.Join(r.dir, "no-groups"), 0o700); err != nil {
		t.Fatal(err)
	}
	r.serve(supervisortest.Command("v1"))
	conn := r.dialAsStranger()
	if _, got := r.ask(conn, "/client"); got != "v1 "+conn.LocalAddr().String() {
		t.Errorf("the client is at %v, and the program says %q", conn.LocalAddr(), got)
	}
}
