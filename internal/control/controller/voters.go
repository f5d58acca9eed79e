package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// voteTimeout bounds one attempt to give or take a vote. A new controller goes on catching up after it.
const voteTimeout = 10 * time.Second

// ChangeController adds, promotes or removes a controller. Every voter must be in the member list at all times, because
// a restarting controller looks for its peers there. So a removal takes the vote first, and only then changes the list.
func (control) ChangeController(ctx context.Context, req *api.ChangeControllerRequest) (*api.Done, error) {
	t := termOf(ctx)
	if !t.changingControllers.TryLock() {
		return nil, wire.Refusal(connect.CodeUnavailable, errors.New("another change of controllers is under way"))
	}
	defer t.changingControllers.Unlock()
	cmd := &api.Command{Key: req.Key, Kind: &api.Command_ChangeController{ChangeController: req}}
	if err := t.admit(ctx, cmd); err != nil {
		return nil, refusal(err)
	}
	name := req.Controller.GetName()
	t.machine.Lock()
	_, answered := t.state.Answered(cmd)
	n := t.state.Node(name)
	t.machine.Unlock()

	changeVote := map[api.ChangeControllerRequest_Action]func(context.Context, string) error{
		api.ChangeControllerRequest_ACTION_PROMOTE: t.raft.AddVoter,
		api.ChangeControllerRequest_ACTION_REMOVE:  t.raft.RemoveVoter,
	}[req.Action]
	if changeVote == nil || answered || n.GetRole() != api.Role_ROLE_CONTROLLER || n.Retired {
		return done(ctx, cmd)
	}
	bounded, cancel := context.WithTimeout(ctx, voteTimeout)
	defer cancel()
	err := changeVote(bounded, name)
	if errors.Is(err, consensus.ErrNotProposed) && !errors.Is(err, consensus.ErrDeposed) {
		return nil, wire.Refusal(connect.CodeFailedPrecondition, err)
	}
	if err == nil {
		_, err = t.order(ctx, cmd)
	}
	if failed, ok := errors.AsType[*connect.Error](err); ok {
		err = failed.Unwrap() // The vote has already changed, so this must not be reported as a refusal.
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return &api.Done{}, nil
}

func (control) Backup(ctx context.Context, _ *api.BackupRequest, out *connect.ServerStream[api.BackupPart]) error {
	t := termOf(ctx)
	if _, err := t.order(ctx, &api.Command{Kind: &api.Command_Note{Note: "took a backup"}}); err != nil {
		return err
	}
	backup, err := t.raft.Backup(ctx)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	for data := range slices.Chunk(backup, fleet.BackupPartBytes) {
		if err := out.Send(&api.BackupPart{Data: data}); err != nil {
			return err
		}
	}
	return nil
}

func (control) SetRecoveryKey(ctx context.Context, req *api.SetRecoveryKeyRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_SetRecoveryKey{SetRecoveryKey: req.PublicKey}})
}

func (c control) Restore(ctx context.Context, in *connect.ClientStream[api.BackupPart]) (*api.RestoreResponse, error) {
	var backup []byte
	var reason string
	var storesDown []string
	var signature []byte
	for in.Receive() {
		reason = cmp.Or(reason, in.Msg().Reason)
		if signature == nil {
			signature = in.Msg().RecoverySignature
		}
		if backup == nil {
			storesDown = append(storesDown, in.Msg().StoresDown...)
		}
		backup = append(backup, in.Msg().Data...)
		if len(backup) > consensus.MaxStateBytes {
			return nil, wire.Refusal(connect.CodeInvalidArgument,
				fmt.Errorf("a backup cannot be larger than %d bytes", consensus.MaxStateBytes))
		}
	}
	if in.Err() != nil {
		return nil, wire.Refusal(connect.CodeUnavailable, in.Err())
	}
	if err := c.awaitGreetings(ctx); err != nil {
		return nil, wire.Refusal(connect.CodeUnauthenticated, err)
	}
	if err := c.Identity.CheckRestore(caller(ctx), signature); err != nil {
		return nil, wire.Refusal(connect.CodePermissionDenied, err)
	}
	what := "restored a backup on " + c.Identity.Node().Name
	if backup == nil {
		what = "founded the cluster anew on the log of " + c.Identity.Node().Name
	}
	response := &api.RestoreResponse{}
	return response, c.onRecord(ctx, what, reason, func() (err error) {
		// Epochs must keep rising. Even if all logs and high-water marks are lost, the member list's version gives a term
		// that the fleet had reached.
		response.Voters, err = c.raft.Restore(backup, c.Identity.MemberList().GetVersion()/leaderdriver.SerialsPerTerm, storesDown...)
		return err
	})
}
