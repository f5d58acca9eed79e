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
	maxSignedManifestBytes = artifact.MaxManifestBytes + 1<<10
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
	for _, h := range n.builds {
		h.stage = nil
	}
	for _, service := range slices.Sorted(maps.Keys(n.wants)) {
		for _, stage := range n.wants[service] {
			if h := n.track(stage.Build); h.stage == nil {
				h.stage = stage
			}
		}
	}
	for _, id := range onDisk {
		if n.core.Watched(id) {
			n.track(id)
		}
	}

	for id, h := range n.builds {
		_, listed := slices.BinarySearch(onDisk, id)
		switch {
		case h.opening:
		case !listed && h.stage == nil:
			n.close(now, h)
			delete(n.builds, id)
		case !listed && h.copy != nil:
			h.stale = true // The list may be older than the copy, so the cache is asked again.
			fallthrough
		case (listed || h.manifest != nil) && h.needsOpening():
			if now >= h.retryAt {
				h.opening, h.stale = true, false
				stage, manifest, signature := h.stage, h.manifest, h.signature
				n.tasks.Go(func() { n.open(h, stage, manifest, signature) })
			}
		case h.copy != nil:
			if base := baseOf(h.copy); base != h.base {
				h.base = base
				n.core.Opened(now, id, base, nil)
			}
			n.checkWhole(h)
		}
	}
}

func (n *Node) track(id string) *trackedBuild {
	if n.builds[id] == nil {
		n.builds[id] = &trackedBuild{id: id, since: n.now()}
	}
	return n.builds[id]
}

// needsOpening is also true after a disk error, because Cache.Begin repairs what it can and retries a failed final
// sync.
func (h *trackedBuild) needsOpening() bool {
	return h.copy == nil || h.stale ||
		h.stage != nil && (h.diskErr != nil || h.begunAs == nil || h.begunAs.Base != h.stage.Base)
}

// open finds or begins the cache's copy. That can take as long as hashing or copying the build.
func (n *Node) open(h *trackedBuild, stage *api.Stage, manifest *artifact.Manifest, signature *api.Signed) {
	var err error
	c, found := n.Cache.Get(h.id)
	if found {
		manifest, signature = c.Manifest(), c.Signature()
	}
	if stage != nil && manifest != nil {
		n.update(func(now swarm.Time) { n.describe(now, h, manifest, signature) })
		var begun *cache.Copy
		if begun, err = n.Cache.Begin(manifest, signature, stage.Base); err == nil {
			c = begun
		}
	}

	n.update(func(now swarm.Time) {
		h.opening = false
		if h.copy != nil && h.copy != c {
			n.close(now, h)
		}
		n.setDiskError(h, err)
		if err != nil {
			h.retryAt = now + reopenAfter
		} else {
			h.begunAs = stage
		}
		if c == nil {
			return
		}
		n.describe(now, h, manifest, signature)
		if h.copy == nil {
			h.copy, h.unwatch = c, c.Watch(func(chunk int) { n.chunkChanged(c, chunk) })
			wait.Nudge(n.changed)
		}
		h.base = baseOf(c)
		n.core.Opened(now, h.id, h.base, c.Have())
		n.checkWhole(h)
	})
	wait.Nudge(n.nudge)
}

// describe records the manifest, so that peers can fetch it before the copy on disk is open.
func (n *Node) describe(now swarm.Time, h *trackedBuild, manifest *artifact.Manifest, signature *api.Signed) {
	h.manifest, h.signature = manifest, signature
	n.core.Described(now, h.id, manifest.NumChunks(), manifest.ChunkBytes())
}

func (n *Node) close(now swarm.Time, h *trackedBuild) {
	h.stopWatching()
	h.manifest, h.signature, h.copy, h.begunAs, h.whole = nil, nil, nil, nil, false
	n.core.Closed(now, h.id)
}

func (h *trackedBuild) stopWatching() {
	if h.unwatch != nil {
		h.unwatch()
		h.unwatch = nil
	}
}

// baseOf returns the copy's delta base. It ignores single chunks that failed to decode, which the swarm tracks itself.
func baseOf(c *cache.Copy) string { return c.BaseFor(-1) }

// chunkChanged is called by the cache when a chunk is stored or dropped. If a downloaded piece is being stored, its
// reader is about to step the swarm. Otherwise the timer is set to do so.
func (n *Node) chunkChanged(c *cache.Copy, chunk int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.builds[c.Manifest().ID()]; h != nil && h.copy == c {
		now := n.now()
		n.core.Holds(now, h.id, chunk, c.Has(chunk))
		if n.storing == 0 {
			n.wakeBy(now, now)
		}
		n.checkWhole(h)
	}
}

func (n *Node) checkWhole(h *trackedBuild) {
	if whole := h.copy.IsWhole(); whole != h.whole {
		h.whole = whole
		if whole && h.stage != nil {
			n.Log.Info("has a build", "build", fleet.Short(h.id), "took", (n.now() - h.since).Round(time.Millisecond))
		}
		h.since = n.now()
		wait.Nudge(n.changed)
	}
}

func (n *Node) setDiskError(h *trackedBuild, err error) {
	if (err == nil) != (h.diskErr == nil) {
		wait.Nudge(n.changed)
		if err != nil {
			n.Log.Warn("cannot store a build; will keep trying", "build", fleet.Short(h.id), "error", err)
		}
	}
	h.diskErr = err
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
	manifest, err := artifact.ParseManifestOf(id, signed.Manifest)
	switch {
	case err != nil:
		return nil, nil, err
	case manifest.NumChunks() > swarm.MaxPieces:
		return nil, nil, fmt.Errorf("the manifest has %d chunks, and the limit is %d", manifest.NumChunks(), swarm.MaxPieces)
	}
	return manifest, &api.Signed{Body: signed.Signature.Body, Signature: signed.Signature.Signature}, nil
}
