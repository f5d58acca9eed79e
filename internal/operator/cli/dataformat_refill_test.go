package cli

import (
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAFolderThatItsNodeHasRefilledIsAccepted(t *testing.T) {
	for _, role := range []api.Role{api.Role_ROLE_HOST, api.Role_ROLE_STORE} {
		dir := t.TempDir()
		if err := os.Mkdir(dir+"/builds", 0o700); err != nil {
			t.Fatal(err)
		}
		if err := claimFormat(dir, role); err != nil {
			t.Error(err)
		}
	}
}
