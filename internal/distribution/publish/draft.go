package publish

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// minHeadStart is the least that a draft must promise. It costs two entries in the log, and a goal for every host.
	minHeadStart = time.Second
	// RenewDraftEvery lets one renewal fail.
	RenewDraftEvery = fleet.DraftLife / 3
)

// WorthDrafting says whether to publish a draft, given that so many of a build's chunks took so long to hash.
func WorthDrafting(hashed, chunks int, took time.Duration) bool {
	return took*time.Duration(chunks-hashed) >= minHeadStart*time.Duration(hashed)
}

// Drafts is called as the hashing of a build for a rollout begins, and stop when that has ended. In between, offer
// publishes each draft in place of the one before, if the rest is going to take a while. Drafts only save time, so
// whatever becomes of them is no failure.
func Drafts(ctx context.Context, registry Registry, id *identity.Identity, service string) (
	offer func(*artifact.Source), stop func()) {
	began, stopLast := time.Now(), func() {}
	return func(draft *artifact.Source) {
		if m := draft.Manifest; WorthDrafting(m.Hashed(), m.NumChunks(), time.Since(began)) {
			stopLast()
			ctx, cancel := context.WithCancel(ctx)
			stopLast = cancel
			go spread(ctx, registry, id, service, draft)
		}
	}, func() { stopLast() }
}

// spread uploads a draft, and keeps it registered until ctx ends.
func spread(ctx context.Context, registry Registry, id *identity.Identity, service string, draft *artifact.Source) {
	p, err := Register(ctx, registry, id, service, draft)
	if err != nil {
		return
	}
	go p.Upload(ctx, nil)
	for wait.Sleep(ctx, RenewDraftEvery) {
		_, _ = registry.RegisterBuild(ctx, registration(service, draft.Manifest))
	}
}
