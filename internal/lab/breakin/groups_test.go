package breakin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAMemberOfManyGroupsSignsInOrIsToldWhyNot(t *testing.T) {
	f := newTarget(t)
	people := f.newProvider(&api.Provider{Name: "people", ClientId: "fleetwave"})
	f.setAccess([]*api.Provider{people.Provider}, &api.RoleGrant{Provider: "people", Groups: []string{"operations"}, Role: api.Role_ROLE_ADMIN})
	signIn := func(groups int) error {
		var claims strings.Builder
		for i := range groups {
			fmt.Fprintf(&claims, `"/corvane/engineering/platform/team-%04d", `, i)
		}
		_, err := people.signIn(olga + `, "groups": [` + claims.String() + `"operations"]`)
		return err
	}
	if err := signIn(500); err != nil {
		t.Error(err)
	}
	if err := signIn(700); !strings.Contains(fmt.Sprint(err), "fewer groups") {
		t.Errorf("got %v", err)
	}
}
