package builder

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// Services share a mirror if their files give the very same address, with the same login. A repository has a folder beside the services'
// workspaces, and like them a user and a group. The builds of its services are in that group, which may only read. See journal/workspaces.md.

// repositoryPrefix begins the name of a repository's folder, and of no service.
const repositoryPrefix = "@"

// readSalt returns the secret that goes into the names of repositories' folders. Builds can list those, and could otherwise try passwords.
func readSalt(path string) ([]byte, error) {
	if salt, err := os.ReadFile(path); len(salt) > 0 {
		return salt, err
	}
	salt := []byte(rand.Text())
	return salt, atomicfile.WriteFile(path, salt, 0o600)
}

func (b *builder) repositoryName(address string) string {
	mac := hmac.New(sha256.New, b.salt)
	mac.Write([]byte(address))
	return fmt.Sprintf("%s%.16x", repositoryPrefix, mac.Sum(nil))
}

// mirror returns a repository's mirror, which is not removed until it has been released.
func (b *builder) mirror(address string) (m *mirror, release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	name := b.repositoryName(address)
	if m = b.mirrors[name]; m == nil {
		m = &mirror{dir: filepath.Join(b.dir, name, "mirror.git")}
		b.mirrors[name] = m
	}
	return m, b.keepFolder(name)
}

// folder is the repository's, which has the mirror and whatever else its services share.
func (m *mirror) folder() string { return filepath.Dir(m.dir) }
