package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/api"
)

// A program that runs as its service's own user has a /tmp and a /var/tmp that only that service's programs see. One whose file names a user of
// the machine shares those of the machine, as that user's other processes do. So does a release from version 0.4.0, which was tried with them.

// giveTemporaryFolders empties the service's /tmp if no program of it is running, as after a reboot. Its /var/tmp is never emptied.
func (s *supervisor) giveTemporaryFolders(p *program) error {
	if !hasOwnUser(p.order) || p.order.Home == api.Run_HOME_UNSPECIFIED || s.needsSharedFolders(p) {
		return nil
	}
	parent, err := s.makeDisposable(p, func(parent string) (string, error) {
		if p.startsFirst {
			// removeScratch takes it for the folder of a program that has ended.
			_ = os.Rename(filepath.Join(parent, "tmp"), filepath.Join(parent, fmt.Sprint(startPrefix, "0-", p.order.Program)))
			go s.removeScratch(&program{order: p.order})
		}
		return parent, errors.Join(makeTemporary(filepath.Join(parent, "tmp"), p.template.gid()), makeTemporary(filepath.Join(parent, "var-tmp"), p.template.gid()))
	})
	if err != nil {
		return fmt.Errorf("was not started: it could not be given a temporary folder: %w", err)
	}
	p.template.OwnFolders = map[string]string{"/tmp": filepath.Join(parent, "tmp"), "/var/tmp": filepath.Join(parent, "var-tmp")}
	return nil
}

// needsSharedFolders reports whether a program's health command could come to run under a supervisor that shows it the machine's
// folders. The program must then have those too, unless the service may have files in its own already.
func (s *supervisor) needsSharedFolders(p *program) bool {
	if !p.order.MayLoseOwnFolders || len(p.run.GetHealth().GetCommand()) == 0 {
		return false
	}
	_, err := os.Lstat(filepath.Join(s.disposablesDir(p.order), "var-tmp"))
	return err != nil
}

// makeTemporary makes a folder that belongs to root, and that only the service's group can enter. It writes nothing that is already so.
func makeTemporary(dir string, gid int) error {
	const mode = fs.ModeSticky | 0o770
	if info, err := os.Lstat(dir); err == nil && info.Mode() == fs.ModeDir|mode {
		return nil
	}
	return errors.Join(os.MkdirAll(dir, 0o700), os.Chown(dir, 0, gid), os.Chmod(dir, mode))
}
