// Package realpath makes a path absolute without changing which file it names.
package realpath

import (
	"os"
	"path/filepath"
	"strings"
)

// Abs is filepath.Abs, except that ".." leads where it does for the kernel: to the parent of a link's target, and not of the link.
// Links after the last ".." are left as they are.
func Abs(path string) (string, error) {
	if !filepath.IsAbs(path) {
		working, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = working + "/" + path
	}
	last := strings.LastIndex(path+"/", "/../")
	if last < 0 {
		return filepath.Clean(path), nil
	}
	end := last + len("/..")
	parent, err := filepath.EvalSymlinks(path[:end])
	return filepath.Join(parent, path[end:]), err
}
