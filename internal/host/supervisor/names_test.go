package supervisor

import (
	"errors"
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

const latin1Name = "caf\xe9"

func TestAFolderWhoseNameIsNotUTF8IsHandedOver(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(dir+"/"+latin1Name, 0o700), os.WriteFile(dir+"/"+latin1Name+"/menu", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	seen := 0
	if err := changeOwner(dir, func(uint32) bool { seen++; return true }, os.Getuid(), os.Getgid()); err != nil || seen != 2 {
		t.Errorf("%d files were handed over: %v", seen, err)
	}
}

func TestAnErrorWithSuchANameIsReported(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Data, r.dataDir = "db", t.TempDir()+"/db"
	if err := os.Symlink(latin1Name, r.dataDir); err != nil {
		t.Fatal(err)
	}
	r.dataDir += "/below/db"
	r.awaitFault(r.start([]string{"/bin/sleep", "600"}), api.Program_FAULT_HOST, "caf\uFFFD")
}
