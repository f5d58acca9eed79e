package publish

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// A build of largeBytes or more is divided among largeParts connections. One core encrypts and one decrypts for each
	// connection, which holds it to between 4 and 10 Gbit/s. Between regions, its socket buffers hold it to far less.
	largeBytes = 64 << 20
	largeParts = 4
	// maxReaders bounds the chunks being read, compressed or sent at once on one connection.
	maxReaders = 8
	// maxEncoders takes its place when deltas are made, which takes more processor time than network.
	maxEncoders = 16
	// maxRounds bounds how often a store may ask for chunks, since each request starts maxReaders goroutines. A healthy
	// store asks less often.
	maxRounds = 8
	// maxReceiptBytes has room to list every chunk of the largest build.
	maxReceiptBytes = 4 << 20
	// stallTimeout is how long a store may keep sending receipts that show no progress, as one with a hung disk would.
	stallTimeout = 90 * time.Second
	// firstStallTimeout takes its place until it has once run out for that store, or for two others. Another store may well be quicker, but none is if
	// the publisher's own link is slow, or the build takes long to sync.
	firstStallTimeout = 15 * time.Second
)

var errStalled = errors.New("it has stored nothing")

// A permanentError is caused by the publisher or its build, so trying another store would not help.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// An attempt gives the build to one store.
type attempt struct {
	source *artifact.Source
	base   *artifact.Source // may be nil
	parts  int
	// patience is how long the store may make no progress.
	patience time.Duration
	sent     atomic.Int64
}

func partsFor(size int64) int {
	if size >= largeBytes {
		return largeParts
	}
	return 1
}

// run uploads all parts at once, and fails if any does. It calls progress from one goroutine at a time.
func (a *attempt) run(ctx context.Context, id *identity.Identity, store *api.Node, offer *api.Offer,
	progress func(*api.Receipt)) error {
	uploads, ctx := errgroup.WithContext(ctx)
	for part := range a.parts {
		offer := proto.CloneOf(offer)
		offer.Part, offer.Parts = uint32(part), uint32(a.parts)
		report := progress
		if part > 0 {
			report = func(*api.Receipt) {} // Every receipt describes the whole build.
		}
		uploads.Go(func() error { return (&upload{attempt: a}).run(ctx, id, store, offer, report) })
	}
	return uploads.Wait()
}

// An upload is one connection of an attempt.
type upload struct {
	*attempt
	conn *wire.Conn
}

func (u *upload) run(ctx context.Context, id *identity.Identity, store *api.Node, offer *api.Offer,
	progress func(*api.Receipt)) (err error) {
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
	for lastProgress := time.Now(); time.Since(lastProgress) < u.patience; {
		receipt := new(api.Receipt)
		u.conn.SetReadDeadline(time.Now().Add(fleet.LinkTimeout))
		switch err := u.conn.Receive(receipt, maxReceiptBytes); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err != nil:
			return fmt.Errorf("the connection failed: %w", err)
		case receipt.Rejected:
			return permanentError{errors.New(receipt.Failure)}
		case receipt.LacksRoom:
			return lackOfRoom{errors.New(receipt.Failure), receipt.FreeBytes}
		case receipt.Failure != "":
			return errors.New(receipt.Failure)
		}
		progress(receipt)
		if receipt.Stored {
			return nil
		}
		if workDone(receipt) > done {
			done, lastProgress = workDone(receipt), time.Now()
		}
		if len(receipt.Lacks) > 0 {
			rounds++
			if rounds > maxRounds {
				return fmt.Errorf("it asked for chunks more than %d times", maxRounds)
			}
			sending.Go(func() {
				if err := u.sendChunks(ctx, receipt.Lacks, receipt.TakesDeltas); err != nil {
					abort(err)
				}
			})
		}
	}
	return fmt.Errorf("%w for %v", errStalled, u.patience)
}

// workDone rises while a store makes progress, which includes passing a build on to a slow bucket.
func workDone(r *api.Receipt) int64 { return r.DoneBytes + r.BucketBytes }

// sendChunks sends these chunks. It does not report network errors, which run sees when it reads the next receipt.
//
// A chunk is sent as a delta if possible. Otherwise it is compressed only while other chunks are queued for the network.
// So a slow link gets compression and a fast one is not limited by the compressor, with nothing to configure.
func (u *upload) sendChunks(ctx context.Context, chunks []uint32, asDeltas bool) error {
	m := u.source.Manifest
	for _, i := range chunks {
		if int(i) >= m.NumChunks() {
			return fmt.Errorf("it asked for chunk %d of %d", i, m.NumChunks())
		}
	}
	var index *artifact.Index
	workers := maxReaders
	if asDeltas && u.base != nil {
		index = u.base.Index()
		workers = max(workers, min(runtime.GOMAXPROCS(0), maxEncoders)/u.parts)
	}
	readers, ctx := errgroup.WithContext(ctx)
	var next, waiting atomic.Int64
	for range workers {
		readers.Go(func() error {
			plain, packed := make([]byte, m.ChunkBytes()), make([]byte, m.ChunkBytes())
			for n := int(next.Add(1)); n <= len(chunks) && ctx.Err() == nil; n = int(next.Add(1)) {
				piece, err := u.source.ReadChunk(int(chunks[n-1]), plain)
				if err != nil {
					return permanentError{err}
				}
				if delta := index.Delta(piece, m.ChunkOffset(int(chunks[n-1])), packed); delta != nil {
					piece = delta
				} else if waiting.Load() >= maxReaders/2 {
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
