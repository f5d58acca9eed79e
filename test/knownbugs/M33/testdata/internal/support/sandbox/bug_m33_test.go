package sandbox

import (
	"os"
	"testing"
)

func TestBugM33ACommandChangesTheModeOfAHiddenFile(t *testing.T) {
	if err := CheckLandlock(); err != nil {
		t.Skip(err)
	}
	keys, own := t.TempDir(), t.TempDir()
	if err := os.WriteFile(keys+"/key", []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	command := Command{
		Args: []string{"sh", "-c", `chmod 666 "$0/key"; cp -p /bin/true copy && ./copy`, keys},
		Dir:  own, Files: &Files{Read: []string{"/"}, Write: []string{own}, Hidden: []string{keys}},
	}
	if err := command.Run(t.Context(), nil, nil, nil); err != nil {
		t.Errorf("it cannot copy a program into its own folder: %v", err)
	}
	if info, err := os.Stat(keys + "/key"); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the key has the mode %v: %v", info.Mode(), err)
	}
}
