package cache

import "github.com/fleetwave/fleetwave/internal/distribution/artifact"

// This file finds out which chunks a link holds that an earlier process has left.

// isHashed reports whether the link has been scanned, and every chunk that it holds is known to match the manifest.
func (l *link) isHashed() bool { return l.scanned.Load() && l.hashed.Load() }

// each passes every chunk that the link holds to use, in parallel. It scans the link on the way, and hashes it, if that is due.
func (l *link) each(workers int, readBase readFunc, use func(i int, plain []byte) error) error {
	l.scanning.Lock()
	defer l.scanning.Unlock()
	scanned, hashes := l.scanned.Load(), l.mustHash.Load()
	hashesHeld := hashes && !l.hashed.Load()
	err := l.manifest.EachChunk(workers, func(i int, buf []byte) error {
		if !scanned && !l.Has(i) {
			if plain := l.find(i, buf, readBase, hashes); plain != nil {
				return use(i, plain)
			}
			return nil
		}
		switch plain, err := l.readChunk(i, buf, readBase); {
		case err == nil && hashesHeld && !l.manifest.Matches(i, plain):
			l.drop(i, i+1)
		case err == nil:
			return use(i, plain)
		case l.Has(i) && (scanned || hashesHeld):
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	l.hashed.Store(hashes)
	if !scanned {
		_ = l.writer.layOut() // Whatever fails here will fail again in Begin, PutPiece or Scrub.
		l.writer.syncFound()
		l.scanned.Store(true)
	}
	return nil
}

// find looks for chunk i in the file and then in the base. If it is there, the link holds it from now on.
func (l *link) find(i int, buf []byte, readBase readFunc, hashes bool) []byte {
	spare := spareChunks.Get().(*[]byte)
	defer spareChunks.Put(spare)
	var offset int64
	*spare, offset = l.readUnchecked(i, *spare)
	decode := l.expand
	if _, same := l.same[i]; hashes || (same && len(*spare) > 0) { // Only the hash can choose between two ways.
		decode = l.decode
	}
	for _, piece := range [][]byte{*spare, nil} {
		if plain, needs, err := decode(i, piece, buf, readBase); err == nil && l.baseHolds(needs) {
			l.setRecipe(i, recipe{slot{offset, int32(len(piece)), artifact.Sum(piece)}, needs})
			l.add(i, artifact.Sum(plain))
			l.dropIfBaseLacks(i)
			return plain
		}
	}
	return nil
}

// vouchFor counts the link as hashed if it gives the same chunks as a volume that has been hashed whole.
func (l *link) vouchFor(v *volume) {
	l.scanning.Lock()
	defer l.scanning.Unlock()
	if v.check(l.copy.cache.closing, false) != nil {
		return
	}
	for i := range l.manifest.NumChunks() {
		proven, _ := v.checksum(i)
		if sum, held := l.checksum(i); held && sum != proven {
			return
		}
	}
	l.mustHash.Store(true)
	l.hashed.Store(true)
}

// endScan makes the link count as scanned and hashed. If hashing it has failed, it holds nothing until it is salvaged.
func (l *link) endScan() {
	l.scanning.Lock()
	defer l.scanning.Unlock()
	if !l.hashed.Load() {
		l.drop(0, l.manifest.NumChunks())
	}
	l.mustHash.Store(true)
	l.hashed.Store(true)
	l.scanned.Store(true)
}

// dropUnvouched follows endScan. The files in memory may have been given chunks before the link was hashed, and nothing hashes them
// there until the build is whole. So those that the link does not hold now are hashed, and dropped if they are wrong.
func (l *link) dropUnvouched(m *assembly) {
	_ = l.manifest.EachChunk(l.tree.workers, func(i int, buf []byte) error {
		cached, isCached := m.checksum(i)
		if sum, held := l.checksum(i); !isCached || (held && sum == cached) {
			return nil
		}
		if plain, err := m.readChunk(i, buf); err != nil || !l.manifest.Matches(i, plain) {
			m.drop(i, i+1)
		}
		return nil
	})
}
