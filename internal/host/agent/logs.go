package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	defaultLogBytes = 64 << 10
	maxLogBytes     = 3 * supervisor.MaxLogBytes // more than a log has
)

// searching has a place for each search that may run at once. Each may read a whole log, beside programs that serve.
var searching = make(chan struct{}, 2)

// logFolder returns the folder that has a service's log, if the caller may read that.
func (h hostAPI) logFolder(ctx context.Context, service string) (string, error) {
	if !fleet.IsOperator(wire.Caller(ctx).GetRole()) {
		return "", connect.NewError(connect.CodePermissionDenied, errors.New("only an operator may read a program's log"))
	}
	if err := fleet.CheckName("service", service); err != nil {
		return "", connect.NewError(connect.CodeInvalidArgument, err)
	}
	dir := filepath.Join(h.servicesDir, service)
	if _, err := os.Stat(dir); err != nil {
		return "", connect.NewError(connect.CodeNotFound, fmt.Errorf("this host has never been in service %s", service))
	}
	return dir, nil
}

func (h hostAPI) GetProgramLog(ctx context.Context, r *api.ProgramLogRequest) (*api.ProgramLog, error) {
	dir, err := h.logFolder(ctx, r.Service)
	if err != nil {
		return nil, err
	}
	log, err := supervisor.ReadLogAfter(dir, r.After, min(cmp.Or(max(r.MaxBytes, 0), defaultLogBytes), maxLogBytes))
	if err != nil {
		return nil, connect.NewError(connect.CodeInternal, fmt.Errorf("reading the log of %s: %w", r.Service, err))
	}
	return log, nil
}

func (h hostAPI) SearchProgramLog(ctx context.Context, r *api.SearchLogRequest) (*api.SearchLogResponse, error) {
	dir, err := h.logFolder(ctx, r.Service)
	if err != nil {
		return nil, err
	}
	pattern, err := fleet.CompileLogPattern(r.Pattern)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	select {
	case searching <- struct{}{}:
		defer func() { <-searching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	found, err := supervisor.SearchLog(ctx, dir, r, pattern)
	if err != nil {
		return nil, connect.NewError(connect.CodeInternal, fmt.Errorf("searching the log of %s: %w", r.Service, err))
	}
	return found, nil
}
