package builder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/builder/sharedcache"
)

// A sharedCache is this builder's way to the cache that it shares with others. It is nil if there is none.
type sharedCache struct {
	gateway *sharedcache.Gateway
	// program is a copy of this one. Builds may be unable to reach the original, and an upgrade replaces it.
	program string
	linking sync.Mutex
}

// localCachePrefix begins the name of the folder in a workspace where tools keep what they have fetched from the cache.
const localCachePrefix = "shared-cache-"

func (b *builder) openSharedCache(cfg Config) (*sharedCache, error) {
	if cfg.Cache == "" {
		b.discardMatches("*/"+localCachePrefix+"*", "")
		return nil, nil
	}
	login, err := b.readCacheLogin(cfg.CacheLoginFile)
	if err != nil {
		return nil, fmt.Errorf("--cache-login-file: %w", err)
	}
	data := filepath.Dir(b.dir)
	c := &sharedCache{program: filepath.Join(data, sharedcache.GoHelperName)}
	if err := copyOwnProgram(c.program); err != nil {
		return nil, err
	}
	if c.gateway, err = sharedcache.Open(sharedcache.Config{Address: cfg.Cache, Login: login, Dir: data, Log: cfg.Log}); err != nil {
		return nil, fmt.Errorf("--cache: %w", err)
	}
	b.discardMatches("*/"+localCachePrefix+"*", localCachePrefix+c.gateway.Generation())
	cfg.Metrics.Add(c.measure)
	return c, nil
}

// readCacheLogin refuses a file that builds could read, unless they are trusted with all that the builder has.
func (b *builder) readCacheLogin(path string) (string, error) {
	if b.users != nil {
		return b.readCredential(path)
	}
	login, err := os.ReadFile(path)
	return strings.TrimSpace(string(login)), err
}

func copyOwnProgram(to string) error {
	own, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer own.Close()
	_ = os.Remove(to)
	file, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, own)
	return errors.Join(err, file.Chmod(0o755), file.Close())
}

func (c *sharedCache) close() {
	if c != nil {
		c.gateway.Close()
	}
}

// admit returns an account whose tools use the cache until revoke is called, unless the job must do without it.
func (c *sharedCache) admit(job *api.ClaimCommitResponse, createdMs int64, space *workspace, a account) (_ account, revoke func(), err error) {
	if c == nil || job.WithoutSharedCache {
		return a, func() {}, nil
	}
	local, goHelper := filepath.Join(space.dir, localCachePrefix+c.gateway.Generation()), filepath.Join(space.dir, sharedcache.GoHelperName)
	if err := errors.Join(a.mkdir(local), c.linkProgram(goHelper)); err != nil {
		return a, nil, err
	}
	url, revoke := c.gateway.Admit(job.Service.Name, createdMs)
	return a.with(sharedcache.Environment(url, local, goHelper)...), revoke, nil
}

func (c *sharedCache) linkProgram(path string) error {
	c.linking.Lock()
	defer c.linking.Unlock()
	own, err := os.Stat(c.program)
	if linked, _ := os.Lstat(path); err != nil || os.SameFile(own, linked) {
		return err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Link(c.program, path)
}
