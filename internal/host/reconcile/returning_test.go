package reconcile

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostThatIsCutOffReturnsToNoFormerDataUserOrSecret(t *testing.T) {
	for name, state := range map[string]func(run *api.Run, version uint32){
		"nothing": func(*api.Run, uint32) {},
		"data":    func(run *api.Run, version uint32) { run.Data = strings.Repeat("d", int(version)) },
		"user":    func(run *api.Run, version uint32) { run.User = strings.Repeat("u", int(version)) },
		"secret": func(run *api.Run, version uint32) {
			run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Name: "db", Version: version}}
		},
	} {
		w := newWorld(t)
		w.m.MissingSecret = func([]*api.SecretRef) error { return nil }
		w.play("holds A B")
		for i, text := range []string{"1 stable=A", "2 stable=B"} {
			goal := parseGoal(strings.Fields(text))
			goal.Stable.Sequence = uint64(i + 1)
			state(goal.Stable.Run, uint32(i+1))
			w.m.Goal(&api.Signed{}, goal)
			w.play("wait 1m")
		}
		w.m.edit(w.m.stable()).GaveUp = true
		if got := w.m.lastGood().GetId(); (got == "A") != (name == "nothing") {
			t.Errorf("after a change of %s, the last good release is %q", name, got)
		}
	}
}
