package identity

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha512"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// packedAuthorityBytes is one authority's seed and secret.
const packedAuthorityBytes = ed25519.SeedSize + secretBytes

var envelopeInfo = []byte("fleetwave keys 1")

// Rotate makes the fleet's next keys, and encrypts them for each controller. They travel in the member list, so they are as
// durable as the decision to use them, and only a controller's own key opens them.
func (a *Authority) Rotate(controllers []*api.Node, present *api.Keys) (*api.Keys, error) {
	secretKeys, err := a.secretKeys(present)
	if err != nil {
		return nil, err
	}
	next := newAuthority(a)
	keys := &api.Keys{
		Generation: next.Generation(), Root: next.roots.newest().Raw,
		FormerSecretKeys: newAEAD(next.secretKey()).Seal(nil, nil, secretKeys, formerKeysLabel),
	}
	for _, c := range controllers {
		sealed, err := encryptTo(c.PublicKey, envelopeInfo, append(next.pack(), a.pack()...))
		if err != nil {
			return nil, fmt.Errorf("encrypting the new keys for %s: %w", c.Name, err)
		}
		keys.Envelopes = append(keys.Envelopes, &api.Envelope{PublicKey: c.PublicKey, Sealed: sealed})
	}
	return keys, nil
}

// IssueMemberList signs a member list, with the keys that it brings if they are new, and adopts it.
func (id *Identity) IssueMemberList(r *api.MemberList) error {
	if r.Keys != nil {
		id.learnEncoded(r.Keys.Root)
	}
	authority, err := id.authorityUnder(r.Keys)
	if err != nil {
		return err
	}
	return id.AdoptMemberList(authority.Sign(r))
}

// Former is a controller's authority from before the last rotation. It is nil once that has been retired.
func (id *Identity) Former() *Authority {
	if a := id.Authority(); a != nil && a.former != nil && a.former.Generation() >= id.oldestTrusted() {
		return a.former
	}
	return nil
}

// authorityUnder decrypts this controller's copy of the fleet's keys, if keys has one and it is newer than the present
// authority.
func (id *Identity) authorityUnder(keys *api.Keys) (*Authority, error) {
	held := id.Authority()
	i := slices.IndexFunc(keys.GetEnvelopes(), func(e *api.Envelope) bool {
		return bytes.Equal(e.PublicKey, id.key[ed25519.SeedSize:])
	})
	if i < 0 || held != nil && held.Generation() >= keys.Generation {
		return held, nil
	}
	packed, err := decrypt(id.key, envelopeInfo, keys.Envelopes[i].Sealed)
	if err != nil {
		return nil, fmt.Errorf("opening the fleet's new keys: %w", err)
	}
	return unpack(packed, *id.roots.Load())
}

func (a *Authority) pack() []byte { return slices.Concat(a.key.Seed(), a.secret) }

// unpack reads an authority and, if there is more, its former one.
func unpack(packed []byte, roots rootChain) (_ *Authority, err error) {
	if len(packed) < packedAuthorityBytes {
		return nil, errors.New("the fleet's keys are cut short")
	}
	a := &Authority{key: ed25519.NewKeyFromSeed(packed[:ed25519.SeedSize]), secret: packed[ed25519.SeedSize:packedAuthorityBytes]}
	for i, root := range roots {
		if publicKey(root).Equal(a.key.Public()) {
			if a.roots = roots[:i+1]; len(packed) > packedAuthorityBytes {
				a.former, err = unpack(packed[packedAuthorityBytes:], roots)
			}
			return a, err
		}
	}
	return nil, fmt.Errorf("it is not the key of any root in %s", RootsFile)
}

// encryptTo encrypts to an Ed25519 key by way of its X25519 twin, u = (1+y)/(1-y), as age and libsodium do.
func encryptTo(to ed25519.PublicKey, info, text []byte) ([]byte, error) {
	one := big.NewInt(1)
	prime := new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	y := new(big.Int).SetBytes(reversed(to))
	y.SetBit(y, 255, 0) // the sign of x
	u := new(big.Int).ModInverse(new(big.Int).Sub(one, y), prime)
	if u == nil {
		return nil, errors.New("its public key cannot be used for encryption")
	}
	u.Mul(u, y.Add(one, y)).Mod(u, prime)
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(reversed(u.FillBytes(make([]byte, 32))))
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), info, text)
}

func decrypt(own ed25519.PrivateKey, info, sealed []byte) ([]byte, error) {
	expanded := sha512.Sum512(own.Seed())
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(expanded[:32])
	if err != nil {
		return nil, err
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), info, sealed)
}

func reversed(b []byte) []byte {
	b = slices.Clone(b)
	slices.Reverse(b)
	return b
}
