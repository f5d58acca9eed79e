package cli

import (
	"context"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxFollowersShown bounds the later services that a rollback names before it is ordered. --dry-run lists all.
const maxFollowersShown = 10

// previewRollback is `rollback --dry-run`.
func (a *app) previewRollback(ctx context.Context, request *api.RollbackRequest) error {
	preview, err := a.client.PreviewRollback(ctx, request)
	if err != nil {
		return refusedError(err)
	}
	a.preparations++ // Its request has a key, like an order's.
	return a.show(preview, func() {
		for _, change := range preview.Services {
			t := newTable()
			for _, line := range change.Lines {
				t.add(line.Label, line.Text)
			}
			a.printf("%s\n", t)
		}
		a.printf("Nothing has changed, since this was a dry run.")
	})
}

// noteFollowers says which later services a rollback is about to take with it. No rollback waits long for that.
func (a *app) noteFollowers(ctx context.Context, request *api.RollbackRequest) {
	if request.Alone || request.Secret != "" {
		return
	}
	var followers []*api.RollbackPreview_Service
	bestEffort(ctx, func(ctx context.Context) error {
		preview, err := a.client.PreviewRollback(ctx, request)
		if err == nil {
			a.preparations++ // Its request has a key, like an order's.
		}
		if len(preview.GetServices()) > 1 {
			followers = preview.Services[1:]
		}
		return err
	})
	for _, change := range followers[:min(len(followers), maxFollowersShown)] {
		if change.StaysBecause != "" {
			a.notef("%s comes after %s, and does not go back with it now: %s.", change.Service, request.Service, change.StaysBecause)
		} else {
			a.notef("%s comes after %s, so it goes back first, and loses %s.", change.Service, request.Service, describeLoss(change))
		}
	}
	if more := len(followers) - maxFollowersShown; more > 0 {
		a.notef("So do %s.", count(more, "more service"))
	}
}

func describeLoss(change *api.RollbackPreview_Service) string {
	if len(change.Commits) == 0 {
		return "its running rollout"
	}
	newest := change.Commits[len(change.Commits)-1]
	text := fmt.Sprintf("commit %s (%s)", short(newest.Id), newest.Subject)
	if change.CommitCount > 1 {
		text += " and " + count(change.CommitCount-1, "older one")
	}
	return text + fleet.Suffix(", with the hotfix ", change.Hotfix) + fleet.Suffix(", and its newer settings: ", strings.Join(change.Settings, ", "))
}

// checkEarlierExist refuses a file whose `after` names a service that neither the file nor the fleet has.
func (a *app) checkEarlierExist(ctx context.Context, services []*api.Service) error {
	known := map[string]bool{}
	for _, s := range services { // The earliest come first.
		for _, name := range s.After {
			if !known[name] {
				if _, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: name}); connect.CodeOf(err) == connect.CodeNotFound {
					return fleet.NoSuchEarlier(s.Name, name)
				}
			}
			known[name] = true
		}
		known[s.Name] = true
	}
	return nil
}

// addOrder says which services a service comes after, and which after it.
func addOrder(t *table, s *api.ServiceStatus) {
	if len(s.After) > 0 {
		t.add("After", strings.Join(s.After, ", "))
	}
	if s.Followers != "" {
		t.add("Before", s.Followers)
	}
	if s.SingleRun != nil {
		t.add("Runs once", fleet.DescribeSingleRun(s.SingleRun))
	}
}
