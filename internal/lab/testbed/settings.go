package testbed

import (
	"context"
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
)

// secretName is that of the one secret that a service may have.
const secretName = "password"

// settings is what an operator has changed in a service's file since the scenario made it.
type settings struct {
	// changes counts the changes of settings and of the secret, so that each has a mark of its own.
	changes    int
	mark       string
	usesSecret bool
}

func (v settings) addTo(run *api.Run) {
	if v.mark != "" {
		run.Env[program.EnvSettings] = v.mark
	}
	if v.usesSecret {
		run.Secrets = map[string]*api.SecretRef{program.EnvSecret: {Name: secretName}}
	}
}

// A SettingsChange says how to change a service's settings, or its secret.
type SettingsChange struct {
	// Bad keeps every program from starting with the change.
	Bad bool
	// Hold and Retry are as in `fleetwave apply`. A secret has neither.
	Hold, Retry bool
}

// ChangeSettings applies the service with a new value in one variable. It returns once the order's fate is known.
func (s *Service) ChangeSettings(ctx context.Context, change SettingsChange) error {
	mark := s.newMark(change, false)
	s.mu.Lock()
	s.settings.mark = mark
	s.mu.Unlock()
	return s.applyChange(ctx, change)
}

// ChangeSecret sets a new version of the service's secret. The first time, it also applies a service that uses the secret. It
// returns once the fate of those orders is known.
func (s *Service) ChangeSecret(ctx context.Context, change SettingsChange) error {
	value := []byte(s.newMark(change, true))
	err := PlainOrder(ctx, func(key string) error {
		_, err := s.bed.API.SetSecret(ctx, &api.SetSecretRequest{Key: key, Service: s.Name, Name: secretName, Value: value, RollOut: true})
		return err
	})
	if err != nil {
		return err
	}
	s.mu.Lock()
	wasUsed := s.settings.usesSecret
	s.settings.usesSecret = true
	s.mu.Unlock()
	if wasUsed {
		return nil
	}
	return s.applyChange(ctx, change)
}

// newMark names a change, and records it.
func (s *Service) newMark(change SettingsChange, secret bool) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settings.changes++
	mark := fmt.Sprintf("%s-change-%d", s.Name, s.settings.changes)
	if change.Bad {
		mark = program.BadMark + mark
	}
	s.bed.Recorder.Record(history.Event{Settings: &history.Settings{Service: s.Name, Mark: mark, Secret: secret, Bad: change.Bad}})
	return mark
}

func (s *Service) applyChange(ctx context.Context, change SettingsChange) error {
	spec := s.Spec()
	return PlainOrder(ctx, func(key string) error {
		_, err := s.bed.API.ApplyService(ctx, &api.ApplyServiceRequest{Key: key, Service: spec, RollOut: !change.Hold, Retry: change.Retry})
		return err
	})
}
