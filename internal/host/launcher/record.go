package launcher

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// The types in this file pass between a launcher and agents of any later version, as JSON. Fields may be added, but never changed.

// An Agent is a binary that can be started. The zero value is the installed one.
type Agent struct {
	// SHA256 names the binary's folder. It is empty for the installed binary.
	SHA256  string `json:"sha256,omitempty"`
	Version string `json:"version,omitempty"`
	// Program is what agents know about it besides. The launcher only passes it on.
	Program []byte `json:"program,omitempty"`
}

// Given returns the agent to run in place of this one, given the installed version: a package that is newer wins.
func (a Agent) Given(installed string) Agent {
	if a.SHA256 == "" || fleet.IsNewer(installed, a.Version) {
		return Agent{Version: installed, Program: a.Program}
	}
	return a
}

// A Record is what a host keeps through a power cut. Only agents write it, so going back needs no room on the disk.
type Record struct {
	// Confirmed has the agents that may be started without a permit, in order of preference. The installed one comes after them.
	Confirmed []Agent `json:"confirmed,omitempty"`
	// OnTrial has been started, and has neither been confirmed nor had its failure counted.
	OnTrial *Agent `json:"on_trial,omitempty"`
	// Tried is the SHA-256 of the last agent that was put on trial, and Tries is how many times in a row it was.
	Tried string `json:"tried,omitempty"`
	Tries int    `json:"tries,omitempty"`
}

// A Handover is an agent's request to be replaced.
type Handover struct {
	To Agent `json:"to"`
	// PermitEnds is on the boot clock. After it the agent is not started. Zero means that it needs no permit.
	PermitEnds time.Duration `json:"permit_ends,omitempty"`
	// ProveWithin is set for an agent on trial: how long it has to say that it has been given a permit of its own.
	ProveWithin time.Duration `json:"prove_within,omitempty"`
	// Stuck means that the agent that asks has a thread in a disk that hangs, and so cannot exit. It lets go of its ports and locks instead.
	Stuck bool `json:"stuck,omitempty"`
}

// A Failure is why an agent is not running.
type Failure struct {
	Agent Agent  `json:"agent"`
	Why   string `json:"why"`
	// NotStarted means that none of its code ran, and Unproved that it worked but got no permit.
	NotStarted bool `json:"not_started,omitempty"`
	Unproved   bool `json:"unproved,omitempty"`
	// Paused means that a signal such as SIGSTOP was keeping it from running when the launcher gave it up.
	Paused bool `json:"paused,omitempty"`
}

const endedBySignal = "was ended by the signal "

// WasKilled reports whether something other than the launcher has killed the agent.
func (f Failure) WasKilled() bool { return f.Why == endedBySignal+os.Kill.String() }

// A Launch is what an agent is told when it starts.
type Launch struct {
	Agent     Agent     `json:"agent"`
	OnTrial   bool      `json:"on_trial,omitempty"`
	Installed string    `json:"installed"`
	Failures  []Failure `json:"failures,omitempty"`
	// PassesStuck means that the launcher knows of Handover.Stuck. An earlier one would wait for the exit, with no agent running.
	PassesStuck bool `json:"passes_stuck,omitempty"`
}

// A message goes from an agent to its launcher. Every message shows that the agent is making progress.
type message struct {
	Proved   bool      `json:"proved,omitempty"`
	Handover *Handover `json:"handover,omitempty"`
}

// A Folder holds the record, and the binaries that the launcher may start. It is apart from the cache of builds, so that
// nothing that a faulty agent does there takes away the way back.
type Folder string

// FolderIn returns the Folder of an agent's data folder.
func FolderIn(dataDir string) Folder { return Folder(filepath.Join(dataDir, "agents")) }

const recordName = "record.json"

// Binary returns the path of the binary with this SHA-256.
func (f Folder) Binary(sum string) string { return f.binary(sum) }

func (f Folder) binary(sum string) string { return filepath.Join(string(f), sum, "fleetwave") }

// Read returns the record. If that is missing or damaged it returns an empty one, under which the installed agent runs.
func (f Folder) Read() (r Record) {
	if data, _ := os.ReadFile(filepath.Join(string(f), recordName)); json.Unmarshal(data, &r) != nil {
		return Record{}
	}
	return r
}

// Write replaces the record durably.
func (f Folder) Write(r Record) error {
	data, err := json.Marshal(r)
	if err = errors.Join(err, atomicfile.MkdirAll(string(f), 0o700)); err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(string(f), recordName), data, 0o600)
}

// Add copies a binary into the folder durably, unless a sound copy is there already, and returns its SHA-256.
func (f Folder) Add(path string) (sum string, err error) {
	if sum, err = hashFile(path); err != nil || f.check(sum) == nil {
		return sum, err
	}
	from, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer from.Close()
	binary := f.binary(sum)
	if err := errors.Join(atomicfile.MkdirAll(string(f), 0o700), atomicfile.MkdirAll(filepath.Dir(binary), 0o700)); err != nil {
		return "", err
	}
	_ = os.Remove(binary) // A supervisor may still be running a damaged copy, which can then not be written to.
	to, err := os.OpenFile(binary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o555)
	if err != nil {
		return "", err
	}
	_, err = io.Copy(to, from)
	return sum, errors.Join(err, to.Sync(), to.Close(), atomicfile.SyncDir(filepath.Dir(binary)))
}

// Keep removes the binaries of all agents but these.
func (f Folder) Keep(agents []Agent) {
	entries, _ := os.ReadDir(string(f))
	for _, entry := range entries {
		if entry.IsDir() && !slices.ContainsFunc(agents, func(a Agent) bool { return a.SHA256 == entry.Name() }) {
			_ = os.RemoveAll(filepath.Join(string(f), entry.Name())) // The next call tries again.
		}
	}
}

// check reads a binary back, and compares it with its hash.
func (f Folder) check(sum string) error {
	found, err := hashFile(f.binary(sum))
	if err == nil && found != sum || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is damaged or missing", f.binary(sum))
	}
	return err
}

func hashFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}
