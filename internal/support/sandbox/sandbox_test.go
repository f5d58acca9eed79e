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
