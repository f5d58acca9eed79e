package agent

import (
	"os"
	"testing"
	"testing/synctest"
)

func TestASecretDoesNotWaitForAHungDiskAndIsSavedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSecretStore(t.Context(), nil, t.TempDir(), func() {})
		svc := s.service("app")
		svc.unsaved["id"] = []byte("sealed")
		if err := svc.saving.Lock(t.Context()); err != nil { // as a write that hangs does
			t.Fatal(err)
		}
		if s.save(svc) == nil {
			t.Fatal("it counts as saved, so it would not be tried again")
		}
		svc.saving.Unlock()
		err := s.save(svc)
		if saved, _ := os.ReadFile(s.path("app", "id")); err != nil || string(saved) != "sealed" {
			t.Errorf("the file has %q: %v", saved, err)
		}
	})
}
