package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// Watch asks every settingsPoll whether the rollout of new settings is among the newest settingsHistory.
const settingsPoll, settingsHistory = 250 * time.Millisecond, 50

func holdFlag(c *cobra.Command, hold *bool) {
	c.Flags().BoolVar(hold, "hold", false, "start no rollout: the new settings go out with the next build")
}

// printOutlook says what will become of settings that have just been changed.
func (a *app) printOutlook(service string, pending *api.PendingSettings) {
	switch {
	case pending == nil:
	case !pending.RollOut || len(pending.WithheldSecrets) > 0:
		a.printf("%s has %s.", service, describePending(pending))
	case pending.DueRevision != 0 && pending.DueRevision < pending.Revision:
		a.printf("Revision %d of the settings waits for the next build. Revision %d does not, and may roll out first.", pending.Revision, pending.DueRevision)
	case pending.Frozen:
		a.printf("%s is frozen. Revision %d of the settings will roll out after `fleetwave thaw %[1]s`, or with a `ship`.", service, pending.Revision)
	default:
		a.printRollsOut(service, pending.Revision)
	}
}

func (a *app) printRollsOut(service string, revision uint32) {
	a.printf("Revision %d of the settings will roll out by itself: follow it with `fleetwave watch %s --revision %[1]d`.", revision, service)
}

// awaitSettings returns the rollout of a revision of a service's settings, once it has begun. Zero means those that are about to roll
// out, since a watch that follows an apply would otherwise report the ending of the rollout before. If there are none, or if the name
// is not a service's, it then returns nil at once.
func (a *app) awaitSettings(ctx context.Context, name string, revision uint32) (*api.Rollout, error) {
	over := map[string]bool{} // rollouts that had ended, and had left this revision to be tried again
	named := revision != 0
	for waiting := false; ; {
		// The service is read first. If the settings are no longer due, their rollout is then in the list.
		var rollouts []*api.Rollout
		now, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: name})
		due := now.GetPendingSettings().GetRollOut()
		if revision == 0 && due {
			revision = now.PendingSettings.Revision
		}
		if err == nil && revision != 0 {
			rollouts, err = a.rolloutsSince(ctx, name, revision)
		}
		rollouts = slices.DeleteFunc(rollouts, func(r *api.Rollout) bool {
			over[r.Id] = over[r.Id] || !waiting && due && now.PendingSettings.Revision == revision && r.Ending != nil
			return over[r.Id] || named && !brings(r, revision)
		})
		if named && slices.Contains(now.GetPendingSettings().GetRetriedRevisions(), revision) {
			rollouts = nil
		} else if named { // A change that has failed with others is tried again, and its last try counts.
			rollouts = rollouts[max(0, len(rollouts)-1):]
		}
		switch carrier := carrierOf(revision, rollouts, due); {
		case ctx.Err() != nil || revision != 0 && connect.CodeOf(err) == connect.CodeUnavailable:
		case revision == 0 && (err == nil || connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodePermissionDenied):
			return nil, nil
		case err != nil:
			return nil, err
		case carrier != nil:
			return a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: carrier.Id})
		case !due && len(now.PendingSettings.GetRejected()) > 0:
			return nil, &exitError{ExitRolledBack, fmt.Errorf("%s has %s", name, describePending(now.PendingSettings))}
		case !due:
			return nil, &exitError{ExitUnknown, fmt.Errorf(
				"revision %d of the settings did not roll out, and has been replaced or held if it exists: see `fleetwave status %s`", revision, name)}
		case !waiting:
			waiting = true
			a.notef("Waiting for revision %d of the settings to start. If it does not, `fleetwave status %s` says why.", revision, name)
		}
		if !wait.Sleep(ctx, settingsPoll) {
			return nil, &exitError{ExitUnknown, fmt.Errorf("stopped watching before the new settings of %s began to roll out", name)}
		}
	}
}

// rolloutsSince returns the rollouts of a service's first stage that began after a revision of its settings was made, oldest first.
func (a *app) rolloutsSince(ctx context.Context, service string, revision uint32) ([]*api.Rollout, error) {
	list, err := a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: service, Limit: settingsHistory})
	listed := len(list.GetRollouts())
	first := slices.DeleteFunc(list.GetRollouts(), func(r *api.Rollout) bool { return r.StageIndex > 0 })
	slices.Reverse(first)
	if listed == settingsHistory && len(first) > 0 && first[0].SettingsRevision >= revision {
		return nil, &exitError{ExitUnknown, fmt.Errorf("revision %d of the settings is too old: see `fleetwave history %s`", revision, service)}
	}
	return slices.DeleteFunc(first, func(r *api.Rollout) bool { return r.SettingsRevision < revision }), err
}

// brings reports whether a rollout has the very change that made a revision. One of a later revision may lack it, if it was held or replaced.
func brings(r *api.Rollout, revision uint32) bool {
	return slices.Contains(r.Revisions, revision) || r.Release.GetSettingsRevision() == revision && r.Previous.GetSettingsRevision() != revision
}

// carrierOf returns the first rollout that has a revision of the settings, or nil. That revision may itself be held. So once none
// is due any more, the last rollout that changed the settings will do.
func carrierOf(revision uint32, rollouts []*api.Rollout, stillDue bool) (carrier *api.Rollout) {
	for _, r := range rollouts {
		switch {
		case r.Previous != nil && len(fleet.ChangedSettings(r.Previous.Run, r.Release.GetRun())) == 0:
		case r.Release.GetSettingsRevision() >= revision:
			return r
		case !stillDue:
			carrier = r
		}
	}
	return carrier
}

func describeRevision(r *api.Release) string {
	if r.GetSettingsRevision() == 0 {
		return "-"
	}
	return fmt.Sprintf("revision %d", r.SettingsRevision)
}

// A settingChange is one difference between two service files or run sections. A side that lacks the key is empty.
type settingChange struct {
	Key  string `json:"key"`
	From string `json:"from"`
	To   string `json:"to"`
}

func (c settingChange) String() string {
	return fmt.Sprintf("%s: %s -> %s", c.Key, cmp.Or(c.From, "not set"), cmp.Or(c.To, "not set"))
}

func diffSettings(from, to *api.Run) (changes []settingChange) {
	before, after := fleet.DescribeSettings(from), fleet.DescribeSettings(to)
	for _, key := range fleet.ChangedSettings(from, to) {
		changes = append(changes, settingChange{key, before[key], after[key]})
	}
	return changes
}

// diffServices lists how two service files differ.
func diffServices(from, to *api.Service) (changes []settingChange) {
	before, after := fleet.DescribeService(from), fleet.DescribeService(to)
	for _, key := range fleet.DifferingKeys(before, after) {
		changes = append(changes, settingChange{key, before[key], after[key]})
	}
	const key = "source.repository" // Its descriptions hide the login.
	was, is := from.GetSource().GetRepository(), to.GetSource().GetRepository()
	if before[key] == after[key] && was != is && fleet.HasLogin(was) && fleet.HasLogin(is) {
		changes = append(changes, settingChange{key, before[key], "the same, with another login"})
	}
	return changes
}
