package store

import "testing"

func TestWhatABucketTakesCountsAsProgress(t *testing.T) {
	_, remote, err := openBackend(t.Context(), startS3(t), "")
	must(t, err)
	defer remote.bucket.Close()
	for _, object := range []string{key("a", "0"), key("a", "1"), key("b", "0")} {
		must(t, remote.write(t.Context(), object, make([]byte, 100)))
	}
	if got := remote.writtenBytes("a"); got != 200 {
		t.Errorf("%d bytes count, want 200", got)
	}
}
