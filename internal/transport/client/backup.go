package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

// ReadBackup returns a whole backup. If the leader changes meanwhile it begins again, for as long as any other call is retried.
func (c *Client) ReadBackup(ctx context.Context) ([]byte, error) {
	backup, err := c.readBackupOnce(ctx)
	for round, failed := 0, time.Now(); wasInterrupted(err) && time.Since(failed) < c.Patience; round++ {
		if !pause(ctx, backoff.Doubled(firstPause, round, maxPause)) {
			break
		}
		// This moves the client on to a controller that has a leader.
		if err := c.RefreshMemberList(ctx); err != nil {
			return nil, err
		}
		backup, err = c.readBackupOnce(ctx)
	}
	return backup, err
}

func wasInterrupted(err error) bool {
	return err != nil && (connect.CodeOf(err) == connect.CodeUnavailable || !connect.IsWireError(err))
}

func (c *Client) readBackupOnce(ctx context.Context) ([]byte, error) {
	in, err := c.Backup(ctx, &api.BackupRequest{})
	if err != nil {
		return nil, err
	}
	var backup []byte
	for in.Receive() {
		backup = append(backup, in.Msg().Data...)
	}
	if err := errors.Join(in.Err(), in.Close()); err != nil {
		return nil, err
	}
	return backup, nil
}
