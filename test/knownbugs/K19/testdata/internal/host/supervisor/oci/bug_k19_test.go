package oci

import "testing"

func TestAnImagesPageIsNoOlderOnAHostThatNeverRanTheBadBuild(t *testing.T) {
	bad, earlier := timeIn(t, new(Layers), imageAt(t, 2000, "bad"), "page"), timeIn(t, new(Layers), imageAt(t, 1000, "earlier"), "page")
	if earlier <= bad {
		t.Errorf("the bad page has the time %d on one host, and the earlier one %d on another", bad, earlier)
	}
}
