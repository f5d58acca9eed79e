package builder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/tail"
)

// A workspace is one service's folder: its mirror, its builds' home, and a checkout for each build that has ever run at
// once. Only the builder can add or replace those, so their names can be trusted. What is inside the last two cannot.
type workspace struct {
	dir    string
	mirror *mirror
	users  int // under the builder's lock

	mu      sync.Mutex
	busy    map[int]bool
	mishaps []mishap
	letGo   func() // ends the present hold
}

// workspace returns a service's workspace, which is not removed until it has been released.
func (b *builder) workspace(service string) (space *workspace, release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if space = b.workspaces[service]; space == nil {
		dir := filepath.Join(b.dir, service)
		space = &workspace{dir: dir, mirror: &mirror{dir: filepath.Join(dir, "mirror.git")}, busy: map[int]bool{}}
		b.workspaces[service] = space
	}
	space.users++
	return space, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		space.users--
	}
}

// tidy removes the workspaces of services that are gone.
func (b *builder) tidy(listed map[string]*api.GetServiceResponse) {
	entries, _ := os.ReadDir(b.dir)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range entries {
		if space := b.workspaces[e.Name()]; listed[e.Name()] != nil || space != nil && space.users > 0 {
			continue
		}
		delete(b.workspaces, e.Name())
		if err := os.RemoveAll(filepath.Join(b.dir, e.Name())); err != nil {
			b.log.Debug("cannot remove an old workspace", "err", err)
		}
	}
}

// hold runs a task in the background, in place of the one before, which it ends. A nil task only does that.
func (w *workspace) hold(task func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), publishTimeout)
	var running sync.WaitGroup
	if task != nil {
		running.Go(func() { task(ctx) })
	}
	w.mu.Lock()
	previous := w.letGo
	w.letGo = func() { cancel(); running.Wait() }
	w.mu.Unlock()
	if previous != nil {
		previous()
	}
}

// A mishap is a failure that may be this builder's fault, and is the commit's if it happens twice.
type mishap struct{ commit, what string }

const keptMishaps = 256

// again notes a mishap, and reports whether it has happened before.
func (w *workspace) again(m mishap) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.Contains(w.mishaps, m) {
		return true
	}
	w.mishaps = append(w.mishaps[max(0, len(w.mishaps)-keptMishaps):], m)
	return false
}

// A checkout is a working tree that is kept from one build to the next, with whatever its .gitignore names, so that
// builds are incremental. Everything inside it is done as the build's account: a build can leave hooks and links there.
type checkout struct {
	dir     string
	mirror  *mirror
	account account
}

// take returns the first checkout that is free, which is also the warmest.
func (w *workspace) take(a account) (c checkout, release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := 0
	for w.busy[i] {
		i++
	}
	w.busy[i] = true
	return checkout{filepath.Join(w.dir, "checkout-"+strconv.Itoa(i)), w.mirror, a}, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.busy, i)
	}
}

// soundMark exists while the last build here ran to its end. One that was cut short may have left half-written files
// that look up to date.
func (c checkout) soundMark() string { return c.dir + ".sound" }

func (c checkout) markSound() { _ = os.WriteFile(c.soundMark(), nil, 0o644) }

func (c checkout) markSuspect() { _ = os.Remove(c.soundMark()) }

// shell runs one of the service's commands here.
func (c checkout) shell(ctx context.Context, service, commit, command string, out io.Writer) error {
	return c.account.with("FLEETWAVE_COMMIT="+commit, "FLEETWAVE_SERVICE="+service).run(ctx, c.dir, out, out, "sh", "-c", command)
}

// prepare checks a commit out, and makes sure that no earlier build's output is there to be taken for this one's.
func (c checkout) prepare(ctx context.Context, commit, output string) error {
	if os.Remove(c.soundMark()) == nil && filepath.Clean(output) != "." && c.move(ctx, commit, output) == nil {
		return nil
	}
	if err := c.recreate(ctx); err != nil {
		return err
	}
	_, err := c.account.git(ctx, c.dir, "checkout", "--quiet", "--force", "--detach", commit)
	return err
}

func (c checkout) move(ctx context.Context, commit, output string) error {
	// The output goes first, so that the checkout restores any part of it that is in the repository.
	if err := c.account.run(ctx, c.dir, nil, nil, "rm", "-rf", "--", filepath.Clean(output)); err != nil {
		return err
	}
	if _, err := c.account.git(ctx, c.dir, "checkout", "--quiet", "--force", "--detach", commit); err != nil {
		return err
	}
	_, err := c.account.git(ctx, c.dir, "clean", "--quiet", "-ffd")
	return err
}

func (c checkout) recreate(ctx context.Context) error {
	if os.RemoveAll(c.dir) != nil {
		// Some tools, Go among them, make their caches read-only.
		_ = c.account.run(ctx, c.dir, nil, nil, "chmod", "-R", "u+rwX", ".")
		if err := os.RemoveAll(c.dir); err != nil {
			return err
		}
	}
	if err := c.account.mkdir(c.dir); err != nil {
		return err
	}
	said := tail.Buffer{MaxBytes: tailBytes}
	const script = `git init --quiet --template= && printf '%s\n' "$0" > .git/objects/info/alternates`
	if err := c.account.run(ctx, c.dir, &said, &said, "sh", "-c", script, filepath.Join(c.mirror.dir, "objects")); err != nil {
		return fmt.Errorf("making %s: %w: %s", c.dir, err, &said)
	}
	return nil
}

// cut takes the build's output. The builder can read what the build cannot, its own keys for one, so it follows no link
// out of the checkout: not even one that another build of the service makes later.
func (c checkout) cut(output string) (*artifact.Source, error) {
	root, err := filepath.EvalSymlinks(c.dir)
	if err != nil {
		return nil, err
	}
	path, err := filepath.EvalSymlinks(filepath.Join(root, output))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, badCommit("the build command succeeded but left nothing at %s: check source.output", output)
	} else if err != nil {
		return nil, badCommit("the output %s cannot be opened: %v", output, err)
	}
	if inside, err := filepath.Rel(root, path); err != nil || !filepath.IsLocal(inside) {
		return nil, badCommit("the output %s is a link that leads out of the checkout: have the build command copy it", output)
	}
	source, err := artifact.CutInside(root, path)
	if _, fromDisk := errors.AsType[syscall.Errno](err); err != nil && !fromDisk {
		return nil, badCommit("the output %s cannot be shipped: %v", output, err)
	}
	return source, err
}
