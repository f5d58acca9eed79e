// Package portguard keeps a host's programs from binding the TCP ports of other services, or of the agent, and from connecting
// to those that are only meant for another service's front.
//
// The agent and each supervisor enter their ports in one table, which is a BPF map. Every program's cgroup has a filter that
// makes bind(2) fail on a port that is in the table and is not the program's own. Checking afterwards who holds a port is not
// enough: a thief can let go of it as soon as its owner has failed. All of this needs root and cgroup v2.
package portguard

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/filelock"
)

const (
	// The table's folder has a file for each owner, with its lasting ports, and one that names the map.
	ownerSuffix = ".ports"
	mapRecord   = "map"

	maxPorts = 1 << 14
	// passingMark is added to a port's key for a second entry, which says that the claim is a passing one.
	passingMark = 1 << 16
)

// A Table says which ports are claimed, and by whom. All who open the same folder share it.
type Table struct {
	dir   string
	ports *ebpf.Map // from the key of a port to a hash of its owner's name
}

// Open returns the table that belongs to a folder. The kernel keeps it while any process or filter uses it. After that, as after
// a reboot, it is made again with the lasting claims, so that they hold before any program starts.
func Open(dir string) (*Table, error) {
	t := &Table{dir: dir}
	if err := t.Reopen(); err != nil {
		return nil, err
	}
	return t, nil
}

// Reopen keeps a table shared after its folder has been emptied. The first to call it records its own map there again.
func (t *Table) Reopen() error {
	if err := atomicfile.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	lock, err := os.Open(t.dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if t.ports == nil || !HasBeenUsed(t.dir) { // Otherwise nothing is written, so nobody who is frozen need be waited for.
		if err := filelock.Lock(lock); err != nil {
			return err
		}
	}
	switch recorded := t.findMap(); {
	case recorded != nil:
		t.ports.Close()
		t.ports = recorded
		return nil
	case t.ports != nil:
		return t.recordMap()
	}
	return t.makeMap()
}

// HasBeenUsed reports whether a table has ever been made in a folder.
func HasBeenUsed(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, mapRecord))
	return err == nil
}

// findMap checks the map's random name too, because ids are used again after a reboot.
func (t *Table) findMap() *ebpf.Map {
	var id ebpf.MapID
	var name string
	record, _ := os.ReadFile(filepath.Join(t.dir, mapRecord))
	_, _ = fmt.Sscan(string(record), &id, &name)
	ports, err := ebpf.NewMapFromID(id)
	if err != nil {
		return nil
	}
	if info, err := ports.Info(); err != nil || info.Name != name {
		ports.Close()
		return nil
	}
	return ports
}

func (t *Table) makeMap() (err error) {
	name := "ports" + rand.Text()[:10]
	t.ports, err = ebpf.NewMap(&ebpf.MapSpec{
		Name: name, Type: ebpf.Hash, KeySize: 4, ValueSize: 8, MaxEntries: maxPorts, Flags: unix.BPF_F_NO_PREALLOC,
	})
	if err != nil {
		return err
	}
	files, _ := os.ReadDir(t.dir)
	for _, file := range files {
		if owner, ok := strings.CutSuffix(file.Name(), ownerSuffix); ok {
			err = errors.Join(err, t.enter(owner, t.lasting(owner), nil))
		}
	}
	if err == nil {
		err = t.recordMap()
	}
	if err != nil {
		t.Close()
	}
	return err
}

func (t *Table) recordMap() error {
	info, err := t.ports.Info()
	if err != nil {
		return err
	}
	id, _ := info.ID()
	return os.WriteFile(filepath.Join(t.dir, mapRecord), fmt.Appendln(nil, id, info.Name), 0o600)
}

// Close leaves the claims as they are.
func (t *Table) Close() { t.ports.Close() }

// Claim replaces an owner's claims. The lasting ones outlive a reboot. A port that another owner has claimed stays that one's.
func (t *Table) Claim(owner string, lasting, passing []int) error {
	err := t.enter(owner, lasting, passing)
	if slices.Equal(lasting, t.lasting(owner)) {
		return err
	}
	var text []byte
	for _, port := range lasting {
		text = fmt.Appendln(text, port)
	}
	return errors.Join(err, os.WriteFile(filepath.Join(t.dir, owner+ownerSuffix), text, 0o600))
}

func (t *Table) lasting(owner string) (ports []int) {
	text, _ := os.ReadFile(filepath.Join(t.dir, owner+ownerSuffix))
	for field := range strings.FieldsSeq(string(text)) {
		if port, err := strconv.Atoi(field); err == nil {
			ports = append(ports, port)
		}
	}
	return ports
}

func (t *Table) enter(owner string, lasting, passing []int) (err error) {
	hash, mine := hashOf(owner), map[uint32]bool{}
	for _, port := range lasting {
		mine[keyOf(port)] = true
	}
	for _, port := range passing {
		mine[keyOf(port)], mine[keyOf(port)|passingMark] = true, true
	}
	for key := range mine {
		if refused := t.ports.Update(key, hash, ebpf.UpdateNoExist); !errors.Is(refused, ebpf.ErrKeyExist) {
			err = errors.Join(err, refused)
		}
	}
	var key uint32
	var holder uint64
	var stale []uint32
	for entries := t.ports.Iterate(); entries.Next(&key, &holder); {
		if holder == hash && !mine[key] {
			stale = append(stale, key)
		}
	}
	for _, key := range stale {
		_ = t.ports.Delete(key)
	}
	return err
}

func hashOf(owner string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(owner))
	return hash.Sum64()
}

// keyOf returns a port as the filter sees it, in the network's byte order.
func keyOf(port int) uint32 {
	return uint32(binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, uint16(port))))
}

// PortsOf returns the ports of addresses such as ":8080". It leaves out those that name none.
func PortsOf(addresses ...string) (ports []int) {
	for _, address := range addresses {
		_, name, _ := net.SplitHostPort(address)
		if port, _ := net.LookupPort("tcp", name); port != 0 {
			ports = append(ports, port)
		}
	}
	return ports
}
