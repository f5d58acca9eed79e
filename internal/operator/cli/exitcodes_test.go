package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// commitAnswers gives each of its answers once.
type commitAnswers struct {
	apiconnect.ControlClient
	answers []*api.GetCommitResponse
}

func (c *commitAnswers) GetCommit(context.Context, *api.GetCommitRequest) (next *api.GetCommitResponse, _ error) {
	next, c.answers = c.answers[0], c.answers[1:]
	return next, nil
}

func TestTheWaitForAHeldCommitEndsOnlyIfItIsTheCulprit(t *testing.T) {
	for _, because := range []string{"", "it crashes"} {
		a := &app{stdout: io.Discard, client: &client.Client{ControlClient: &commitAnswers{answers: []*api.GetCommitResponse{
			{Stage: "held", Commit: &api.Commit{CulpritBecause: because}}, {Stage: "live", Commit: &api.Commit{}},
		}}}}
		var exit *exitError
		err := a.awaitCommit(t.Context(), &api.GetCommitRequest{Service: "web"}, time.Hour)
		if failed := errors.As(err, &exit) && exit.code == ExitRolledBack; failed != (because != "") || !failed && err != nil {
			t.Errorf("a culprit because %q: %v", because, err)
		}
	}
}

// twoBranches has a commit that is live in staging. It turns up for web, and fails, once that one's branch has been read.
type twoBranches struct {
	apiconnect.ControlClient
	lists int
	// gone says that a builder has found no such branch.
	gone bool
}

func (b *twoBranches) GetCommit(context.Context, *api.GetCommitRequest) (*api.GetCommitResponse, error) {
	if b.lists >= 2 {
		return &api.GetCommitResponse{Service: "web", Stage: "failed"}, nil
	}
	return &api.GetCommitResponse{Service: "staging", Stage: "live"}, nil
}

func (b *twoBranches) ListServices(context.Context, *api.ListServicesRequest) (*api.ListServicesResponse, error) {
	b.lists++
	following := func(name, branch string) *api.GetServiceResponse {
		return &api.GetServiceResponse{Service: &api.Service{Name: name, Source: &api.Source{Repository: "/origin", Branch: branch}}, BranchUnreadable: b.gone}
	}
	return &api.ListServicesResponse{Services: []*api.GetServiceResponse{following("staging", "main"), following("web", "production")}}, nil
}

func TestTheWaitForACommitLastsUntilEveryBranchHasBeenRead(t *testing.T) {
	a := &app{stdout: io.Discard, stderr: io.Discard, client: &client.Client{ControlClient: &twoBranches{}}}
	err := a.awaitCommit(t.Context(), &api.GetCommitRequest{}, time.Hour)
	if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != ExitRolledBack {
		t.Errorf("the wait ends with %v", err)
	}
	a.client.ControlClient = &twoBranches{gone: true}
	if err := a.awaitCommit(t.Context(), &api.GetCommitRequest{}, time.Hour); err != nil {
		t.Errorf("with the other branch deleted, it ends with %v", err)
	}
}

func TestNoCommandDeniesAnOrderThatHasRun(t *testing.T) {
	for _, c := range []struct {
		err        error
		carriedOut bool
		want       int
	}{
		{os.ErrNotExist, false, ExitFailed}, {os.ErrNotExist, true, ExitUnknown}, {&exitError{ExitFailed, os.ErrNotExist}, true, ExitUnknown},
		{refusedError(os.ErrNotExist), false, ExitRefused}, {refusedError(os.ErrNotExist), true, ExitUnknown}, {&exitError{code: ExitRolledBack}, true, ExitRolledBack},
	} {
		a := &app{client: &client.Client{}}
		if c.carriedOut {
			a.preparations = -1 // The client's count, zero, is then one more.
		}
		if exit, ok := errors.AsType[*exitError](a.withOrdersExitCode(c.err)); !ok || exit.code != c.want {
			t.Errorf("%+v gives %v", c, exit)
		}
	}
}

// deletedService is unavailable at first.
type deletedService struct {
	apiconnect.ControlClient
	calls int
}

func (d *deletedService) GetService(context.Context, *api.GetServiceRequest) (*api.GetServiceResponse, error) {
	if d.calls++; d.calls == 1 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
	}
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no service is called web"))
}

func TestTheWaitForATryoutEndsWithItsService(t *testing.T) {
	for _, await := range []func(context.Context, *app) error{
		func(ctx context.Context, a *app) error { return a.followTryout(ctx, "web", "t1") },
		func(ctx context.Context, a *app) error {
			_, err := a.awaitHotfix(ctx, &api.HotfixRequest{Service: "web"})
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			service := &deletedService{}
			err := await(ctx, &app{stdout: io.Discard, stderr: io.Discard, client: &client.Client{ControlClient: service}})
			if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != ExitUnknown || service.calls != 2 {
				t.Errorf("after %d calls it ends with %v", service.calls, err)
			}
		})
	}
}

type onLeave struct {
	apiconnect.MembershipClient
	call func()
}

func (o onLeave) Leave(context.Context, *api.LeaveRequest) (*api.Done, error) {
	o.call()
	return &api.Done{}, nil
}

func TestLeaveHasNotedItsCallBeforeItCanBeKilledInIt(t *testing.T) {
	dir, noted := t.TempDir(), os.ErrNotExist
	a := &app{stdout: io.Discard, client: &client.Client{MembershipClient: onLeave{call: func() {
		_, noted = os.Stat(filepath.Join(dir, askedToLeaveFile))
	}}}}
	if err := a.leave(t.Context(), dir, "h1"); err != nil || noted != nil {
		t.Errorf("the command says %v, and the note %v", err, noted)
	}
}
