package builder

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
)

// Submodules and Git LFS keep files outside the repository. A checkout has only an empty folder or a pointer in their place, since a
// build has no login to fetch them with unless its command brings one. Such a placeholder must never pass for the files.

// lfsPointerStart is how every pointer of Git LFS begins.
const lfsPointerStart = "version https://git-lfs.github.com/spec/"

// An externalFile is a submodule, or else a file of Git LFS.
type externalFile struct {
	path      string
	submodule bool
}

// externalFiles lists those in a new checkout that a service's paths cover.
func (c checkout) externalFiles(ctx context.Context, paths []string) (files []externalFile, err error) {
	names, err := c.account.git(ctx, c.dir, "ls-files", "-z", "--", ":(attr:filter=lfs)")
	if err != nil {
		return nil, err
	}
	inLFS := map[string]bool{}
	for name := range strings.SplitSeq(names, "\x00") {
		inLFS[name] = true
	}
	entries, err := c.account.git(ctx, c.dir, append([]string{"ls-files", "-z", "--stage", "--"}, pathspecs(paths)...)...)
	for entry := range strings.SplitSeq(entries, "\x00") {
		_, path, found := strings.Cut(entry, "\t")
		if submodule := strings.HasPrefix(entry, "160000 "); found && (submodule || inLFS[path]) {
			files = append(files, externalFile{path, submodule})
		}
	}
	return files, err
}

// checkFetched fails the commit if its build command has neither fetched nor removed one of these files.
func (c checkout) checkFetched(files []externalFile) error {
	root, err := os.OpenRoot(c.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, file := range files {
		if !file.isPlaceholder(root) {
			continue
		}
		what := "a pointer of Git LFS"
		if file.submodule {
			what = "an empty submodule"
		}
		return badCommit("%q is %s, which builders do not fetch: have source.build fetch it or, if the build does not need it, "+
			"exclude it in source.paths", file.path, what)
	}
	return nil
}

func (e externalFile) isPlaceholder(root *os.Root) bool {
	f, err := root.OpenFile(e.path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // The build may have left a pipe there.
	if err != nil {
		return false
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return false
	} else if e.submodule {
		_, err := f.Readdirnames(1)
		return errors.Is(err, io.EOF)
	}
	start := make([]byte, len(lfsPointerStart))
	_, err = io.ReadFull(f, start)
	return err == nil && string(start) == lfsPointerStart
}
