package supervisor

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A build that somebody deletes is gone for the program that runs from it, even once the agent has made it again. Such a program may well
// pass its checks, so it is marked as having failed through its host's fault, and the agent replaces it.

// A witness is one file of a build, in the folder that a program has been given.
type witness struct {
	folder *os.File
	name   string
}

// newWitness returns nil if the folder has no file, or cannot be read.
func newWitness(dir string) (w *witness) {
	folder, err := os.OpenFile(dir, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil
	}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			w = &witness{folder, name}
			return fs.SkipAll
		}
		return nil
	})
	if w == nil {
		folder.Close()
	}
	return w
}

func (w *witness) isGone() bool {
	return w != nil && errors.Is(unix.Fstatat(int(w.folder.Fd()), w.name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW), unix.ENOENT)
}

func (w *witness) close() {
	if w != nil {
		w.folder.Close()
	}
}

// watchBuilds looks at the builds of a program and of its data, until it is told to stop or has ended.
func (s *supervisor) watchBuilds(p *program) {
	witnesses := map[string]*witness{}
	keepOnly := func(dirs []string) {
		maps.DeleteFunc(witnesses, func(dir string, w *witness) bool {
			if slices.Contains(dirs, dir) {
				return false
			}
			w.close()
			return true
		})
	}
	defer keepOnly(nil)
	for ok := true; ok; ok = wait.Sleep(p.grace, folderCheckEvery) && p.wanted.Err() == nil {
		dirs := s.buildsOf(p)
		keepOnly(dirs)
		for _, dir := range dirs {
			if w, known := witnesses[dir]; !known {
				witnesses[dir] = newWitness(dir)
			} else if w.isGone() && slices.Contains(s.buildsOf(p), dir) { // Its data may have been switched meanwhile.
				s.noteLostBuild(p, dir)
				return
			}
		}
	}
}

// noteLostBuild leaves the loss of the agent's whole data folder to checkFolder.
func (s *supervisor) noteLostBuild(p *program, dir string) {
	folder := contain.OwnerOf(s.dir)
	s.update(func() {
		if folder == s.folder && folder != 0 {
			s.recordFault(p, api.Program_FAULT_HOST, "was running when the files in "+dir+" were deleted")
		}
	})
}

func (s *supervisor) buildsOf(p *program) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	dirs := []string{p.order.GetDir()}
	for _, v := range p.status.Data {
		dirs = append(dirs, v.Dir)
	}
	return dirs
}
