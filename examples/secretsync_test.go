package examples

import (
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestSecretsFollowAnOutsideStore(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "curl")
	r := startSecrets(t)
	var values sync.Map
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if value, ok := values.Load(request.URL.Path); ok {
			io.WriteString(w, value.(string)+"\n")
			return
		}
		w.Header().Set("Content-Length", "100")
		io.WriteString(w, "the first half of a value")
	}))
	defer store.Close()
	follow := func() (string, error) {
		script := exec.Command("sh", "secrets/sync.sh", "secrets", `curl -fsS --noproxy '*' `+store.URL+`/"$1"`, "signing-key", "api-keys")
		script.Env = append(os.Environ(), "FLEETWAVE_IDENTITY="+r.fleet.Admin(),
			"XDG_RUNTIME_DIR="+t.TempDir(), "PATH="+filepath.Dir(r.fleet.Program)+":"+os.Getenv("PATH"))
		output, err := script.CombinedOutput()
		return string(output), err
	}
	mustFollow := func(pattern string) {
		t.Helper()
		output, err := follow()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		mustMatch(t, output, pattern)
	}

	secondKey := rand.Text()
	values.Store("/signing-key", secondKey)
	if output, err := follow(); err == nil {
		t.Errorf("the store broke off, and the script said: %s", output)
	}
	values.Store("/signing-key", r.firstKey)
	values.Store("/api-keys", r.apiKey)
	mustFollow(`(?s)Version 1 of secret signing-key.* has this value already.*Version 1 of secret api-keys`)

	values.Store("/signing-key", secondKey)
	mustFollow(`(?s)Stored version 2 of secret signing-key.*Revision 2 `)
	r.do("watch", "secrets")
	r.awaitSigningWith(secondKey)

	r.do("rollback", "secrets", "--secret", "signing-key")
	mustFollow(`(?s)Version 2 of secret signing-key.* has this value already.*--again`)
	r.awaitSigningWith(r.firstKey)
}
