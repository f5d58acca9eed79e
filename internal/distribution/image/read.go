package image

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// MaxMemoryBytes is the most that a host spends on the names and attributes of one image.
	MaxMemoryBytes = 400 << 20
	// maxValueBytes bounds the JSON of the configuration, and of each entry. Decoding can multiply it by about ten.
	maxValueBytes = 1 << 20
)

// memoryBytes estimates what a host spends on an entry: its name, inode and attributes in a tmpfs.
func (e Entry) memoryBytes() int64 {
	const inodeBytes, xattrBytes, pageBytes, maxInlineTarget = 1200, 128, 4096, 127
	bytes := inodeBytes + len(e.Path) + len(e.Target) + len(e.RawTarget)
	if len(e.RawName) > 0 {
		bytes += inodeBytes + xattrBytes + len(e.Path) + len(e.RawName) // Its stand-in has to be hidden.
	}
	if max(len(e.Target), len(e.RawTarget)) > maxInlineTarget {
		bytes += pageBytes
	}
	for name, value := range e.Xattrs {
		bytes += xattrBytes + len(name) + len(value)
	}
	return int64(bytes)
}

// MemoryBytes estimates the memory in which a host keeps the image's names and attributes.
func (d *Description) MemoryBytes() (bytes int64) {
	for _, e := range d.Entries {
		bytes += e.memoryBytes()
	}
	return bytes
}

func tooLarge(maxBytes int64) error {
	if maxBytes < MaxMemoryBytes {
		return invalid("a host would need over %d MiB for the names of its files and folders, at about 1.2 kB each: "+
			"raise run.limits.memory", maxBytes>>20)
	}
	return invalid("a host would need over %d MiB for the names of its files and folders, at about 1.2 kB each", maxBytes>>20)
}

// Read returns the description of a build, which it does not trust: anyone who can ship can write one by hand. It refuses one
// whose MemoryBytes are above maxBytes, and finds that out without taking more itself.
func Read(build string, maxBytes int64) (*Description, error) {
	rootfs := filepath.Join(build, RootFS)
	if info, err := os.Lstat(rootfs); err != nil || !info.IsDir() {
		return nil, invalid("the build has no folder %s; ship an image with `fleetwave ship --image`", RootFS)
	}
	file, err := os.OpenFile(filepath.Join(build, descriptionName), os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ELOOP) {
		return nil, invalid("the build has no file %s; ship an image with `fleetwave ship --image`", descriptionName)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	d, err := decode(file, min(maxBytes, MaxMemoryBytes))
	if errors.Is(err, ErrInvalid) {
		return nil, err
	} else if err != nil {
		return nil, invalid("%s: %v", descriptionName, err)
	}
	types, err := d.check()
	if err != nil {
		return nil, err
	}
	return d, checkContents(rootfs, types)
}

// decode reads a description one entry at a time.
func decode(file io.Reader, maxBytes int64) (*Description, error) {
	allowance := &io.LimitedReader{R: io.LimitReader(file, maxDescriptionBytes), N: maxValueBytes}
	in := json.NewDecoder(allowance)
	next := func(value any) error {
		allowance.N = maxValueBytes
		return in.Decode(value)
	}
	expect := func(want json.Delim) error {
		if token, err := in.Token(); token != want {
			return errors.Join(fmt.Errorf("expected %v", want), err)
		}
		return nil
	}
	d, left := new(Description), maxBytes
	readEntries := func() error {
		if token, err := in.Token(); token == nil {
			return err // null stands for no entries
		} else if token != json.Delim('[') {
			return errors.New("the entries are not a list")
		}
		for in.More() {
			var e Entry
			if err := next(&e); err != nil {
				return err
			}
			if left -= e.memoryBytes(); left < 0 {
				return tooLarge(maxBytes)
			}
			d.Entries = append(d.Entries, e)
		}
		return expect(']')
	}

	err := expect('{')
	for err == nil && in.More() {
		var key json.Token
		switch key, err = in.Token(); key {
		case "config":
			err = next(&d.Config)
		case "entries":
			err = readEntries()
		default:
			err = errors.Join(err, next(new(json.RawMessage)))
		}
	}
	if err != nil {
		return nil, err
	}
	return d, expect('}')
}

// checkContents makes sure that the build has nothing but the described folders and files. Whatever else it had would show
// through in the container, although no check had seen it.
func checkContents(rootfs string, types map[string]Type) error {
	return fs.WalkDir(os.DirFS(rootfs), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !(types[path] == Folder && entry.IsDir() || types[path] == File && entry.Type().IsRegular()) {
			return invalid("%q in %s is not what %s says", path, RootFS, descriptionName)
		}
		return err
	})
}
