package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/filelock"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A bucket belongs to one store. Two stores of one fleet would count a single copy twice, and stores of two fleets would
// delete each other's builds. So a store writes its name into the bucket before anything else. A bucket without a name may
// be from version 0.1.0, and is taken unless it has another fleet's builds.
const (
	ownerName     = "fleetwave-store"
	maxOwnerBytes = 1 << 10
)

var errNotOurs = errors.New("give this store a bucket of its own")

func ownerText(id *identity.Identity) string {
	return fmt.Sprintf("the store %s of the fleet %x\n", id.Node().Name, id.FleetFingerprint())
}

func checkOwner(id *identity.Identity, found []byte) error {
	if string(found) == ownerText(id) {
		return nil
	}
	return fmt.Errorf("it belongs to %s: %w or, if that store is gone for good, delete %s from the bucket",
		strings.TrimSpace(string(found)), errNotOurs, ownerName)
}

// checkSigner fails if the builds in a bucket have signatures, and this fleet made none of them. One may be damaged.
func checkSigner(id *identity.Identity, signatures []*api.Signed) error {
	for _, signature := range signatures {
		if id.Recall(signature, new(api.BuildSignature)) == nil {
			return nil
		}
	}
	if len(signatures) > 0 {
		return fmt.Errorf("it has the builds of another fleet: %w", errNotOurs)
	}
	return nil
}

// An agent keeps its builds under the same name as a store, and deletes those that it does not need. Its lock file tells its folder.
const agentLockName = "agent.lock"

// UsesFolder reports whether a folder is a store's, and not an agent's.
func UsesFolder(folder string) bool { return has(folder, ownerName) && !has(folder, agentLockName) }

func has(folder, name string) bool {
	_, err := os.Lstat(filepath.Join(folder, name))
	return err == nil
}

// openFolder makes a folder this store's, and opens the cache in it.
func openFolder(id *identity.Identity, folder string, options cache.Options) (*cache.Cache, error) {
	if has(folder, agentLockName) {
		return nil, fmt.Errorf("it is an agent's data folder, since it has %s: %w", agentLockName, errNotOurs)
	}
	if err := atomicfile.MkdirAll(folder, 0o755); err != nil {
		return nil, err
	}
	dir, err := os.Open(folder)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	_ = filelock.Lock(dir) // Without locks, the second of two stores that start together is refused only at its next start.

	path := filepath.Join(folder, ownerName)
	found, err := os.ReadFile(path)
	unclaimed := errors.Is(err, fs.ErrNotExist)
	if err == nil {
		err = checkOwner(id, found)
	}
	if err != nil && !unclaimed {
		return nil, err
	}
	builds, err := cache.Open(filepath.Join(folder, "builds"), options)
	if err != nil || !unclaimed {
		return builds, err
	}
	var signatures []*api.Signed
	for _, build := range builds.List() {
		signatures = append(signatures, builds.Signature(build))
	}
	if err = checkSigner(id, signatures); err == nil {
		err = atomicfile.WriteFile(path, []byte(ownerText(id)), 0o644)
	}
	if err != nil {
		builds.Close()
		return nil, err
	}
	return builds, nil
}

// claim makes a remote bucket this store's, or confirms that it still is. It fails with errNotOurs if it is another's.
func (r *remoteBucket) claim(ctx context.Context, id *identity.Identity) error {
	found, err := r.read(ctx, ownerName, maxOwnerBytes)
	if err == nil {
		return checkOwner(id, found)
	} else if err != errNoObject {
		return err
	}
	signatures, err := r.signatures(ctx)
	if err != nil {
		return err
	}
	if err := checkSigner(id, signatures); err != nil {
		return err
	}
	creating, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = r.bucket.WriteAll(creating, ownerName, []byte(ownerText(id)), &blob.WriterOptions{IfNotExist: true})
	if err != nil && gcerrors.Code(err) != gcerrors.FailedPrecondition {
		// Not every object store has conditional writes.
		if _, err = r.read(ctx, ownerName, maxOwnerBytes); err == errNoObject {
			err = r.write(ctx, ownerName, []byte(ownerText(id)))
		}
		if err != nil {
			return err
		}
	}
	if found, err = r.read(ctx, ownerName, maxOwnerBytes); err != nil {
		return err
	}
	return checkOwner(id, found)
}

// signatures returns the signature of every build that has a manifest in the bucket.
func (r *remoteBucket) signatures(ctx context.Context) (signatures []*api.Signed, err error) {
	builds, err := r.builds(ctx)
	if err != nil {
		return nil, err
	}
	for _, build := range builds {
		data, err := r.read(ctx, key(build, manifestName), artifact.MaxManifestBytes+envelopeBytes)
		if err != nil && err != errNoObject {
			return nil, err
		}
		if offer := new(api.Offer); proto.Unmarshal(data, offer) == nil && offer.Signature != nil {
			signatures = append(signatures, offer.Signature)
		}
	}
	return signatures, nil
}
