package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// volumesSuffix is added to the name of the agent's data folder, unless the agent has --volumes.
const volumesSuffix = "-volumes"

// link is the path in the agent's data folder that leads to the service's named folders. Version 0.2.0 made a real folder there.
func (v volume) link() string { return filepath.Join(v.DataDir, volumesName, v.service) }

// locateNamed looks in every place where an agent may have put the folder, or an operator have moved it.
func (v volume) locateNamed(known *record) (string, error) {
	if known != nil {
		if now, _ := describe(known.Path); known.isSameFolder(now) {
			// An agent of an earlier version knows no records. If one has run since, it has used the folder that the link leads to.
			parent, _ := filepath.EvalSymlinks(v.link())
			if used, _ := describe(filepath.Join(parent, v.data)); parent != "" && used != nil && !used.isSameFolder(now) && !IsEmpty(used.Path) {
				return "", errTwoFolders(known.Path, used.Path)
			}
			return contain.FollowTrustedLinks(known.Path)
		}
	}
	found, err := v.candidates()
	if known != nil {
		for _, candidate := range found {
			if known.isSameFolder(candidate) {
				return candidate.Path, nil
			}
		}
		return contain.FollowTrustedLinks(known.Path)
	} else if err != nil {
		return "", err
	}

	var chosen *record
	for _, candidate := range found {
		switch {
		case chosen == nil:
			chosen = candidate
		case chosen.isSameFolder(candidate) || IsEmpty(candidate.Path):
		case IsEmpty(chosen.Path):
			chosen = candidate
		default:
			return "", errTwoFolders(chosen.Path, candidate.Path)
		}
	}
	// Until a service has records, only its link says that it has had a folder.
	target, _ := os.Readlink(v.link())
	_, leadsNowhere := os.Stat(v.link())
	switch {
	case target != "" && leadsNowhere != nil && !isDir(filepath.Dir(v.recordFile())):
		return "", fmt.Errorf("%s is missing: bring it back or, to start without its files, run `rm %s` on the host", target, v.link())
	case chosen != nil:
		return chosen.Path, nil
	case target != "" && leadsNowhere == nil && v.VolumesDir == "":
		return contain.FollowTrustedLinks(filepath.Join(v.link(), v.data))
	}
	place, err := v.place()
	if err != nil {
		return "", err
	}
	return contain.FollowTrustedLinks(filepath.Join(place, v.service, v.data))
}

func errTwoFolders(a, b string) error {
	return fmt.Errorf("both %s and %s have files: move away the one that is not the service's data", a, b)
}

// candidates returns the folders that exist, and an error if some place could not be searched.
func (v volume) candidates() (found []*record, failure error) {
	resolved, _ := filepath.EvalSymlinks(v.DataDir)
	for _, place := range []string{filepath.Dir(v.link()), v.VolumesDir, cmp.Or(resolved, v.DataDir) + volumesSuffix} {
		if place == "" {
			continue
		}
		var r *record
		parent, err := contain.FollowTrustedLinks(filepath.Join(place, v.service))
		if err == nil {
			r, err = describe(filepath.Join(parent, v.data))
		}
		if err == nil {
			found = append(found, r)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
	}
	return found, failure
}

// place returns where new folders go. By default that is beside the data folder, unless the folder of links has a disk of its own.
func (k *Keeper) place() (string, error) {
	if k.VolumesDir != "" {
		return k.VolumesDir, nil
	}
	if k.linksHaveOwnDisk() {
		return filepath.Join(k.DataDir, volumesName), nil
	}
	data, err := filepath.EvalSymlinks(k.DataDir)
	if err != nil {
		return "", err
	}
	if isMountPoint(data) {
		// Beside it is another disk, which may be small, or a container's own files, which do not last.
		return "", fmt.Errorf("%s is a mount point, so there is no safe place beside it: give the agent --volumes", data)
	}
	return data + volumesSuffix, nil
}

func (k *Keeper) linksHaveOwnDisk() bool {
	links := filepath.Join(k.DataDir, volumesName)
	_, noLink := os.Readlink(links)
	return noLink == nil || isMountPoint(links)
}

// moveOut moves the service's named folders out of the agent's data folder, if they are there, and reports whether it did.
func (v volume) moveOut() bool {
	if !isDir(v.link()) || v.linksHaveOwnDisk() {
		return false
	}
	place, err := v.place()
	return err == nil && move(v.link(), filepath.Join(place, v.service)) == nil
}

// move renames a folder. It copies nothing, so it fails between two disks.
func move(from, to string) error {
	if err := atomicfile.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	_ = atomicfile.SyncDir(filepath.Dir(to)) // The folder is found at either place.
	return nil
}

// setLink points a link at a folder, unless something else has its name. No start depends on it, so it reports no failure.
func setLink(link, target string) {
	if former, err := os.Readlink(link); former == target || isDir(link) {
		return
	} else if err == nil {
		_ = os.Remove(link)
	}
	if atomicfile.MkdirAll(filepath.Dir(link), 0o755) == nil && os.Symlink(target, link) == nil {
		_ = atomicfile.SyncDir(filepath.Dir(link))
	}
}
