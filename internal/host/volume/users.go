package volume

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// Under a root agent, each service has a block of user ids. They are only numbers: the machine's list of users is not
// changed. A plain program runs as the first of its block, and a container's users are mapped onto the whole block.
// Neither useradd nor systemd gives out these ids, and builders use lower ones.
const (
	idsPerService = 1 << 16
	firstOwnID    = 30_520 * idsPerService
	ownIDBlocks   = 2_200
)

// SameBlock reports whether two ids are both among those that one service has been given.
func SameBlock(a, b uint32) bool { return a >= firstOwnID && a/idsPerService == b/idsPerService }

// ClaimIDs returns the first id of a service's block. A claim is a symlink from the id to the service's name, which only
// one process can create. The search starts from a hash of the name, so a service has the same ids on nearly every
// host, and on one that has lost these records. Ids are never given to another service, since files may still have them.
func ClaimIDs(dir, service string) (uint32, error) {
	if err := atomicfile.EnsureDir(dir, 0o711); err != nil {
		return 0, err
	}
	hash := sha256.Sum256([]byte(service))
	start := binary.BigEndian.Uint32(hash[:]) % ownIDBlocks
	for i := range uint32(ownIDBlocks) {
		id := firstOwnID + (start+i)%ownIDBlocks*idsPerService
		claim := filepath.Join(dir, fmt.Sprint(id))
		if owner, err := os.Readlink(claim); err == nil && owner == service {
			return id, nil
		} else if err == nil {
			continue
		}
		err := os.Symlink(service, claim)
		if err == nil {
			return id, atomicfile.SyncDir(dir)
		}
		if !errors.Is(err, fs.ErrExist) {
			return 0, err
		}
		owner, err := os.Readlink(claim)
		if err != nil || owner == service {
			return id, err
		}
	}
	return 0, fmt.Errorf("every id is taken: remove the entries of deleted services from %s", dir)
}

// keepIDs returns the first id of the service's block, and sees that the claim outlives the agent's data folder. It returns zero if
// the service can have none. A program that needs them is then told why by its supervisor.
func (k *Keeper) keepIDs(service string) uint32 {
	if UsersDir(k.DataDir) == "" {
		return 0
	}
	k.shareClaims()
	defer k.shareClaims()
	id, _ := ClaimIDs(UsersDir(k.DataDir), service)
	return id
}

// shareClaims gives the identity folder and the data folder each the claims that only the other has. The homes outlive both, so they have a
// copy too. Without that, a service could be given the ids and the home of another whose name hashes alike.
func (k *Keeper) shareClaims() {
	withHomes := filepath.Join(k.homesDir(), ".users")
	copyClaims(withHomes, UsersDir(k.recordsDir()))
	copyClaims(UsersDir(k.recordsDir()), UsersDir(k.DataDir))
	copyClaims(UsersDir(k.DataDir), UsersDir(k.recordsDir()))
	if isDir(k.homesDir()) {
		copyClaims(UsersDir(k.DataDir), withHomes)
	}
}

func copyClaims(from, to string) {
	entries, _ := os.ReadDir(from)
	for _, entry := range entries {
		claim := filepath.Join(to, entry.Name())
		if _, err := os.Lstat(claim); err == nil || filepath.Ext(claim) != "" {
			continue
		}
		if service, err := os.Readlink(filepath.Join(from, entry.Name())); err == nil && atomicfile.EnsureDir(to, 0o711) == nil {
			setLink(claim, service)
		}
	}
}
