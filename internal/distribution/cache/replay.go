package cache

import (
	"errors"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// replay passes every chunk that c's link holds to use, however long its chain is, unless done says that there is no
// need. It starts from the nearest build that is assembled, and decodes each link in between exactly once, from one
// scratch file into another. Those that have files in memory get them filled on the way.
func (c *Copy) replay(done func() bool, use func(i int, plain []byte) error) error {
	d, l := c.cache, c.link.Load()
	if l == nil || done() {
		return nil
	}
	between, start := l.below()
	if len(between) > 0 {
		d.replaying.Lock()
		defer d.replaying.Unlock()
		// The replay that this one waited for may have done some of its work, or all.
		if between, start = l.below(); done() {
			return nil
		}
	}
	workers := runtime.GOMAXPROCS(0) // Mostly this follows a reboot, when nothing else runs.
	read := start.read
	var scratches [2]scratch
	defer scratches[0].free()
	defer scratches[1].free()
	for n, below := range between {
		m, into := below.manifest, &scratches[n%2]
		if err := into.grow(d, m.Size()); err != nil {
			return err
		}
		err := below.each(workers, read, func(i int, plain []byte) error {
			below.copy.cacheInMemory(i, plain)
			return into.write(plain, m.ChunkOffset(i))
		})
		if err != nil {
			return err
		}
		read = into.read
	}
	scratches[len(between)%2].free()
	return l.each(workers, read, use)
}

// below returns the links between l and the nearest build that can be read without decoding, the lowest first, and that
// build. It is nil if the chain is broken.
func (l *link) below() (between []*link, start *Copy) {
	for start = l.base; start != nil; start = l.base {
		start.scanFiles()
		if l = start.link.Load(); l == nil || l.scanned.Load() && start.assembled() != nil {
			break
		}
		between = append(between, l)
	}
	slices.Reverse(between)
	return between, start
}

// A scratch holds the stream of one build for a moment. It is a mapping of a file without a name, so that all cores can
// write it at once, and a crash leaves nothing behind.
type scratch struct{ bytes []byte }

// grow makes room for size bytes, in memory if there is enough and else on the disk. It does not keep the contents.
func (s *scratch) grow(d *Cache, size int64) error {
	if int64(len(s.bytes)) > size {
		return nil
	}
	s.free()
	dir := d.dir
	if d.machineHasMemory(size) {
		dir = d.options.MemoryDir
	}
	size += size/8 + 1 // The next build is likely to be a little larger. Pages that are not written take no room.
	f, err := os.CreateTemp(dir, trashPrefix)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := f.Truncate(size); err != nil {
		return err
	}
	s.bytes, err = unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (s *scratch) read(p []byte, offset int64) error {
	return catchFault(func() { copy(p, s.bytes[offset:]) })
}

func (s *scratch) write(p []byte, offset int64) error {
	return catchFault(func() { copy(s.bytes[offset:], p) })
}

func (s *scratch) free() {
	if s.bytes != nil {
		_ = unix.Munmap(s.bytes)
		s.bytes = nil
	}
}
