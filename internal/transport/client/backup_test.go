package client

import (
	"context"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
)

func (s *stage) Backup(_ context.Context, _ *api.BackupRequest, out *connect.ServerStream[api.BackupPart]) error {
	if err := out.Send(&api.BackupPart{Data: []byte("first,")}); err != nil {
		return err
	}
	if err := s.answer("backup"); err != nil {
		return err
	}
	return out.Send(&api.BackupPart{Data: []byte("last")})
}

func TestABackupBeginsAgainAfterAChangeOfLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, interruption := range []error{deposed, noMajority, errDies} {
			s := newStage(t, interruption, nil)
			s.controller("near")
			if backup, err := New(s.operator()).ReadBackup(t.Context()); string(backup) != "first,last" || err != nil {
				t.Errorf("after %q the backup is %q: %v", interruption, backup, err)
			}
		}

		s := newStage(t, barred, nil)
		s.controller("near")
		if backup, err := New(s.operator()).ReadBackup(t.Context()); backup != nil || !Refused(err) {
			t.Errorf("after a refusal the backup is %q: %v", backup, err)
		}
	})
}
