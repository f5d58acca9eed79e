package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// maxIndexBytes bounds the memory of a store's indexes: 8 bases of 10 GB, or 64 of 200 MB.
	maxIndexBytes = 512 << 20
	// indexPatience is how long requests wait for an index. After that an idle link costs more than whole chunks do.
	indexPatience = 2 * time.Second
)

type streamFunc func(p []byte, offset int64) error

func (read streamFunc) ReadAt(p []byte, offset int64) (int, error) {
	if err := read(p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (c *Copy) asBase(read streamFunc) artifact.Base {
	return artifact.Base{Manifest: c.manifest, Stream: read}
}

// readChecked is readAt, but fails rather than give bytes that are missing or damaged.
func (c *Copy) readChecked(p []byte, offset int64) error {
	m := c.manifest
	spare := c.cache.checking.take(m.ChunkBytes())
	defer func() { c.cache.checking <- spare }()
	for i, end := m.ChunksIn(offset, int64(len(p))); i < end; i++ {
		skip, buf := max(offset-m.ChunkOffset(i), 0), spare
		if skip == 0 && len(p) >= m.ChunkLen(i) {
			buf = p
		}
		plain, err := c.ReadChunk(i, buf)
		if err != nil {
			return err
		}
		p = p[copy(p, plain[skip:]):]
	}
	return nil
}

// indexes are the bases that a store can make deltas against.
type indexes struct {
	building sync.Mutex // one at a time, since each takes all cores
	mu       sync.Mutex
	jobs     []*indexJob // the last used comes first
}

type indexJob struct {
	base     *Copy
	deadline time.Time
	done     chan struct{}
	index    *artifact.Index // set under indexes.mu, before done is closed
}

// awaitIndex is nil on a host, if the base is not here, or if indexing it is taking long.
func (d *Cache) awaitIndex(id string) *artifact.Index {
	job := d.warm(d.peek(id))
	if job == nil {
		return nil
	}
	select {
	case <-job.done:
	case <-time.After(time.Until(job.deadline)):
	}
	d.indexes.mu.Lock()
	defer d.indexes.mu.Unlock()
	return job.index
}

// warm starts indexing a base on a store, unless that has been done. It does not block.
func (d *Cache) warm(base *Copy) *indexJob {
	if !d.seed || base == nil {
		return nil
	}
	x := &d.indexes
	x.mu.Lock()
	defer x.mu.Unlock()
	if i := slices.IndexFunc(x.jobs, func(j *indexJob) bool { return j.base == base }); i >= 0 {
		job := x.jobs[i]
		x.jobs = slices.Insert(slices.Delete(x.jobs, i, i+1), 0, job)
		return job
	}
	job := &indexJob{base: base, deadline: time.Now().Add(indexPatience), done: make(chan struct{})}
	x.jobs = slices.Insert(x.jobs, 0, job)
	go x.build(job)
	return job
}

func (x *indexes) build(job *indexJob) {
	defer close(job.done)
	base := job.base
	base.resume()
	var index *artifact.Index
	if base.HeldBytes() == base.manifest.Size() {
		x.building.Lock()
		// A delta made from a damaged base would decode wrongly on every host, and they would blame this store.
		index, _ = artifact.NewIndex(base.asBase(base.readChecked), base.cache.workers)
		x.building.Unlock()
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	job.index = index
	room := maxIndexBytes
	x.jobs = slices.DeleteFunc(x.jobs, func(j *indexJob) bool {
		if j.index == nil {
			return j == job // it failed, and the next request tries again
		}
		room -= j.index.Size()
		return room < 0 || j.base.isCollected()
	})
}
