package artifact

import (
	"debug/elf"
	"fmt"
	"path/filepath"
	"strings"
)

// Warnings describes what in the build will make its deltas large, and how to avoid it. It looks only for compressed
// debug sections: one changed byte changes all the rest of such a section, so it is sent whole every time.
func (s *Source) Warnings() (warnings []string) {
	for _, f := range s.Manifest.Files {
		// A section smaller than this costs no more than an ordinary relink does.
		least := max(s.Manifest.Size()/50, MaxChunkBytes)
		if f.Size < least {
			continue
		}
		if n := compressedDebugBytes(filepath.Join(s.root, f.Path)); n >= least {
			warnings = append(warnings, fmt.Sprintf("%s has %.1f MB of compressed debug sections, %.0f%% of the build, "+
				"which must be sent whole after any change; link with -ldflags=-compressdwarf=false (Go) or "+
				"-Wl,--compress-debug-sections=none (C, C++, Rust), or strip it",
				f.Path, float64(n)/1e6, 100*float64(n)/float64(s.Manifest.Size())))
		}
	}
	return warnings
}

// compressedDebugBytes returns the size of a file's compressed debug sections, or zero if it is not a valid ELF file.
func compressedDebugBytes(path string) (n int64) {
	defer func() { _ = recover() }() // package elf warns that a malformed file can make it panic
	f, err := elf.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	for _, section := range f.Sections {
		if section.Flags&elf.SHF_COMPRESSED != 0 || strings.HasPrefix(section.Name, ".zdebug_") {
			n += int64(section.FileSize)
		}
	}
	return n
}
