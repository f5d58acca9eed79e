package builder

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/datadir"
	"github.com/fleetwave/fleetwave/internal/support/filelock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// lockWait is how long a builder waits for the one before it to exit.
const lockWait = 3 * time.Second

// lockFolder keeps a data folder for this builder, until the file is closed.
func lockFolder(ctx context.Context, dataDir string) (*os.File, error) {
	if err := datadir.Builder.CheckFree(dataDir); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	for {
		lock, err := datadir.Builder.Lock(dataDir)
		if !errors.Is(err, filelock.ErrHeld) || !wait.Sleep(ctx, lookEvery) {
			return lock, err
		}
	}
}

// The folder "services" has a folder for each service and each repository, and these two.
const saltName, trashName = ".salt", ".trash"

// folders returns the names of the services' and the repositories' folders.
func (b *builder) folders() (names []string, err error) {
	entries, err := os.ReadDir(b.dir)
	for _, entry := range entries {
		if name := entry.Name(); name != saltName && name != trashName {
			names = append(names, name)
		}
	}
	return names, err
}

// keepFolder keeps one of those from being removed. It needs b.mu, and release takes that.
func (b *builder) keepFolder(name string) (release func()) {
	b.inUse[name]++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.inUse[name]--; b.inUse[name] == 0 {
			delete(b.inUse, name)
		}
	}
}

// removeUnusedFolders removes the folders of services that are gone, and of repositories and branches that no service names.
func (b *builder) removeUnusedFolders(listed map[string]*api.GetServiceResponse) {
	needed, branches := map[string]bool{}, map[string][]string{}
	for name, s := range listed {
		needed[name] = true
		for _, address := range repositoriesOf(s.Service.Source) {
			branches[address] = append(branches[address], s.Service.Source.Branch)
		}
	}
	names, _ := b.folders()
	b.mu.Lock()
	defer b.mu.Unlock()
	followed := map[*mirror][]string{}
	for address := range branches {
		name := b.repositoryName(address)
		needed[name], followed[b.mirrors[name]] = true, branches[address]
	}
	for key, sources := range b.sources {
		if !slices.Contains(followed[key.mirror], key.branch) {
			sources.discardFree()
		}
	}
	for _, name := range names {
		if needed[name] || b.inUse[name] > 0 {
			continue
		}
		if space := b.workspaces[name]; space != nil {
			space.closeSnapshots()
		}
		delete(b.workspaces, name)
		maps.DeleteFunc(b.sources, func(key sourcesKey, _ *keptSources) bool { return key.mirror == b.mirrors[name] })
		delete(b.mirrors, name)
		delete(b.setbacks, name)
		delete(b.revertSetbacks, name)
		b.trash.discard(filepath.Join(b.dir, name))
	}
}

// leftovers matches what an earlier run has left and this one cannot use: checkouts, which a power cut may have damaged, and the mirror
// that each service used to have.
var leftovers = []string{"*/checkout-*", "*/job-*", "*/sources-*", "[^" + repositoryPrefix + "]*/mirror.git"}

func (b *builder) discardLeftovers() {
	for _, pattern := range leftovers {
		found, _ := fs.Glob(os.DirFS(b.dir), pattern)
		for _, name := range found {
			b.trash.discard(filepath.Join(b.dir, name))
		}
	}
}
