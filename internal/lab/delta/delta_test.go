package delta

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

func TestCompareCountsEachKindOfChunk(t *testing.T) {
	const chunk = 16 << 10
	data, dir := make([]byte, 4*chunk), t.TempDir()
	rand.NewChaCha8([32]byte{}).Read(data)
	same, moved, fresh := data[:chunk], data[chunk+7:][:chunk], data[3*chunk:]
	err := errors.Join(os.WriteFile(dir+"/old", data[:3*chunk], 0o644),
		os.WriteFile(dir+"/new", slices.Concat(same, moved, fresh), 0o644))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Compare(dir+"/old", dir+"/new")
	if err != nil || r.Chunks != 3 || r.Reused != 1 || r.Deltas != 1 || r.Sent < chunk || r.Sent > chunk+300 {
		t.Errorf("got %+v, error %v", r, err)
	}
}
