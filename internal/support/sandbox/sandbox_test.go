package sandbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAHiddenFolderStaysHiddenInsideOneThatIsAllowed(t *testing.T) {
	if err := CheckLandlock(); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	for _, name := range []string{"public", "state/public", "state/keys/key"} {
		os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755)
		os.WriteFile(filepath.Join(dir, name), nil, 0o644)
	}
	os.Symlink("state/keys", dir+"/link")
	t.Chdir(dir)
	command := Command{
		Args: []string{"sh", "-c", `for f in public state/public state/keys/key link/key; do cat $f && echo read $f; done
			(echo x > public) && echo wrote; true`},
		Dir: dir, Files: &Files{Read: []string{"/"}, Hidden: []string{"link"}},
	}
	var output strings.Builder
	if err := command.Run(t.Context(), nil, &output, nil); err != nil || output.String() != "read public\nread state/public\n" {
		t.Errorf("the command said %q, and ended with %v", &output, err)
	}
}

func TestACommandChangesNothingOfAFileThatItCannotOpen(t *testing.T) {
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
