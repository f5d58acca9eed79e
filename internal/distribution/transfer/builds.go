package transfer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// reopenAfter is how long to wait when the disk will not take a build.
	reopenAfter = time.Second
	// maxSignedManifestBytes leaves room for the signature beside the largest manifest.
	maxSignedManifestBytes = artifact.MaxPackedManifestBytes + 1<<10
)

// A trackedBuild is a build that this node wants, or has on disk and a peer has asked about. Node.mu guards it.
type trackedBuild struct {
	id    string
	stage *api.Stage // nil unless it is wanted

	manifest  *artifact.Manifest
	signature *api.Signed

	copy    *cache.Copy
	unwatch func()
	begunAs *api.Stage // the stage last passed to Cache.Begin
	base    string     // the delta base last announced to peers
	whole   bool       // whether the copy was whole when last checked
	since   swarm.Time // when whole last changed, for logging the download time

	opening bool // a call of open is in progress
	stale   bool // the cache may have replaced the copy, so it must be opened again
	retryAt swarm.Time
	diskErr error // why the build cannot be stored, or nil
}

// syncBuilds opens the builds that are wanted or watched, and lets go of those that have left the disk.
func (n *Node) syncBuilds(now swarm.Time, onDisk []string) {
	for _, tracked := range n.builds {
		tracked.stage = nil
	}
	for _, service := range slices.Sorted(maps.Keys(n.wants)) {
		for _, stage := range n.wants[service] {
			if tracked := n.track(stage.Build); tracked.stage == nil {
				tracked.stage = stage
			}
		}
	}
	for _, id := range onDisk {
		if n.core.Watched(id) {
			n.track(id)
		}
	}

	for id, tracked := range n.builds {
		_, listed := slices.BinarySearch(onDisk, id)
		switch {
		case tracked.opening:
		case !listed && tracked.stage == nil:
			n.close(now, tracked)
			delete(n.builds, id)
		case !listed && tracked.copy != nil:
			tracked.stale = true // The list may be older than the copy, so the cache is asked again.
			fallthrough
		case (listed || tracked.manifest != nil) && tracked.needsOpening():
			if now >= tracked.retryAt {
				tracked.opening, tracked.stale = true, false
				stage, manifest, signature := tracked.stage, tracked.manifest, tracked.signature
				n.tasks.Go(func() { n.open(tracked, stage, manifest, signature) })
			}
		case tracked.copy != nil:
			if base := baseOf(tracked.copy); base != tracked.base {
				tracked.base = base
				n.core.Opened(now, id, base, nil)
			}
			n.checkWhole(tracked)
		}
	}
}

func (n *Node) track(id string) *trackedBuild {
	if n.builds[id] == nil {
		n.builds[id] = &trackedBuild{id: id, since: n.now()}
	}
	return n.builds[id]
}

// manifestOf returns a build's manifest, or nil if this node does not have it at hand.
func (n *Node) manifestOf(id string) *artifact.Manifest {
	if tracked := n.builds[id]; tracked != nil {
		return tracked.manifest
	}
	return nil
}

// needsOpening reports whether open must be called: the node has no current copy of the build, or wants the build and
// has not begun it with the right delta base. A wanted build is also opened again after a disk error, because
// Cache.Begin repairs what it can and retries a failed final sync.
func (tracked *trackedBuild) needsOpening() bool {
	return tracked.copy == nil || tracked.stale ||
		tracked.stage != nil && (tracked.diskErr != nil ||
			tracked.begunAs == nil || tracked.begunAs.Base != tracked.stage.Base)
}

// open finds or begins the cache's copy. That can take as long as hashing or copying the build.
func (n *Node) open(tracked *trackedBuild, stage *api.Stage, manifest *artifact.Manifest, signature *api.Signed) {
	var err error
	c, found := n.Cache.Get(tracked.id)
	if found {
		manifest, signature = c.Manifest(), c.Signature()
	}
	if stage != nil && manifest != nil {
		n.update(func(now swarm.Time) { n.describe(now, tracked, manifest, signature) })
		var begun *cache.Copy
		if begun, err = n.Cache.Begin(manifest, signature, stage.Base); err == nil {
			c = begun
		}
	}

	n.update(func(now swarm.Time) {
		tracked.opening = false
		if tracked.copy != nil && tracked.copy != c {
			n.close(now, tracked)
		}
		n.setDiskError(tracked, err)
		if err != nil {
			tracked.retryAt = now + reopenAfter
		} else {
			tracked.begunAs = stage
		}
		if c == nil {
			return
		}
		n.describe(now, tracked, manifest, signature)
		if tracked.copy == nil {
			tracked.copy, tracked.unwatch = c, c.Watch(func(chunk int) { n.chunkChanged(c, chunk) })
			wait.Nudge(n.changed)
		}
		tracked.base = baseOf(c)
		n.core.Opened(now, tracked.id, tracked.base, c.Have())
		n.checkWhole(tracked)
	})
	wait.Nudge(n.nudge)
}

// describe records the manifest, so that peers can fetch it before the copy on disk is open.
func (n *Node) describe(now swarm.Time, tracked *trackedBuild, manifest *artifact.Manifest, signature *api.Signed) {
	tracked.manifest, tracked.signature = manifest, signature
	n.core.Described(now, tracked.id, manifest.NumChunks(), manifest.ChunkBytes())
}

func (n *Node) close(now swarm.Time, tracked *trackedBuild) {
	tracked.stopWatching()
	tracked.manifest, tracked.signature, tracked.copy, tracked.begunAs, tracked.whole = nil, nil, nil, nil, false
	n.core.Closed(now, tracked.id)
}

func (tracked *trackedBuild) stopWatching() {
	if tracked.unwatch != nil {
		tracked.unwatch()
		tracked.unwatch = nil
	}
}

// baseOf returns the copy's delta base. It ignores single chunks that failed to decode, which the swarm tracks itself.
func baseOf(c *cache.Copy) string { return c.BaseFor(-1) }

// chunkChanged is called by the cache when a chunk is stored or dropped. If a downloaded piece is being stored, its
// reader is about to step the swarm. Otherwise the timer is set to do so.
func (n *Node) chunkChanged(c *cache.Copy, chunk int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if tracked := n.builds[c.Manifest().ID()]; tracked != nil && tracked.copy == c {
		now := n.now()
		n.core.Holds(now, tracked.id, chunk, c.Has(chunk))
		if n.storing == 0 {
			n.wakeBy(now, now)
		}
		n.checkWhole(tracked)
	}
}

func (n *Node) checkWhole(tracked *trackedBuild) {
	if whole := tracked.copy.IsWhole(); whole != tracked.whole {
		tracked.whole = whole
		if whole && tracked.stage != nil {
			n.Log.Info("has a build", "build", fleet.Short(tracked.id),
				"took", (n.now() - tracked.since).Round(time.Millisecond))
		}
		tracked.since = n.now()
		wait.Nudge(n.changed)
	}
}

func (n *Node) setDiskError(tracked *trackedBuild, err error) {
	if (err == nil) != (tracked.diskErr == nil) {
		wait.Nudge(n.changed)
		if err != nil {
			n.Log.Warn("cannot store a build; will keep trying", "build", fleet.Short(tracked.id), "error", err)
		}
	}
	tracked.diskErr = err
}

// checkManifest checks what a peer sent as the build's manifest: first the signature, then the hash, and only then the contents.
func (n *Node) checkManifest(id string, answer []byte) (*artifact.Manifest, *api.Signed, error) {
	var signed api.SignedManifest
	if err := proto.Unmarshal(answer, &signed); err != nil {
		return nil, nil, err
	}
	var signature api.BuildSignature
	if err := n.Identity.Recall(signed.Signature, &signature); err != nil {
		return nil, nil, fmt.Errorf("the manifest's signature: %w", err)
	}
	if signature.Build != id {
		return nil, nil, errors.New("the signature is of another build")
	}
	manifest, err := n.parseManifest(id, &signed)
	switch {
	case err != nil:
		return nil, nil, err
	case manifest.NumChunks() > swarm.MaxPieces:
		return nil, nil, fmt.Errorf("the manifest has %d chunks, and the limit is %d", manifest.NumChunks(), swarm.MaxPieces)
	}
	return manifest, &api.Signed{Body: signed.Signature.Body, Signature: signed.Signature.Signature}, nil
}

func (n *Node) parseManifest(id string, signed *api.SignedManifest) (*artifact.Manifest, error) {
	if signed.PackedManifest == nil {
		return artifact.ParseManifestOf(id, signed.Manifest)
	}
	var base *artifact.Manifest
	n.mu.Lock()
	if tracked := n.builds[id]; tracked != nil {
		base = n.manifestOf(tracked.stage.GetBase())
	}
	n.mu.Unlock()
	return artifact.UnpackManifestOf(id, signed.PackedManifest, base)
}
