package artifact

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// maxLinkHops bounds the symlinks that one path may pass through. It is Linux's own limit.
const maxLinkHops = 40

var (
	errEscapes = errors.New("leads outside the build's folder; copy what it points to into the build")
	errLoop    = errors.New("is part of a loop of links")
)

// checkTree refuses a list of entries that is not a tree. Every entry's parent is a real folder, so nothing is ever
// written through a link. An absolute link may name anything on the host, as a virtualenv's does the system's Python, and
// only the program follows it. A relative link that leaves the build is refused, because it could lead nowhere useful.
func checkTree(files []File) error {
	if len(files) == 0 {
		return errors.New("the build is empty")
	}
	var total int64
	for i, f := range files {
		switch {
		case !fs.ValidPath(f.Path) || f.Path == "." || strings.ContainsRune(f.Path, 0):
			return fmt.Errorf("path %q escapes the build's folder, or is not a clean relative path in UTF-8", f.Path)
		case i > 0 && f.Path <= files[i-1].Path:
			return fmt.Errorf("path %q is repeated or out of order", f.Path)
		case f.Size != 0 && !f.Mode().IsRegular(), (f.Target != "") != (f.Kind == Symlink),
			strings.ContainsRune(f.Target, 0):
			return fmt.Errorf("path %q has a size or a target that does not suit its kind", f.Path)
		}
		if _, ok := parentOf(files, i); !ok {
			return fmt.Errorf("path %q lies under %q, which is not a folder of the build", f.Path, path.Dir(f.Path))
		}
		total += f.Size
		if total > MaxBuildBytes {
			return fmt.Errorf("the build is over the limit of %d bytes", MaxBuildBytes)
		}
	}
	return checkLinks(files)
}

// Among the indexes of a build's entries, topFolder stands for the build's own folder, and onHost for whatever an
// absolute link leads to.
const topFolder, onHost = -1, -2

// A place is where a path leads: to an entry, or some levels below it through names that the build does not have. Such
// a name is assumed to be a folder, because that is the case in which a link could escape.
type place struct{ entry, below int }

// A linkChecker follows links as the kernel would. Cleaning a path is not enough: "a/.." is the parent of wherever a
// leads. It follows each link once, and no step depends on the length of the path so far, so its work is proportional to
// the size of the manifest.
type linkChecker struct {
	files    []File
	parents  []int
	children map[child]int
	followed map[int]route // by the link's index
}

type child struct {
	parent int
	name   string
}

// A route is where a link leads, and how many links that passes through, the link itself included.
type route struct {
	end  place
	hops int
}

// checkLinks takes entries that are known to form a tree.
func checkLinks(files []File) error {
	if !slices.ContainsFunc(files, func(f File) bool { return f.Kind == Symlink }) {
		return nil
	}
	c := linkChecker{files, make([]int, len(files)), make(map[child]int, len(files)), map[int]route{}}
	for i, f := range files {
		c.parents[i], _ = parentOf(files, i)
		c.children[child{c.parents[i], path.Base(f.Path)}] = i
	}
	for i, f := range files {
		if f.Kind != Symlink {
			continue
		}
		if _, err := c.follow(i, 1); err != nil {
			return fmt.Errorf("symlink %q -> %q %w", f.Path, f.Target, err)
		}
	}
	return nil
}

// follow resolves a link. depth counts the links that are being resolved, this one included.
func (c *linkChecker) follow(link, depth int) (route, error) {
	if known, ok := c.followed[link]; ok {
		return known, nil
	}
	if path.IsAbs(c.files[link].Target) {
		return route{place{entry: onHost}, 1}, nil
	}
	if depth > maxLinkHops {
		return route{}, errLoop
	}
	at, hops := place{entry: c.parents[link]}, 1
	for name := range strings.SplitSeq(c.files[link].Target, "/") {
		var err error
		if at, err = c.step(at, name); err != nil {
			return route{}, err
		}
		if at.entry == topFolder || at.entry == onHost || c.files[at.entry].Kind != Symlink {
			continue
		}
		onward, err := c.follow(at.entry, depth+1)
		if err != nil {
			return route{}, err
		}
		at = onward.end
		hops += onward.hops
		if hops > maxLinkHops {
			return route{}, errLoop
		}
	}
	c.followed[link] = route{at, hops}
	return c.followed[link], nil
}

// step takes one name of a path, without following a link that it names.
func (c *linkChecker) step(at place, name string) (place, error) {
	switch {
	case name == "" || name == "." || at.entry == onHost:
		return at, nil
	case name == ".." && at.below > 0:
		return place{at.entry, at.below - 1}, nil
	case name == ".." && at.entry == topFolder:
		return place{}, errEscapes
	case name == "..":
		return place{entry: c.parents[at.entry]}, nil
	}
	if entry, ok := c.children[child{at.entry, name}]; ok && at.below == 0 {
		return place{entry: entry}, nil
	}
	return place{at.entry, at.below + 1}, nil
}

// parentOf returns the index of the folder that holds entry i, if the entries before it have that folder.
func parentOf(files []File, i int) (int, bool) {
	dir := path.Dir(files[i].Path)
	if dir == "." {
		return topFolder, true
	}
	parent, ok := slices.BinarySearchFunc(files[:i], dir, func(f File, p string) int { return strings.Compare(f.Path, p) })
	return parent, ok && files[parent].Kind == Folder
}
