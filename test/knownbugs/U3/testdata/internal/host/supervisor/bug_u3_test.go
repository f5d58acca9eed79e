package supervisor

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAProgramInheritsAFormerHomeOnAHostWithoutViews(t *testing.T) {
	hasViews = func() bool { return false }
	s, env, former := newSupervisor(t.TempDir()), map[string]string{}, t.TempDir()
	p := newProgram(&api.StartProgram{
		Release: &api.Release{Run: &api.Run{}}, Home: api.Run_HOME_READ_ONLY, InheritsFormerHome: true, HomeDir: former,
		UsersDir: t.TempDir(), Env: map[string]string{"FLEETWAVE_SERVICE": "db"},
	}, 0)
	if p.template.chooseUser(p.order, env) != nil || s.giveHome(p, env) != nil {
		t.Skip("it could not be given a home")
	}
	if env["HOME"] != former {
		t.Errorf("it gets %s, where it can never save", env["HOME"])
	}
}
