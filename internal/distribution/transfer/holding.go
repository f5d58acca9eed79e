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
	// maxSealedBytes leaves room for the signature beside the largest manifest.
	maxSealedBytes = artifact.MaxManifestBytes + 1<<10
)

// A holding is a build that is wanted, or is on disk and has been asked about. The node's lock guards it.
type holding struct {
	id    string
	stage *api.Stage // nil unless it is wanted

	manifest  *artifact.Manifest
	signature *api.Signed

	copy    *cache.Copy
	unwatch func()
	begunAs *api.Stage // what the cache was last told
	base    string     // what peers were last told
	whole   bool       // what Changed last told
	since   swarm.Time // when that changed

	opening bool
	stale   bool // the cache may have another copy by now
	retryAt swarm.Time
	trouble error
}

// tendHoldings opens the builds that are wanted or watched, and lets go of those that have left the disk.
func (n *Node) tendHoldings(now swarm.Time, onDisk []string) {
	for _, h := range n.holdings {
		h.stage = nil
	}
	for _, service := range slices.Sorted(maps.Keys(n.wants)) {
		for _, stage := range n.wants[service] {
			if h := n.holding(stage.Build); h.stage == nil {
				h.stage = stage
			}
		}
	}
	for _, id := range onDisk {
		if n.core.Watched(id) {
			n.holding(id)
		}
	}

	for id, h := range n.holdings {
		_, listed := slices.BinarySearch(onDisk, id)
		switch {
		case h.opening:
		case !listed && h.stage == nil:
			n.close(now, h)
			delete(n.holdings, id)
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
			n.noteWholeness(h)
		}
	}
}

func (n *Node) holding(id string) *holding {
	if n.holdings[id] == nil {
		n.holdings[id] = &holding{id: id, since: n.now()}
	}
	return n.holdings[id]
}

// needsOpening is also true of a copy in trouble, since beginning it again mends what can be, and repeats a last sync.
func (h *holding) needsOpening() bool {
	return h.copy == nil || h.stale ||
		h.stage != nil && (h.trouble != nil || h.begunAs == nil || h.begunAs.Base != h.stage.Base)
}

// open finds or begins the cache's copy. That can take as long as hashing or copying the build.
func (n *Node) open(h *holding, stage *api.Stage, manifest *artifact.Manifest, signature *api.Signed) {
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
		if n.setTrouble(h, err); err != nil {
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
		n.noteWholeness(h)
	})
	wait.Nudge(n.nudge)
}

// describe lets the manifest be passed on, without waiting for the disk.
func (n *Node) describe(now swarm.Time, h *holding, manifest *artifact.Manifest, signature *api.Signed) {
	h.manifest, h.signature = manifest, signature
	n.core.Described(now, h.id, manifest.NumChunks(), manifest.ChunkBytes())
}

func (n *Node) close(now swarm.Time, h *holding) {
	h.stopWatching()
	h.manifest, h.signature, h.copy, h.begunAs, h.whole = nil, nil, nil, nil, false
	n.core.Closed(now, h.id)
}

func (h *holding) stopWatching() {
	if h.unwatch != nil {
		h.unwatch()
		h.unwatch = nil
	}
}

// baseOf is the copy's base, leaving aside any one chunk's failure to decode, which the core keeps track of.
func baseOf(c *cache.Copy) string { return c.BaseFor(-1) }

// chunkChanged is called by the cache. It leaves the next step to the caller that stored the piece, if that was one of
// ours, and otherwise to the alarm.
func (n *Node) chunkChanged(c *cache.Copy, chunk int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.holdings[c.Manifest().ID()]; h != nil && h.copy == c {
		now := n.now()
		n.core.Holds(now, h.id, chunk, c.Has(chunk))
		if n.storing == 0 {
			n.wakeBy(now, now)
		}
		n.noteWholeness(h)
	}
}

func (n *Node) noteWholeness(h *holding) {
	if whole := h.copy.IsWhole(); whole != h.whole {
		if h.whole = whole; whole && h.stage != nil {
			n.Log.Info("has a build", "build", fleet.Short(h.id), "took", (n.now() - h.since).Round(time.Millisecond))
		}
		h.since = n.now()
		wait.Nudge(n.changed)
	}
}

func (n *Node) setTrouble(h *holding, err error) {
	if (err == nil) != (h.trouble == nil) {
		wait.Nudge(n.changed)
		if err != nil {
			n.Log.Warn("cannot store a build; will keep trying", "build", fleet.Short(h.id), "error", err)
		}
	}
	h.trouble = err
}

// checkManifest checks what a peer sent as the build's manifest: first the signature, then the hash, and only then the contents.
func (n *Node) checkManifest(id string, answer []byte) (*artifact.Manifest, *api.Signed, error) {
	var sealed api.SignedManifest
	if err := proto.Unmarshal(answer, &sealed); err != nil {
		return nil, nil, err
	}
	var signature api.BuildSignature
	if err := n.Identity.Recall(sealed.Signature, &signature); err != nil {
		return nil, nil, fmt.Errorf("the manifest's signature: %w", err)
	}
	if signature.Build != id {
		return nil, nil, errors.New("the signature is of another build")
	}
	manifest, err := artifact.ParseManifestOf(id, sealed.Manifest)
	switch {
	case err != nil:
		return nil, nil, err
	case manifest.NumChunks() > swarm.MaxPieces:
		return nil, nil, fmt.Errorf("the manifest has %d chunks, and the limit is %d", manifest.NumChunks(), swarm.MaxPieces)
	}
	return manifest, &api.Signed{Body: sealed.Signature.Body, Signature: sealed.Signature.Signature}, nil
}
