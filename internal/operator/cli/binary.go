package cli

import (
	"bytes"
	"debug/buildinfo"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"slices"
)

// stamp lets `upgrade` find a binary's version without running it. Go's build information lacks the linker's flags, and a packaged
// binary has no symbols. A binary that has the mark also has an agent that a launcher can run.
var stamp = struct {
	mark    [24]byte
	release *string
}{[24]byte{0xff, 'f', 'l', 'e', 'e', 't', 'w', 'a', 'v', 'e', ' ', 'v', 'e', 'r', 's', 'i', 'o', 'n', ' ', 's', 't', 'a', 'm', 'p'}, &release}

// A binary is a file with some version of Fleetwave.
type binary struct{ path, processor, version string }

// inspect finds out what a file is, without running it.
func inspect(path string) (binary, error) {
	info, err := buildinfo.ReadFile(path)
	if err != nil {
		return binary{}, fmt.Errorf("%s is not a binary of Fleetwave: %w", path, err)
	}
	if info.Path != "github.com/fleetwave/fleetwave/cmd/fleetwave" {
		return binary{}, fmt.Errorf("%s is not a binary of Fleetwave, but of %s", path, info.Path)
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	if settings["GOOS"] != "linux" {
		return binary{}, fmt.Errorf("no host can run %s, which is for %s", path, settings["GOOS"])
	}
	release, err := readStamp(path)
	if err != nil {
		return binary{}, fmt.Errorf("%s is damaged, or is from before Fleetwave could upgrade itself: %w", path, err)
	}
	return binary{path, settings["GOARCH"], fullVersion(release, info)}, nil
}

// readStamp follows the stamp's pointer to the string, and the string's to its bytes.
func readStamp(path string) (string, error) {
	file, err := elf.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if file.Class != elf.ELFCLASS64 || file.Section(".data") == nil {
		return "", errors.New("it is not a 64-bit program")
	}
	data, err := file.Section(".data").Data()
	if err != nil {
		return "", err
	}
	_, after, _ := bytes.Cut(data, stamp.mark[:])
	if len(after) < 8 {
		return "", errors.New("it has no version stamp")
	}
	// What is not in the file is zero, as is a version that the linker has not set.
	memory := func(address, size uint64) []byte {
		content := make([]byte, size)
		if i := slices.IndexFunc(file.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD && address-p.Vaddr < p.Filesz }); i >= 0 {
			if _, failed := file.Progs[i].ReadAt(content, int64(address-file.Progs[i].Vaddr)); failed != io.EOF {
				err = errors.Join(err, failed)
			}
		}
		return content
	}
	const maxVersionBytes = 100
	header := memory(file.ByteOrder.Uint64(after), 16)
	text := memory(file.ByteOrder.Uint64(header), min(file.ByteOrder.Uint64(header[8:]), maxVersionBytes))
	return string(text), err
}
