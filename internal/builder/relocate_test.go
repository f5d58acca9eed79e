package builder

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAVirtualenvWorksAfterItHasBeenMoved(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	out, moved := filepath.Join(dir, "out"), filepath.Join(t.TempDir(), "moved")
	bin := filepath.Join(out, "venv/bin")
	err = errors.Join(
		os.MkdirAll(bin, 0o755),
		os.WriteFile(out+"/venv/pyvenv.cfg", nil, 0o644),
		os.Symlink("/bin/echo", bin+"/python3"), // It stands in for the system's Python.
		os.Symlink(bin+"/short", out+"/link"),
		os.WriteFile(bin+"/short", []byte("#!"+bin+"/python3 -u\n"), 0o755),
		os.WriteFile(bin+"/long", []byte("#!/bin/sh\n'''exec' "+bin+"/python3 \"$0\" \"$@\"\n' '''\n"), 0o755),
		os.WriteFile(bin+"/activate", []byte(`VIRTUAL_ENV="`+out+`/venv"`+"\n"), 0o644))
	if err != nil {
		t.Fatal(err)
	}
	source, err := checkout{dir: dir}.cut("out")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := source.ReadChunk(0, nil); err != nil {
		t.Errorf("the build does not match its files: %v", err)
	}
	if err := os.Rename(out, moved); err != nil {
		t.Fatal(err)
	}

	script := exec.Command("sh", "-ec", `./link a; venv/bin/long b; . venv/bin/activate; test "$VIRTUAL_ENV" = "$PWD/venv"`)
	script.Dir = moved
	if output, err := script.CombinedOutput(); err != nil || string(output) != "-u ./link a\nvenv/bin/long b\n" {
		t.Errorf("got %q and the error %v", output, err)
	}
}
