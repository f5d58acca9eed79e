package builder

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/sandbox"
)

// slowCheckout is how long writing a whole tree must take, for the next job's tree to be written before it is needed.
const slowCheckout = 3 * time.Second

// keptTreeLife bounds how long a disk has in which to damage a kept file unseen. Git checks contents only as it writes them.
const keptTreeLife = 24 * time.Hour

// keptSources has the working trees of one branch, for all of its services. A job borrows one, and sees it under an overlay of its own.
// So only git ever writes to a tree, as the repository's user, and moving it to another commit costs only the files that differ.
// See journal/workspaces.md.
type keptSources struct {
	mirror *mirror
	trash  *trash

	// moving is held while a tree moves to another commit. It guards last, and each tree's changed.
	moving sync.Mutex
	last   string // the commit that any tree has had last

	mu        sync.Mutex
	all, free []*keptTree // The tree that was used last is the last of free.
	mostLent  int
}

type keptTree struct {
	writing sync.Mutex
	checkout
	commit string // empty if its files are not known
	// mayHaveExternal is false if it has no submodule and nothing of Git LFS, which spares each job the search.
	mayHaveExternal bool
	made            time.Time
	wholeTook       time.Duration

	// changed has each file that has differed in any tree since this one last moved, as it is in the commit last. It is nil if those are
	// not known. Such a file is written again even if this tree has it. A cache that goes by path and time would otherwise take it for
	// older than what was made of its other version.
	changed map[string]fileChange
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

type sourcesKey struct {
	mirror *mirror
	branch string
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
		t.close()
		s.all = slices.DeleteFunc(slices.Clone(s.all), func(other *keptTree) bool { return other == t })
		return true
	})
}

// write makes a tree just what a new checkout of a commit would be. Keeper is the account of the repository.
func (s *keptSources) write(ctx context.Context, t *keptTree, keeper account, commit string, withTags bool) error {
	if t.commit != "" && time.Since(t.made) < keptTreeLife && s.move(ctx, t, commit) == nil {
		return t.setUp(ctx, objectFormat(commit), withTags)
	}
	// Whatever has gone wrong above may be due to an earlier commit. Only a new tree can show that this one is at fault.
	began := time.Now()
	t.close()
	t.commit, t.made, t.checkout = "", began, checkout{mirror: s.mirror, account: keeper}
	private, err := os.MkdirTemp(filepath.Dir(s.mirror.dir), "sources-")
	if err != nil {
		return err
	}
	t.onClose(func() { s.trash.discard(private) })
	t.dir = filepath.Join(private, "tree")

	s.moving.Lock()
	s.noteChanges(ctx, commit)
	t.changed = map[string]fileChange{}
	s.moving.Unlock()
	if err := keeper.mkdir(private); err != nil {
		return err
	}
	if err := t.fill(ctx, commit, withTags); err != nil {
		return err
	}
	// Under an overlay files have other owners and inodes, and git would read them all again. Nothing ever reads a log of this tree's moves.
	const configure = `git config core.checkStat minimal && git config core.trustCtime false && git config core.logAllRefUpdates false && rm -rf .git/logs`
	if err := t.preparer().run(ctx, t.dir, nil, nil, "sh", "-c", configure); err != nil {
		return err
	}
	t.commit, t.mayHaveExternal, t.wholeTook = commit, t.looksExternal(ctx), time.Since(began)
	s.moving.Lock()
	othersHaveMoved := t.changed == nil || len(t.changed) > 0
	s.moving.Unlock()
	if othersHaveMoved {
		return s.move(ctx, t, commit)
	}
	return nil
}

var errWriteWhole = errors.New("the kept sources must be written anew")

// withExactStat overrides the settings that a tree has for its builds. A file is then seen to be changed even if its time was put back.
var withExactStat = []string{
	"GIT_CONFIG_COUNT=2", "GIT_CONFIG_KEY_0=core.checkStat", "GIT_CONFIG_VALUE_0=default", "GIT_CONFIG_KEY_1=core.trustCtime", "GIT_CONFIG_VALUE_1=true",
}

// move writes the files in which a commit differs. Git also looks at the inode of every other, and mends those that are wrong.
func (s *keptSources) move(ctx context.Context, t *keptTree, commit string) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	byOthers := slices.Collect(maps.Keys(t.changed))
	s.noteChanges(ctx, commit)
	from, changed := t.commit, t.changed
	t.commit, t.changed = "", map[string]fileChange{}
	if changed == nil {
		return errWriteWhole
	}
	for _, c := range changed {
		if path.Base(c.path) == ".gitattributes" && from != commit { // Git would not convert the files that it has written already.
			return errWriteWhole
		}
		t.mayHaveExternal = t.mayHaveExternal || c.submodule
	}
	if again := slices.DeleteFunc(byOthers, func(name string) bool { return changed[name].deleted }); len(again) > 0 {
		forgetter := t.preparer().reading(strings.NewReader(strings.Join(again, "\x00")))
		if _, err := forgetter.git(ctx, t.dir, "update-index", "--force-remove", "-z", "--stdin"); err != nil {
			return err
		}
	}
	exact := t.checkout
	exact.account = exact.account.with(withExactStat...)
	if err := exact.writeFiles(ctx, commit); err != nil {
		return err
	}
	t.commit = commit
	return nil
}

// noteChanges tells every tree that one is about to have a commit.
func (s *keptSources) noteChanges(ctx context.Context, commit string) {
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
			t.changed[c.path] = c
		}
	}
}

// looksExternal is false if a checkout certainly has neither a submodule nor an attribute of Git LFS.
func (c checkout) looksExternal(ctx context.Context) bool {
	_, err := c.preparer().git(ctx, c.path(), "grep", "--quiet", "--cached", "--text", "lfs", "--", "*.gitattributes")
	if exit, exited := errors.AsType[*sandbox.ExitError](err); !exited || exit.ExitStatus() != 1 {
		return true
	}
	entries, err := c.preparer().git(ctx, c.path(), "ls-files", "-z", "--stage")
	return err != nil || strings.Contains("\x00"+entries, "\x00"+submoduleMode)
}

// checkOutKept lays an attempt's checkout over a kept tree, and reports whether that may have submodules or files of Git LFS.
func (a attempt) checkOutKept() (mayHaveExternal bool, err error) {
	b, m, src := a.builder, a.tree.mirror, a.service.Source
	keeper, err := b.account(filepath.Dir(m.dir), nil)
	if err != nil {
		return false, err
	}
	sources := b.sourcesOf(m, src.Branch)
	kept := sources.borrow()
	a.tree.onClose(func() { sources.giveBack(kept) })
	kept.writing.Lock()
	defer kept.writing.Unlock()
	// This goes on if the job is stopped. The next would otherwise have to write the whole tree, and in a burst none might ever finish.
	if err := sources.write(b.lifetime, kept, keeper, a.commit, !src.WithoutTags); err != nil {
		return false, err
	}
	if kept.wholeTook > cmp.Or(b.slowCheckout, slowCheckout) {
		if spare := sources.addSpare(cap(b.slots)); spare != nil {
			b.background.Go(func() {
				defer spare.writing.Unlock()
				_ = sources.write(b.lifetime, spare, keeper, a.commit, false) // The job that gets it will try again.
			})
		}
	}
	return kept.mayHaveExternal, a.space.showOverlay(a.tree, kept.dir)
}
