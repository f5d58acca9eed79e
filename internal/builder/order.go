package builder

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
)

// isInOrder reports whether a commit changes a file under source.in_order.
func (m *mirror) isInOrder(ctx context.Context, source *api.Source, change *api.Change) (bool, error) {
	if len(source.InOrder) == 0 || change.Before == "" {
		return false, nil
	}
	changed, err := m.changedFiles(ctx, source.InOrder, change.Before, change.Commit)
	return len(changed) > 0, err
}

// reportOrder looks again at the commits that were seen before source.in_order last changed.
func (b *builder) reportOrder(ctx context.Context, m *mirror, known *api.GetServiceResponse, head string) (err error) {
	if len(known.OrderUnknown) == 0 {
		return nil
	}
	req := &api.ObserveCommitsRequest{Service: known.Service.Name, FileVersion: &known.FileVersion, After: head, InOrder: map[string]bool{}}
	for _, change := range known.OrderUnknown {
		if req.InOrder[change.Commit], err = m.isInOrder(ctx, known.Service.Source, change); err != nil {
			return err
		}
	}
	_, err = call(ctx, b.controllers.ObserveCommits, req)
	return err
}
