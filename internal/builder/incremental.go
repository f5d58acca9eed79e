package builder

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// With source.incremental, a build may be warm: it starts from the snapshot of an ancestor's. Otherwise it is clean.
// See journal/incremental-builds.md.

// A reuse is the part of an attempt that starts from a snapshot, or leaves one.
type reuse struct {
	target builtTree
	// from is the snapshot that has been taken for a warm build, until that has its checkout.
	from *snapshot
	// keepsServer means that the build command runs in own's kept shell.
	keepsServer bool
	// own is the attempt's checkout. It is kept if the attempt has succeeded by the time that is closed.
	own       *snapshot
	succeeded bool
	// hasPath, if set, is called once the attempt need not wait for any other.
	hasPath func()
}

// makeClaimedOutput makes the output of a job that is no round. It reports whether that has come from a warm build.
func (a attempt) makeClaimedOutput(ctx context.Context, job *api.ClaimCommitResponse) (_ *artifact.Source, warm bool, _ error) {
	src := a.service.Source
	if !a.keepsSnapshots(job) {
		output, err := a.makeOutput(ctx)
		return output, false, err
	}
	target := builtTree{job.Tree, job.Commit.Seq, a.commit, recipeOf(src)}
	switch {
	case job.AuditOf != "":
		a.slots = make(slots, 1)
		output, err := a.makeOutputWith(ctx, &reuse{target: target})
		return output, false, err
	case src.Incremental == api.Source_INCREMENTAL_CONFIRMED:
		output, err := a.makeConfirmedOutput(ctx, job, target)
		return output, false, err
	}
	if from := a.takeSnapshot(ctx, target); from != nil {
		output, err := a.makeOutputWith(ctx, &reuse{target: target, from: from, keepsServer: src.KeepServer})
		if err == nil || ctx.Err() != nil {
			return output, err == nil, err
		}
		fmt.Fprintf(a.log, "\nfleetwave: building again, clean, since the incremental build has failed: %s\n", summarize(err))
	}
	output, err := a.makeOutputWith(ctx, &reuse{target: target, keepsServer: src.KeepServer})
	return output, false, err
}

func (a attempt) keepsSnapshots(job *api.ClaimCommitResponse) bool {
	switch {
	case a.service.Source.Incremental == api.Source_INCREMENTAL_FALSE:
		a.snapshots().discardAll()
		return false
	case !a.builder.can.onePath: // Outputs name the paths at which they were made.
		fmt.Fprintln(a.log, "fleetwave: building clean, since source.incremental needs a builder that runs as root, with CAP_SYS_ADMIN")
		return false
	}
	return job.AuditOf != "" || (job.MayBeIncremental && len(job.Probe) == 0)
}

// makeConfirmedOutput returns a clean build. Meanwhile it publishes a warm one, which canaries try and hosts fetch as they do any build
// that is still being stored. All of that counts for the clean one if it has the same hash, and for nothing otherwise.
func (a attempt) makeConfirmedOutput(ctx context.Context, job *api.ClaimCommitResponse, target builtTree) (*artifact.Source, error) {
	var (
		published string
		running   sync.WaitGroup
	)
	warming, stop := context.WithCancel(ctx)
	if from := a.takeSnapshot(ctx, target); from != nil {
		warm := a
		warm.tree, warm.log, warm.slots = &checkout{mirror: a.tree.mirror, account: a.tree.account}, io.Discard, make(slots, 1)
		warm.free = warm.tree.close
		ahead, hasPath := context.WithCancel(ctx)
		running.Go(func() {
			defer hasPath()
			defer func() { warm.free() }()
			output, err := warm.makeOutputWith(warming, &reuse{target: target, from: from, keepsServer: a.service.Source.KeepServer, hasPath: hasPath})
			if err != nil {
				return
			}
			published = output.Manifest.ID()
			if untilReady, err := a.builder.publish(warming, job, &warm, output); err == nil {
				untilReady(warming)
			}
		})
		<-ahead.Done() // Where the two cannot share a path, the quicker goes first.
	}
	output, err := a.makeOutputWith(ctx, &reuse{target: target})
	stop()
	running.Wait()
	if err == nil && published != "" && published != output.Manifest.ID() {
		fmt.Fprintf(a.log, "fleetwave: the incremental build %s differs from this clean one, and does not ship\n", fleet.Short(published))
		a.snapshots().discardAll()
	}
	return output, err
}

func (a attempt) makeOutputWith(ctx context.Context, r *reuse) (*artifact.Source, error) {
	a.reuse = r
	output, err := a.makeOutput(ctx)
	if r.succeeded = err == nil; r.from != nil {
		r.from.release()
	}
	return output, err
}

// recipeOf identifies how a service is built: by its source section, and by the folders of tools, whose times change with any upgrade.
func recipeOf(src *api.Source) string {
	recipe, _ := proto.MarshalOptions{Deterministic: true}.Marshal(src)
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		if info, err := os.Stat(dir); err == nil {
			recipe = fmt.Append(recipe, info.ModTime().UnixNano(), " ")
		}
	}
	return fmt.Sprintf("%x", sha256.Sum256(recipe))
}

// takeSnapshot returns the best snapshot that a tree may start from, or nil. It tells the build's log which, or why there is none.
func (a attempt) takeSnapshot(ctx context.Context, target builtTree) *snapshot {
	whyClean := "this builder has no tree of an ancestor to spare"
	for _, c := range a.snapshots().choices() {
		if c.built.recipe != target.recipe || !a.tree.mirror.hasAllOf(ctx, target.Tree, c.built.Tree) {
			continue
		}
		if change := a.tree.mirror.unsafeChange(ctx, a.service.Source, c.built.revision, target.revision); change != "" {
			whyClean = change
		} else if !a.snapshots().take(c) {
			continue
		} else if c.snapshot.newest().Before(time.Now()) {
			fmt.Fprintf(a.log, "fleetwave: building incrementally, from the build of commit %s\n", fleet.Short(c.built.Commit))
			return c.snapshot
		} else {
			whyClean = "the last build left a file that is dated in the future"
			c.snapshot.release()
		}
	}
	fmt.Fprintln(a.log, "fleetwave: building clean, since", whyClean)
	return nil
}

// hasAllOf reports whether a tree is known to have every commit of another. Otherwise what a held commit has made could reach a tree without it.
func (m *mirror) hasAllOf(ctx context.Context, tree, earlier *api.Tree) bool {
	for _, lacking := range tree.Without {
		if slices.Contains(earlier.Without, lacking) {
			continue
		}
		if had, err := m.contains(ctx, earlier.Commit, lacking); had || err != nil {
			return false
		}
	}
	isAncestor, _ := m.contains(ctx, tree.Commit, earlier.Commit)
	return isAncestor
}

// unsafeChange describes a difference between two commits that build tools often miss. It is empty if there are only edits of sources.
func (m *mirror) unsafeChange(ctx context.Context, src *api.Source, from, to string) string {
	raw, err := m.git(ctx, "diff-tree", "-r", "-z", "--no-renames", "--ignore-submodules=none", from, to)
	if err != nil {
		return summarize(err)
	}
	read, cleanOn := fleet.ParsePaths(src.Paths), fleet.CleanOn(src)
	watched := fleet.ParsePaths(append([]string{"**"}, src.CleanOn...))
	for fields := strings.Split(raw, "\x00"); len(fields) > 1; fields = fields[2:] {
		switch modes, path := fields[0], fields[1]; {
		case filepath.Base(path) == ".gitattributes":
			return fmt.Sprintf("%q has changed, which says how files are checked out", path)
		case !read.CoversSubmodule(path) || !watched.Covers(path):
		case !strings.HasPrefix(modes, ":100644 100644 ") && !strings.HasPrefix(modes, ":100755 100755 "):
			return fmt.Sprintf("the change to %q is no edit of a plain file", path)
		case cleanOn.Covers(path):
			return fmt.Sprintf("%q has changed, which says how to build", path)
		}
	}
	return ""
}

// checkOutToKeep gives the attempt a checkout that can outlive it.
func (a attempt) checkOutToKeep(ctx context.Context) (err error) {
	r, from, withTags := a.reuse, a.reuse.from, !a.service.Source.WithoutTags
	if r.from = nil; r.hasPath != nil {
		r.hasPath()
	}
	r.own, err = a.openSnapshot(from)
	a.tree.onClose(func() {
		if !r.succeeded {
			r.own.release()
			return
		}
		r.own.built = r.target
		a.snapshots().put(r.own, cap(a.builder.slots))
	})
	if err != nil {
		return err
	}
	a.tree.dir, a.tree.view, a.tree.shownAt = r.own.dir, r.own.view, r.own.shownAt
	if from != nil {
		if err := a.tree.forgetLastBuild(a.service.Source.Output); err != nil {
			return err
		}
	}
	return a.tree.fill(ctx, a.commit, withTags)
}

// openSnapshot returns a tree that the attempt may change, and that is empty if from is nil. It must be released even after an error.
func (a attempt) openSnapshot(from *snapshot) (*snapshot, error) {
	if from != nil && !from.isBase {
		return from, nil
	}
	s := &snapshot{checkout: checkout{account: a.tree.account}}
	if from != nil {
		s.onClose(from.release)
	}
	if err := a.space.makeScratch(&s.checkout); err != nil {
		return s, err
	}
	if from != nil {
		return s, a.space.showOverlay(&s.checkout, a.space.ownFiles(&from.checkout))
	}
	s.isBase = a.builder.can.overlays && !a.reuse.keepsServer // A server would go on writing to it.
	return s, a.space.showEmpty(&s.checkout)
}

// forgetLastBuild removes the output, and all of the repository but its index. By that, git then writes only the files that the commit or
// the last build has changed. Those get the present time, and the others keep theirs.
func (c checkout) forgetLastBuild(output string) error {
	root, err := os.OpenRoot(c.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if info, err := root.Lstat(".git"); err != nil || !info.IsDir() {
		return errors.New("the last build has removed or replaced .git")
	}
	entries, err := fs.ReadDir(root.FS(), ".git")
	for _, entry := range entries {
		if name := entry.Name(); name != "index" && name != "modules" { // The build command may have fetched submodules.
			err = errors.Join(err, root.RemoveAll(filepath.Join(".git", name)))
		}
	}
	return errors.Join(err, root.RemoveAll(filepath.Clean(output)))
}

// run runs one of the service's commands in the checkout.
func (a attempt) run(ctx context.Context, account account, output io.Writer, command string) (err error) {
	r := a.reuse
	if r == nil || !r.keepsServer {
		return account.run(ctx, a.tree.path(), output, output, shellArgs(command)...)
	}
	if !r.own.server.alive() {
		if r.own.server, err = startKeptShell(account, a.tree.path()); err != nil {
			return err
		}
	}
	return r.own.server.run(ctx, output, append([]string{"env", "FLEETWAVE_COMMIT=" + a.commit}, shellArgs(command)...)...)
}
