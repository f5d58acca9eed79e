package controller

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/base32"
	"fmt"
	"slices"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// SetSecret encrypts the value before it is proposed, so that no log, snapshot or backup has it in the clear.
func (c control) SetSecret(ctx context.Context, req *api.SetSecretRequest) (*api.SetSecretResponse, error) {
	if len(bytes.TrimRight(req.Value, "\r\n")) == 0 || len(req.Value) > fleet.MaxSecretBytes {
		return nil, wire.Refusal(connect.CodeInvalidArgument,
			fmt.Errorf("a secret's value must have between 1 and %d bytes, besides the end of its line", fleet.MaxSecretBytes))
	}
	same := c.versionWithValue(termOf(ctx), req)
	command := func(s seed) *api.Command {
		secret := &api.Secret{
			Service: req.Service, Name: req.Name, Id: secretID(s, req), Binary: !isPlainText(req.Value),
		}
		c.Identity.Authority().EncryptSecret(secret, req.Value)
		return &api.Command{
			Key: req.Key, RollOut: req.RollOut, Retry: req.Retry, SameSecret: same, ByDeployer: !byAdmin(ctx), Reason: req.Reason,
			Receipt: &api.OrderReceipt{Salt: s.salt}, Kind: &api.Command_SetSecret{SetSecret: secret},
		}
	}
	return orderWithSeed(ctx, c, command, func(s seed) (*api.SetSecretResponse, error) { return setSecret(ctx, req, command(s)) })
}

// versionWithValue returns the id of a secret's newest version if that has the value in a request, and is empty otherwise.
func (c control) versionWithValue(t *term, req *api.SetSecretRequest) string {
	var newest *api.Secret
	t.locked(func() { newest = fleet.NewestSecret(t.state.Secrets(), req.Service, req.Name) })
	if newest == nil {
		return ""
	}
	value, err := c.Identity.Authority().DecryptSecret(newest, c.Identity.MemberList().GetKeys())
	if err != nil || subtle.ConstantTimeCompare(value, req.Value) != 1 {
		return ""
	}
	return newest.Id
}

func setSecret(ctx context.Context, req *api.SetSecretRequest, cmd *api.Command) (*api.SetSecretResponse, error) {
	return orderThenRead(ctx, cmd, func(t *term, result state.Result) (*api.SetSecretResponse, uint64, error) {
		// A receipt that 0.2.0 has stored has no version.
		newest := fleet.NewestSecret(t.state.Secrets(), req.Service, req.Name)
		answer := &api.SetSecretResponse{Version: cmp.Or(result.SecretVersion, newest.GetVersion()), Unchanged: result.SecretUnchanged}
		named := func(ref *api.SecretRef) bool { return ref.Name == req.Name }
		if svc, err := t.state.Service(req.Service); err == nil && slices.ContainsFunc(fleet.SecretRefs(svc.Spec.Run), named) {
			answer.PendingSettings = svc.PendingSettings()
		}
		return answer, 0, nil
	})
}

// secretID names a new version of a secret. An order that is repeated gets the same id only if it has the same value, so the
// state can tell a repeat from another order without being able to read either.
func secretID(s seed, req *api.SetSecretRequest) string {
	return base32.StdEncoding.EncodeToString(s.derive(fmt.Sprintf("secret %q %q %q %q %q", s.by, req.Key, req.Service, req.Name, req.Value)))[:26]
}

func (control) DeleteSecret(ctx context.Context, req *api.DeleteSecretRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_DeleteSecret{DeleteSecret: req}})
}

func (control) ListSecrets(ctx context.Context, req *api.ListSecretsRequest) (*api.ListSecretsResponse, error) {
	return read(ctx, func(t *term) (*api.ListSecretsResponse, uint64, error) {
		list := &api.ListSecretsResponse{}
		for _, secret := range t.state.Secrets() {
			if req.Service == "" || secret.Service == req.Service {
				secret = proto.CloneOf(secret)
				secret.Ciphertext = nil
				list.Secrets = append(list.Secrets, secret)
			}
		}
		return list, t.state.DecidedIndex(), nil
	})
}

// FetchSecrets answers from this controller's own copy of the state, so that the controllers share the work and need no
// majority for it. That is safe because a version never changes: a copy that is behind can give a host only what the host
// was entitled to at that point in the log.
func (m membership) FetchSecrets(ctx context.Context, req *api.FetchSecretsRequest) (*api.FetchSecretsResponse, error) {
	host := caller(ctx)
	m.machine.Lock()
	secrets := m.machine.current().SecretsFor(host, req.Service, req.Ids[:min(len(req.Ids), fleet.MaxSecretVariables)])
	m.machine.Unlock()
	if len(secrets) == 0 {
		// Another controller may be further along, and this code makes the client ask it.
		return nil, wire.Refusal(connect.CodeUnavailable,
			fmt.Errorf("the settings of %.128s do not give these secrets to %s", req.Service, host.Name))
	}
	answer := &api.FetchSecretsResponse{Values: map[string][]byte{}}
	for _, secret := range secrets {
		value, err := m.Identity.Authority().SecretFor(host, secret, m.Identity.MemberList().GetKeys())
		if err != nil {
			return nil, wire.Refusal(connect.CodeUnavailable, err)
		}
		answer.Values[secret.Id] = value
	}
	return answer, nil
}

// comparisonSecrets returns, by name, those of a comparison's secrets that can be read and may go to its server. The caller holds the lock.
func (t *term) comparisonSecrets(request *rollout.Analysis) map[string]string {
	values := map[string]string{}
	for _, use := range fleet.ComparisonSecrets(request.Comparison) {
		if secret := t.state.SecretForSite(request.Service, use); secret != nil {
			if value, err := t.Identity.Authority().DecryptSecret(secret, t.Identity.MemberList().GetKeys()); err == nil {
				values[use.Name] = string(value)
			}
		}
	}
	return values
}

func isPlainText(value []byte) bool {
	return utf8.Valid(value) && !bytes.ContainsRune(value, 0) && !bytes.HasPrefix(value, []byte("\ufeff"))
}
