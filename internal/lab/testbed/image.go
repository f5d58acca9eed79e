package testbed

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
	"github.com/fleetwave/fleetwave/internal/lab/program"
)

// makeImage is like Recipe.Make, but leaves what unpacking an image would. The image has the program's files and nothing else, so
// the command must be mounted from the host. It runs as a user who does not own those files.
func makeImage(r program.Recipe, dir, cache string, command []string) (sizeBytes int64, err error) {
	const folder, user = "program", 1000
	root := filepath.Join(dir, image.RootFS)
	if sizeBytes, err = r.Make(filepath.Join(root, folder), cache); err != nil {
		return 0, err
	}
	d := image.Description{Config: image.Config{Command: command, WorkingDir: folder, UID: user, GID: user}}
	err = fs.WalkDir(os.DirFS(root), folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			d.Entries = append(d.Entries, image.Entry{Path: path, Type: image.Folder, Mode: 0o755})
		} else if err == nil {
			d.Entries = append(d.Entries, image.Entry{Path: path, Type: image.File, Mode: 0o644})
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return sizeBytes, d.Write(dir)
}
