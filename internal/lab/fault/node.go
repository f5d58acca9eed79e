package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

const (
	// Corrupt flips this many bytes in every file of at least this size or, if there is none, in the largest.
	flipsPerFile     = 8
	corruptFromBytes = 64 << 10
)

func (in *Injector) injectOn(a *Active, n *testbed.Node) error {
	spec, network := a.Spec, in.bed.Network
	if spec.Target.Role == scenario.Supervisor {
		return injectOnSupervisors(a, n)
	}
	if spec.Target.Role == scenario.Program {
		if n.KillPrograms() == 0 {
			a.note("%s had no program to kill", n.Name)
		}
		return nil
	}
	scope := machine.Scope(spec.Target.Role == scenario.Agent)
	switch spec.Do {
	case scenario.Kill:
		return a.addUndo(n.Kill(scope, nil, nil))
	case scenario.Pause:
		return a.addUndo(n.Pause(scope))
	case scenario.Isolate:
		return a.addUndo(network.Isolate(n.Name))
	case scenario.Slow:
		return a.addUndo(network.Slow(n.Name, spec.Mbit))
	case scenario.Delay:
		return a.addUndo(network.Delay(n.Name, time.Duration(spec.RTTMs*float64(time.Millisecond))))
	case scenario.PowerLoss:
		return in.cutPower(a, n)
	case scenario.Wipe:
		return a.addUndo(n.Kill(machine.Everything, nil, n.Wipe))
	case scenario.OldDisk:
		return a.addUndo(n.Kill(machine.Everything, nil, func() error {
			age, err := n.Rewind(spec.Age.Duration())
			if age < spec.Age.Duration() {
				a.note("%s was only %.1f s old, so its disk came back empty", n.Name, age.Seconds())
			}
			return err
		}))
	case scenario.Corrupt:
		return n.Frozen(func() error { return corrupt(a, n, in.bed.Scenario.Rand("corrupt", a.ID, n.Name)) })
	case scenario.Lie:
		stop, err := n.Lie()
		if err != nil {
			return err
		}
		return a.addUndo(func() error {
			a.note("%s altered %d of its writes to peers", n.Name, stop())
			return nil
		}, nil)
	case scenario.ClockSkew:
		if n.ClockFile == "" {
			return fmt.Errorf("%s was not given a clock of its own", n.Name)
		}
	case scenario.DiskFull, scenario.SlowDisk:
		if n.Disk == nil {
			return fmt.Errorf("%s: %w", n.Name, n.DiskErr)
		}
	default:
		return errors.New("the lab knows no such fault")
	}
	return a.addUndo(in.adjust(n, &a.Spec))
}

func injectOnSupervisors(a *Active, n *testbed.Node) error {
	var count int
	var resume func() error
	if a.Spec.Do == scenario.Pause {
		var thaw func() error
		stopWatching := n.WatchSupervisors()
		count, thaw = n.PauseSupervisors()
		resume = func() error {
			a.noteKilled(n.Name, stopWatching())
			return thaw()
		}
	} else {
		count = n.KillSupervisors()
	}
	if count == 0 {
		a.note("%s had no supervisor to %s", n.Name, a.Spec.Do)
	}
	return a.addUndo(resume, nil)
}

// cutPower takes the node off the network first, since a machine without power closes no connection.
func (in *Injector) cutPower(a *Active, n *testbed.Node) error {
	reconnect, err := in.bed.Network.Isolate(n.Name)
	if err != nil {
		a.note("on loopback the kernel closes the connections of a node that loses power")
		reconnect = func() error { return nil }
	}
	var before func() error
	after := n.ClearMemory
	if n.Disk != nil {
		before, after = n.Disk.CutPower, func() error { return errors.Join(n.Disk.Recover(), n.ClearMemory()) }
	} else {
		a.note("unsynced writes survived the power loss: %v", n.DiskErr)
	}
	restart, err := n.Kill(machine.Everything, before, after)
	return a.addUndo(func() error { return errors.Join(reconnect(), restart()) }, err)
}

// adjust applies a fault that changes a setting of the node: its clock, or its disk's speed or free space. When such faults
// overlap, clock skews add up and the slowest disk rate applies.
func (in *Injector) adjust(n *testbed.Node, spec *scenario.Fault) (undo func() error, err error) {
	set := func(change func([]*scenario.Fault) []*scenario.Fault) error {
		return n.Locked(func(m *machine.Machine) error {
			key := setting{n.Name, spec.Do}
			in.mu.Lock()
			specs := change(slices.Clone(in.settings[key]))
			in.settings[key] = specs
			in.mu.Unlock()
			var skew time.Duration
			var bytesPerS int64
			for _, s := range specs {
				skew += s.S.Duration()
				if rate := max(int64(s.MBPerS*1e6), 2); bytesPerS == 0 || rate < bytesPerS {
					bytesPerS = rate
				}
			}
			switch spec.Do {
			case scenario.DiskFull:
				return n.Disk.SetFull(len(specs) > 0)
			case scenario.SlowDisk:
				return n.Disk.Throttle(in.bed.Sandbox, m, bytesPerS)
			}
			return errors.Join(os.WriteFile(n.ClockFile+".new", []byte(skew.String()), 0o644),
				os.Rename(n.ClockFile+".new", n.ClockFile))
		})
	}
	undo = func() error {
		return set(func(all []*scenario.Fault) []*scenario.Fault {
			return slices.DeleteFunc(all, func(s *scenario.Fault) bool { return s == spec })
		})
	}
	return undo, set(func(all []*scenario.Fault) []*scenario.Fault { return append(all, spec) })
}

type setting struct{ node, do string }

// corrupt flips bytes as a failing disk would: sizes, modes and times stay as they were.
func corrupt(a *Active, n *testbed.Node, rng *rand.Rand) error {
	type file struct {
		path string
		fs.FileInfo
	}
	var files []file
	largest := int64(1)
	filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				files, largest = append(files, file{path, info}), max(largest, info.Size())
			}
		}
		return nil
	})
	files = slices.DeleteFunc(files, func(f file) bool { return f.Size() < min(largest, corruptFromBytes) })
	if len(files) == 0 {
		a.note("%s stores nothing to corrupt", n.Name)
	}
	for _, f := range files {
		os.Chmod(f.path, f.Mode()|0o600)
		flipped, err := flip(f.path, f.Size(), rng)
		if err = errors.Join(err, os.Chmod(f.path, f.Mode()), os.Chtimes(f.path, time.Time{}, f.ModTime())); err != nil {
			return err
		}
		if !flipped {
			continue
		}
		name, _ := filepath.Rel(n.DataDir, f.path)
		a.mu.Lock()
		a.Files = append(a.Files, n.Name+"/"+name)
		a.mu.Unlock()
	}
	return nil
}

// flip changes some bytes of a file, and reports whether it could change any. On a full disk, it cannot write to a part of the
// file that has not been written yet.
func flip(path string, size int64, rng *rand.Rand) (flipped bool, err error) {
	// An agent that is not root makes its builds read-only. That must not protect them from a failing disk.
	if info, err := os.Stat(path); err == nil && info.Mode()&0o200 == 0 && os.Chmod(path, info.Mode()|0o200) == nil {
		defer os.Chmod(path, info.Mode())
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer file.Close()
	for range flipsPerFile {
		at, b := rng.Int64N(size), []byte{0}
		if _, err := file.ReadAt(b, at); err != nil {
			return flipped, err
		}
		switch _, err := file.WriteAt([]byte{b[0] ^ byte(1+rng.IntN(255))}, at); {
		case err == nil:
			flipped = true
		case !errors.Is(err, syscall.ENOSPC):
			return flipped, err
		}
	}
	return flipped, nil
}
