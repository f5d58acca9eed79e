// Package processor tells from a build's files which processor it is for, without running them.
package processor

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// names has only 64-bit processors, since those often run the 32-bit programs of their family too.
var names = map[elf.Machine]string{
	elf.EM_X86_64: "amd64", elf.EM_AARCH64: "arm64", elf.EM_RISCV: "riscv64", elf.EM_PPC64: "ppc64le", elf.EM_LOONGARCH: "loong64",
}

const (
	machineOffset = 18 // in an ELF header
	maxLinkHops   = 8
)

// Of returns the processor of the program that a command starts. It is empty unless that is a compiled file of the build: a script may
// choose among programs, or run one in an emulator.
func Of(build *artifact.Source, command []string) string {
	name := program(command)
	for range maxLinkHops {
		i, found := slices.BinarySearchFunc(build.Manifest.Files, path.Clean(name), func(f artifact.File, p string) int { return strings.Compare(f.Path, p) })
		if !found {
			break
		}
		target := build.Manifest.Files[i].Target
		if target == "" {
			return ofFile(build, i)
		} else if path.IsAbs(target) {
			break
		}
		name = path.Join(path.Dir(name), target)
	}
	return ""
}

// program returns the path of the file that a command is sure to start, or "".
func program(command []string) string {
	if len(command) == 3 && path.Base(command[0]) == "sh" && command[1] == "-c" && !strings.ContainsAny(command[2], ";|\n") {
		command = strings.Fields(strings.TrimPrefix(command[2], "exec "))
	}
	if len(command) == 0 || !strings.Contains(command[0], "/") {
		return ""
	}
	return command[0]
}

// OfExecutables returns the processors of all the compiled programs in a build, in order.
func OfExecutables(build *artifact.Source) (found []string) {
	for i := range build.Manifest.Files {
		if name := ofFile(build, i); name != "" && !slices.Contains(found, name) {
			found = append(found, name)
		}
	}
	slices.Sort(found)
	return found
}

func ofFile(build *artifact.Source, file int) string {
	header := make([]byte, machineOffset+2)
	if f := build.Manifest.Files[file]; f.Kind != artifact.Executable || f.Size < int64(len(header)) {
		return ""
	}
	if _, err := build.ReadAt(header, build.Manifest.FileOffset(file)); err != nil {
		return "" // The upload will meet the same error.
	}
	if !bytes.HasPrefix(header, append([]byte(elf.ELFMAG), byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB))) {
		return ""
	}
	return names[elf.Machine(binary.LittleEndian.Uint16(header[machineOffset:]))]
}

// Check refuses a build that is meant for one processor, if its command's program is for another, or else all of its programs are.
func Check(build *artifact.Source, command []string, wanted string) error {
	found := []string{Of(build, command)}
	if found[0] == "" {
		found = OfExecutables(build)
	}
	if len(found) > 0 && !slices.Contains(found, wanted) {
		return fmt.Errorf("its program is for %s, and not for %s", strings.Join(found, " and "), wanted)
	}
	return nil
}

// OfPlatform is Of for an image, which has a platform such as linux/arm64/v8.
func OfPlatform(platform string) string {
	for _, name := range names {
		if slices.Contains(strings.Split(platform, "/"), name) {
			return name
		}
	}
	return ""
}
