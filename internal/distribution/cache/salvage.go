package cache

// Salvage looks on this disk for the missing chunks of a build and of its bases. A chunk is dropped when one read of it fails,
// or when its base loses a part that it needs, and both can pass. What is found is written again, because after a failed
// sync it may be in memory only.
func (c *Copy) Salvage() {
	if base := c.base(); base != nil {
		base.Salvage()
	}
	if c.missingBytes() == 0 {
		return
	}
	// An error of the disk will be met again, by the next call or the next piece.
	_ = c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
		if c.Has(i) {
			return nil
		}
		if plain, from := c.findAgain(i, buf); plain != nil {
			return c.store(i, plain, from)
		}
		return nil
	})
}

// findAgain returns a missing chunk, verified, if the durable form still gives it.
func (c *Copy) findAgain(i int, buf []byte) ([]byte, origin) {
	l := c.link.Load()
	if l == nil {
		if c.files.isLost(i) && c.files.tree.read(buf, c.manifest.ChunkOffset(i)) == nil && c.manifest.Matches(i, buf) {
			return buf, origin{piece: buf}
		}
		return nil, origin{}
	}
	piece, _ := l.readUnchecked(i, nil)
	if _, same := l.same[i]; len(piece) == 0 && !same {
		return nil, origin{}
	}
	plain, needs, err := l.decode(i, piece, buf, l.base.readChecked)
	if err != nil {
		return nil, origin{}
	}
	return plain, origin{piece: piece, base: l.base, needs: needs}
}
