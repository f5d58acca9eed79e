package builder

import "testing"

func TestTwoBuildersDoNotShareAFolder(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	first, err := lockFolder(t.Context(), data)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := lockFolder(t.Context(), data); err == nil {
		t.Error("a second builder got the folder")
	}
	first.Close()
	if _, err := lockFolder(t.Context(), data); err != nil {
		t.Error(err)
	}
}
