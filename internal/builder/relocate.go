package builder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// maxScriptBytes keeps programs from being read in the search for scripts.
const maxScriptBytes = 1 << 20

// A relocator rewrites the parts of a build that name the builder's own path to it, which no host has: absolute symlinks, and
// the scripts of Python's virtualenvs.
type relocator struct {
	output *os.Root // the build's commands could still swap files for links, and nothing outside may be touched
	// builtAt is the builder's path to the output, and checkout to the folder around that.
	builtAt, checkout string
	changed           bool
}

// relocate reports whether it has changed any of the files of a manifest, which are at some path inside a checkout. The builder finds
// that checkout at dir, and the build's commands saw it at root.
func relocate(dir, root, inside string, files []artifact.File) (changed bool, err error) {
	folder := filepath.Join(root, inside)
	hasVirtualenv := slices.ContainsFunc(files, func(f artifact.File) bool { return path.Base(f.Path) == "pyvenv.cfg" })
	hasOwnLink := slices.ContainsFunc(files, func(f artifact.File) bool { return isUnder(f.Target, root) })
	if !hasVirtualenv && !hasOwnLink {
		return false, nil
	}
	checkout, err := os.OpenRoot(dir)
	if err != nil {
		return false, err
	}
	defer checkout.Close()
	r := relocator{builtAt: folder, checkout: root}
	if r.output, err = checkout.OpenRoot(inside); err != nil {
		return false, err
	}
	defer r.output.Close()

	for _, f := range files {
		switch {
		case f.Kind == artifact.Symlink && isUnder(f.Target, folder):
			r.changed = true
			err = errors.Join(r.output.Remove(f.Path), r.output.Symlink(r.relative(f.Path, f.Target), f.Path))
		case f.Kind == artifact.Symlink && isUnder(f.Target, root):
			err = fmt.Errorf("the link %s leads to %s, which hosts will not have: copy that into the output", f.Path, f.Target)
		case !hasVirtualenv || f.Size > maxScriptBytes:
		case f.Mode().IsRegular() && searchPath.MatchString(f.Path):
			err = r.relocateSearchPath(f)
		case f.Kind == artifact.Executable:
			err = r.rewrite(f, func(script string) string { return r.relocateInterpreter(f.Path, script) })
		case f.Kind == artifact.Regular && strings.HasSuffix("/"+f.Path, "/bin/activate"):
			err = r.rewrite(f, func(script string) string { return r.relocateActivate(f.Path, script) })
		}
		if err != nil {
			return false, err
		}
	}
	if !r.changed {
		return false, nil
	}
	return true, r.removeAllBut(files)
}

// removeAllBut removes what source.verify has added to the output, which is about to be hashed again.
func (r *relocator) removeAllBut(files []artifact.File) error {
	built := map[string]bool{".": true}
	for _, f := range files {
		built[f.Path] = true
	}
	return fs.WalkDir(r.output.FS(), ".", func(name string, found fs.DirEntry, err error) error {
		if err != nil || built[name] {
			return err
		} else if err := r.output.RemoveAll(name); err != nil || !found.IsDir() {
			return err
		}
		return fs.SkipDir
	})
}

func isUnder(name, folder string) bool { return strings.HasPrefix(path.Clean(name)+"/", folder+"/") }

// searchPath matches the files with which an editable install tells Python where its code is.
var searchPath = regexp.MustCompile(`site-packages/([^/]*\.pth|__editable__[^/]*\.py)$`)

// relocateSearchPath makes a line that is a path into the build relative, as Python allows. Any other mention of the checkout is an error.
func (r *relocator) relocateSearchPath(f artifact.File) (err error) {
	failure := r.rewrite(f, func(text string) string {
		lines := strings.Split(text, "\n")
		for i, line := range lines {
			if isUnder(line, r.builtAt) {
				lines[i] = r.relative(f.Path, line)
			} else if strings.Contains(line, r.checkout) {
				err = fmt.Errorf("%s names the builder's checkout, which hosts will not have: install that package so that it is not editable", f.Path)
			}
		}
		return strings.Join(lines, "\n")
	})
	return cmp.Or(failure, err)
}

// relative returns the way from a file of the build to an absolute path inside the build.
func (r *relocator) relative(from, to string) string {
	way, _ := filepath.Rel(filepath.Join(r.builtAt, path.Dir(from)), to)
	return way
}

// rewrite replaces a file instead of writing to it, since it may be a hard link into a package manager's cache.
func (r *relocator) rewrite(f artifact.File, edit func(string) string) error {
	file, err := r.output.OpenFile(f.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, f.Size))
	if err != nil {
		return err
	}
	edited := edit(string(text))
	if edited == string(text) {
		return nil
	}
	r.changed = true
	return errors.Join(r.output.Remove(f.Path), r.output.WriteFile(f.Path, []byte(edited), f.Mode()))
}

// pythonHeader matches the two ways in which installers name a script's interpreter. The second is for long paths.
var pythonHeader = regexp.MustCompile(
	`^#!(?:(/\S+/python[\d.]*)(.*)|/bin/sh\n'''exec' ["']?(/[^"'\n]+/python[\d.]*)["']?(.*) "\$0" "\$@"\n' ''')\n`)

// codingLine declares a script's encoding, which it must do in its second line.
var codingLine = regexp.MustCompile(`^[ \t\f]*#.*coding[:=].*`)

// relocateInterpreter makes a Python script find its interpreter from its own place. Python skips the form feed in the new header,
// and sees a comment. To sh it begins the name of a command that does not exist, which the real one follows.
func (r *relocator) relocateInterpreter(name, script string) string {
	header := pythonHeader.FindStringSubmatch(script)
	if header == nil || !isUnder(header[1]+header[3], r.builtAt) {
		return script
	}
	python, flags, rest := r.relative(name, header[1]+header[3]), header[2]+header[4], script[len(header[0]):]
	start := `exec "$(dirname -- "$(readlink -f -- "$0")")/` + python + `"` + flags + ` "$0" "$@" `
	return "#!/bin/sh\n\f# 2>/dev/null; " + start + codingLine.FindString(rest) + "\n" + rest
}

// findBuild goes before an activate script, since sh cannot tell a sourced script where it is. It looks upwards from the working folder.
const findBuild = `fleetwave_build=$PWD
until [ -e "$fleetwave_build"/'%s' ]; do
    : "${fleetwave_build:?activate the virtualenv before leaving the folder of the build}"
    fleetwave_build=${fleetwave_build%%/*}
done
`

func (r *relocator) relocateActivate(name, script string) string {
	assignment := regexp.MustCompile(`VIRTUAL_ENV=(["']?)` + regexp.QuoteMeta(r.builtAt))
	if !assignment.MatchString(script) {
		return script
	}
	return fmt.Sprintf(findBuild, strings.ReplaceAll(name, `'`, `'\''`)) + assignment.ReplaceAllString(script, `VIRTUAL_ENV="$$fleetwave_build"$1`)
}
