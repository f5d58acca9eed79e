package supervisor

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A supervisor of an earlier version kills a program by that version's rules, so it must not be the one to stop a program that has data.

// forceHandOver kills a supervisor that has been told to give way, unless its connection ends in time.
func (c *Client) forceHandOver(ctx context.Context, ended <-chan struct{}) {
	serving := readRecord(runDirOf(c.dir)).Serving
	if serving == nil {
		return
	}
	limited, cancel := context.WithTimeout(ctx, fleet.UrgentHandOver(serving.run()))
	defer cancel()
	if !wait.For(limited, ended) && ctx.Err() == nil {
		killIfOutlived(c.dir)
	}
}

// killIfOutlived kills a folder's supervisor if its serving program would live on, and reports whether it did.
func killIfOutlived(dir string) bool {
	if !outlivesItsSupervisor(dir) {
		return false
	}
	kill(dir)
	return true
}

// mayKillWhileSaving reports whether the serving program has data, and the supervisor says that it is of an earlier version.
func mayKillWhileSaving(conn *net.UnixConn, dir string) bool {
	if serving := readRecord(runDirOf(dir)).Serving; serving == nil || !serving.hasData() {
		return false
	}
	_ = conn.SetDeadline(time.Now().Add(fleet.SupervisorKillAfter))
	defer conn.SetDeadline(time.Time{})
	state := new(api.SupervisorState)
	_, err := protodelim.MarshalTo(conn, new(api.SupervisorOrder))
	return err == nil && readMessage(bufio.NewReader(conn), state) == nil && !state.WaitsForData
}

// replaceNow is forceHandOver for a caller that is no agent. It reports whether the supervisor has gone.
func replaceNow(conn *net.UnixConn, dir string) bool {
	serving := readRecord(runDirOf(dir)).Serving
	if serving == nil {
		return false
	}
	_ = conn.SetDeadline(time.Now().Add(fleet.UrgentHandOver(serving.run())))
	defer conn.SetDeadline(time.Time{})
	_, _ = protodelim.MarshalTo(conn, &api.SupervisorOrder{Order: &api.SupervisorOrder_HandOver{HandOver: Origin}})
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded) || killIfOutlived(dir)
}
