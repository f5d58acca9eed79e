package builder

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A builder fetches a submodule from the address in the service file, and never from the one in .gitmodules. Any commit can change that,
// and could name another service's repository, which the builder's own credentials open. See journal/workspaces.md.

// fetchExternal puts in place those submodules and files of Git LFS that the service asks for, and returns the ones that are left.
// The tree is the attempt's checkout, or the submodule at a path in it. Its commit has come from src.
func (a attempt) fetchExternal(ctx context.Context, tree checkout, at string, src *api.Source, commit string) (left []externalFile, err error) {
	asked, covered := a.service.Source, fleet.ParsePaths(a.service.Source.Paths)
	files, err := tree.externalFiles(ctx, func(name string, submodule bool) bool {
		if name = path.Join(at, name); submodule {
			return covered.CoversSubmodule(name) || asked.Submodules[name] != ""
		}
		return covered.Covers(name)
	}, func(name string) bool { return asked.Submodules[path.Join(at, name)] != "" })
	if err != nil {
		return nil, err
	}
	var pointers []externalFile
	for _, file := range files {
		switch name := path.Join(at, file.path); {
		case file.submodule && asked.Submodules[name] != "":
			inner, err := a.checkOutSubmodule(ctx, name, file.object)
			if err != nil {
				return nil, err
			}
			left = append(left, inner...)
		case file.pointer != "" && asked.Lfs:
			pointers = append(pointers, file)
		default:
			file.path = name
			left = append(left, file)
		}
	}
	return left, tree.replacePointers(ctx, src, commit, pointers)
}

// checkOutSubmodule fills the folder of a submodule, and returns what is still to be fetched inside it.
func (a attempt) checkOutSubmodule(ctx context.Context, name, commit string) ([]externalFile, error) {
	src := &api.Source{Repository: a.service.Source.Submodules[name], Branch: everyBranch}
	tree := a.tree.inside(name, a.mirrors[src.Repository])
	err := tree.mirror.obtain(ctx, src, commit)
	if refused, ofGit := errors.AsType[gitError](err); ofGit && strings.Contains(refused.stderr, "not our ref") {
		return nil, badCommit("the repository of the submodule %q has no commit %s: push it there", name, commit)
	}
	if err == nil {
		err = tree.fill(ctx, commit, !a.service.Source.WithoutTags)
	}
	if err != nil {
		tree.mirror.noteFailure(ctx, src, err)
		return nil, fmt.Errorf("the submodule %q: %w", name, err)
	}
	return a.fetchExternal(ctx, tree, name, src, commit)
}
