package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// settingsPoll is how often watch asks whether the rollout of new settings has started.
const settingsPoll = 250 * time.Millisecond

func holdFlag(c *cobra.Command, hold *bool) {
	c.Flags().BoolVar(hold, "hold", false, "start no rollout: the new settings go out with the next build")
}

// printOutlook says what will become of settings that have just been changed.
func (a *app) printOutlook(service string, pending *api.PendingSettings) {
	switch {
	case pending == nil:
	case pending.RollOut && pending.Frozen:
		a.printf("%s is frozen. Revision %d of the settings will roll out after `fleetwave thaw %[1]s`, or with a `ship`.", service, pending.Revision)
	case pending.RollOut:
		a.printf("Revision %d of the settings will roll out by itself: follow it with `fleetwave watch %s`.", pending.Revision, service)
	default:
		a.printf("%s has %s.", service, describePending(pending))
	}
}

// awaitSettings returns the rollout of a service's settings that are about to roll out, once it has begun. Otherwise a watch that follows
// an apply would report the ending of the rollout before. It returns nil at once if there are none, or if the name is not a service's.
func (a *app) awaitSettings(ctx context.Context, name string) (*api.Rollout, error) {
	var (
		revision uint32 // of the settings that are awaited
		before   string // the newest rollout when they were found waiting
	)
	for {
		// The rollouts are read on both sides of the service, so that none which begins in between is missed.
		var now *api.GetServiceResponse
		rollouts, err := a.rolloutsAfter(ctx, name, before)
		if err == nil {
			now, err = a.client.GetService(ctx, &api.GetServiceRequest{Service: name})
		}
		due := now.GetPendingSettings().GetRollOut()
		if err == nil && !due && revision != 0 {
			rollouts, err = a.rolloutsAfter(ctx, name, before)
		}
		switch {
		case ctx.Err() != nil || revision != 0 && connect.CodeOf(err) == connect.CodeUnavailable:
		case connect.CodeOf(err) == connect.CodeUnavailable:
			return nil, err
		case revision == 0 && !due:
			return nil, nil
		case err != nil:
			return nil, err
		case revision == 0:
			if revision = now.PendingSettings.Revision; len(rollouts) > 0 {
				before = rollouts[len(rollouts)-1].Id
			}
			a.notef("Waiting for revision %d of the settings to start. If it does not, `fleetwave status %s` says why.", revision, name)
		default:
			if carrier := carrierOf(revision, rollouts, due); carrier != nil {
				return a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: carrier.Id})
			} else if !due && len(now.PendingSettings.GetRejected()) > 0 {
				return nil, &exitError{ExitRolledBack, fmt.Errorf("%s has %s", name, describePending(now.PendingSettings))}
			} else if !due {
				return nil, &exitError{ExitUnknown, fmt.Errorf(
					"revision %d of the settings has been replaced or held, and did not roll out: see `fleetwave status %s`", revision, name)}
			}
		}
		if !wait.Sleep(ctx, settingsPoll) {
			return nil, &exitError{ExitUnknown, fmt.Errorf("stopped watching before the new settings of %s began to roll out", name)}
		}
	}
}

// rolloutsAfter returns a service's recent rollouts that came after one, oldest first.
func (a *app) rolloutsAfter(ctx context.Context, service, id string) ([]*api.Rollout, error) {
	list, err := a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: service, Limit: planHistory})
	rollouts := list.GetRollouts()
	slices.Reverse(rollouts)
	return rollouts[1+slices.IndexFunc(rollouts, func(r *api.Rollout) bool { return r.Id == id }):], err
}

// carrierOf returns the first rollout that has a revision of the settings, or nil. That revision may itself be held. So once none
// is due any more, the last rollout that changed the settings will do.
func carrierOf(revision uint32, rollouts []*api.Rollout, stillDue bool) (carrier *api.Rollout) {
	for _, r := range rollouts {
		switch {
		case r.StageIndex > 0 || r.Previous != nil && len(fleet.ChangedSettings(r.Previous.Run, r.Release.GetRun())) == 0:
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

// A settingChange is one difference between two run sections. A side that lacks the key is empty.
type settingChange struct {
	Key  string `json:"key"`
	From string `json:"from"`
	To   string `json:"to"`
}

func (c settingChange) String() string {
	return fmt.Sprintf("%s: %s -> %s", c.Key, cmp.Or(c.From, "not set"), cmp.Or(c.To, "not set"))
}

func diffSettings(from, to *api.Run) (changes []settingChange) {
	before, after := describeSettings(from), describeSettings(to)
	for _, key := range fleet.ChangedSettings(from, to) {
		changes = append(changes, settingChange{key, before[key], after[key]})
	}
	return changes
}

// describeSettings returns each setting in words, under the key that fleet.ChangedSettings gives it.
func describeSettings(run *api.Run) map[string]string {
	described := fleet.DescribeVariables(run)
	run.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		described[strings.TrimSuffix(string(field.Name()), "_ms")] = describeField(field, value)
		return true
	})
	return described
}

func describeField(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	var parts []string
	switch {
	case field.IsMap():
		return count(value.Map().Len(), "item")
	case field.IsList():
		for i := range value.List().Len() {
			parts = append(parts, describeValue(field, value.List().Get(i)))
		}
		return "[" + strings.Join(parts, ", ") + "]"
	}
	return describeValue(field, value)
}

func describeValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch {
	case field.Message() != nil:
		var parts []string
		for i, fields := 0, field.Message().Fields(); i < fields.Len(); i++ {
			if inner := fields.Get(i); value.Message().Has(inner) {
				parts = append(parts, strings.TrimSuffix(string(inner.Name()), "_ms")+": "+describeField(inner, value.Message().Get(inner)))
			}
		}
		return "{" + strings.Join(parts, ", ") + "}"
	case field.Enum() != nil && field.Enum().Values().ByNumber(value.Enum()) != nil:
		_, name, _ := strings.Cut(string(field.Enum().Values().ByNumber(value.Enum()).Name()), "_")
		return strings.ReplaceAll(strings.ToLower(name), "_", "-")
	case strings.HasSuffix(string(field.Name()), "_ms"):
		return fleet.Millis(value.Int()).String()
	}
	return value.String()
}
