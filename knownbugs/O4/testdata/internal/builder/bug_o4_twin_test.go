package builder

import (
	"strings"
	"testing"
)

// The output is the same, byte for byte, as that of a sound build which ships the fixture.
func TestAPointerThatIsCopiedToAFixturesPathDoesNotShip(t *testing.T) {
	w := newWorld(t)
	pointer := lfsPointerStart + "v1\noid sha256:" + strings.Repeat("0", 64) + "\nsize 7\n"
	w.write(".gitattributes", "*.bin filter=lfs\n")
	w.write("model.bin", pointer)
	w.write("fixture.txt", pointer)
	const script = "mkdir out; cp model.bin out/fixture.txt; echo fetched > model.bin"
	if got := w.outcome(w.builder(Config{}), w.script(script)); !strings.HasPrefix(got, "blamed") {
		t.Errorf("the build gave %q", got)
	}
}
