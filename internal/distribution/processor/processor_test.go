package processor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

func TestOnlyAProgramThatIsSureToRunDecides(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) error { return os.WriteFile(filepath.Join(dir, name), []byte(text), 0o755) }
	const header = "\x7fELF\x02\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00"
	err := errors.Join(write("app-aarch64", header+"\xb7\x00"), write("app-x86_64", header+"\x3e\x00"), write("short", "\x7fELF"),
		write("start", "#!/bin/sh\nexec ./app-$(uname -m)\n"), os.Symlink("app-aarch64", filepath.Join(dir, "link")))
	build, cutErr := artifact.Cut(dir)
	if err := errors.Join(err, cutErr); err != nil {
		t.Fatal(err)
	}
	for wanted, commands := range map[string][][]string{
		"arm64": {{"./app-aarch64", "-v"}, {"./link"}, {"/bin/sh", "-c", "exec ./link --port $PORT"}},
		"amd64": {{"./app-x86_64"}},
		"": {
			nil, {"./start"}, {"./short"}, {"./absent"}, {"qemu-aarch64", "./app-aarch64"},
			{"/bin/sh", "-c", "exec ./app-$(uname -m)"}, {"/bin/sh", "-c", "./app-aarch64 || ./app-x86_64"},
		},
	} {
		for _, command := range commands {
			if got, err := Of(build, command), Check(build, command, "amd64"); got != wanted || (err != nil) != (wanted == "arm64") {
				t.Errorf("%q is for %q, and as a build for amd64: %v", command, got, err)
			}
		}
	}
	if Check(build, []string{"./start"}, "riscv64") == nil {
		t.Error("a build with no program for riscv64 passes as one")
	}
}
