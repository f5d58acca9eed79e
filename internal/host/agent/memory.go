package agent

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// A service's memory is kept in two files. Each save overwrites and syncs one and then the other, so a crash can tear
// only one, and the other has everything that the agent has acted on. The files are made with room to spare and written
// in place, so that a host with a full disk can still save a rollback. Writing a new file and renaming it would need
// free space.
var memoryFiles = [...]string{"memory.a", "memory.b"}

const (
	// A file is this mark, the length and the CRC-32 of an api.HostMemory, the message, and unused room.
	memoryMark        = "fleetwave memory 1\n"
	memoryHeaderBytes = len(memoryMark) + 8
	memoryRoomBytes   = 64 << 10

	// slowSave is less than the time after which a host acts without waiting for its disk.
	slowSave = time.Second
)

// diskMemory is the Memory of a real host. Each service has a folder, which it shares with its supervisor.
type diskMemory struct {
	dir string
	log *slog.Logger
	// beforeStep lets a test fail a step on the disk, or crash there.
	beforeStep func(step string) error

	mu sync.Mutex
	// newestEpoch is, for each service, that of the newest goal which this agent has noted or saved.
	newestEpoch map[string]uint64
}

func (d *diskMemory) Load() (memories []*api.HostMemory, err error) {
	services, err := os.ReadDir(d.dir)
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	syncsEnd := time.Now().Add(slowSave)
	for _, service := range services {
		if memory := d.newest(service.Name(), syncsEnd); memory != nil {
			memories = append(memories, memory)
		}
	}
	return memories, nil
}

// newest returns what the last agent knew about a service, or nil.
func (d *diskMemory) newest(service string, syncsEnd time.Time) *api.HostMemory {
	memory := d.load(service, syncsEnd)
	if unsaved, err := readMemory(d.unsavedPath(service)); err == nil && epochOf(unsaved) >= epochOf(memory) {
		unsaved.Unsaved = true
		return unsaved
	}
	return memory
}

// goal returns the newest goal that has been saved for a service, or nil. It waits for no sync.
func (d *diskMemory) goal(service string) *api.Signed { return d.newest(service, time.Now()).GetGoal() }

// load returns what the disk has for a service, or nil.
func (d *diskMemory) load(service string, syncsEnd time.Time) *api.HostMemory {
	for _, name := range memoryFiles {
		path := filepath.Join(d.dir, service, name)
		memory, err := readMemory(path)
		if err != nil {
			d.log.Warn("cannot use a copy of a service's memory", "file", path, "error", err)
			continue
		}
		// An agent that was killed may have left the file written but not synced.
		synced := make(chan error, 1)
		go func() { synced <- syncFile(path) }()
		select {
		case err := <-synced:
			memory.Unsaved = err != nil
		case <-time.After(time.Until(syncsEnd)):
			memory.Unsaved = true
		}
		return memory
	}
	return nil
}

func epochOf(memory *api.HostMemory) uint64 {
	goal := new(api.Goal)
	_ = proto.Unmarshal(memory.GetGoal().GetBody(), goal)
	return goal.Epoch
}

// runDir returns a folder in memory, to which only this user can write.
func runDir() string {
	if os.Geteuid() != 0 {
		return fmt.Sprint("/run/user/", os.Geteuid())
	}
	return "/run"
}

// unsavedPath is where a memory is kept while the disk does not take it, so that the next agent knows what this one acted on.
func (d *diskMemory) unsavedPath(service string) string {
	return filepath.Join(runDir(), fmt.Sprintf("fleetwave-unsaved-%.8x", sha256.Sum256([]byte(filepath.Join(d.dir, service)))))
}

func readMemory(path string) (*api.HostMemory, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseMemory(data)
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

func parseMemory(data []byte) (*api.HostMemory, error) {
	if len(data) < memoryHeaderBytes || string(data[:len(memoryMark)]) != memoryMark {
		return nil, errors.New("it is damaged, or from a newer Fleetwave")
	}
	header, body := data[len(memoryMark):], data[memoryHeaderBytes:]
	size, sum := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
	if size == 0 || uint64(size) > uint64(len(body)) || crc32.ChecksumIEEE(body[:size]) != sum {
		return nil, errors.New("it is damaged")
	}
	memory := new(api.HostMemory)
	return memory, proto.Unmarshal(body[:size], memory)
}

func encodeMemory(memory *api.HostMemory) ([]byte, error) {
	body, err := proto.Marshal(memory)
	data := binary.BigEndian.AppendUint32([]byte(memoryMark), uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(body)), body...), err
}

func (d *diskMemory) Save(service string, memory *api.HostMemory) error {
	data, err := encodeMemory(memory)
	if err != nil {
		return err
	}
	keepUnsaved := sync.OnceFunc(func() { d.Note(service, memory) })
	slow := time.AfterFunc(slowSave, keepUnsaved)
	err = d.write(service, data)
	if wasSlow := !slow.Stop(); wasSlow || err != nil {
		keepUnsaved() // This waits for the timer's call, if there is one.
	}
	if err == nil {
		d.changeNote(service, memory, os.Remove)
	}
	return err
}

func (d *diskMemory) Note(service string, memory *api.HostMemory) {
	if data, err := encodeMemory(memory); err == nil {
		d.changeNote(service, memory, func(path string) error { return atomicfile.WriteFile(path, data, 0o600) })
	}
}

// changeNote replaces or removes what has been noted for a service, unless a newer goal than this memory's has come meanwhile.
func (d *diskMemory) changeNote(service string, memory *api.HostMemory, change func(path string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.newestEpoch == nil {
		d.newestEpoch = map[string]uint64{}
	}
	if epoch := epochOf(memory); epoch >= d.newestEpoch[service] {
		d.newestEpoch[service] = epoch
		_ = change(d.unsavedPath(service))
	}
}

func (d *diskMemory) write(service string, data []byte) error {
	dir := filepath.Join(d.dir, service)
	files := memoryFiles
	// If a crash has left the second file torn or behind, only the first has what was acted on. It must be touched last.
	if first, err := readMemory(filepath.Join(dir, files[0])); err == nil {
		if second, err := readMemory(filepath.Join(dir, files[1])); err != nil || !proto.Equal(first, second) {
			files[0], files[1] = files[1], files[0]
		}
	}
	for _, name := range files {
		if err := d.overwrite(dir, name, data); err != nil {
			return err
		}
	}
	return nil
}

func (d *diskMemory) overwrite(dir, name string, data []byte) error {
	path := filepath.Join(dir, name)
	if info, err := os.Stat(path); err != nil || info.Size() < int64(len(data)) {
		if err := errors.Join(d.step("create "+name), atomicfile.MkdirAll(dir, 0o700)); err != nil {
			return err
		}
		return atomicfile.WriteFile(path, append(data, make([]byte, memoryRoomBytes)...), 0o600)
	}
	if err := d.step("write " + name); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := d.step("sync " + name); err != nil {
		return err
	}
	return os.NewSyscallError("fdatasync "+path, unix.Fdatasync(int(file.Fd())))
}

func (d *diskMemory) step(name string) error {
	if d.beforeStep == nil {
		return nil
	}
	return d.beforeStep(name)
}

// noteOrderlyStop records that no program of a service is running, so that the next agent does not blame one for the host's going down.
// If that cannot be saved, a candidate is charged with one failure, which alone does not count against it.
func (d *diskMemory) noteOrderlyStop(ctx context.Context, service string) {
	memory := d.newest(service, time.Now())
	if !slices.ContainsFunc(memory.GetRecords(), (*api.Record).GetRunning) {
		return
	}
	memory.Unsaved = false
	for _, record := range memory.Records {
		record.Running = false
	}
	ctx, saved := context.WithTimeout(ctx, 10*slowSave)
	go func() {
		defer saved()
		_ = d.Save(service, memory)
	}()
	<-ctx.Done()
}
