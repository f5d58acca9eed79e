package artifact

import (
	"iter"
	"sort"
)

// ChunkBytesFor picks the chunk size for a build: the smallest power of two that is at least 8 times the square root of
// its size. That is 128 KiB for 200 MB, and 1 MiB for 10 GB. Large chunks add delay at each hop of the swarm and small
// ones add messages, and the sum of the two costs is least near the square root.
func ChunkBytesFor(size int64) int {
	n := int64(MinChunkBytes)
	for n < MaxChunkBytes && n*n < 64*size {
		n *= 2
	}
	return int(n)
}

// layout says which bytes of which files make up each chunk. It follows from the files' sizes alone.
//
// The files' contents, in order, form one stream. A file of a chunk's size or more is cut from its own first byte
// and shares no chunk, so its chunks stay the same whatever happens to its neighbours. Smaller files are packed
// whole, so that a tree of many does not become as many chunks.
type layout struct {
	chunkBytes  int
	fileStarts  []int64 // the offset of each file in the stream, followed by the stream's length
	chunkStarts []int64 // the same for each chunk
}

// newLayout returns false, without allocating them all, if there would be more than maxChunks chunks.
func newLayout(files []File, chunkBytes, maxChunks int) (layout, bool) {
	l := layout{chunkBytes: chunkBytes, fileStarts: make([]int64, 0, len(files)+1)}
	full := int64(chunkBytes)
	var at, room int64 // room is what the last chunk can still take
	for _, f := range files {
		l.fileStarts = append(l.fileStarts, at)
		if f.Size <= room {
			room -= f.Size
		} else {
			for offset := int64(0); offset < f.Size; offset += full {
				if len(l.chunkStarts) == maxChunks {
					return layout{}, false
				}
				l.chunkStarts = append(l.chunkStarts, at+offset)
			}
			room = max(0, full-f.Size)
		}
		at += f.Size
	}
	l.fileStarts = append(l.fileStarts, at)
	l.chunkStarts = append(l.chunkStarts, at)
	return l, true
}

// Size is the sum of the files' sizes, in bytes.
func (l *layout) Size() int64 { return l.chunkStarts[l.NumChunks()] }

// NumChunks is zero for a build whose files are all empty.
func (l *layout) NumChunks() int { return len(l.chunkStarts) - 1 }

// ChunkBytes is the most that a chunk of this build, or a piece of it, can take.
func (l *layout) ChunkBytes() int { return l.chunkBytes }

// ChunkLen is the length of chunk i.
func (l *layout) ChunkLen(i int) int { return int(l.chunkStarts[i+1] - l.chunkStarts[i]) }

// ChunkOffset is where chunk i starts in the stream of all the build's files.
func (l *layout) ChunkOffset(i int) int64 { return l.chunkStarts[i] }

// ChunksIn gives the chunks, from first up to but not including end, that hold n bytes of the stream from offset.
func (l *layout) ChunksIn(offset, n int64) (first, end int) {
	if n == 0 {
		return 0, 0
	}
	return lastAtOrBefore(l.chunkStarts, offset), lastAtOrBefore(l.chunkStarts, offset+n-1) + 1
}

// ChunksOf is ChunksIn for all of Files[file].
func (l *layout) ChunksOf(file int) (first, end int) {
	return l.ChunksIn(l.fileStarts[file], l.fileStarts[file+1]-l.fileStarts[file])
}

// Extent is a place in one file.
type Extent struct {
	File   int // an index into Files
	Offset int64
}

// ChunkStart is the place of chunk i's first byte.
func (l *layout) ChunkStart(i int) Extent {
	file := lastAtOrBefore(l.fileStarts, l.chunkStarts[i])
	return Extent{file, l.chunkStarts[i] - l.fileStarts[file]}
}

// FileOffset is where Files[file] starts in the stream of all the build's files.
func (l *layout) FileOffset(file int) int64 { return l.fileStarts[file] }

// Extents divides p, which stands for the stream's bytes from offset on, among the files that hold them.
// All of p must lie inside the stream.
func (l *layout) Extents(p []byte, offset int64) iter.Seq2[Extent, []byte] {
	return func(yield func(Extent, []byte) bool) {
		for len(p) > 0 {
			file := lastAtOrBefore(l.fileStarts, offset)
			n := min(int64(len(p)), l.fileStarts[file+1]-offset)
			if !yield(Extent{file, offset - l.fileStarts[file]}, p[:n]) {
				return
			}
			p, offset = p[n:], offset+n
		}
	}
}

// lastAtOrBefore returns the index of the last of starts that is at or before offset.
func lastAtOrBefore(starts []int64, offset int64) int {
	return sort.Search(len(starts), func(i int) bool { return starts[i] > offset }) - 1
}
