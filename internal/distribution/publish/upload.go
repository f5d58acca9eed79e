package publish

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// maxReaders bounds the chunks being read, compressed or sent at once.
	maxReaders = 8
	// maxRounds is more than a sound store asks for. Each takes its own readers.
	maxRounds = 8
	// maxReceiptBytes has room to list every chunk of the largest build.
	maxReceiptBytes = 4 << 20
	// stallTimeout is how long a store may keep talking while it gains nothing, as one with a hung disk would.
	stallTimeout = 90 * time.Second
)

// A hopeless error is the publisher's own, so trying another store would not help.
type hopeless struct{ error }

func (h hopeless) Unwrap() error { return h.error }

// An upload is one attempt, on one store.
type upload struct {
	source *artifact.Source
	conn   *wire.Conn
	sent   atomic.Int64
}

func (u *upload) run(ctx context.Context, id *identity.Identity, store *api.Node, offer *api.Offer,
	progress func(doneBytes int64)) (err error) {
	dialling, cancel := context.WithTimeout(ctx, fleet.LinkTimeout)
	u.conn, err = wire.Dial(dialling, id, store, wire.Upload)
	cancel()
	if err != nil {
		return err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	context.AfterFunc(ctx, func() { u.conn.Close() })

	// A failed send is not reported: the store's last receipt, or its silence, explains it better.
	sending.Go(func() { u.conn.Send(offer) })
	var done, rounds int64
	for gained := time.Now(); time.Since(gained) < stallTimeout; {
		receipt := new(api.Receipt)
		u.conn.SetReadDeadline(time.Now().Add(fleet.LinkTimeout))
		switch err := u.conn.Receive(receipt, maxReceiptBytes); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err != nil:
			return fmt.Errorf("lost touch: %w", err)
		case receipt.Rejected:
			return hopeless{errors.New(receipt.Failure)}
		case receipt.Failure != "":
			return errors.New(receipt.Failure)
		}
		if progress(receipt.DoneBytes); receipt.Stored {
			return nil
		}
		if receipt.DoneBytes > done {
			done, gained = receipt.DoneBytes, time.Now()
		}
		if len(receipt.Lacks) > 0 {
			if rounds++; rounds > maxRounds {
				return fmt.Errorf("it asked for chunks more than %d times", maxRounds)
			}
			sending.Go(func() {
				if err := u.deliver(ctx, receipt.Lacks); err != nil {
					abort(err)
				}
			})
		}
	}
	return fmt.Errorf("it has stored nothing for %v", stallTimeout)
}

// deliver sends these chunks. Its error is never the network's.
//
// A chunk is compressed only while others wait for the network. So a fast link is not held to the compressor's speed,
// a slow one gets the benefit, and nobody has to say which it is.
func (u *upload) deliver(ctx context.Context, chunks []uint32) error {
	m := u.source.Manifest
	for _, i := range chunks {
		if int(i) >= m.NumChunks() {
			return fmt.Errorf("it asked for chunk %d of %d", i, m.NumChunks())
		}
	}
	readers, ctx := errgroup.WithContext(ctx)
	var next, waiting atomic.Int64
	for range maxReaders {
		readers.Go(func() error {
			plain, packed := make([]byte, m.ChunkBytes()), make([]byte, m.ChunkBytes())
			for n := int(next.Add(1)); n <= len(chunks) && ctx.Err() == nil; n = int(next.Add(1)) {
				piece, err := u.source.ReadChunk(int(chunks[n-1]), plain)
				if err != nil {
					return hopeless{err}
				}
				if waiting.Load() >= maxReaders/2 {
					piece = artifact.Encode(piece, packed)
				}
				header, err := wire.Frame(&api.Delivery{Chunk: chunks[n-1], PieceBytes: uint32(len(piece))})
				if err != nil {
					return err
				}
				// Counted first, because the store's last receipt can arrive before the write returns.
				u.sent.Add(int64(len(piece)))
				waiting.Add(1)
				if u.conn.WriteAll(header, piece) != nil {
					return nil
				}
				waiting.Add(-1)
			}
			return nil
		})
	}
	return readers.Wait()
}
