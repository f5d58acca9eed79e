package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// A dataFolder shows one program the data that it reads. It is in the program's folder in memory, and has:
//
//	NAME          a symbolic link to a VERSION, for each name in run.reads; renaming another over it is the switch
//	VERSION       a build's files: a folder that is empty outside the program's view, or a link on a host that has no views
//	VERSION.from  a link to the build's folder, from which each new view is made
type dataFolder string

const sourceSuffix = ".from"

var hasViews = sync.OnceValue(contain.CanViewReadOnly)

// versionName is what a program says to confirm a build of the data that it reads under a name. One answer may list all of its data, and
// two names may have the same build. So no such text is part of another.
func versionName(name, build string) string { return build + "." + name + ".d" }

func (f dataFolder) path(name string) string { return filepath.Join(string(f), name) }

// add makes a place for a version, and reports whether the program's view has yet to get its files there.
func (f dataFolder) add(version, dir string) (needsMount bool, err error) {
	if _, err := os.Stat(dir); err != nil {
		return false, err
	}
	if _, err := os.Lstat(f.path(version)); err == nil {
		return false, nil
	}
	if !hasViews() {
		return false, os.Symlink(dir, f.path(version))
	}
	return true, errors.Join(os.Mkdir(f.path(version), 0o755), os.Symlink(dir, f.path(version+sourceSuffix)))
}

// point makes a name lead to a version, in one step.
func (f dataFolder) point(name, version string) error {
	next := f.path(name + ".next")
	_ = os.Remove(next)
	if err := os.Symlink(version, next); err != nil {
		return err
	}
	return os.Rename(next, f.path(name))
}

func (f dataFolder) leadsTo(name string) (version string) {
	version, _ = os.Readlink(f.path(name))
	return version
}

// keep removes every other version, from the program's view too.
func (f dataFolder) keep(names, versions []string) {
	entries, _ := os.ReadDir(string(f))
	for _, entry := range slices.Backward(entries) { // A version's source goes before its place.
		if name := strings.TrimSuffix(entry.Name(), sourceSuffix); !slices.Contains(names, name) && !slices.Contains(versions, name) {
			_ = os.Remove(f.path(entry.Name()))
		}
	}
}

// sources returns the folder of each build by its place.
func (f dataFolder) sources() map[string]string {
	if f == "" {
		return nil
	}
	sources := map[string]string{}
	entries, _ := os.ReadDir(string(f))
	for _, entry := range entries {
		if version, isSource := strings.CutSuffix(entry.Name(), sourceSuffix); isSource {
			if dir, err := os.Readlink(f.path(entry.Name())); err == nil {
				sources[f.path(version)] = dir
			}
		}
	}
	return sources
}

// show mounts the builds in a view that is being made. A health command may begin just as one of them is removed.
func (f dataFolder) show() error {
	for place, dir := range f.sources() {
		if err := contain.ShowReadOnly(dir, place); err != nil && f.sources()[place] != "" {
			return err
		}
	}
	return nil
}

// giveData makes the folder of a program that is about to start, and sets its variables.
func (s *supervisor) giveData(p *program) error {
	if len(p.order.GetData()) == 0 {
		return nil
	}
	if err := p.template.makeMemoryDir(s.dir); err != nil {
		return err
	}
	folder := dataFolder(filepath.Join(p.template.SecretsDir, fleet.DataFolder))
	if err := errors.Join(os.Mkdir(string(folder), 0o755), os.Chmod(string(folder), 0o755)); err != nil {
		return err
	}
	p.template.Data = folder
	for _, v := range p.order.Data {
		version := versionName(v.Name, v.Release.GetBuild())
		_, err := folder.add(version, v.Dir)
		if err = errors.Join(err, folder.point(v.Name, version)); err != nil {
			return fmt.Errorf("%s: %w", v.Service, err)
		}
		p.template.filledIn[fleet.DataVariable(v.Name)] = folder.path(v.Name)
	}
	return nil
}
