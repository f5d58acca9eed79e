package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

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
	case pending.RollOut:
		a.printf("Revision %d of the settings will roll out by itself: follow it with `fleetwave watch %s`.", pending.Revision, service)
	default:
		a.printf("%s has %s.", service, describePending(pending))
	}
}

// awaitSettings waits while an idle service has settings that are about to roll out. Otherwise a watch that follows an
// apply would report the ending of the rollout before. If the name is not a service's, it returns at once.
func (a *app) awaitSettings(ctx context.Context, name string) error {
	for announced := false; ; announced = true {
		now, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: name})
		if ctx.Err() == nil && (err != nil || now.ActiveRollout != "" || !now.PendingSettings.GetRollOut()) {
			return nil
		}
		if !announced && err == nil {
			a.notef("Waiting for revision %d of the settings to start. If it does not, `fleetwave status %s` says why.",
				now.PendingSettings.Revision, name)
		}
		if !wait.Sleep(ctx, settingsPoll) {
			return &exitError{ExitUnknown, fmt.Errorf("stopped watching before the new settings of %s began to roll out", name)}
		}
	}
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
