package identity

import (
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestSessionsThatAreSavedAtOnceLeaveOneThatLoads(t *testing.T) {
	authority, dir := NewAuthority(), t.TempDir()
	var logins sync.WaitGroup
	for range 20 {
		id := must(authority.NewIdentity(&api.Node{Name: "job", Role: api.Role_ROLE_DEPLOY, Session: &api.Session{}}, nil))
		if err := id.AdoptMemberList(authority.Sign(&api.MemberList{})); err != nil {
			t.Fatal(err)
		}
		logins.Go(func() {
			if err := id.SaveSessionTo(dir); err != nil {
				t.Error(err)
			} else if _, err := Load(dir); err != nil {
				t.Error(err)
			}
		})
	}
	logins.Wait()
	if err := writePEM(dir, KeyFile, encodeKey(NewKey())); err != nil || !HoldsSession(dir) {
		t.Errorf("what a killed login leaves cannot be replaced: %v", err)
	}
}
