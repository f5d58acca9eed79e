package identity

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// In the log, a service's secret is encrypted with a key that derives from the fleet's keys of the time. Each rotation
// puts all earlier such keys in the member list, encrypted with the new one. Controllers keep the member list with their
// credentials, so they can read a backup from any number of rotations ago, and a rotation need not rewrite the log.

const secretKeyBytes = 32

var formerKeysLabel = []byte("fleetwave former secret keys")

func (a *Authority) secretKey() []byte {
	return must(hkdf.Key(sha256.New, a.secret, nil, "fleetwave secrets 1", secretKeyBytes))
}

// secretKeys returns the keys of the generations up to this authority's, one after another, with the newest last.
func (a *Authority) secretKeys(keys *api.Keys) ([]byte, error) {
	if len(keys.GetFormerSecretKeys()) == 0 {
		return a.secretKey(), nil
	}
	former, err := newAEAD(a.secretKey()).Open(nil, nil, keys.FormerSecretKeys, formerKeysLabel)
	if err != nil {
		return nil, errors.New("this controller does not have the fleet's newest keys yet")
	}
	return append(former, a.secretKey()...), nil
}

func newAEAD(key []byte) cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))
}

// secretLabel ties a ciphertext to one version of one service's secret, so that it cannot be passed off as another.
func secretLabel(service, id string) []byte { return []byte("fleetwave secret " + service + " " + id) }

// EncryptSecret stores a value in a secret whose service and id are set.
func (a *Authority) EncryptSecret(secret *api.Secret, value []byte) {
	secret.Generation = a.Generation()
	secret.Ciphertext = newAEAD(a.secretKey()).Seal(nil, nil, value, secretLabel(secret.Service, secret.Id))
}

// SecretFor returns a secret's value, encrypted to a host's own key. The keys are those of the present member list.
func (a *Authority) SecretFor(host *api.Node, secret *api.Secret, keys *api.Keys) ([]byte, error) {
	value, err := a.DecryptSecret(secret, keys)
	if err != nil {
		return nil, err
	}
	return encryptTo(host.PublicKey, secretLabel(secret.Service, secret.Id), value)
}

// DecryptSecret undoes EncryptSecret.
func (a *Authority) DecryptSecret(secret *api.Secret, keys *api.Keys) ([]byte, error) {
	all, err := a.secretKeys(keys)
	if err != nil {
		return nil, err
	}
	start := len(all) - (int(a.Generation())-int(secret.Generation)+1)*secretKeyBytes
	if start < 0 || start >= len(all) {
		return nil, fmt.Errorf("this controller lacks the keys of generation %d", secret.Generation)
	}
	label := secretLabel(secret.Service, secret.Id)
	value, err := newAEAD(all[start:start+secretKeyBytes]).Open(nil, nil, secret.Ciphertext, label)
	if err != nil {
		return nil, fmt.Errorf("decrypting secret %s: %w", secret.Name, err)
	}
	return value, nil
}

// OpenSecret decrypts what SecretFor made for this host.
func (id *Identity) OpenSecret(service, secretID string, encrypted []byte) ([]byte, error) {
	return decrypt(id.key, secretLabel(service, secretID), encrypted)
}

var backupLabel = []byte("fleetwave backup")

// EncryptForBackup uses the fleet's first key, which every later one leads to. So any copy of a controller's identity can read any
// backup, even a copy that was put away on the first day.
func (a *Authority) EncryptForBackup(value []byte, keys *api.Keys) ([]byte, error) {
	all, err := a.secretKeys(keys)
	if err != nil {
		return nil, err
	}
	return newAEAD(all[:secretKeyBytes]).Seal(nil, nil, value, backupLabel), nil
}

// DecryptFromBackup undoes EncryptForBackup.
func (a *Authority) DecryptFromBackup(encrypted []byte, keys *api.Keys) ([]byte, error) {
	all, err := a.secretKeys(keys)
	if err != nil {
		all = a.secretKey() // The member list tells of a rotation that this controller has missed.
	}
	for key := range slices.Chunk(all, secretKeyBytes) {
		if value, err := newAEAD(key).Open(nil, nil, encrypted, backupLabel); err == nil {
			return value, nil
		}
	}
	return nil, errors.Join(errors.New("this controller's keys do not decrypt the backup"), err)
}
