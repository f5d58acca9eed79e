package identity

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A person's certificate lasts for the whole session, but says until when the identity provider has vouched for them. No call begins
// after that. To renew it, the leader asks the provider with the session's refresh token. The holder keeps that token, but encrypted, so
// that it cannot be used to begin another session once this one has ended.

var renewalLabel = []byte("fleetwave session renewal")

// VouchedUntil returns when a session must have been renewed, or false if it need never be.
func VouchedUntil(holder *api.Node) (time.Time, bool) {
	until := holder.GetSession().GetVouchedUntilUnixS()
	return time.Unix(until, 0), until != 0
}

// CheckVouched returns an error if a session is overdue for its renewal.
func CheckVouched(holder *api.Node) error {
	if until, due := VouchedUntil(holder); due && clock.Wall().After(until) {
		return fmt.Errorf("the session of %s is %w, since its identity provider has vouched for it only until %s: %w",
			holder.Name, ErrOutOfDate, until.Format(time.RFC3339), ErrSignedOut)
	}
	return nil
}

// SealRenewal encrypts what a session's next renewal needs.
func (a *Authority) SealRenewal(r *api.SessionRenewal) []byte {
	return newAEAD(a.secretKey()).Seal(nil, nil, must(proto.Marshal(r)), renewalLabel)
}

// OpenRenewal undoes SealRenewal. It returns an error if the session is over.
func (a *Authority) OpenRenewal(sealed []byte, list *api.MemberList) (*api.SessionRenewal, error) {
	keys, err := a.secretKeys(list.GetKeys())
	if err != nil {
		return nil, err
	}
	r, generation := &api.SessionRenewal{}, a.Generation()+1-uint32(len(keys)/secretKeyBytes)
	for key := range slices.Chunk(keys, secretKeyBytes) {
		plain, err := newAEAD(key).Open(nil, nil, sealed, renewalLabel)
		switch generation++; {
		case err != nil || proto.Unmarshal(plain, r) != nil:
		case clock.Wall().Unix() >= r.EndsUnixS:
			return nil, errors.New("the session has expired")
		case r.SignOuts < list.SignOuts || generation <= list.GetKeys().GetOldestTrusted():
			return nil, errors.New("an admin has ended the session, by changing the fleet's access or its keys")
		default:
			return r, nil
		}
	}
	return nil, errors.New("the session is damaged, or is another fleet's")
}

// Renewable reports whether this is a session that can be renewed.
func (id *Identity) Renewable() bool { return len(id.holder.Load().renewal) > 0 }

// RenewSession gets a new certificate from ask, for this identity and for second, unless that is nil or the rights have changed.
// Many providers accept each refresh
// token only once. So the commands that share a folder take turns, and one that finds a newer certificate there adopts that.
func (id *Identity) RenewSession(second *Identity, ask func(*api.SignInRequest) (*api.Credentials, error)) error {
	if id.dir != "" {
		defer lockFolder(id.dir)()
		if saved, err := load(id.dir); err == nil && saved.key.Equal(id.key) && !slices.Equal(saved.holder.Load().renewal, id.holder.Load().renewal) {
			if id.holder.Store(saved.holder.Load()); CheckVouched(id.Node()) == nil {
				return nil
			}
		}
	}
	renewal := id.holder.Load().renewal
	request := NewSignInRequest(string(renewal), id.key)
	request.IdToken, request.Renewal = "", renewal
	if second != nil {
		signed := NewSignInRequest(string(renewal), second.key)
		request.SecondKey, request.SecondSignature = signed.PublicKey, signed.Signature
	}
	credentials, err := ask(request)
	if err != nil {
		return err
	}
	if err := id.AdoptCredentials(credentials); err != nil || second == nil {
		return err
	}
	if id.Node().Role != second.Node().Role || !proto.Equal(id.Node().Scope, second.Node().Scope) {
		return nil // It may be making calls for others who have its former rights.
	}
	return second.AdoptCredentials(&api.Credentials{Certificate: credentials.SecondCertificate, MemberList: credentials.MemberList})
}

// folderHasItsKey is false once a later login has put another session there.
func (id *Identity) folderHasItsKey() bool {
	return id.key.Equal((&folderReader{dir: id.dir}).key(KeyFile))
}
