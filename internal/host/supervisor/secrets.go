package supervisor

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// secretFilesRoot is in memory, so that a secret file never reaches a disk, and every user can pass through it. Any program can fill
// /dev/shm, so root prefers /run.
var secretFilesRoot = sync.OnceValue(func() string {
	var run unix.Statfs_t
	if os.Geteuid() == 0 && unix.Statfs("/run", &run) == nil && run.Type == unix.TMPFS_MAGIC && run.Flags&unix.ST_RDONLY == 0 {
		return "/run"
	}
	return "/dev/shm"
})

// secretFilesPattern matches the folders of secret files that belong to the supervisor of a service's folder.
func secretFilesPattern(serviceDir string) string {
	sum := sha256.Sum256([]byte(serviceDir))
	return fmt.Sprintf("fleetwave-secrets-%x-*", sum[:8])
}

func withoutLineEnd(text string) string {
	if line, found := strings.CutSuffix(text, "\r\n"); found {
		return line
	}
	return strings.TrimSuffix(text, "\n")
}

// addSecrets gives the program the variables that come from secrets. The program's user must have been chosen.
func (p *program) addSecrets(serviceDir string) (err error) {
	for _, secret := range p.order.GetSecrets() {
		p.template.secrets.Add(string(secret.Value))
		// A file gets the exact bytes. A variable does without the line break that echo and editors add.
		value := withoutLineEnd(string(secret.Value))
		if secret.AsFile {
			if value, err = p.template.writeSecretFile(serviceDir, secret.Name, secret.Value); err != nil {
				return err
			}
		}
		p.template.Env = append(p.template.Env, secret.Name+"="+value)
	}
	return nil
}

// writeSecretFile writes a file that only the program's user can read. The folder stays the supervisor's own, so the
// program cannot put a link where the next file will be written.
func (s *spec) writeSecretFile(serviceDir, name string, value []byte) (path string, err error) {
	if err := s.makeMemoryDir(serviceDir); err != nil {
		return "", err
	}
	path = filepath.Join(s.SecretsDir, name)
	if err := os.WriteFile(path, value, 0o400); err != nil {
		return "", err
	}
	return path, os.Chown(path, int(s.uid()), -1)
}

// makeMemoryDir makes the program's folder in memory, unless it has one.
func (s *spec) makeMemoryDir(serviceDir string) (err error) {
	if s.SecretsDir != "" {
		return nil
	}
	if s.SecretsDir, err = os.MkdirTemp(secretFilesRoot(), secretFilesPattern(serviceDir)); err != nil {
		return err
	}
	s.Shared = append(s.Shared, s.SecretsDir)
	return os.Chmod(s.SecretsDir, 0o711)
}

func (s *spec) removeSecretFiles() {
	if s.SecretsDir != "" {
		removeTree(s.SecretsDir)
	}
}

// removeLeftSecretFiles removes the files of a supervisor that was killed. It spares those of the program that has been adopted.
func removeLeftSecretFiles(serviceDir string, spared ...string) {
	left, _ := filepath.Glob(filepath.Join(secretFilesRoot(), secretFilesPattern(serviceDir)))
	for _, dir := range left {
		// A program could make a folder of this name that takes for ever to remove.
		if info, err := os.Lstat(dir); err == nil && !slices.Contains(spared, dir) && int(ownerOf(info)) == os.Geteuid() {
			removeTree(dir)
		}
	}
}
