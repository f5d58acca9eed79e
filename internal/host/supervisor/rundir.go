package supervisor

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// What says that a service runs here is kept in memory, in its run folder: the supervisor's lock and socket, and its record. So it does not
// depend on the data disk, which may be emptied or read-only, and it goes at a reboot as the programs do. The service's own folder has a
// lock and a socket too, for a user who has no place for run folders, or whose run folders have been removed.

const recordName = "record.json"

// runDirOf returns the run folder of a service's folder, or "" if this user has no place for run folders.
func runDirOf(dir string) string { return RunPath(dir) }

// RunPath returns a path in memory that belongs to a key, and that only this user can reach. It is "" if this user has no such place.
func RunPath(key string) string {
	parent := filepath.Join(secretFilesRoot(), fmt.Sprint("fleetwave-supervisors-", os.Geteuid()))
	if _ = os.Mkdir(parent, 0o700); !isOwnFolder(parent) {
		return ""
	}
	// Agents in different containers may use the same path.
	network, _ := os.Readlink("/proc/self/ns/net")
	return filepath.Join(parent, fmt.Sprintf("%.12x", sha256.Sum256([]byte(network+key))))
}

func isOwnFolder(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && int(ownerOf(info)) == os.Geteuid()
}

// FoldersIn returns the services' folders within parent that have a supervisor, or what one has left. The folders themselves may be gone.
func FoldersIn(parent string) (dirs []string) {
	for _, r := range allRecords() {
		if filepath.Dir(r.Dir) == parent {
			dirs = append(dirs, r.Dir)
		}
	}
	return dirs
}

// linkKeptFor is how long a link may lead nowhere. Its agent may have other mounts than this process, and have yet to start a program.
const linkKeptFor = time.Hour

// RemoveIdleLinks removes the links that agents have put at a RunPath, to find their programs from another data folder. A link is idle if
// no supervisor is within that subfolder of its target, and the target has just been drained, or is gone.
func RemoveIdleLinks(subfolder, drained string) {
	if runDirOf("") == "" {
		return
	}
	parent, busy := filepath.Dir(runDirOf("")), map[string]bool{}
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if entry.IsDir() {
			busy[filepath.Dir(readRecord(filepath.Join(parent, entry.Name())).Dir)] = true
		}
	}
	for _, entry := range entries {
		link := filepath.Join(parent, entry.Name())
		target, err := os.Readlink(link)
		if err != nil || busy[filepath.Join(target, subfolder)] {
			continue
		}
		if info, err := entry.Info(); target == drained || err == nil && time.Since(info.ModTime()) > linkKeptFor && isGone(target) {
			_ = os.Remove(link)
		}
	}
}

func isGone(path string) bool {
	_, err := os.Lstat(path)
	return os.IsNotExist(err)
}

// SpellingInUse returns the path by which running supervisors know the parent of their folders. It may differ by symbolic links, and their
// records are found only by that one.
func SpellingInUse(parent string) string {
	for _, r := range allRecords() {
		if r.Owner != 0 && r.Owner == contain.OwnerOf(filepath.Join(parent, filepath.Base(r.Dir))) && r.Owner == contain.OwnerOf(r.Dir) {
			return filepath.Dir(r.Dir)
		}
	}
	return parent
}

// allRecords returns those of this user's supervisors in this network namespace.
func allRecords() (records []*record) {
	if runDirOf("") == "" {
		return nil
	}
	parent := filepath.Dir(runDirOf(""))
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		runDir := filepath.Join(parent, entry.Name())
		if !entry.IsDir() || !isOwnFolder(runDir) { // Agents' links lie here too.
			continue
		}
		if r := readRecord(runDir); runDirOf(r.Dir) == runDir {
			records = append(records, r)
		}
	}
	return records
}

// Processes returns those of the recorded programs of a service's folder.
func Processes(dir string) (pids []int) {
	r := readRecord(runDirOf(dir))
	for _, p := range append(r.Stopping, r.Serving) {
		if p != nil {
			pids = append(pids, p.Container.Container().Processes()...)
		}
	}
	return pids
}

// A record is what a supervisor leaves for its successor, in case it is killed.
type record struct {
	Dir     string // the service's folder
	Owner   contain.Owner
	Fronts  []frontRecord
	Serving *programRecord `json:",omitempty"`
	// Stopping are the programs that lack the traffic, and do not die with the supervisor. Its successor drains them.
	Stopping []*programRecord `json:",omitempty"`
	// FiltersPorts is for opening a front again.
	FiltersPorts bool
}

type frontRecord struct {
	Address  string
	Resolved string // the address without a host's name, so that a successor needs no name server
	Named    bool
	Socket   string // its name in /proc/PID/fd
}

type programRecord struct {
	Order, Status []byte // in protobuf's encoding
	Container     *contain.Description
	Output        string // the name of its output's pipe in /proc/PID/fd
	Socket        string // the name of the socket that it has inherited
	Port          int
	NamedPorts    map[string]int

	Template   spec
	FilledIn   map[string]string
	Image      imageRecord
	StopSignal syscall.Signal
	DrainMs    int64
}

// An imageRecord has what a health command needs of a containerSpec, besides its oci.Container.
type imageRecord struct {
	WorkingDir, StopSignal string
	User                   *syscall.Credential
}

// readRecord returns an empty record if there is none.
func readRecord(runDir string) *record {
	r := new(record)
	if text, err := os.ReadFile(filepath.Join(runDir, recordName)); runDir == "" || err != nil || json.Unmarshal(text, r) != nil {
		return new(record)
	}
	return r
}

// write needs no sync, since the folder is in memory.
func (r *record) write(runDir string) error {
	if !isOwnFolder(filepath.Dir(runDir)) {
		return errors.New("the run folder has been removed") // Another user may have made it again, and the record has secrets.
	}
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	path := filepath.Join(runDir, recordName)
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// survivor returns the container of the program that was serving, if that is alive and its folder has not been replaced.
func (r *record) survivor(dir string) *contain.Description {
	if r.Serving == nil || r.Owner != contain.OwnerOf(dir) || !r.Serving.Container.Alive() {
		return nil
	}
	return r.Serving.Container
}

// stillStopping returns the stopping programs that have any process left, unless their folder has been replaced.
func (r *record) stillStopping(dir string) []*programRecord {
	if r.Owner != contain.OwnerOf(dir) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Stopping), func(p *programRecord) bool { return contain.IsEmpty(p.Container.Container()) })
}

// spared returns the containers that a successor adopts.
func (r *record) spared(dir string) (containers []*contain.Description) {
	if survivor := r.survivor(dir); survivor != nil {
		containers = append(containers, survivor)
	}
	for _, p := range r.stillStopping(dir) {
		containers = append(containers, p.Container)
	}
	return containers
}
