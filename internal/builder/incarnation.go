package builder

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
)

// A service that is deleted and then applied again is another one, perhaps another team's. A builder may not have seen the gap between the
// two, so a workspace records when its service was created. That is zero for a service of version 0.5.0 or before.

const createdName = "created"

var errFormerService = errors.New("a build of a deleted service of the same name has yet to end")

// discardFormerWorkspace sees to it that a workspace has nothing of an earlier service of its name.
func (b *builder) discardFormerWorkspace(name string, createdMs int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	dir := filepath.Join(b.dir, name)
	record := filepath.Join(dir, createdName)
	text, _ := os.ReadFile(record)
	if recorded, _ := strconv.ParseInt(string(text), 10, 64); recorded == createdMs {
		return nil
	} else if b.inUse[name] > 0 {
		return errFormerService
	}
	delete(b.workspaces, name)
	b.trash.discard(dir)
	if err := os.Mkdir(dir, 0o700); err != nil { // It fails if anything could not be removed.
		return err
	}
	return os.WriteFile(record, strconv.AppendInt(nil, createdMs, 10), 0o600)
}
