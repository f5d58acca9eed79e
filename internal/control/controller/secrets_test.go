package controller

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestASecretsKeyIsRefusedForAnotherValue(t *testing.T) {
	admin := client.New(load(t, devtest.Start(t).Admin()))
	set := func(value string) (*api.SetSecretResponse, error) {
		return admin.SetSecret(t.Context(), &api.SetSecretRequest{Key: "k", Service: "s", Name: "password", Value: []byte(value)})
	}
	for range 2 {
		if answer, err := set("one"); answer.GetVersion() != 1 {
			t.Fatalf("got %v, %v", answer, err)
		}
	}
	if _, err := set("two"); err == nil || !strings.Contains(err.Error(), "belongs to a different order") {
		t.Errorf("another value gave %v", err)
	}
}

func TestASecretThatAProgramWouldMisreadIsRefused(t *testing.T) {
	admin := client.New(load(t, devtest.Start(t).Admin()))
	set := func(value string) error {
		_, err := admin.SetSecret(t.Context(), &api.SetSecretRequest{Service: "s", Name: "password", Value: []byte(value)})
		return err
	}
	if set("\n") == nil || set("\r\n") == nil {
		t.Error("an empty line is taken for a secret")
	}
	if err := set("\ufeffnew"); err != nil {
		t.Fatal(err)
	}
	if list, err := admin.ListSecrets(t.Context(), &api.ListSecretsRequest{Service: "s"}); err != nil || !list.Secrets[0].Binary {
		t.Errorf("a byte order mark could reach a variable: %v", err)
	}
}
