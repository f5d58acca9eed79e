package builder

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// Git merges a file as .gitattributes says, such as with merge=union, but reads those only from a work tree. It can be given a commit in
// its place only from version 2.41. So a merge in the mirror gets a work tree that has nothing but the attributes.

// attributesPrefix begins the names of those work trees, which are in the mirror.
const attributesPrefix = "attributes-"

// attributesOf returns a folder with the .gitattributes of a commit, or "" if it has none. Commits with the same ones share a folder.
// The last answer stands if no such file differs, which is far quicker to find out than a list of a large tree.
func (m *mirror) attributesOf(ctx context.Context, commit string) (string, error) {
	if last := m.lastAttributes.Load(); last != nil && last.deletions == m.deletions.Load() {
		changes, err := m.changes(ctx, last.commit, commit)
		if err == nil && !slices.ContainsFunc(changes, func(c fileChange) bool { return path.Base(c.after.path) == ".gitattributes" }) {
			m.lastAttributes.Store(&knownAttributes{commit, last.dir, last.deletions})
			return last.dir, nil
		}
	}
	deletions := m.deletions.Load()
	dir, err := m.writeAttributes(ctx, commit)
	if err == nil {
		m.lastAttributes.Store(&knownAttributes{commit, dir, deletions})
	}
	return dir, err
}

// knownAttributes is an answer of attributesOf, from when the mirror had been deleted so often.
type knownAttributes struct {
	commit, dir string
	deletions   int32
}

func (m *mirror) writeAttributes(ctx context.Context, commit string) (string, error) {
	listed, err := m.git(ctx, "ls-tree", "-r", "-z", commit)
	if err != nil {
		return "", err
	}
	var files []indexEntry
	for line := range strings.SplitSeq(listed, "\x00") {
		head, name, _ := strings.Cut(line, "\t")
		if path.Base(name) == ".gitattributes" && strings.HasPrefix(head, "100") && filepath.IsLocal(name) { // Git follows no link to one.
			files = append(files, indexEntry{path: name, object: head[strings.LastIndex(head, " ")+1:]})
		}
	}
	if len(files) == 0 {
		return "", nil
	}
	dir := filepath.Join(m.dir, fmt.Sprintf("%s%.16x", attributesPrefix, sha256.Sum256(fmt.Appendf(nil, "%q", files))))
	if _, err := os.Stat(dir); err == nil {
		return dir, nil
	}

	unfinished, err := os.MkdirTemp(m.dir, attributesPrefix)
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(unfinished)
	for _, file := range files {
		text, err := m.git(ctx, "cat-file", "blob", file.object)
		if err != nil {
			return "", err
		}
		to := filepath.Join(unfinished, file.path)
		if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
			return "", err
		} else if err := atomicfile.WriteFile(to, []byte(text+"\n"), 0o600); err != nil {
			return "", err
		}
	}
	_ = os.Rename(unfinished, dir) // Another merge may have been quicker.
	_, err = os.Stat(dir)
	return dir, err
}
