package builder

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAPasswordThatBeginsLikeAPortIsNotQuoted(t *testing.T) {
	_, err := remoteBranch(t.Context(), t.TempDir(), &api.Source{Repository: "http://127.0.0.1:1/hunter2@127.0.0.1/web"}, "main")
	if err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("got %v", err)
	}
}
