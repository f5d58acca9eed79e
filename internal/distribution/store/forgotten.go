package store

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file has the store's side of a restore: it remembers what it has seen of the controllers' log, and tells a leader
// of the builds that the controllers have forgotten. See retention.

const (
	seenName = "fleetwave-catalogue.json"
	// saveSeenGap keeps a busy fleet from having the file synced for every commit.
	saveSeenGap = time.Second
)

// loadSeen reads what an earlier process saved. Without it, every build that the first catalogue lacks counts as forgotten.
func loadSeen(path string) (s seen) {
	if data, err := os.ReadFile(path); err == nil && json.Unmarshal(data, &s) != nil {
		return seen{History: "damaged"}
	}
	return s
}

// saveSeen keeps the file up to date, until ctx has ended.
func (s *store) saveSeen(ctx context.Context, path string) {
	for saved := loadSeen(path); ; {
		changed, last := s.catalogued.Next(), ctx.Err() != nil
		s.mu.Lock()
		now := s.retention.toSave()
		s.mu.Unlock()
		// The file stays small, because most builds have one service, which their signature names.
		maps.DeleteFunc(now.Services, func(build string, services []string) bool {
			return slices.Equal(services, []string{cache.ServiceOf(s.cache.Signature(build))})
		})
		if !reflect.DeepEqual(now, saved) {
			data, _ := json.Marshal(now)
			if err := atomicfile.WriteFile(path, data, 0o644); err != nil {
				if s.waitToRetry(ctx, "cannot save the catalogue's version", err) {
					continue
				}
				return
			}
			saved = now
		}
		if last {
			return
		}
		wait.Sleep(ctx, saveSeenGap)
		wait.For(ctx, changed)
	}
}

// forgotten describes those of the stored builds, given in order, that the controllers have forgotten and can take back.
func (s *store) forgotten(stored []string) (builds []*api.Build) {
	s.mu.Lock()
	known := s.retention.toSave()
	s.mu.Unlock()
	for _, build := range known.Forgotten {
		if _, ok := slices.BinarySearch(stored, build); !ok {
			continue
		}
		c, ok := s.cache.Get(build)
		if !ok {
			continue
		}
		services, signature := known.Services[build], new(api.BuildSignature)
		if s.id.Recall(c.Signature(), signature) == nil && services == nil && signature.Service != "" {
			services = []string{signature.Service}
		}
		for _, service := range services {
			builds = append(builds, &api.Build{Id: build, SizeBytes: c.Manifest().Size(), Service: service, ForTryout: signature.ForTryout})
		}
	}
	return builds
}
