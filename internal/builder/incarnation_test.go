package builder

import "testing"

func TestANewServiceGetsNothingOfADeletedOneOfItsName(t *testing.T) {
	w, data := newWorld(t), t.TempDir()
	commit := w.script("echo x >> ~/builds; wc -l < ~/builds > out")
	for _, step := range []struct {
		created int64
		builds  string
	}{{0, "1"}, {0, "2"}, {7, "1"}, {7, "2"}, {8, "1"}} {
		w.createdMs = step.created
		w.expectOutcome(w.isolatingBuilder(data), commit, "built: "+step.builds)
	}
}
