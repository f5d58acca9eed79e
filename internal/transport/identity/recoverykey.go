package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A controller that starts from an old copy of its folder cannot know which admins have been revoked since. So a restore also needs the
// recovery key, which is kept offline and belongs to no admin. Every member list has its public half.

// RecoveryKeyFile is the name that CreateFleet gives the key, beside the folders.
const RecoveryKeyFile = "recovery.key"

// NewRecoveryKey saves a new key in a file that does not exist yet, and returns its public half. The order is the idempotency key of
// the one that is to set it, or is empty.
func NewRecoveryKey(path, order string) (ed25519.PublicKey, error) {
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("%s exists already, and may be another recovery key: choose a new name", path), err)
	}
	key := NewKey()
	block := &pem.Block{Type: recoveryKeyBlock, Bytes: key.Seed()}
	if order != "" {
		block.Headers = map[string]string{orderHeader: orderDigest(order)}
	}
	return key.Public().(ed25519.PublicKey), writePEM(filepath.Dir(path), filepath.Base(path), block)
}

const orderHeader = "Order"

func orderDigest(order string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(order))) }

// RecoveryKeyIsFor reports whether a file has the key that NewRecoveryKey has made for an order.
func RecoveryKeyIsFor(path, order string) bool {
	text, _ := os.ReadFile(path) // A file that cannot be read is for none.
	block, _ := pem.Decode(text)
	return block != nil && block.Headers[orderHeader] == orderDigest(order)
}

// LoadRecoveryKey reads what NewRecoveryKey has saved.
func LoadRecoveryKey(path string) (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil && block.Type == recoveryKeyBlock && len(block.Bytes) == ed25519.SeedSize {
		return ed25519.NewKeyFromSeed(block.Bytes), nil
	}
	return nil, fmt.Errorf("%s holds no recovery key", path)
}

// AllowRestore returns the signature with which one admin may order a restore.
func AllowRestore(recoveryKey ed25519.PrivateKey, admin *api.Node) []byte {
	return ed25519.Sign(recoveryKey, restoreText(admin))
}

// CheckRestore returns an error unless the recovery key, or a key of the fleet itself, allows this admin a restore, or the member list
// has no recovery key.
func (id *Identity) CheckRestore(admin *api.Node, signature []byte) error {
	signed := func(key ed25519.PublicKey) bool { return ed25519.Verify(key, restoreText(admin), signature) }
	byRoot := func(root *x509.Certificate) bool { return publicKey(root) != nil && signed(publicKey(root)) }
	switch key := id.MemberList().GetRecoveryKey(); {
	case len(key) != ed25519.PublicKeySize, signed(key), slices.ContainsFunc((*id.roots.Load())[id.oldestTrusted():], byRoot):
		return nil
	case len(signature) == 0:
		return errors.New("a restore needs the fleet's recovery key: give its file as --recovery-key")
	}
	return fmt.Errorf("that is not the recovery key that %s knows: give the one that the fleet had when its identity folder was saved", id.Node().Name)
}

// AllowRestoreAsController is for a caller that has a controller's folder. That holds the fleet's own keys, so it could replace the
// recovery key anyway, and it is the way out if that key has been lost.
func (a *Authority) AllowRestoreAsController(admin *api.Node) []byte {
	return ed25519.Sign(a.key, restoreText(admin))
}

func restoreText(admin *api.Node) []byte {
	return append([]byte("fleetwave restore\x00"), admin.PublicKey...)
}
