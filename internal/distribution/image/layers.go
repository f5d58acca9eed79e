package image

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// In a layer, an entry with this prefix deletes the name that follows, and the opaque marker empties its folder.
	whiteoutPrefix = ".wh."
	opaqueMarker   = ".wh..wh..opq"

	xattrPrefix = "SCHILY.xattr."
	maxLinkHops = 40
	maxNameLen  = 255
	// maxLayersMemoryBytes bounds the entries of all layers together, and so the memory that unpacking takes.
	maxLayersMemoryBytes = 3 * MaxMemoryBytes
)

// A fileSystem is an image's file system, as the layers so far have left it. Its names and links exist only in memory, and the
// contents of its files are kept under numbers. So no name in a layer can lead anywhere on the disk.
type fileSystem struct {
	root     *node
	contents string // the folder of numbered files
	layer    int    // the number of the layer that is being applied
	entries  int
	memory   int64 // the memoryBytes of those entries
	bytes    int64
}

// A node is a name. Hard links are nodes that share an inode.
type node struct {
	*inode
	parent   *node
	children map[string]*node
	layer    int // the last layer that put it, or anything in it, there
}

type inode struct {
	Entry
	content string // the file that holds its bytes, if it has any
}

func newFileSystem(contents string) *fileSystem {
	root := &node{inode: newFolder(), children: map[string]*node{}}
	root.parent = root
	return &fileSystem{root: root, contents: contents}
}

func newFolder() *inode { return &inode{Entry: Entry{Type: Folder, Mode: 0o755}} }

func (f *fileSystem) put(parent *node, name string, i *inode) *node {
	n := &node{inode: i, parent: parent, layer: f.layer}
	if i.Type == Folder {
		n.children = map[string]*node{}
	}
	parent.children[name] = n
	f.entries++
	f.memory += i.memoryBytes()
	return n
}

// resolve follows a path as the kernel would inside the container, where ".." and absolute links stop at the image's root.
// If create is set it makes the folders that are missing. It returns nil if the path leads nowhere.
func (f *fileSystem) resolve(name string, create bool) *node {
	at, hops := f.root, 0
	for rest := strings.Split(name, "/"); len(rest) > 0; {
		step := rest[0]
		rest = rest[1:]
		next := at.children[step]
		switch {
		case step == "" || step == ".":
			continue
		case at.Type != Folder || len(step) > maxNameLen || hops > maxLinkHops:
			return nil
		case step == "..":
			next = at.parent
		case next == nil && create && f.memory < maxLayersMemoryBytes:
			next = f.put(at, step, newFolder())
		case next == nil:
			return nil
		case next.Type == Symlink:
			hops++
			rest = append(strings.Split(next.Target, "/"), rest...)
			if path.IsAbs(next.Target) {
				at = f.root
			}
			continue
		}
		at = next
		if create {
			at.layer = f.layer
		}
	}
	return at
}

// apply carries out one entry of a layer.
func (f *fileSystem) apply(header *tar.Header, content io.Reader) error {
	if f.memory >= maxLayersMemoryBytes || len(header.Name) > artifact.MaxPathBytes || len(header.Linkname) > artifact.MaxPathBytes {
		return invalid("it has too many entries, or a path of over %d bytes", artifact.MaxPathBytes)
	}
	dir, name := path.Split(path.Clean("/" + header.Name))
	if name == "" || header.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	parent := f.resolve(dir, true)
	if parent == nil || parent.Type != Folder || len(name) > maxNameLen {
		return invalid("%q is not in a folder, or its name is too long", header.Name)
	}
	old := parent.children[name]

	switch deleted, isWhiteout := strings.CutPrefix(name, whiteoutPrefix); {
	case name == opaqueMarker:
		for child := range parent.children {
			f.deleteEarlier(parent, child)
		}
	case isWhiteout:
		f.deleteEarlier(parent, deleted)
	case header.Typeflag == tar.TypeDir && old != nil && old.Type == Folder:
		old.inode, old.layer = inodeOf(header, Folder), f.layer
		f.memory += old.memoryBytes()
	case header.Typeflag == tar.TypeDir:
		f.put(parent, name, inodeOf(header, Folder))
	case header.Typeflag == tar.TypeSymlink:
		f.put(parent, name, inodeOf(header, Symlink))
	case header.Typeflag == tar.TypeLink:
		return f.link(parent, name, header.Linkname)
	case header.Typeflag == tar.TypeReg || header.Typeflag == tar.TypeGNUSparse:
		return f.store(f.put(parent, name, inodeOf(header, File)), content, header.Size)
	default:
		delete(parent.children, name) // A device or a pipe replaces what was there, and is left out.
	}
	return nil
}

// deleteEarlier deletes what earlier layers have put at a name. A layer cannot delete its own entries.
func (f *fileSystem) deleteEarlier(parent *node, name string) {
	n := parent.children[name]
	if n == nil || n.layer < f.layer {
		delete(parent.children, name)
		return
	}
	for child := range n.children {
		f.deleteEarlier(n, child)
	}
}

func (f *fileSystem) link(parent *node, name, target string) error {
	dir, base := path.Split(path.Clean("/" + target))
	folder := f.resolve(dir, false)
	if folder == nil || folder.children[base] == nil || folder.children[base].Type == Folder {
		return invalid("%q is a hard link to %q, which is not a file of the image", name, target)
	}
	f.put(parent, name, folder.children[base].inode)
	return nil
}

// containerID returns the id that one of an image's users or groups has in a container.
func containerID(id int) uint32 {
	if id < 0 || id > MaxID {
		return Nobody
	}
	return uint32(id)
}

func inodeOf(header *tar.Header, t Type) *inode {
	e := Entry{
		Type: t, Mode: uint32(header.Mode & 0o7777), UID: containerID(header.Uid), GID: containerID(header.Gid), ModTime: header.ModTime.Unix(),
	}
	if t == Symlink {
		e.Target = header.Linkname
	}
	for key, value := range header.PAXRecords {
		if name, ok := strings.CutPrefix(key, xattrPrefix); ok && allowedXattr(name) && t != Symlink {
			if e.Xattrs == nil {
				e.Xattrs = map[string][]byte{}
			}
			e.Xattrs[name] = []byte(value)
		}
	}
	return &inode{Entry: e}
}

func (f *fileSystem) store(n *node, content io.Reader, size int64) error {
	if size > artifact.MaxBuildBytes-f.bytes {
		return invalid("its layers hold over %d bytes", int64(artifact.MaxBuildBytes))
	}
	f.bytes += size
	n.content = filepath.Join(f.contents, fmt.Sprint(f.entries))
	file, err := os.OpenFile(n.content, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

// read returns the start of a file, which is empty if the image lacks the file.
func (f *fileSystem) read(name string) io.Reader {
	var text []byte
	if n := f.resolve(name, false); n != nil && n.Type == File {
		if file, err := os.Open(n.content); err == nil {
			defer file.Close()
			text, _ = io.ReadAll(io.LimitReader(file, maxJSONBytes))
		}
	}
	return bytes.NewReader(text)
}

// addMissingFolders adds /tmp and the working folder, which a program expects even of an image that has neither.
func (f *fileSystem) addMissingFolders(workingDir string) error {
	if f.root.children["tmp"] == nil {
		f.put(f.root, "tmp", newFolder()).Mode = 0o1777
	}
	if n := f.resolve(workingDir, true); n == nil || n.Type != Folder {
		return invalid("its working folder %q is not a folder", workingDir)
	}
	return nil
}

// standIn returns a name itself if it is in UTF-8, and otherwise one that is.
func standIn(name string) string {
	if utf8.ValidString(name) {
		return name
	}
	return fmt.Sprintf("not-utf8-%.16x", sha256.Sum256([]byte(name)))
}

// moveTo moves the contents of the files to their paths in a folder, and returns every entry.
func (f *fileSystem) moveTo(rootfs string) (entries []Entry, err error) {
	firstNames := map[*inode]string{}
	var walk func(folder *node, dir string) error
	walk = func(folder *node, dir string) error {
		for _, name := range slices.Sorted(maps.Keys(folder.children)) {
			n := folder.children[name]
			e := n.Entry
			e.Path = path.Join(dir, standIn(name))
			if !fs.ValidPath(e.Path) || len(e.Path) >= artifact.MaxPathBytes-len(RootFS) {
				return invalid("the path %q is too long", e.Path)
			}
			if first := firstNames[n.inode]; first != "" {
				e = Entry{Path: e.Path, Type: HardLink, Target: first}
			}
			if !utf8.ValidString(name) {
				e.RawName = []byte(name)
			}
			if !utf8.ValidString(e.Target) {
				e.Target, e.RawTarget = standIn(e.Target), []byte(e.Target)
			}
			entries = append(entries, e)

			var err error
			if e.Type == Folder && !slices.Contains(kernelFolders, e.Path) {
				err = walk(n, e.Path)
			} else if e.Type == File {
				firstNames[n.inode] = e.Path
				err = errors.Join(os.MkdirAll(filepath.Join(rootfs, dir), 0o755), os.Rename(n.content, filepath.Join(rootfs, e.Path)))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	err = walk(f.root, "")
	return entries, err
}
