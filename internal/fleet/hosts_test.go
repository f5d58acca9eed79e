package fleet

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
)

// The leader works on a relay's sets outside DecodeHosts, where nothing would recover from a panic.
func FuzzDecodeHosts(f *testing.F) {
	runs, dense := roaring.New(), roaring.New()
	runs.AddRange(5, 70_000)
	for i := range uint32(5000) {
		dense.Add(3 * i)
	}
	others := []*roaring.Bitmap{roaring.BitmapOf(1, 2, 99, 1<<16), runs, dense}
	for _, set := range others {
		f.Add(EncodeHosts(set))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		set, err := DecodeHosts(data)
		if err != nil {
			return
		}
		for _, other := range others {
			both, rest := roaring.And(other, set), roaring.AndNot(other, set)
			if both.GetCardinality()+rest.GetCardinality() != other.GetCardinality() {
				t.Fatalf("%d hosts are in it and %d are not, of %d",
					both.GetCardinality(), rest.GetCardinality(), other.GetCardinality())
			}
			for _, made := range []*roaring.Bitmap{set, both, rest, roaring.FastOr(set, other, set), roaring.AndNot(set, other)} {
				if again, err := DecodeHosts(EncodeHosts(made)); err != nil || again.GetCardinality() != made.GetCardinality() {
					t.Fatalf("a set that was made from it does not survive encoding: %v", err)
				}
			}
		}
	})
}
