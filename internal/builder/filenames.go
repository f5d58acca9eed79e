package builder

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The direct mode of ccache remembers which headers a file has used, and not which it has looked for in vain. So it misses a new header
// that hides another, and gives the old object. Its other mode is exact, but preprocesses every file. Only the direct mode's key has the
// variables that add to the search for headers. So builds get one of those, with a missing folder that is named after the names of the
// commit's files. After a file has been added, ccache then uses its exact mode once. See journal/shared-cache.md.

// fileNamesVariable is read by no compiler but that of Objective-C++.
const fileNamesVariable = "OBJCPLUS_INCLUDE_PATH"

// emptyTrees has the id of the tree without files, in each object format.
var emptyTrees = map[string]string{
	"sha1":   "4b825dc642cb6eb9a060e54bf8d69288fbee4904",
	"sha256": "6ef19b41225c5369f1c104d45d8d85efa9b057b53b14b4b9b939dd74decc5321",
}

// fileNames keeps the digest of the names of a service's files. It is the XOR of each name's hash, so the next commit's costs only a diff.
type fileNames struct {
	mu     sync.Mutex
	mirror *mirror
	paths  []string
	commit string
	digest [sha256.Size]byte
}

// variable returns fileNamesVariable as it is for a commit, of whose files some paths pick the service's.
func (n *fileNames) variable(ctx context.Context, m *mirror, paths []string, commit string) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.mirror != m || !slices.Equal(n.paths, paths) || !m.has(ctx, n.commit) {
		n.mirror, n.paths, n.commit, n.digest = m, paths, emptyTrees[objectFormat(commit)], [sha256.Size]byte{}
	}
	changes, err := m.changes(ctx, n.commit, commit)
	if err != nil {
		n.mirror = nil
		return "", err
	}
	covered := fleet.ParsePaths(paths)
	for _, c := range changes {
		for _, side := range []indexEntry{c.before, c.after} {
			name := side.path
			switch {
			case side.mode == absentMode, !covers(covered, side):
				continue
			case side.mode == submoduleMode, side.mode == symlinkMode: // Other files may lie behind it now.
				name += "\x00" + side.object
			}
			hash := sha256.Sum256([]byte(name))
			subtle.XORBytes(n.digest[:], n.digest[:], hash[:])
		}
	}
	n.commit = commit
	return fmt.Sprintf("%s=/nonexistent/%.12x", fileNamesVariable, n.digest), nil
}
