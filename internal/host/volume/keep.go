package volume

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// An absolute run.data may lie among Fleetwave's own files. This file keeps it from being deleted with them.

// sweptPaths match what a running role may delete in its data folder, by the file that marks a folder as that role's.
// A store deletes the files in logs, but not those in a folder there.
var sweptPaths = map[string]*regexp.Regexp{
	"agent.lock":      regexp.MustCompile(`^(agents|memory)/|` + cachedBuilds),
	"builder.lock":    regexp.MustCompile(`^(build-tmp|services)/`),
	"fleetwave-store": regexp.MustCompile(`^logs/$|` + cachedBuilds),
	"raft/log.db":     regexp.MustCompile(`^raft/(damaged|snapshots)/`),
}

// cachedBuilds matches a cache of builds, and the only names that it deletes.
const cachedBuilds = `^builds/($|[0-9a-f]{64}(\.mirror)?/|trash-[A-Z2-7]{26,}/)`

// refuseSwept returns an error if a role on this machine may delete a folder in its ordinary work.
func refuseSwept(dir string) error {
	for above := filepath.Dir(dir); ; above = filepath.Dir(above) {
		within, _ := filepath.Rel(above, dir)
		for name, swept := range sweptPaths {
			if mark := filepath.Join(above, name); swept.MatchString(within+"/") && isFile(mark) {
				return fmt.Errorf("%s is where Fleetwave deletes what it does not need, to judge by %s: choose another folder, and move any files there", dir, mark)
			}
		}
		if above == filepath.Dir(above) {
			return nil
		}
	}
}

func isWithin(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }

func isFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}
