package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/volume"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A program gets the home that its order states: a read-only one, a new one, or the one that the agent keeps as data. What is in a home
// changes nothing about how the program is treated.

// maxDiskWait keeps a disk that hangs from holding up a start or a signal.
const maxDiskWait = 2 * time.Second

const (
	cacheName = ".cache"
	// startPrefix begins the name of a folder that lasts as long as one program. The program's id follows.
	startPrefix = "start-"
)

// giveHome sets $HOME. The program's user must have been chosen.
func (s *supervisor) giveHome(p *program, env map[string]string) (err error) {
	t, home := &p.template, ""
	switch p.order.GetHome() {
	case api.Run_HOME_UNSPECIFIED:
		return p.giveFormerHome(env)
	case api.Run_HOME_DATA:
		home, err = p.order.GetHomeDir(), p.prepareDataHome()
	case api.Run_HOME_SCRATCH:
		home, err = s.makeDisposable(p, func(parent string) (string, error) {
			home, err := os.MkdirTemp(parent, fmt.Sprint(startPrefix, p.order.Program, "-"))
			if err != nil {
				return "", err
			}
			return home, giveFolder(home, t.uid(), t.gid())
		})
	default:
		if p.inheritsHome() && hasOwnUser(p.order) {
			home = p.prepareInheritedHome(env)
		}
		if home == "" {
			home, err = s.makeReadOnlyHome(p)
		}
		t.ReadOnly, t.Writable = append(t.ReadOnly, home), append(t.Writable, filepath.Join(home, cacheName))
	}
	if err != nil {
		return fmt.Errorf("was not started: run.home: %w", err)
	}
	env["HOME"], t.Shared = home, append(t.Shared, home)
	if p.order.Home != api.Run_HOME_READ_ONLY {
		t.Writable = append(t.Writable, home) // It may lie within the home of the program's user.
	}
	if t.protectAccountHome(p.order, env); p.inheritsHome() && t.AccountHome != "" {
		t.InheritedHome = t.AccountHome
	}
	if t.InheritedHome != "" && p.startsAlone { // The agent has just found it without files.
		t.ReadOnly = nil
		s.noteInheritedHome(p)
	}
	return nil
}

// protectAccountHome makes the home of a run.user read-only, since some runtimes go by the list of users and not by $HOME. If the
// program's home is to be read-only anyway, it gets that one, with the settings that the user has there.
func (s *spec) protectAccountHome(order *api.StartProgram, env map[string]string) {
	name := order.GetRelease().GetRun().GetUser()
	home := volume.AccountHome(name).Path
	if name == "" || home == "" || home == order.GetHomeDir() {
		return
	}
	account, err := user.Lookup(name)
	getsIt := err == nil && order.Home == api.Run_HOME_READ_ONLY
	if isWithinFolder(home, order.GetDataDir()) {
		// It is the program's data, as is usual for a database's user. Nothing is put there, since some refuse a folder that is not empty.
		if getsIt {
			env["HOME"] = account.HomeDir
		}
		return
	}
	if s.ReadOnly = append(s.ReadOnly, home); getsIt {
		cache := filepath.Join(home, cacheName)
		if os.Mkdir(cache, 0o700) == nil {
			_ = os.Lchown(cache, int(s.uid()), s.gid())
		}
		s.Writable = append(s.Writable, cache)
		s.AccountHome, s.HomeWithoutView, env["HOME"] = account.HomeDir, env["HOME"], account.HomeDir
	}
}

// isWithinFolder reports whether a real path is a folder's, or lies below it. The folder may be named by way of links.
func isWithinFolder(path, folder string) bool {
	resolved, err := filepath.EvalSymlinks(folder)
	return folder != "" && err == nil && strings.HasPrefix(path+"/", resolved+"/")
}

// prepareDataHome gives the home that the agent has found to the program's user.
func (p *program) prepareDataHome() error {
	home := p.order.GetHomeDir()
	info, err := os.Stat(home)
	if err != nil || os.Geteuid() != 0 || p.order.GetHomeUserFile() == "" {
		return err
	}
	if err := undoHandOver(home, info); err != nil {
		return err
	}
	if err := p.takeOver(home, ownerOf(info), p.order.HomeUserFile); err != nil {
		return err
	}
	p.takeRestored(home, p.ownsFilesAlone())
	return nil
}

// makeReadOnlyHome writes nothing to the disk that is already so, since that may have become read-only. The home is root's, or else only its
// mode protects it. Such a folder would keep its owner from emptying the agent's data folder, so it is then in memory, with a link to its cache.
func (s *supervisor) makeReadOnlyHome(p *program) (string, error) {
	t := &p.template
	home, err := s.makeDisposable(p, func(parent string) (string, error) {
		home := filepath.Join(parent, fmt.Sprint("home-", t.uid()))
		cache := filepath.Join(home, cacheName)
		if info, err := os.Lstat(cache); err == nil && ownerOf(info) == t.uid() {
			return home, nil
		}
		return home, errors.Join(os.MkdirAll(cache, 0o700), os.Chmod(home, 0o755), giveFolder(cache, t.uid(), t.gid()))
	})
	if err != nil || os.Geteuid() == 0 {
		return home, err
	}
	if err := t.makeMemoryDir(s.dir); err != nil {
		return "", err
	}
	closed := filepath.Join(t.SecretsDir, "read-only-home")
	return closed, errors.Join(os.Mkdir(closed, 0o700), os.Symlink(filepath.Join(home, cacheName), filepath.Join(closed, cacheName)), os.Chmod(closed, 0o555))
}

func giveFolder(dir string, uid uint32, gid int) error {
	if os.Geteuid() != 0 {
		return nil
	}
	return os.Lchown(dir, int(uid), gid)
}

// disposablesDir has a service's folders that nobody needs once its programs have ended. Every user can pass through it.
func (s *supervisor) disposablesDir(order *api.StartProgram) string {
	return disposablesDirOf(s.dir, order.GetUsersDir(), order.GetEnv()["FLEETWAVE_SERVICE"])
}

func disposablesDirOf(dir, usersDir, service string) string {
	if usersDir == "" {
		return filepath.Join(dir, "scratch")
	}
	return filepath.Join(usersDir, service+".scratch")
}

// RemoveDisposables deletes the temporary folders and the caches of a service that has no program. Its supervisor's folder is dir.
func RemoveDisposables(dir, usersDir, service string) {
	removeTree(disposablesDirOf(dir, usersDir, service))
}

// makeDisposable calls a function that makes a folder within a parent. That is in memory if the disk is full, read-only or hanging.
func (s *supervisor) makeDisposable(p *program, makeIn func(parent string) (string, error)) (string, error) {
	ctx, cancel := withRunningTimeout(p.wanted, maxDiskWait)
	defer cancel()
	made := make(chan string, 1)
	go func() {
		parent, dir := s.disposablesDir(p.order), ""
		err := errors.Join(ensurePassable(filepath.Dir(parent), p.order.GetUsersDir() != ""), ensurePassable(parent, true))
		if err == nil {
			dir, err = makeIn(parent)
		}
		if err != nil {
			dir = ""
		}
		made <- dir
	}()
	if dir, _ := wait.Receive(ctx, made); dir != "" {
		return dir, nil
	}
	if err := p.template.makeMemoryDir(s.dir); err != nil {
		return "", err
	}
	return makeIn(p.template.SecretsDir)
}

func ensurePassable(dir string, needed bool) error {
	if _, err := os.Stat(dir); err == nil || !needed {
		return nil
	}
	return errors.Join(os.MkdirAll(dir, 0o711), os.Chmod(dir, 0o711))
}

// removeScratch removes the folders of the programs that have ended, also under an earlier supervisor.
func (s *supervisor) removeScratch(ended *program) {
	parent := s.disposablesDir(ended.order)
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		var id uint64
		if _, err := fmt.Sscanf(strings.TrimPrefix(entry.Name(), startPrefix), "%d-", &id); err != nil {
			continue
		}
		s.mu.Lock()
		p := s.find(id)
		inUse := p != nil && p != ended && p.status.Phase != api.Program_PHASE_ENDED
		s.mu.Unlock()
		if !inUse {
			removeTree(filepath.Join(parent, entry.Name()))
		}
	}
}

// removeTree is os.RemoveAll, also for folders that their owner has made read-only.
func removeTree(dir string) {
	if os.RemoveAll(dir) == nil || os.Geteuid() == 0 {
		return
	}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700)
		}
		return nil
	})
	_ = os.RemoveAll(dir)
}

func holdsInTime(ctx context.Context, condition func() bool) bool {
	answer := make(chan bool, 1)
	go func() { answer <- condition() }()
	holds, _ := wait.Receive(ctx, answer)
	return holds
}
