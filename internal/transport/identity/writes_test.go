package identity

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHungDiskDoesNotHoldUpAHostOrARelay(t *testing.T) {
	for _, role := range []api.Role{api.Role_ROLE_HOST, api.Role_ROLE_RELAY} {
		t.Run(role.String(), func(t *testing.T) {
			t.Parallel()
			authority := NewAuthority()
			id := must(authority.NewIdentity(&api.Node{Name: "n", Role: role, Region: "r", Address: "n:1"}, authority.Sign(&api.MemberList{})))
			id.dir = t.TempDir()
			id.saving.Lock() // as a write that hangs does
			adopted := make(chan error, 1)
			go func() { adopted <- id.AdoptMemberList(authority.Sign(&api.MemberList{Version: 7})) }()
			select {
			case <-adopted:
			case <-time.After(15 * writePatience):
				t.Error("it waits for its disk")
			}
			if id.MemberList().Version != 7 {
				t.Error("the list is not in force")
			}
			id.saving.Unlock()
			for id.savedList.Load().Version != 7 {
				time.Sleep(time.Millisecond)
			}
		})
	}
}
