package artifact

import (
	"bytes"
	"crypto/sha256"
	"os"
)

// A draft is the manifest of a build that is still being hashed: all its files, the hashes of its first chunks, and
// zeros in place of the rest. It has a name of its own and travels like any build, so those chunks can set out early.
// No bytes are known whose hash is zero, so a copy of a draft is never whole, and nothing can run it.

// DraftEnds says after how many of a build's chunks there is a draft. Hashing is taken to be three times as fast as a
// host's link, so each draft keeps the hosts busy until the next. journal/drafts.md has the others that were tried.
func DraftEnds(chunks int) []int { return []int{chunks / 9, chunks / 3} }

// CutInDrafts is Cut, but on the way it gives each draft to drafted, unless that is nil.
func CutInDrafts(path string, drafted func(*Source)) (*Source, error) {
	return cutThrough(path, os.Open, drafted)
}

// Hashed is how many chunks, from the first, the manifest has hashes for.
func (m *Manifest) Hashed() int { return m.hashed }

// IsDraft says whether any hash is missing.
func (m *Manifest) IsDraft() bool { return m.hashed < m.NumChunks() }

// Extends says whether m has the files and the hashes of the draft, and more hashes.
func (m *Manifest) Extends(draft *Manifest) bool {
	blank := (draft.NumChunks() - draft.hashed) * sha256.Size
	return m.hashed > draft.hashed && bytes.HasPrefix(m.encoded, draft.encoded[:len(draft.encoded)-blank])
}

func countHashed(hashes []byte) int {
	return (len(bytes.TrimRight(hashes, "\x00")) + sha256.Size - 1) / sha256.Size
}
