package identity

import (
	"io/fs"
	"os"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// writePatience is how long a host or a relay waits for its disk. One that hangs must not keep a rollback from the hosts.
const writePatience = 2 * time.Second

// write changes the folder, after any earlier writes. A write that outlasts writePatience goes on in the background.
func (id *Identity) write(change func() error) error {
	inTurn := func() error {
		id.saving.Lock()
		defer id.saving.Unlock()
		return change()
	}
	if h := id.holder.Load(); id.dir == "" || h == nil || h.node.Role != api.Role_ROLE_HOST && h.node.Role != api.Role_ROLE_RELAY {
		return inTurn()
	}
	done := make(chan error, 1)
	go func() { done <- inTurn() }()
	select {
	case err := <-done:
		return err
	case <-time.After(writePatience):
		return &fs.PathError{Op: "write", Path: id.dir, Err: os.ErrDeadlineExceeded}
	}
}
