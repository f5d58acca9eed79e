package fleet

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestATokenMustSayWhomItIsFor(t *testing.T) {
	web := &api.Selector{Labels: map[string]*api.Values{"tier": {AnyOf: []string{"web"}}}}
	for _, c := range []struct {
		request *api.CreateTokenRequest
		advice  string
	}{
		{&api.CreateTokenRequest{Role: api.Role_ROLE_HOST}, "--any-host"},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_HOST, Name: "web1", Labels: &api.Selector{}}, "--any-host"},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_HOST, Labels: web, AnyHost: true}, "not both"},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_VIEW, AnyHost: true}, "only for"},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_RELAY}, "--name"},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_STORE, Labels: web}, "--name"},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_HOST, Labels: web}, ""},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_HOST, AnyHost: true}, ""},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_STORE, Name: "s1"}, ""},
		{&api.CreateTokenRequest{Role: api.Role_ROLE_BUILDER}, ""},
	} {
		if err := CheckTokenRequest(c.request); (err == nil) != (c.advice == "") || err != nil && !strings.Contains(err.Error(), c.advice) {
			t.Errorf("%v: %v", c.request, err)
		}
	}
}
