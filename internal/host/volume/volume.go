// Package volume finds the folders that outlive a service's builds on a host: the one of run.data, and a home that is data.
//
// The invariant: a program gets the run.data folder and the home that its predecessors wrote to, or it is not started. The agent's data folder may
// be emptied or replaced, so what identifies these folders and users is recorded beside the host's identity. A folder is made only if
// there is no record of one. An operator accepts an empty start by removing the record.
//
// In the identity folder, volumes/SERVICE has a record for each run.data, and users says which service has which ids, and has the records
// of their homes. In the data folder, volumes and users have links to the folders and the homes.
package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"sync"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

const volumesName, usersName = "volumes", "users"

// A Keeper has the folders of one host. Its paths are absolute. It is safe for concurrent use, and any method may wait for a disk.
type Keeper struct {
	IdentityDir, DataDir string
	// VolumesDir is where new folders are made. If it is empty, they go beside DataDir.
	VolumesDir string

	locks    sync.Map   // a *sync.Mutex for each folder, so that one's disk holds up no other
	claiming sync.Mutex // held while a folder is given to a service
	// unrecorded has, by service, the former home of one of the machine's users that was found to have files, until its record is known to be written.
	unrecorded sync.Map
	// misplaced has, by service, whether its home would leave the data folder if its program were restarted.
	misplaced sync.Map
}

// Folders are those that one start of a program gets.
type Folders struct {
	// Data and DataUserFile are empty without run.data, and the others unless the home lasts. See api.StartProgram.
	Data, DataUserFile, Home, HomeUserFile string
	// DataIsOwn says that Data had no files of the machine's users when the service first got it.
	DataIsOwn bool
}

// UsersDir is api.StartProgram's users_dir. It is empty unless this process is root.
func UsersDir(dataDir string) string {
	if os.Geteuid() != 0 {
		return ""
	}
	return filepath.Join(dataDir, usersName)
}

// Find returns the folders for a program, or says why it must not start. If no program of the service is running, folders that lie
// inside the agent's data folder are moved out of it.
func (k *Keeper) Find(service string, run *api.Run, home api.Run_Home, idle bool) (found Folders, err error) {
	if err := k.CheckMounts(service, run); err != nil {
		return Folders{}, err
	}
	firstID := k.keepIDs(service)
	switch {
	case home == api.Run_HOME_DATA:
		found.Home, found.HomeUserFile, err = k.findDataHome(service, run.GetUser(), firstID, idle)
	case home == api.Run_HOME_UNSPECIFIED && firstID != 0 && run.GetUser() == "" && fleet.HasHome(run):
		found.Home, err = k.findFormerHome(firstID, idle)
	}
	if k.shareClaims(); err != nil {
		return Folders{}, fmt.Errorf("run.home: %w", err)
	}
	if run.GetData() == "" {
		return found, nil
	}
	defer k.lock(service, run.Data)()
	v := volume{k, service, run.Data}
	if found.Data, err = v.find(run, firstID, idle); err != nil {
		return Folders{}, fmt.Errorf("run.data: %w", err)
	}
	known, _ := readRecord(v.recordFile())
	found.DataUserFile, found.DataIsOwn = v.userFile(), known != nil && !known.Found
	return found, nil
}

// CheckUnrecorded is for a program that has run here before. If there are no records, as after an upgrade or a new key, it returns an error
// unless the program's absolute folder is as it was left: there, and given to the program's user.
func (k *Keeper) CheckUnrecorded(service string, run *api.Run) error {
	v := volume{k, service, run.GetData()}
	records := filepath.Dir(v.recordFile())
	if v.isNamed() || isDir(records) {
		return nil
	}
	info, err := os.Stat(v.data)
	wasGivenAway := os.Geteuid() == 0 && run.GetUser() != "root"
	if errors.Is(err, fs.ErrNotExist) || err == nil && wasGivenAway && ownerOf(info) == 0 && IsEmpty(v.data) {
		return fmt.Errorf("run.data: the files of %s are missing: bring them back or, to start without them, run `mkdir -p %s` on the host", v.data, records)
	}
	return nil
}

// Adopt records the folder of a program that is running, if there is no record of it.
func (k *Keeper) Adopt(service, data string) error {
	defer k.lock(service, data)()
	v := volume{k, service, data}
	if known, err := readRecord(v.recordFile()); known != nil || err != nil {
		return err
	}
	dir, err := v.locate(nil)
	if err != nil {
		return err
	}
	now, err := describe(dir)
	if err != nil {
		return err
	}
	now.Found = !v.isNamed() && belongsToMachine(dir)
	return now.write(v.recordFile())
}

// AdoptAll records the users and the named folders that only the agent's data folder knows of, and moves the homes with files out of it.
func (k *Keeper) AdoptAll() (err error) {
	k.shareClaims()
	k.relinkHomes()
	k.moveHomesOut()
	k.shareClaims()
	links := filepath.Join(k.DataDir, volumesName)
	paths, _ := fs.Glob(os.DirFS(links), "[^.]*/*")
	for _, path := range paths {
		if isDir(filepath.Join(links, path)) {
			err = errors.Join(err, k.Adopt(filepath.Dir(path), filepath.Base(path)))
		}
	}
	return err
}

func (k *Keeper) lock(owner, folder string) (unlock func()) {
	mu, _ := k.locks.LoadOrStore([2]string{owner, folder}, new(sync.Mutex))
	mu.(*sync.Mutex).Lock()
	return mu.(*sync.Mutex).Unlock
}

// A volume is one service's run.data, which is a name or an absolute path.
type volume struct {
	*Keeper
	service, data string
}

func (v volume) isNamed() bool { return !filepath.IsAbs(v.data) }

func (v volume) find(run *api.Run, firstID uint32, idle bool) (string, error) {
	known, err := readRecord(v.recordFile())
	if err != nil {
		return "", err
	}
	dir, err := v.locate(known)
	if err != nil {
		return "", err
	}
	now, err := describe(dir)
	if known != nil {
		if lack := known.lackOf(now, err); lack != "" {
			return "", errLacks(known, lack, v.recordFile())
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		now, err = v.create(dir)
	}
	if err != nil {
		return "", err
	}
	now.Found = !v.isNamed() && (known == nil || known.Found) && belongsToMachine(dir)
	if !v.isNamed() && (now.Found || !known.isSameFolder(now)) {
		if err := checkOwner(dir, run.GetUser(), firstID); err != nil {
			return "", cmp.Or(v.checkUnclaimed(dir), err)
		}
	}
	if err := v.claim(known, now); err != nil || !v.isNamed() {
		return v.data, err
	}
	if idle && v.moveOut() {
		return v.find(run, firstID, false)
	}
	setLink(v.link(), filepath.Dir(dir))
	return dir, nil
}

// locate returns the real path at which the folder is, or else should be.
func (v volume) locate(known *record) (string, error) {
	if v.isNamed() {
		return v.locateNamed(known)
	}
	parent, err := contain.FollowTrustedLinks(filepath.Dir(v.data))
	if err != nil {
		return "", err
	}
	dir := filepath.Join(parent, filepath.Base(v.data))
	return dir, cmp.Or(refuseSwept(dir), refuseSwept(v.data))
}

func (v volume) create(dir string) (*record, error) {
	if err := v.checkUnclaimed(dir); err != nil {
		return nil, err
	}
	if err := atomicfile.MkdirAll(dir, 0o700); err != nil && v.isNamed() {
		return nil, fmt.Errorf("%w; the agent's --volumes can name another folder", err)
	} else if err != nil {
		return nil, err
	}
	return describe(dir)
}

// claim brings the record up to date. No program may write to a new folder before that is recorded. To refuse one that has files
// already would not make those any safer.
func (v volume) claim(known, now *record) error {
	if known != nil && *known == *now {
		return nil
	}
	inUse := known != nil || !IsEmpty(now.Path)
	v.claiming.Lock()
	defer v.claiming.Unlock()
	if err := v.checkUnclaimed(now.Path); err != nil && known == nil {
		return err
	}
	if err := now.write(v.recordFile()); err != nil && !inUse {
		return fmt.Errorf("the agent must be able to record the folder beside its identity: %w", err)
	}
	return nil
}

// checkUnclaimed returns an error if a folder is another service's, or if one of the two lies within the other.
func (v volume) checkUnclaimed(dir string) error {
	records := filepath.Join(v.recordsDir(), volumesName)
	files, _ := fs.Glob(os.DirFS(records), "*/[^.]*")
	for _, file := range files {
		other, _ := readRecord(filepath.Join(records, file))
		if service := filepath.Dir(file); other != nil && service != v.service && other.overlaps(dir) {
			return fmt.Errorf("%s belongs to the service %s: choose another folder or, if that has gone for good, run `rm %s` on the host",
				other.Path, service, filepath.Join(records, file))
		}
	}
	return nil
}

// belongsToMachine reports whether a folder has files, and an owner that is not one of a service's own users.
func belongsToMachine(dir string) bool {
	info, err := os.Lstat(dir)
	return err == nil && ownerOf(info) < firstOwnID && !IsEmpty(dir)
}

// checkOwner keeps a slip in the service file from handing over a folder that others depend on.
func checkOwner(dir, userName string, firstID uint32) error {
	info, err := os.Lstat(dir)
	if err != nil || os.Geteuid() != 0 || IsEmpty(dir) || SameBlock(ownerOf(info), firstID) {
		return err
	}
	wanted := fmt.Sprint(firstID)
	if userName != "" {
		account, err := user.Lookup(userName)
		if err != nil {
			return fmt.Errorf("%w; create the user on this host, or change run.user", err)
		}
		wanted = account.Uid
	}
	if wanted != fmt.Sprint(ownerOf(info)) {
		return fmt.Errorf("%s has files, and belongs to another user: if they are this service's, drain the host and run `chown -R %s %[1]s`", dir, wanted)
	}
	return nil
}
