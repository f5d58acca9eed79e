package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A mirror keeps one build the same in the cache and in a remote bucket. Each side repairs the other.
type mirror struct {
	*remoteBucket
	copy    *cache.Copy
	changed *wait.Signal // fires when the copy gains or loses a chunk
	// verified[i] is true if this process has written chunk i to the bucket, or has read it back and found it correct.
	verified []bool
}

func (r *remoteBucket) mirror(c *cache.Copy, changed *wait.Signal) *mirror {
	return &mirror{remoteBucket: r, copy: c, changed: changed, verified: make([]bool, c.Manifest().NumChunks())}
}

func (m *mirror) key(chunk int) string { return key(m.copy.Manifest().ID(), strconv.Itoa(chunk)) }

// complete returns nil once the bucket has the whole build. It first reads the chunks that are there, to check them and
// to fill the cache. It then writes each of the others as soon as the cache gains it, and the manifest last.
//
// It reads so many chunks at once, and calls incomplete if chunks are still missing once all that the bucket has is here.
func (m *mirror) complete(ctx context.Context, reads int, incomplete func()) error {
	build := m.copy.Manifest().ID()
	names, err := m.list(ctx, key(build, ""))
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, name := range names {
		listed[key(build, name)] = true
	}
	unread := m.chunks(func(i int) bool { return !m.verified[i] && listed[m.key(i)] || m.verified[i] && !m.copy.Has(i) })
	if err := each(ctx, m.remoteBucket, reads, unread, m.download); err != nil {
		return err
	}
	if m.copy.HeldBytes() < m.copy.Manifest().Size() {
		incomplete()
	}
	if err := m.uploadAsGained(ctx, m.chunks(func(i int) bool { return !m.verified[i] })); err != nil {
		return err
	}
	return m.write(ctx, key(build, manifestName), m.manifestObject())
}

func (m *mirror) uploadAsGained(ctx context.Context, chunks []int) error {
	group, running := errgroup.WithContext(ctx)
	for len(chunks) > 0 && running.Err() == nil {
		gained := m.changed.Next()
		var waiting []int
		for _, i := range chunks {
			if !m.copy.Has(i) || !m.start(running, group, func(ctx context.Context) error { return m.upload(ctx, i) }) {
				waiting = append(waiting, i)
			}
		}
		chunks = waiting
		if len(chunks) > 0 {
			wait.For(running, gained)
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (m *mirror) upload(ctx context.Context, i int) error {
	piece, err := m.copy.Piece(i, "", nil)
	if err == nil {
		err = m.write(ctx, m.key(i), piece)
	}
	m.verified[i] = err == nil
	return err
}

// download checks a chunk's object and, if it is correct, puts it into the cache.
func (m *mirror) download(ctx context.Context, i int) error {
	piece, err := m.read(ctx, m.key(i), m.copy.Manifest().ChunkLen(i))
	if err != nil && err != errNoObject {
		return err
	}
	plain, err := m.copy.Manifest().Decode(i, piece, nil)
	m.verified[i] = err == nil
	if !m.verified[i] {
		return nil
	}
	return m.copy.PutPiece(i, plain)
}

func (m *mirror) chunks(chosen func(i int) bool) (chunks []int) {
	for i := range m.verified {
		if chosen(i) {
			chunks = append(chunks, i)
		}
	}
	return chunks
}

var errUnread = errors.New("the bucket could not be read")

// check reads the build back from the bucket. It fails if any of it is wrong, or with errUnread if the bucket cannot be read.
func (m *mirror) check(ctx context.Context) error {
	if err := each(ctx, m.remoteBucket, backgroundRequests, m.chunks(func(int) bool { return true }), m.download); err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	if i := slices.Index(m.verified, false); i >= 0 {
		return fmt.Errorf("the bucket's %s is missing or wrong", m.key(i))
	}
	want := m.manifestObject()
	found, err := m.read(ctx, key(m.copy.Manifest().ID(), manifestName), len(want))
	if err != nil && err != errNoObject {
		return fmt.Errorf("%w: %w", errUnread, err)
	} else if err == nil && !bytes.Equal(found, want) {
		err = errors.New("it differs from the build's")
	}
	if err != nil {
		return fmt.Errorf("the bucket's manifest: %w", err)
	}
	return nil
}

func (m *mirror) manifestObject() []byte {
	manifestObject, err := proto.Marshal(&api.Offer{Signature: m.copy.Signature(), Manifest: m.copy.Manifest().Bytes()})
	if err != nil {
		panic("store: a parsed message does not marshal: " + err.Error())
	}
	return manifestObject
}
