package builder

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// lfsObjectLife is how long a mirror keeps a file of Git LFS that no checkout has needed.
const lfsObjectLife = 7 * 24 * time.Hour

var lfsObjectID = regexp.MustCompile(`(?m)^oid sha256:([0-9a-f]{64})\s`)

var errNeverPushed = errors.New("the repository does not have that object")

// replacePointers puts the files of Git LFS into a checkout in which no command of the service has run yet. The mirror keeps them.
func (c checkout) replacePointers(ctx context.Context, src *api.Source, commit string, pointers []externalFile) error {
	root, err := c.open()
	if err != nil {
		return err
	}
	defer root.Close()
	for _, file := range pointers {
		match := lfsObjectID.FindStringSubmatch(file.pointer)
		if match == nil {
			return badCommit("%q is a damaged pointer of Git LFS", file.path)
		}
		err := c.mirror.copyLFSObject(match[1], root, file.path)
		if errors.Is(err, fs.ErrNotExist) {
			fetchErr := c.mirror.fetchLFS(ctx, src, commit, match[1]) // That may fail for a file which the service does not need.
			if err = c.mirror.copyLFSObject(match[1], root, file.path); err != nil && fetchErr != nil {
				err = fetchErr
			}
		}
		if errors.Is(err, errNeverPushed) {
			return badCommit("Git LFS does not have %q: run `git lfs push --all`, and commit again", file.path)
		} else if err != nil {
			return fmt.Errorf("cannot get %q from Git LFS: %v", file.path, err) // Not %w: it is no sign of a damaged mirror.
		}
	}
	return nil
}

// copyLFSObject writes an object over a file. It deletes an object that does not have its hash, so that it is fetched again.
func (m *mirror) copyLFSObject(id string, root *os.Root, name string) error {
	path := filepath.Join(m.dir, "lfs", "objects", id[:2], id[2:4], id)
	object, err := os.Open(path)
	if err != nil {
		return err
	}
	defer object.Close()
	_ = os.Chtimes(path, time.Time{}, time.Now()) // At worst it is fetched again.
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(file, hash), object)
	if err = errors.Join(err, file.Close()); err == nil && fmt.Sprintf("%x", hash.Sum(nil)) != id {
		return errors.Join(fmt.Errorf("its copy was damaged: %w", fs.ErrNotExist), os.Remove(path))
	}
	return err
}

// fetchLFS fetches the objects of a commit. The mirror's HEAD names no commit, so no .lfsconfig can send the builder to another server.
// It returns errNeverPushed only if the repository has said so of the wanted object itself.
func (m *mirror) fetchLFS(ctx context.Context, src *api.Source, commit, wanted string) error {
	if _, err := exec.LookPath("git-lfs"); err != nil {
		return errors.New("install git-lfs on every builder")
	}
	objects, _ := fs.Glob(os.DirFS(m.dir), "lfs/objects/*/*/*")
	for _, name := range objects {
		if info, err := os.Stat(filepath.Join(m.dir, name)); err == nil && time.Since(info.ModTime()) > lfsObjectLife {
			_ = os.Remove(filepath.Join(m.dir, name))
		}
	}
	// When a server fails, git-lfs logs git's variables, which hold credentials. Builds can read the rest of the mirror.
	logs := filepath.Join(m.dir, "lfs", "logs")
	if err := errors.Join(os.MkdirAll(logs, 0o755), os.Chmod(logs, 0o700)); err != nil {
		return err
	}
	address, login := hideLogin(src.Repository)
	if strings.HasPrefix(address, "/") {
		address = "file://" + address
	}
	_, err := m.account().with(login...).with("LC_ALL=C").git(ctx, m.dir, "lfs", "fetch", "--", address, commit)
	if failed, ofGit := errors.AsType[gitError](err); ofGit && failed.stderr != "" {
		fromServer, fromFolder := `\[`+wanted+`\] .*: \[(404|410)\] `, "remote missing object "+wanted
		if regexp.MustCompile(fromServer + "|" + fromFolder).MatchString(failed.stderr) {
			return errNeverPushed
		}
		return errors.New(fleet.Line(failed.stderr, maxSummaryBytes))
	}
	return err
}
