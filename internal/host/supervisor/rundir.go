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
	parent := runParent()
	if parent == "" {
		return ""
	}
	return filepath.Join(parent, runName(ownNetwork(), key))
}

// runParent returns the folder of every RunPath, or "".
func runParent() string {
	parent := filepath.Join(secretFilesRoot(), fmt.Sprint("fleetwave-supervisors-", os.Geteuid()))
	if _ = os.Mkdir(parent, 0o700); !isOwnFolder(parent) {
		return ""
	}
	return parent
}

// runName depends on the network namespace, since agents in different containers may use the same path.
func runName(network, key string) string {
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(network+key)))
}

func ownNetwork() string {
	network, _ := os.Readlink("/proc/self/ns/net")
	return network
}

func isOwnFolder(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && int(ownerOf(info)) == os.Geteuid()
}

// FoldersIn returns the services' folders within parent that have a supervisor, or what one has left. The folders themselves may be gone.
func FoldersIn(parent string) (dirs []string) {
	for _, r := range ownHeads() {
		if filepath.Dir(r.Dir) == parent {
			dirs = append(dirs, r.Dir)
		}
	}
	return dirs
}

// SpellingInUse returns the path by which running supervisors know the parent of their folders. It may differ by symbolic links, and their
// records are found only by that one.
func SpellingInUse(parent string) string {
	for _, r := range ownHeads() {
		if r.Owner != 0 && r.Owner == contain.OwnerOf(filepath.Join(parent, filepath.Base(r.Dir))) && r.Owner == contain.OwnerOf(r.Dir) {
			return filepath.Dir(r.Dir)
		}
	}
	return parent
}

// A head is the beginning of a record, which says whose that is. To decode whole records would take seconds where there are thousands.
type head struct {
	runDir string
	Dir    string
	Owner  contain.Owner
}

// ownHeads returns those of this user's supervisors in this network namespace.
func ownHeads() []head {
	network := ownNetwork()
	return slices.DeleteFunc(headsIn(runParent()), func(h head) bool {
		return filepath.Base(h.runDir) != runName(network, h.Dir) || !isOwnFolder(h.runDir)
	})
}

func headsIn(parent string) (heads []head) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() { // Agents' links lie here too.
			continue
		}
		if h, ok := readHead(filepath.Join(parent, entry.Name())); ok {
			heads = append(heads, h)
		}
	}
	return heads
}

func readHead(runDir string) (h head, ok bool) {
	file, err := os.Open(filepath.Join(runDir, recordName))
	if err != nil {
		return head{}, false
	}
	defer file.Close()
	in := json.NewDecoder(file)
	next := func(want json.Token) bool {
		token, _ := in.Token()
		return token == want
	}
	h.runDir = runDir
	ok = next(json.Delim('{')) && next("Dir") && in.Decode(&h.Dir) == nil && next("Owner") && in.Decode(&h.Owner) == nil
	return h, ok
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
	// Dir and Owner must come first, for readHead.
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
