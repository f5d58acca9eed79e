package store

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A goal lists only a service's latest bars. If it has more, the stores keep all of them, and offer them to controllers that have lost their log.

const barsName = "fleetwave-bars"

// keptBars has the bars that leaders have sent last.
type keptBars struct {
	path    string
	changed wait.Signal

	mu        sync.Mutex
	byService map[string]*api.ServiceBars
	unsaved   bool
}

// openBars reads what an earlier process saved. If that is damaged, the leader sends the bars again.
func openBars(path string) *keptBars {
	k, saved := &keptBars{path: path, byService: map[string]*api.ServiceBars{}}, new(api.Inventory)
	if data, err := os.ReadFile(path); err == nil && proto.Unmarshal(data, saved) == nil {
		k.take(saved.ForgottenBars)
	}
	k.unsaved = false
	return k
}

func (k *keptBars) take(all []*api.ServiceBars) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, bars := range all {
		if !proto.Equal(bars, k.byService[bars.Service]) {
			k.byService[bars.Service], k.unsaved = bars, true
			k.changed.Fire()
		}
	}
}

// ofOtherHistories returns the bars that the log with this history has not sent.
func (k *keptBars) ofOtherHistories(history string) []*api.ServiceBars {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(k.inOrder(), func(bars *api.ServiceBars) bool { return bars.History == history })
}

func (k *keptBars) inOrder() (all []*api.ServiceBars) {
	for _, service := range slices.Sorted(maps.Keys(k.byService)) {
		all = append(all, k.byService[service])
	}
	return all
}

// save writes the file, unless it is up to date.
func (k *keptBars) save() error {
	k.mu.Lock()
	all, unsaved := k.inOrder(), k.unsaved
	k.unsaved = false
	k.mu.Unlock()
	if !unsaved {
		return nil
	}
	data, _ := proto.Marshal(&api.Inventory{ForgottenBars: all})
	err := atomicfile.WriteFile(k.path, data, 0o644)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unsaved = k.unsaved || err != nil
	return err
}

// keepSavingBars keeps the file up to date, until ctx has ended.
func (s *store) keepSavingBars(ctx context.Context) {
	for {
		changed := s.bars.changed.Next()
		if err := s.bars.save(); err != nil {
			if !s.waitToRetry(ctx, "cannot save the bars", err) {
				return
			}
		} else if !wait.For(ctx, changed) {
			return
		}
	}
}
