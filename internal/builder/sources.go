package builder

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/sandbox"
)

const (
	// largeTree is from how many files on the next job's tree is written before it is needed.
	largeTree = 20_000
	// keptTreeLife bounds how long a disk has in which to damage a kept file unseen. Git checks contents only as it writes them.
	keptTreeLife = 24 * time.Hour
)

// keptSources has the working trees of one branch, for all of its services. A job borrows one, and sees it under an overlay of its own.
// So only git ever writes to a tree, as the repository's user, and moving it to another commit costs only the files that differ.
// See journal/workspaces.md.
type keptSources struct {
	mirror *mirror
	trash  *trash

	// noting is held while the trees are told of a commit. It guards last, and each tree's changed.
	noting sync.Mutex
	last   string // the commit that any tree has had last

	mu        sync.Mutex
	all, free []*keptTree // The tree that was used last is the last of free.
	mostLent  int
}

type keptTree struct {
	writing sync.Mutex
	checkout
	commit string // empty if its files are not known
	made   time.Time
	// mayHaveExternal is false if it has no submodule and nothing of Git LFS, which spares each job the search.
	mayHaveExternal bool
	fileCount       int

	// changed has each file that has differed in any tree since this one last moved, and whether that was a submodule. It is nil if those
	// are not known. Such a file is written again even if this tree has it. A cache that goes by path and time would otherwise take it
	// for older than what was made of its other version.
	changed map[string]bool
}

type sourcesKey struct {
	mirror *mirror
	branch string
}

// sourcesOf returns the kept trees of a branch.
func (b *builder) sourcesOf(m *mirror, branch string) *keptSources {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := sourcesKey{m, branch}
	if b.sources[key] == nil {
		b.sources[key] = &keptSources{mirror: m, trash: &b.trash}
	}
	return b.sources[key]
}

// borrowSources returns a kept tree with the attempt's commit, which is the attempt's until its place is closed.
func (a attempt) borrowSources() (*keptTree, error) {
	b, m := a.builder, a.place.mirror
	keeper, err := b.account(m.folder(), m)
	if err != nil {
		return nil, err
	}
	sources := b.sourcesOf(m, a.service.Source.Branch)
	kept := sources.borrow()
	a.place.onClose(func() { sources.giveBack(kept) })
	kept.writing.Lock()
	defer kept.writing.Unlock()
	// This goes on if the job is stopped. The next would otherwise have to write the whole tree, and in a burst none might ever finish.
	if err := sources.write(b.lifetime, kept, keeper, a.commit); err != nil {
		return nil, err
	}
	if kept.fileCount < cmp.Or(b.largeTree, largeTree) {
		return kept, nil
	}
	if spare := sources.addSpare(b.slots.count); spare != nil {
		b.background.Go(func() {
			defer spare.writing.Unlock()
			_ = sources.write(b.lifetime, spare, keeper, a.commit) // The job that gets it will try again.
		})
	}
	return kept, nil
}

func (s *keptSources) borrow() *keptTree {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.free) == 0 {
		s.addTree()
	}
	t := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	s.mostLent = max(s.mostLent, len(s.all)-len(s.free))
	return t
}

func (s *keptSources) giveBack(t *keptTree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, t)
}

func (s *keptSources) addTree() *keptTree {
	t := new(keptTree)
	s.all, s.free = append(s.all, t), slices.Insert(s.free, 0, t)
	return t
}

// addSpare returns a new free tree that is locked for writing, or nil if there are as many as the builder has jobs, or more than
// have ever been needed at once.
func (s *keptSources) addSpare(jobs int) *keptTree {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.all) >= jobs || len(s.all) > s.mostLent {
		return nil
	}
	t := s.addTree()
	t.writing.Lock()
	return t
}

// discardFree removes the trees that nothing is using.
func (s *keptSources) discardFree() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = slices.DeleteFunc(s.free, func(t *keptTree) bool {
		if !t.writing.TryLock() {
			return false
		}
		defer t.writing.Unlock()
		s.discardFiles(t)
		s.all = slices.DeleteFunc(s.all, func(other *keptTree) bool { return other == t })
		return true
	})
}

func (s *keptSources) discardFiles(t *keptTree) {
	if t.dir != "" {
		s.trash.discard(filepath.Dir(t.dir))
	}
	t.dir, t.commit = "", ""
}

// write makes a tree just what a new checkout of a commit would be. Keeper is the account of the repository.
func (s *keptSources) write(ctx context.Context, t *keptTree, keeper account, commit string) error {
	changed := s.noteMove(ctx, t, commit)
	if t.commit != "" && changed != nil && time.Since(t.made) < keptTreeLife && t.move(ctx, commit, changed) == nil {
		return nil
	}
	// Whatever has gone wrong above may be due to an earlier commit. Only a new tree can show that this one is at fault.
	s.discardFiles(t)
	private, err := os.MkdirTemp(s.mirror.folder(), "sources-")
	if err != nil {
		return err
	}
	t.made, t.checkout = time.Now(), checkout{filepath.Join(private, "tree"), s.mirror, keeper}
	if err := errors.Join(keeper.mkdir(private), keeper.mkdir(t.dir)); err != nil {
		return err
	}
	if err := t.initialize(ctx, objectFormat(commit), false, ""); err != nil {
		return err
	}
	// Under an overlay files have other owners and inodes, and git would read them all again. No build should see a log of this tree's moves.
	const configure = `git config core.checkStat minimal && git config core.trustCtime false && git config core.logAllRefUpdates false`
	if err := t.preparer().run(ctx, t.dir, nil, nil, "sh", "-c", configure); err != nil {
		return err
	}
	if err := t.writeExactly(ctx, commit); err != nil {
		return err
	}
	t.commit = commit
	t.survey(ctx)
	return nil
}

// noteMove tells every tree that one is about to have a commit, and takes from that one the files which it must write again.
func (s *keptSources) noteMove(ctx context.Context, moving *keptTree, commit string) (changed map[string]bool) {
	s.noting.Lock()
	defer s.noting.Unlock()
	changes, err := s.mirror.changes(ctx, cmp.Or(s.last, commit), commit)
	s.last = commit
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.all {
		if err != nil || t.changed == nil {
			t.changed = nil
			continue
		}
		for _, c := range changes {
			t.changed[c.after.path] = t.changed[c.after.path] || c.before.mode == submoduleMode || c.after.mode == submoduleMode
		}
	}
	changed, moving.changed = moving.changed, map[string]bool{}
	return changed
}

// move removes the files that have changed, and has git write them. Git also looks at the inode of every other, and mends any that is wrong.
func (t *keptTree) move(ctx context.Context, commit string, changed map[string]bool) error {
	t.commit = ""
	root, err := os.OpenRoot(t.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	mayHaveNewExternal := false
	for name, submodule := range changed {
		attributes := path.Base(name) == ".gitattributes"
		if attributes { // Git would not convert the files beside it, which it has written already.
			name = path.Dir(name)
		}
		if name == "." {
			return errors.New("the attributes of every file may have changed")
		}
		if _, absent := root.Lstat(name); absent == nil {
			if err := root.RemoveAll(name); err != nil {
				return err
			}
			// Git would not remove the folders that this has left empty, since it no longer finds its file in them.
			for parent := path.Dir(name); parent != "." && root.Remove(parent) == nil; parent = path.Dir(parent) {
			}
		}
		mayHaveNewExternal = mayHaveNewExternal || submodule || attributes
	}
	if err := t.writeExactly(ctx, commit); err != nil {
		return err
	}
	if t.commit = commit; mayHaveNewExternal {
		t.survey(ctx)
	}
	return nil
}

// writeExactly overrides the settings that the tree has for its builds. A file is then seen to be changed even if its time was put back.
func (t *keptTree) writeExactly(ctx context.Context, commit string) error {
	exact := t.checkout
	exact.account = exact.account.with("GIT_CONFIG_COUNT=2",
		"GIT_CONFIG_KEY_0=core.checkStat", "GIT_CONFIG_VALUE_0=default", "GIT_CONFIG_KEY_1=core.trustCtime", "GIT_CONFIG_VALUE_1=true")
	return exact.writeFiles(ctx, commit)
}

// survey counts the tree's files, and finds out whether it certainly has neither a submodule nor an attribute of Git LFS.
func (t *keptTree) survey(ctx context.Context) {
	entries, unlisted := t.listFiles(ctx)
	_, err := t.preparer().git(ctx, t.dir, "grep", "--quiet", "--cached", "--text", "lfs", "--", "*.gitattributes")
	exit, exited := errors.AsType[*sandbox.ExitError](err)
	withoutLFS := exited && exit.ExitStatus() == 1
	t.fileCount = len(entries)
	t.mayHaveExternal = unlisted != nil || !withoutLFS || slices.ContainsFunc(entries, func(e indexEntry) bool { return e.mode == submoduleMode })
}
