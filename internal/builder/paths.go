package builder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// Compilers' caches go by path, so they work best if all of a service's jobs see their checkouts at one. But other tools take one path
// to mean one tree. Bazel and Poetry keep what they make in $HOME under the path's hash, and a daemon reads its own view of the path.
// Two such jobs would get each other's files. So jobs share a path at one time only if they can reach no daemon of each other's, and
// their $HOME has nothing but caches that are known to go by contents. See journal/workspaces.md.

// contentCaches match those places in $HOME. Each lies in $HOME itself, or in one of cacheParents.
var (
	contentCaches = []string{
		".cache/ccache", ".ccache", ".config/ccache", ".cache/sccache", ".cache/go-build", ".config/go", "go", ".cargo", ".rustup",
		".m2", ".npm", ".cache/pip", ".gitconfig", ".netrc", ".ssh", ".cache/bazelisk", ".cache/bazel/*/install", ".cache/bazel/*/cache",
	}
	cacheParents = []string{".cache", ".config", ".cache/bazel", ".cache/bazel/_bazel_*"}
)

func (w *workspace) checkoutPath(number int) string {
	return filepath.Join(w.dir, "checkout-"+strconv.Itoa(number))
}

// choosePath gives the attempt's checkout its path.
func (a attempt) choosePath(ctx context.Context) error {
	b, src := a.builder, a.service.Source
	isPlain := !b.can.onePath || (src.PlainCheckout && a.reuse == nil)
	mayShare := !isPlain && b.users.lack() == nil && a.space.unknownInHome() == ""
	if a.reuse != nil { // Snapshots name the first path, so an incremental build can only wait for it.
		for !a.space.takePath(a.tree, 0, mayShare) {
			if !wait.Sleep(ctx, lookEvery) {
				return ctx.Err()
			}
		}
		return nil
	}
	number := 0
	firstIsForOthers := src.PlainCheckout || src.Incremental != api.Source_INCREMENTAL_FALSE // Views, or kept servers, may be there.
	if b.can.onePath && firstIsForOthers && !mayShare {
		number = 1
	}
	for !a.space.takePath(a.tree, number, mayShare) {
		number++
	}
	return nil
}

// takePath gives a checkout the path of some number, unless another has that and it may not be shared.
func (w *workspace) takePath(c *checkout, number int, mayShare bool) (taken bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !mayShare && len(w.atPath[number]) > 0 {
		return false
	}
	use := new(pathUse)
	for _, other := range w.atPath[number] {
		use.shared, other.shared = true, true
	}
	w.atPath[number], c.number, c.use = append(w.atPath[number], use), number, use
	c.onClose(func() { w.leavePath(c) })
	return true
}

func (w *workspace) leavePath(c *checkout) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.atPath[c.number] = slices.DeleteFunc(w.atPath[c.number], func(use *pathUse) bool { return use == c.use })
}

// A pathUse says whether another checkout has had the same path meanwhile. It is guarded by workspace.mu.
type pathUse struct{ shared bool }

// checkPath follows a build's last command. It returns an error if that has shared its path, and it has since turned out that it should not have.
func (w *workspace) checkPath(c *checkout) error {
	if c.view != nil { // Its files are elsewhere, so the upload does not need the path.
		w.leavePath(c)
	}
	w.mu.Lock()
	shared := c.use != nil && c.use.shared
	w.mu.Unlock()
	if !shared {
		return nil
	}
	if name := w.unknownInHome(); name != "" {
		return fmt.Errorf("the build shared its path with another, and may have met it in ~/%s: it will be repeated at a path of its own", name)
	}
	return nil
}

// unknownInHome returns anything in the service's $HOME that is none of contentCaches, or "".
func (w *workspace) unknownInHome() string { return unknownIn(homeIn(w.dir), ".") }

func unknownIn(home, parent string) string {
	dir, err := os.OpenFile(filepath.Join(home, parent), os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return ""
	} else if err != nil {
		return parent
	}
	defer dir.Close()
	most := len(contentCaches) + len(cacheParents)
	names, _ := dir.Readdirnames(most + 1)
	if len(names) > most {
		return parent
	}
	for _, name := range names {
		name = filepath.Join(parent, name)
		matches := func(pattern string) bool {
			matched, _ := filepath.Match(pattern, name)
			return matched
		}
		if slices.ContainsFunc(cacheParents, matches) {
			name = unknownIn(home, name)
		}
		if name != "" && !slices.ContainsFunc(contentCaches, matches) {
			return name
		}
	}
	return ""
}
