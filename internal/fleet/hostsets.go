package fleet

import "github.com/RoaringBitmap/roaring/v2"

// A decoded set of hosts keeps ranges as runs. To combine runs with the lists of another set, the library expands both into bitmaps,
// which was most of a leader's garbage in a large fleet. See journal/many-services.md.

// WithoutRuns returns a copy of a set that is quick to combine with others.
func WithoutRuns(set *roaring.Bitmap) *roaring.Bitmap { return roaring.BitmapOf(set.ToArray()...) }
