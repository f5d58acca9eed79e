package cache

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// mend makes the record and every entry of the tree what the manifest says, the files' contents aside. It lays out
// a new copy and repairs an old one alike, and writes nothing if all is well. Files that the build does not name are
// left alone: a running program may have made them.
func (c *Copy) mend() error {
	c.shape.Lock()
	defer c.shape.Unlock()
	c.mu.Lock()
	collected, shaped := c.collected, c.shaped
	c.mu.Unlock()
	if collected {
		return ErrCollected
	}
	changed, err := c.mendAll()
	if changed || !shaped {
		// Also on the first look: a process that was killed can leave everything right, and nothing synced.
		c.markAllDirty()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shaped = err == nil; !c.shaped {
		c.unwhole()
	}
	return err
}

func (c *Copy) mendAll() (changed bool, err error) {
	for _, dir := range []string{c.dir, c.tree} {
		if folder := (artifact.File{Kind: artifact.Folder}); !inPlace(dir, folder) {
			if err := c.put(dir, folder); err != nil {
				return true, err
			}
			changed = true
		}
	}
	rewritten, err := c.mendRecord()
	if err != nil {
		return true, err
	}
	for i, f := range c.manifest.Files {
		if inPlace(c.path(i), f) {
			continue
		}
		changed = true
		first, end := c.manifest.ChunksOf(i)
		if info, err := os.Lstat(c.path(i)); err != nil || !info.Mode().IsRegular() {
			c.drop(first, end)
		} else if info.Size() < f.Size {
			c.drop(first+int(info.Size()/int64(c.manifest.ChunkBytes())), end)
		}
		if err := c.put(c.path(i), f); err != nil {
			return true, err
		}
	}
	return changed || rewritten, nil
}

// mendRecord writes in place, since it only ever overwrites a record that is already useless.
func (c *Copy) mendRecord() (rewritten bool, err error) {
	path := filepath.Join(c.dir, recordName)
	want, err := encodeRecord(c.manifest, c.signature)
	if err != nil {
		return false, err
	}
	file, found := artifact.File{Size: int64(len(want))}, make([]byte, len(want))
	if inPlace(path, file) && c.cache.disk.read(path, found, 0) == nil && bytes.Equal(found, want) {
		return false, nil
	}
	if err := c.put(path, file); err != nil {
		return true, err
	}
	return true, c.cache.disk.write(path, want, 0)
}

func inPlace(path string, f artifact.File) bool {
	if f.Kind == artifact.Symlink {
		target, err := os.Readlink(path)
		return err == nil && target == f.Target
	}
	info, err := os.Lstat(path)
	if f.Kind == artifact.Folder {
		return err == nil && info.Mode()&^fs.ModeSetgid == f.Mode() // that bit is inherited
	}
	return err == nil && info.Mode()|ownerWrites == f.Mode() && info.Size() == f.Size // it may be write-protected
}

// put makes path the entry f, keeping the contents of a file or folder that is already there.
func (c *Copy) put(path string, f artifact.File) error {
	disk := c.cache.disk
	if info, err := os.Lstat(path); err == nil {
		if f.Kind == artifact.Symlink || info.Mode().Type() != f.Mode().Type() {
			err = disk.remove(path)
		} else if err = disk.chmod(path, f.Mode()); err == nil && inPlace(path, f) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	switch f.Kind {
	case artifact.Folder:
		return disk.mkdir(path)
	case artifact.Symlink:
		return disk.symlink(f.Target, path)
	}
	err := disk.create(path, f.Size, f.Mode())
	if errors.Is(err, unix.ETXTBSY) {
		if err = disk.replace(path, filepath.Join(c.dir, spareName), f.Mode()); err == nil {
			err = disk.create(path, f.Size, f.Mode())
		}
	}
	return err
}

// detach makes the files of chunk i writable although a program is running from them, which Linux forbids.
func (c *Copy) detach(i int, plain []byte) error {
	c.shape.Lock()
	defer c.shape.Unlock()
	if c.isCollected() {
		return ErrCollected
	}
	defer c.markAllDirty()
	for extent := range c.manifest.Extents(plain, c.manifest.ChunkOffset(i)) {
		f, path := c.manifest.Files[extent.File], c.path(extent.File)
		if err := c.cache.disk.write(path, nil, 0); errors.Is(err, unix.ETXTBSY) {
			if err := c.cache.disk.replace(path, filepath.Join(c.dir, spareName), f.Mode()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Copy) isCollected() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.collected
}
