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

var errEscapes = errors.New("leads outside the build's folder; copy what it points to into the build")

// checkTree refuses a list of entries that is not a tree, or that reaches outside its folder. Every entry's parent
// is a real folder, so nothing is ever written through a link.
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
		if dir := path.Dir(f.Path); dir != "." && find(files[:i], dir).Kind != Folder {
			return fmt.Errorf("path %q lies under %q, which is not a folder of the build", f.Path, dir)
		}
		if total += f.Size; total > MaxBuildBytes {
			return fmt.Errorf("the build is over the limit of %d bytes", MaxBuildBytes)
		}
	}
	for _, f := range files {
		if f.Kind != Symlink {
			continue
		}
		hops := 0
		if _, err := resolve(files, path.Dir(f.Path), f.Target, &hops); err != nil {
			return fmt.Errorf("symlink %q -> %q %w", f.Path, f.Target, err)
		}
	}
	return nil
}

// resolve follows target from the folder at, as the kernel would. Cleaning the path is not enough: "a/.." is the
// parent of wherever a leads. A name that the build lacks is taken for a folder, which is the worst that it can become.
func resolve(files []File, at, target string, hops *int) (string, error) {
	if path.IsAbs(target) {
		return "", errEscapes
	}
	if *hops++; *hops > maxLinkHops {
		return "", errors.New("is part of a loop of links")
	}
	for name := range strings.SplitSeq(target, "/") {
		if name == ".." && at == "." {
			return "", errEscapes
		}
		next := path.Join(at, name)
		if f := find(files, next); f.Kind == Symlink {
			var err error
			if next, err = resolve(files, at, f.Target, hops); err != nil {
				return "", err
			}
		}
		at = next
	}
	return at, nil
}

// find returns the entry at p, or the zero File.
func find(files []File, p string) File {
	i, ok := slices.BinarySearchFunc(files, p, func(f File, p string) int { return strings.Compare(f.Path, p) })
	if !ok {
		return File{}
	}
	return files[i]
}
