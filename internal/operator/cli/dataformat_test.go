package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAFolderThatANodeCannotUseIsLeftAsItIs(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	for _, c := range []struct {
		role        api.Role
		files, says string
	}{
		{api.Role_ROLE_HOST, "format-3 raft", "is a controller's data folder"},
		{api.Role_ROLE_CONTROLLER, "fleetwave-store format-2", "is another node's data folder"},
		{api.Role_ROLE_CONTROLLER, "format-2 raft", "only fleetwave-migrate can convert: put that beside"},
		{api.Role_ROLE_CONTROLLER, "format-4 raft", "run the newer Fleetwave again"},
	} {
		dir := t.TempDir()
		for name := range strings.FieldsSeq(c.files) {
			if err := os.WriteFile(filepath.Join(dir, name), nil, 0o644); err != nil {
				t.Fatal(err)
			}
		}
		err := claimFormat(dir, c.role)
		entries, _ := os.ReadDir(dir)
		var left []string
		for _, entry := range entries {
			left = append(left, entry.Name())
		}
		if !strings.Contains(fmt.Sprint(err), c.says) || strings.Join(left, " ") != c.files {
			t.Errorf("%v with %s says %v, and leaves %v", c.role, c.files, err, left)
		}
	}
}
