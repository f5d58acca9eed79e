package fleet

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestARepositoryIsTheSameOverSSH(t *testing.T) {
	for address, want := range map[string]bool{
		"git@git.example.com:team/app.git": true, "ssh://git@git.example.com:2222/team/app": true,
		"git@git.example.com:team/other.git": false, "git@example.com:team/app": false, "https://git.example.com:8443/team/app": false, "/team/app": false,
	} {
		if SameBranch(&api.Source{Repository: "https://git.example.com/team/app"}, &api.Source{Repository: address}) != want {
			t.Errorf("%s is the same: %t", address, !want)
		}
	}
}
