package builder

import "testing"

// T17. Where git reports a conflict, a revert counts if it has touched every file of the change.
func TestARevertOfHalfAFileDoesNotCountAlthoughTheNextLineHasBeenEdited(t *testing.T) {
	const between = "\n1\n2\n3\n4\n5\n6\n"
	w := newRevertWorld(t)
	w.change("code.txt", "sound"+between+"sound\nnext")
	bad := w.change("code.txt", "harmless"+between+"bad\nnext")
	w.change("code.txt", "harmless"+between+"bad\nedited")
	w.write("code.txt", "sound"+between+"bad\nedited\n")
	revert := w.commit("Revert\n\nThis reverts commit " + bad + ".")
	w.git("push", "origin", "main")

	space, release := w.builder(Config{}).workspace("web")
	defer release()
	tip, err := space.mirror.fetch(t.Context(), w.service.Source)
	if err != nil {
		t.Fatal(err)
	}
	later, err := space.mirror.commitsAfter(t.Context(), w.job(bad), tip)
	if err != nil {
		t.Fatal(err)
	}
	if FindRevert(records(later), bad) == revert {
		t.Error("the commit counts as reverted, although its bad line is still there")
	}
}
