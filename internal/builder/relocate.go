package builder

import (
	"errors"
	"io"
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
	output  *os.Root // the build's commands could still swap files for links, and nothing outside may be touched
	builtAt string
	changed bool
}

// relocate reports whether it has changed any of the files of a manifest, whose folder is inside root.
func relocate(root, folder string, files []artifact.File) (changed bool, err error) {
	hasVirtualenv := slices.ContainsFunc(files, func(f artifact.File) bool { return path.Base(f.Path) == "pyvenv.cfg" })
	hasOwnLink := slices.ContainsFunc(files, func(f artifact.File) bool { return isUnder(f.Target, folder) })
	if !hasVirtualenv && !hasOwnLink {
		return false, nil
	}
	checkout, err := os.OpenRoot(root)
	if err != nil {
		return false, err
	}
	defer checkout.Close()
	r := relocator{builtAt: folder}
	if r.output, err = checkout.OpenRoot("." + strings.TrimPrefix(folder, root)); err != nil {
		return false, err
	}
	defer r.output.Close()

	for _, f := range files {
		switch {
		case f.Kind == artifact.Symlink && isUnder(f.Target, folder):
			r.changed = true
			err = errors.Join(r.output.Remove(f.Path), r.output.Symlink(r.relative(f.Path, f.Target), f.Path))
		case !hasVirtualenv || f.Size > maxScriptBytes:
		case f.Kind == artifact.Executable:
			err = r.rewrite(f, func(script string) string { return r.relocateInterpreter(f.Path, script) })
		case f.Kind == artifact.Regular && strings.HasSuffix("/"+f.Path, "/bin/activate"):
			err = r.rewrite(f, r.relocateActivate)
		}
		if err != nil {
			return false, err
		}
	}
	return r.changed, nil
}

func isUnder(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }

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

// relocateInterpreter makes a Python script find its interpreter from its own place. The new header is a command to sh and a
// string to Python.
func (r *relocator) relocateInterpreter(name, script string) string {
	header := pythonHeader.FindStringSubmatch(script)
	if header == nil || !isUnder(header[1]+header[3], r.builtAt) {
		return script
	}
	python, flags := r.relative(name, header[1]+header[3]), header[2]+header[4]
	return "#!/bin/sh\n'''exec' \"$(dirname -- \"$(readlink -f -- \"$0\")\")/" + python + `"` + flags + " \"$0\" \"$@\"\n' '''\n" +
		script[len(header[0]):]
}

// relocateActivate relies on a program's starting in its build's folder, since sh cannot tell a sourced script where it is.
func (r *relocator) relocateActivate(script string) string {
	assignment := regexp.MustCompile(`VIRTUAL_ENV=(["']?)` + regexp.QuoteMeta(r.builtAt))
	return assignment.ReplaceAllString(script, `VIRTUAL_ENV="$$PWD"$1`)
}
