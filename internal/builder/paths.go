package builder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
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

// errMetInHome is the end of a build that has shared its path, when it has since turned out that it should not have.
var errMetInHome = errors.New("it has shared its path with another build, and may have met that one in $HOME")

// A pathUse is one checkout's use of a path. It is guarded by workspace.mu.
type pathUse struct {
	shared bool // whether another checkout has had the same path meanwhile
}

// takePath gives the attempt's checkout the first path that it may have.
func (a attempt) takePath() {
	b, w, p, name := a.builder, a.space, a.place, "checkout-"
	mayShare := b.can.views && b.users.lack() == nil && w.unknownInHome() == ""
	if a.plain && b.can.views { // To remove a folder would end the views at its path.
		name, mayShare = "checkout-plain-", false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	path := filepath.Join(w.dir, name+"0")
	for i := 1; !mayShare && len(w.atPath[path]) > 0; i++ {
		path = filepath.Join(w.dir, name+strconv.Itoa(i))
	}
	use := new(pathUse)
	for _, other := range w.atPath[path] {
		use.shared, other.shared = true, true
	}
	w.atPath[path], p.dir, p.use = append(w.atPath[path], use), path, use
	p.onClose(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.atPath[path] = slices.DeleteFunc(w.atPath[path], func(other *pathUse) bool { return other == use })
	})
}

// checkPath follows a build's last command, since the commit may have brought a new tool. It returns errMetInHome, or nil.
func (w *workspace) checkPath(p *place) error {
	w.mu.Lock()
	shared := p.use != nil && p.use.shared
	w.mu.Unlock()
	if !shared {
		return nil
	}
	if name := w.unknownInHome(); name != "" {
		return fmt.Errorf("%w/%s", errMetInHome, name)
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
