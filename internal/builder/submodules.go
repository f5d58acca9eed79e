package builder

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The builder fetches each submodule into a mirror of its own, so a build never sees a login. The build's account then checks it out.

// A submodule's entry has its commit as the object.
type submodule = indexEntry

func (c checkout) submodules(ctx context.Context) ([]submodule, error) {
	entries, err := c.listFiles(ctx)
	return slices.DeleteFunc(entries, func(e indexEntry) bool { return e.mode != submoduleMode }), err
}

// fetchSubmodule checks out one submodule of a work tree, with whatever that has of its own.
func (a attempt) fetchSubmodule(ctx context.Context, parent workTree, sub submodule) error {
	path := parent.prefix + sub.path
	what := fmt.Sprintf("the submodule %q", path)
	name, address, err := parent.mirror.submoduleAt(ctx, parent.commit, sub.path)
	if err == nil && parent.depth == maxSubmoduleDepth {
		err = fmt.Errorf("it is inside %d others", maxSubmoduleDepth)
	}
	if err == nil {
		address, err = absolute(address, parent.remote.address)
	}
	var from remote
	if err == nil {
		from, err = a.reach(address)
	}
	if err != nil {
		return a.notFetched(ctx, what, err)
	}
	m := a.place.mirror.submoduleMirror(from.address)
	tree := workTree{checkout{filepath.Join(parent.dir, sub.path), m, parent.account}, from, sub.object, path + "/", parent.depth + 1}
	if err = m.obtainFrom(ctx, from, sub.object); err != nil {
		return a.notFetched(ctx, what, err)
	}
	if err = tree.initialize(ctx, objectFormat(sub.object), !a.service.Source.WithoutTags, from.address); err == nil {
		err = tree.switchTo(ctx, sub.object)
	}
	if err != nil {
		if m.readFiles(ctx, sub.object) != nil && ctx.Err() == nil {
			m.discard(ctx)
		}
		return a.notFetched(ctx, what, err)
	}
	// With this, `git submodule` in the build finds it as it would after a recursive clone.
	if _, err := parent.preparer().git(ctx, parent.dir, "config", "submodule."+name+".url", from.address); err != nil {
		return err
	}
	return a.fetchExternal(ctx, tree)
}

// reach returns how to ask for an address that the attempt's commit has named.
func (a attempt) reach(address string) (remote, error) {
	return remoteOf(a.service.Source.Repository).reach(address, filepath.Dir(a.space.dir))
}

// submoduleAt returns the name and the address that a commit's .gitmodules gives to a path.
func (m *mirror) submoduleAt(ctx context.Context, commit, path string) (name, address string, err error) {
	settings := m.settingsIn(ctx, commit, ".gitmodules")
	for key, value := range settings {
		if section, isPath := strings.CutSuffix(key, ".path"); isPath && filepath.Clean(value) == path && settings[section+".url"] != "" {
			return strings.TrimPrefix(section, "submodule."), settings[section+".url"], nil
		}
	}
	return "", "", errors.New(".gitmodules gives it no address: add one, or exclude it in source.paths")
}

// settingsIn reads a file of a commit that has the format of git's configuration. One that is missing or malformed has no settings.
func (m *mirror) settingsIn(ctx context.Context, commit, file string) map[string]string {
	listed, _ := m.git(ctx, "config", "--no-includes", "-z", "--list", "--blob", commit+":"+file)
	settings := map[string]string{}
	for entry := range strings.SplitSeq(listed, "\x00") {
		key, value, _ := strings.Cut(entry, "\n")
		settings[key] = value
	}
	return settings
}

// submoduleMirror returns the mirror of a repository that this one names as a submodule. It may not exist yet.
func (m *mirror) submoduleMirror(address string) *mirror {
	dir := filepath.Join(m.folder(), "submodules", fmt.Sprintf("%.16x.git", sha256.Sum256([]byte(address))))
	sub, _ := m.submodules.LoadOrStore(dir, &mirror{dir: dir})
	return sub.(*mirror)
}

// obtainFrom fetches a submodule's commit unless it is here. Most servers give out only what some branch or tag has.
func (m *mirror) obtainFrom(ctx context.Context, from remote, commit string) error {
	if err := m.lock(ctx); err != nil {
		return err
	}
	defer m.mu.Unlock()
	if err := os.MkdirAll(filepath.Dir(m.dir), 0o755); err != nil {
		return err
	}
	if err := m.open(ctx, func() (string, error) { return commit, nil }); err != nil {
		return err
	}
	// Only a ref shows that a fetch was finished, and keeps the commit if its branch is rewritten.
	kept := "refs/kept/" + commit
	if here, err := m.ask(ctx, "rev-parse", "--quiet", "--verify", kept); here && err == nil && m.has(ctx, commit) {
		return nil
	}
	if err := m.fetchLocked(ctx, from, "+refs/heads/*:refs/heads/*", "+refs/tags/*:refs/tags/*"); err != nil {
		return err
	}
	if !m.hasWhole(ctx, commit) {
		if err := m.fetchLocked(ctx, from, commit); err != nil {
			return fmt.Errorf("%s lacks commit %s, which may not have been pushed: %w", from.address, commit, err)
		}
	}
	_, err := m.git(ctx, "update-ref", kept, commit)
	return err
}
