package chaos

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/program"
)

// seenWithin is how long it may take builders to report a force push, even with an election meanwhile.
const seenWithin = 45 * time.Second

// A dayBranch is the repository of an ordinary day, with its authors' clone. As a told.Repository it asks git what each tree has.
type dayBranch struct {
	origin, clone string
	// commits are those of the branch, oldest first.
	commits []string
	// authorOf has the commit that added each file under src.
	authorOf map[string]string
	// treeOf has the commit that each build is said to be made from.
	treeOf    map[string]string
	needs     map[string][]string
	reverted  map[string]bool
	droppedAt map[string]time.Time
	// listings caches files, and serial numbers the commits.
	listings map[string][]string
	serial   int
	// err has whatever git has failed at.
	err error
}

func newDayBranch(dir string) *dayBranch {
	b := &dayBranch{
		origin: filepath.Join(dir, "origin.git"), clone: filepath.Join(dir, "clone"), authorOf: map[string]string{}, treeOf: map[string]string{},
		needs: map[string][]string{}, reverted: map[string]bool{}, droppedAt: map[string]time.Time{}, listings: map[string][]string{},
	}
	b.git(dir, "init", "--bare", "--initial-branch", "main", b.origin)
	b.git(b.origin, "config", "receive.autoGC", "false")
	b.git(dir, "init", "--initial-branch", "main", b.clone)
	return b
}

func (b *dayBranch) git(in string, args ...string) string {
	cmd := exec.Command("git", append([]string{"-C", in, "-c", "user.name=An author", "-c", "user.email=author@example.com"}, args...)...)
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		b.err = errors.Join(b.err, fmt.Errorf("git %s: %w: %s", args[0], err, &complaints))
	}
	return strings.TrimSpace(string(out))
}

// play carries out what an author does. Every other commit spells its revert or its need in a second way that git allows.
func (b *dayBranch) play(step day.Step) {
	b.serial++
	otherwise, changes := b.serial%2 == 0, b.changesOf(b.head())
	switch step.Act {
	case day.Merge:
		b.add("src", program.Harmless, "")
	case day.MergeBad:
		b.add("src", program.Crashes, "")
	case day.MergeUnbuildable:
		b.add("src", program.DoesNotBuild, "")
	case day.MergeFix:
		b.add("src", program.Fixes+strings.Join(b.files(b.head()), " "), "")
	case day.MergeIgnored:
		b.add("docs", program.Harmless, "")
	case day.MergeDependant:
		needed, gap := day.Choose(changes, step.Choice), "\n\n"
		if otherwise {
			gap = "\n"
		}
		b.add("src", program.Harmless, gap+"Depends-On: "+needed)
		b.needs[b.head()] = []string{needed}
	case day.Revert:
		if commit := day.Choose(changes[1:], step.Choice); commit != "" {
			b.git(b.clone, "-c", fmt.Sprint("revert.reference=", otherwise), "revert", "--no-edit", commit)
			b.reverted[commit] = true
			b.push()
		}
	case day.ForcePush:
		kept := max(1, len(b.commits)-1-step.Choice)
		for _, commit := range b.commits[kept:] {
			b.droppedAt[commit] = time.Now()
		}
		b.git(b.clone, "reset", "--hard", b.commits[kept-1])
		b.add("src", program.Harmless, "")
	}
}

// add pushes a commit that makes one file.
func (b *dayBranch) add(folder, text, afterSubject string) {
	name := fmt.Sprintf("%03d.txt", b.serial)
	folder = filepath.Join(b.clone, folder)
	b.err = errors.Join(b.err, os.MkdirAll(folder, 0o755), os.WriteFile(filepath.Join(folder, name), []byte(text), 0o644))
	b.git(b.clone, "add", "--all")
	b.git(b.clone, "commit", "--message", fmt.Sprint("Change ", b.serial, afterSubject))
	b.push()
	b.authorOf[name] = b.head()
}

func (b *dayBranch) push() {
	b.git(b.clone, "push", "--force", b.origin, "main")
	b.commits = strings.Fields(b.git(b.clone, "rev-list", "--reverse", "main"))
}

func (b *dayBranch) head() string { return day.Choose(b.commits, 0) }

// files lists src in one of the origin's commits, which may be Fleetwave's.
func (b *dayBranch) files(commit string) []string {
	if commit != "" && b.listings[commit] == nil {
		b.listings[commit] = strings.Fields(b.git(b.origin, "ls-tree", "--name-only", commit+":src"))
	}
	return b.listings[commit]
}

func (b *dayBranch) changesOf(commit string) (commits []string) {
	for _, name := range b.files(commit) {
		commits = append(commits, b.authorOf[name])
	}
	return commits
}

// isChange reports whether a commit added a file to the program.
func (b *dayBranch) isChange(commit string) bool { return slices.Contains(b.changesOf(commit), commit) }

func (b *dayBranch) Changes(build string) (commits []string, known bool) {
	return b.changesOf(b.treeOf[build]), b.treeOf[build] != ""
}

func (b *dayBranch) Needs(commit string) []string { return b.needs[commit] }
func (b *dayBranch) Reverted(commit string) bool  { return b.reverted[commit] }
func (b *dayBranch) Stands(commit string) bool    { return slices.Contains(b.changesOf(b.head()), commit) }

func (b *dayBranch) Gone(commit string) bool {
	at, dropped := b.droppedAt[commit]
	return dropped && time.Since(at) > seenWithin
}
