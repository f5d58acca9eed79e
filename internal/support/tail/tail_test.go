package tail

import (
	"fmt"
	"testing"
)

func TestTheEndIsKeptWithoutHalfACharacter(t *testing.T) {
	b := Buffer{MaxBytes: 10}
	fmt.Fprint(&b, "far more than is kept, é")
	fmt.Fprint(&b, "one\ntwo\n\n")
	if all, last := b.String(), b.LastLine(); all != "one\ntwo" || last != "two" {
		t.Errorf("it kept %q, ending in %q", all, last)
	}
}
