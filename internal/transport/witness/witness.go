// Package witness is the part of a store that remembers how far the controllers' log has got. Package consensus says why
// that is needed, and what marks and fences are.
package witness

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/checksum"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/guardcall"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// slotBytes is the space in the witness's file for each of the two copies of its state.
const slotBytes = 32 << 10

// A Witness records the position of the controllers' last committed entry, and refuses marks from terms that have been
// fenced. It runs inside a store, and needs only a folder and a port.
//
// Controllers sign the marks, so a stolen store can neither invent one nor stall the fleet with one that is too high.
// It can claim to have no mark, which makes a bare majority wait. It can also report an older mark than it
// acknowledged, as can a store whose disk was rolled back. That loses a decision only if no other store has the mark, a
// controller's disk is old too, and all other controllers with the decision are down. The leader renews the marks twice
// a second.
type Witness struct {
	// Boot is the boot clock. A test may replace it before the first call.
	Boot func() time.Duration

	id   *identity.Identity
	log  *slog.Logger
	save func(*api.Testimony) error
	// warnings spaces out the lines about a failure to save, which repeats with every mark.
	warnings rate.Sometimes

	mu    wait.Mutex // guards the rest
	time  timekeeper
	kept  *api.Testimony // the signed mark and fence, as saved on disk
	state Testimony      // the same, parsed
}

// A Testimony is what a witness knows of the log: the leader's latest mark, and the term below which it refuses marks.
// It is an api.Testimony whose signatures have been checked.
type Testimony struct {
	Mark  *api.Mark // nil if the witness is new or has lost its disk
	Fence uint64    // marks from earlier terms are refused
	Nonce []byte    // a witness with no mark accepts one only with this random value, which proves that the mark is recent
	// MarksReceived rises for as long as a leader reaches the witness. Nobody has signed it.
	MarksReceived uint64
	CountsMarks   bool // false for a store of version 0.3.0 or older
	Clock         Sighting
}

// Verify checks the signatures in what a witness has said.
func Verify(id *identity.Identity, t *api.Testimony) (Testimony, error) {
	if t == nil {
		return Testimony{}, errors.New("no testimony")
	}
	state, fence := Testimony{Nonce: t.Nonce, MarksReceived: t.MarksReceived, CountsMarks: t.Now != nil, Clock: sightingIn(t)}, new(api.Mark)
	if t.Fence != nil {
		if err := id.Recall(t.Fence, fence); err != nil {
			return Testimony{}, err
		}
	}
	if t.Mark != nil {
		state.Mark = new(api.Mark)
		if err := id.Recall(t.Mark, state.Mark); err != nil {
			return Testimony{}, err
		}
		if state.Mark.Index == 0 {
			return Testimony{}, errors.New("a fence was passed off as a mark")
		}
	}
	state.Fence = max(fence.Term, state.Mark.GetTerm())
	return state, nil
}

// Open loads a witness's state from a local folder. If there is none, the witness starts with no mark.
func Open(id *identity.Identity, dir string, log *slog.Logger) (*Witness, error) {
	if log == nil {
		log = slog.Default()
	}
	path := filepath.Join(dir, "mark")
	slots, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("reading the witness's mark: %w", err)
	}
	return New(id, log, parseSlots(slots), func(t *api.Testimony) error { return writeSlots(path, t) }), nil
}

// New returns a witness that begins with the state kept, and calls save before each change takes effect.
func New(id *identity.Identity, log *slog.Logger, kept *api.Testimony, save func(*api.Testimony) error) *Witness {
	state, err := Verify(id, kept)
	if err != nil {
		kept = new(api.Testimony)
	}
	state.Nonce = make([]byte, fleet.NonceBytes)
	rand.Read(state.Nonce)
	return &Witness{Boot: clock.Boot, id: id, log: log, save: save, warnings: rate.Sometimes{Interval: time.Minute},
		time: newTimekeeper(), mu: wait.NewMutex(), kept: kept, state: state}
}

// Serve answers on a wire.Listener for wire.Guard until the context ends. The listener should admit controllers only.
func (w *Witness) Serve(ctx context.Context, listener net.Listener) {
	guardcall.Accept(ctx, listener, func(c guardcall.Conn) { w.ServeConn(ctx, c) })
}

// ServeConn answers on one connection until it ends.
func (w *Witness) ServeConn(ctx context.Context, c guardcall.Conn) {
	guardcall.Serve(ctx, c, w.id, false, w.answer)
}

func (w *Witness) answer(ctx context.Context, call *api.GuardCall) (*api.GuardReply, error) {
	if err := w.mu.Lock(ctx); err != nil {
		return nil, err
	}
	defer w.mu.Unlock()
	if call.Mark != nil {
		if err := w.record(call.Mark, call.Nonce); err != nil {
			return nil, err
		}
	}
	t := &api.Testimony{Mark: w.kept.Mark, Fence: w.kept.Fence, MarksReceived: w.state.MarksReceived}
	if t.Mark == nil {
		t.Nonce = w.state.Nonce
	}
	w.time.testify(w.Boot(), call.ClockNote, t)
	return &api.GuardReply{Testimony: t}, nil
}

// record applies a signed fence (a Mark with no index) or mark, and saves the result before it takes effect.
func (w *Witness) record(signed *api.Signed, nonce []byte) error {
	mark := new(api.Mark)
	if err := w.id.Open(signed, mark); err != nil {
		return err
	}
	if mark.Index > 0 {
		w.state.MarksReceived++
	}
	kept, state := &api.Testimony{Mark: w.kept.Mark, Fence: w.kept.Fence}, w.state
	if mark.Term > state.Fence {
		kept.Fence, state.Fence = signed, mark.Term
	}
	believed := state.Mark != nil || bytes.Equal(nonce, state.Nonce)
	older := cmp.Or(cmp.Compare(mark.Term, state.Mark.GetTerm()), cmp.Compare(mark.Index, state.Mark.GetIndex())) < 0
	if believed && mark.Index > 0 && mark.Term == state.Fence && !older {
		kept.Mark, state.Mark = signed, mark
	}
	if proto.Equal(kept, w.kept) {
		return nil
	}
	if err := w.save(kept); err != nil {
		w.warnings.Do(func() {
			w.log.Error("cannot save the leader's mark, so a bare majority cannot rely on this store", "err", err)
		})
		return fmt.Errorf("writing the witness's mark: %w", err)
	}
	if w.state.Mark == nil && state.Mark != nil {
		w.log.Info("a leader has marked this store, which can now vouch for controllers", "mark", fmt.Sprintf("entry %d of term %d", mark.Index, mark.Term))
	}
	w.kept, w.state = kept, state
	return nil
}

// writeSlots overwrites the two copies one after the other, so that a crash leaves one of them intact. Writing in place
// needs no free space, and the sync does not wait for the file system's journal, which a store's builds keep busy.
func writeSlots(path string, t *api.Testimony) error {
	body, err := proto.Marshal(t)
	if err != nil {
		return err
	}
	body = checksum.Append(body)
	slot := append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
	if len(slot) > slotBytes {
		return fmt.Errorf("it has %d bytes, and the limit is %d", len(slot), slotBytes)
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		padded := append(slot, make([]byte, slotBytes-len(slot))...)
		if err := atomicfile.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		return atomicfile.WriteFile(path, bytes.Repeat(padded, 2), 0o600)
	} else if err != nil {
		return err
	}
	defer f.Close()
	for _, offset := range []int64{0, slotBytes} {
		if _, err := f.WriteAt(slot, offset); err != nil {
			return err
		}
		if err := unix.Fdatasync(int(f.Fd())); err != nil {
			return err
		}
	}
	return nil
}

// parseSlots returns the first copy that is whole, or nil.
func parseSlots(slots []byte) *api.Testimony {
	for ; len(slots) > 4; slots = slots[min(slotBytes, len(slots)):] {
		if size := int(binary.BigEndian.Uint32(slots)); size <= len(slots)-4 {
			t := new(api.Testimony)
			if body, ok := checksum.Strip(slots[4 : 4+size]); ok && proto.Unmarshal(body, t) == nil && len(body) > 0 {
				return t
			}
		}
	}
	return nil
}
