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
	return a.show(preview, func() {
		for i, change := range preview.Services {
			a.printf("%s\n", previewTable(change, i > 0))
		}
		a.printf("Nothing has changed, since this was a dry run.")
	})
}

func previewTable(change *api.RollbackPreview_Service, follows bool) *table {
	t := newTable()
	if follows {
		t.add("Service", change.Service+", which comes after it and goes back first")
	} else {
		t.add("Service", change.Service)
	}
	if change.EndsRollout != "" {
		t.add("Ends", "rollout "+change.EndsRollout)
	}
	if change.FromBuild != change.ToBuild {
		t.add("From", describeRelease(&api.Release{Build: change.FromBuild, Commit: change.FromCommit}))
	}
	if change.StaysBecause != "" {
		t.add("Stays", change.StaysBecause)
	} else if change.ToBuild != "" {
		t.add("To", describeRelease(&api.Release{Build: change.ToBuild, Commit: change.ToCommit}))
	}
	label := "Loses"
	if older := int(change.CommitCount) - len(change.Commits); older > 0 {
		t.addf(label, "%s, and", count(older, "older commit"))
		label = ""
	}
	for _, c := range change.Commits {
		t.addf(label, "%s %s", short(c.Id), c.Subject)
		label = ""
	}
	if change.Hotfix != "" {
		t.add(label, "the hotfix "+change.Hotfix)
	}
	if len(change.Settings) > 0 {
		t.add("Settings", "these go back too: "+strings.Join(change.Settings, ", "))
	}
	if len(change.BarredBuilds) > 0 {
		t.add("Bars", fleet.ShortIDs(change.BarredBuilds))
	}
	if change.Freezes {
		t.addf("Freezes", "until `fleetwave thaw %s`", change.Service)
	}
	return t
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
