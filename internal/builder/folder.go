package builder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/filelock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A builder deletes whatever it does not need in its folder "services". An agent has a folder of that name too, and two builders would
// build in each other's checkouts. Each of them leaves a lock file, which tells whose a data folder is.
const lockName, agentLockName = "builder.lock", "agent.lock"

// lockWait is how long a builder waits for the one before it to exit.
const lockWait = 3 * time.Second

// UsesFolder reports whether a data folder is a builder's.
func UsesFolder(dataDir string) bool {
	_, noLock := os.Lstat(filepath.Join(dataDir, lockName))
	mirrors, _ := filepath.Glob(filepath.Join(dataDir, "services", "*", "mirror.git")) // Version 0.1.0 had no lock.
	return (noLock == nil || len(mirrors) > 0) && !isAgents(dataDir)
}

func isAgents(dataDir string) bool {
	_, err := os.Lstat(filepath.Join(dataDir, agentLockName))
	return err == nil
}

// lockFolder keeps a data folder for this builder, until the file is closed.
func lockFolder(ctx context.Context, dataDir string) (*os.File, error) {
	if isAgents(dataDir) {
		return nil, fmt.Errorf("%s is an agent's data folder, since it has %s: give the builder a --data of its own", dataDir, agentLockName)
	}
	lock, err := os.OpenFile(filepath.Join(dataDir, lockName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	for errors.Is(filelock.TryLock(lock), filelock.ErrHeld) {
		if !wait.Sleep(ctx, lookEvery) {
			lock.Close()
			return nil, fmt.Errorf("another builder is using %s: give each a --data of its own", dataDir)
		}
	}
	return lock, nil
}

// keepFolder keeps a service's or a repository's folder from being removed. It needs b.mu, and release takes that.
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
		src := s.Service.Source
		needed[name], branches[src.Repository] = true, append(branches[src.Repository], src.Branch)
	}
	followed := map[string][]string{} // by the name of the repository's folder
	for address := range branches {
		name := b.repositoryName(address)
		needed[name], followed[name] = true, branches[address]
		needed[b.repositoryName(tryoutMirrorOf(address))] = true
	}
	entries, _ := os.ReadDir(b.dir)
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, sources := range b.sources {
		if !slices.Contains(followed[filepath.Base(key.mirror.folder())], key.branch) {
			sources.discardFree()
		}
	}
	for _, entry := range entries {
		if name := entry.Name(); !needed[name] && b.inUse[name] == 0 {
			delete(b.workspaces, name)
			maps.DeleteFunc(b.sources, func(key sourcesKey, _ *keptSources) bool { return key.mirror == b.mirrors[name] })
			delete(b.mirrors, name)
			b.trash.discard(filepath.Join(b.dir, name))
		}
	}
	maps.DeleteFunc(b.setbacks, func(service string, _ setback) bool { return !needed[service] })
	maps.DeleteFunc(b.revertSetbacks, func(service string, _ *api.Setback) bool { return !needed[service] })
}

// leftovers matches what an earlier run has left and this one cannot use: checkouts, which a power cut may have damaged, and the mirrors
// that each service had up to version 0.4.0.
var leftovers = []string{"*/checkout-*", "*/job-*", "*/sources-*", "[^" + repositoryPrefix + "]*/mirror.git", "[^" + repositoryPrefix + "]*/submodules"}

// discardMatches removes what a pattern matches in the services' and the repositories' folders, unless it has a certain name.
func (b *builder) discardMatches(pattern, except string) {
	found, _ := fs.Glob(os.DirFS(b.dir), pattern)
	for _, path := range found {
		if filepath.Base(path) != except {
			b.trash.discard(filepath.Join(b.dir, path))
		}
	}
}
