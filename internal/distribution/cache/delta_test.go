package cache

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// relinked is a store that holds two builds which share no chunk, and differ little.
type relinked struct {
	old, next *artifact.Source
	store     *Cache
	seed      *Copy
}

func newRelinked(t *testing.T) relinked {
	data := random(1, 16*chunk)
	r := relinked{old: program(t, data), store: open(t, t.TempDir(), Options{Seed: true})}
	for i := 0; i < len(data); i += 256 {
		data[i]++
	}
	r.next = program(t, slices.Insert(data, 99, 1, 2, 3)[:len(data)])
	<-r.store.startIndex(mustFetch(t, r.store, r.old)).done
	r.seed = mustFetch(t, r.store, r.next)
	t.Cleanup(func() { check(t, r.store.Keep(nil)) }) // ends its work in the background
	return r
}

// host begins the next build on a new host, and gives its copy of the old one if it is to have one.
func (r relinked) host(t *testing.T, withBase bool) (next, base *Copy) {
	d := open(t, t.TempDir(), Options{})
	if withBase {
		base = mustFetch(t, d, r.old)
	}
	next, err := d.Begin(r.next.Manifest, signature, r.old.Manifest.ID())
	check(t, err)
	return next, base
}

// pull moves every chunk as the swarm would, and gives the share of the build that was sent.
func pull(t *testing.T, to, from *Copy) float64 {
	t.Helper()
	sent := 0
	for i := range to.Manifest().NumChunks() {
		for try := 0; !to.Has(i); try++ {
			piece, err := from.Piece(i, to.BaseFor(i), nil)
			check(t, err)
			sent += len(piece)
			if err := to.PutPiece(i, piece); err != nil && try == 0 {
				wantError(t, err, ErrNoBase)
			} else {
				check(t, err)
			}
		}
	}
	wantWhole(t, to)
	return float64(sent) / float64(to.Manifest().Size())
}

func wantShare(t *testing.T, who string, share, least, most float64) {
	t.Helper()
	if share < least || share > most {
		t.Errorf("%s was sent %.3f of the build, want %v to %v", who, share, least, most)
	}
}

func TestDeltasAreMadeByStoresAndForwardedByHosts(t *testing.T) {
	r := newRelinked(t)
	first, _ := r.host(t, true)
	second, _ := r.host(t, true)
	newcomer, _ := r.host(t, false)
	wantShare(t, "the first host", pull(t, first, r.seed), 0, 0.01)
	wantShare(t, "its neighbour", pull(t, second, first), 0, 0.01)
	wantShare(t, "a host without the base", pull(t, newcomer, second), 1, 1)
}

func TestOneRequestHasTheRestEncoded(t *testing.T) {
	r := newRelinked(t)
	_, err := r.seed.Piece(7, r.old.Manifest.ID(), nil)
	check(t, err)
	r.seed.encoder.ahead.Lock()
	defer r.seed.encoder.ahead.Unlock()
	for i := range r.next.Manifest.NumChunks() {
		if !r.seed.encoder.pieces.knows(pieceKey{i, r.old.Manifest.ID()}) {
			t.Errorf("chunk %d was not encoded", i)
		}
	}
}

func TestDamagedBaseOnAHostBlamesNobody(t *testing.T) {
	r := newRelinked(t)
	next, base := r.host(t, true)
	flip(t, base.Dir()+"/server", 5*chunk+chunk/2)
	wantShare(t, "the host", pull(t, next, r.seed), 1./16, 1./4)
	if base.Has(5) {
		t.Error("the base's damaged chunk is still held")
	}
}

func TestDamagedBaseOnAStoreMakesNoBadDelta(t *testing.T) {
	r := newRelinked(t)
	base, _ := r.store.Get(r.old.Manifest.ID())
	flip(t, base.Dir()+"/server", 5*chunk+chunk/2)
	next, _ := r.host(t, true)
	wantShare(t, "the host", pull(t, next, r.seed), 1./16, 1./4)
}

func TestBadDeltaBlamesItsSender(t *testing.T) {
	r := newRelinked(t)
	next, base := r.host(t, true)
	piece, err := r.seed.Piece(3, base.Manifest().ID(), nil)
	check(t, err)
	wantError(t, next.PutPiece(4, piece), ErrBadPiece)
	otherBase := slices.Clone(piece)
	otherBase[1]++
	wantError(t, next.PutPiece(3, otherBase), ErrBadPiece)
	if !base.IsWhole() || next.BaseFor(3) == "" || next.BaseFor(4) == "" {
		t.Error("the base took the blame")
	}
}

func TestBaseMayChangeOrGoWhileADeltaIsOnItsWay(t *testing.T) {
	r := newRelinked(t)
	next, base := r.host(t, true)
	piece3, err := r.seed.Piece(3, base.Manifest().ID(), nil)
	check(t, err)
	piece4, err := r.seed.Piece(4, base.Manifest().ID(), nil)
	check(t, err)

	_, err = next.cache.Begin(r.next.Manifest, signature, "another")
	check(t, err)
	check(t, next.PutPiece(3, piece3))
	check(t, next.cache.Keep([]string{r.next.Manifest.ID()}))
	wantError(t, next.PutPiece(4, piece4), ErrNoBase)
}

func TestRestartedStoreStillMakesDeltas(t *testing.T) {
	r := newRelinked(t)
	store := open(t, r.store.dir, Options{Seed: true})
	defer store.Keep(nil)
	seed, _ := store.Get(r.next.Manifest.ID())
	<-store.startIndex(store.peek(r.old.Manifest.ID())).done
	next, _ := r.host(t, true)
	wantShare(t, "the host", pull(t, next, seed), 0, 0.01)
}

func TestPartOfALargeChunkIsCheckedAlone(t *testing.T) {
	const section = artifact.SectionBytes
	data := random(1, 1024*section+99) // large enough for chunks of two sections
	c := mustFetch(t, open(t, t.TempDir(), Options{}), program(t, data))
	flip(t, c.Dir()+"/server", 7*section+5)
	for _, part := range [][2]int{{3, 9}, {section - 1, 5*section + 1}, {2 * section, 7 * section}, {len(data) - 200, len(data)}} {
		p := make([]byte, part[1]-part[0])
		if err := c.readChecked(p, int64(part[0])); err != nil || !slices.Equal(p, data[part[0]:part[1]]) {
			t.Errorf("bytes %v were not read: %v", part, err)
		}
	}
	wantError(t, c.readChecked(make([]byte, 10), 8*section-20), ErrMissing)
	if c.Has(3) {
		t.Error("the damaged chunk is still held")
	}
}
