package builder

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Submodules and Git LFS keep files outside the repository, and a plain checkout has an empty folder or a pointer in their place. Nothing
// shows whether a build can do without them, so the service file must say whether they are fetched. See journal/submodules-and-lfs.md.

// maxSubmoduleDepth ends a chain of submodules that leads back to itself.
const maxSubmoduleDepth = 8

// A workTree is a checkout of the service's repository, or of one of its submodules.
type workTree struct {
	checkout
	remote remote
	commit string
	// prefix is its path in the service's checkout, with a slash at the end, or "".
	prefix string
	depth  int
}

// fetchExternal gives a new checkout the submodules and the files of Git LFS that the service file asks for. It fails the commit if
// that has any about which the file says nothing.
func (a attempt) fetchExternal(ctx context.Context, tree workTree) error {
	src := a.service.Source
	submodules, err := tree.submodules(ctx)
	if err != nil {
		return err
	}
	pointers, err := tree.lfsPointers(ctx)
	if err != nil {
		return err
	}

	// Another team's files in the same repository need no statement. A build may read them all the same, so `fetch` brings all
	// that source.paths does not exclude by name.
	covered, notExcluded := fleet.ParsePaths(src.Paths), fleet.ParsePaths(append([]string{"."}, src.Paths...))
	for _, sub := range submodules {
		switch path := tree.prefix + sub.path; {
		case src.Submodules == api.Source_EXTERNAL_UNSPECIFIED && covered.CoversSubmodule(path):
			return unstated("submodules", path, "a submodule")
		case src.Submodules == api.Source_EXTERNAL_FETCH && notExcluded.CoversSubmodule(path):
			if err := a.fetchSubmodule(ctx, tree, sub); err != nil {
				return err
			}
		}
	}
	for _, pointer := range pointers {
		if path := tree.prefix + pointer.path; src.Lfs == api.Source_EXTERNAL_UNSPECIFIED && covered.Covers(path) {
			return unstated("lfs", path, "kept in Git LFS")
		}
	}
	if src.Lfs != api.Source_EXTERNAL_FETCH {
		return nil
	}
	return a.fetchLFS(ctx, tree, slices.DeleteFunc(pointers, func(p lfsPointer) bool { return !notExcluded.Covers(tree.prefix + p.path) }))
}

func unstated(key, path, what string) error {
	return badCommit("%s%q is %s: set source.%s to fetch or, if the build does not need it or fetches it itself, to omit",
		fleet.CheckoutIncomplete, path, what, key)
}

// notFetched sorts the failure to fetch an external file. That may be due to the commit, to this builder or to a server.
func (a attempt) notFetched(ctx context.Context, what string, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("cannot fetch %s: %w", what, err)
	}
	return a.unclearAtFirst("not fetched", "%scannot fetch %s: %v", fleet.CheckoutIncomplete, what, err)
}

// listFiles returns the entries of a checkout's index that match some pathspecs.
func (c checkout) listFiles(ctx context.Context, pathspecs ...string) (entries []indexEntry, err error) {
	listed, err := c.preparer().git(ctx, c.dir, append([]string{"ls-files", "-z", "--stage", "--"}, pathspecs...)...)
	for line := range strings.SplitSeq(listed, "\x00") {
		head, path, _ := strings.Cut(line, "\t")
		if fields := strings.Fields(head); len(fields) == 3 {
			entries = append(entries, indexEntry{path: path, mode: fields[0], object: fields[1]})
		}
	}
	return entries, err
}

type indexEntry struct{ path, mode, object string }
