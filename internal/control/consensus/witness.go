package consensus

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// slotBytes is the room for one copy of what a witness keeps.
const slotBytes = 32 << 10

// A Witness keeps, for the controllers, the position of the last entry that was committed, and refuses it from a term
// that has been fenced. It lives in a store, and needs nothing of it but a folder and a port.
//
// Marks are signed by controllers, so a stolen store can neither invent one nor stall the fleet with one. It can say
// that it does not know, which makes a bare majority wait. Like a store whose disk has gone back in time, it can also
// give an older mark than it acknowledged. That loses a decision only if no other store has the mark, a controller's
// disk is old too, and the rest of the controllers that have the decision are down. A leader renews the marks twice a
// second.
type Witness struct {
	id   *identity.Identity
	log  *slog.Logger
	save func(*api.Testimony) error

	turn turn
	kept *api.Testimony
	says testimony
}

// testimony is api.Testimony with its signatures checked.
type testimony struct {
	mark  *api.Mark // nil if the witness does not know
	fence uint64
	nonce []byte
}

func examine(id *identity.Identity, t *api.Testimony) (testimony, error) {
	if t == nil {
		return testimony{}, errors.New("no testimony")
	}
	says, fence := testimony{nonce: t.Nonce}, new(api.Mark)
	if t.Fence != nil {
		if err := id.Recall(t.Fence, fence); err != nil {
			return testimony{}, err
		}
	}
	if t.Mark != nil {
		says.mark = new(api.Mark)
		if err := id.Recall(t.Mark, says.mark); err != nil {
			return testimony{}, err
		}
		if says.mark.Index == 0 {
			return testimony{}, errors.New("a fence was passed off as a mark")
		}
	}
	says.fence = max(fence.Term, says.mark.GetTerm())
	return says, nil
}

// OpenWitness reads what the witness keeps in a local folder. With nothing there, it does not know.
func OpenWitness(id *identity.Identity, dir string, log *slog.Logger) (*Witness, error) {
	if log == nil {
		log = slog.Default()
	}
	path := filepath.Join(dir, "mark")
	slots, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("reading the witness's mark: %w", err)
	}
	return newWitness(id, log, parseSlots(slots), func(t *api.Testimony) error { return writeSlots(path, t) }), nil
}

func newWitness(id *identity.Identity, log *slog.Logger, kept *api.Testimony, save func(*api.Testimony) error) *Witness {
	says, err := examine(id, kept)
	if err != nil {
		kept = new(api.Testimony)
	}
	says.nonce = make([]byte, fleet.NonceBytes)
	rand.Read(says.nonce)
	return &Witness{id: id, log: log, save: save, turn: newTurn(), kept: kept, says: says}
}

// Serve answers on a wire.Listener for wire.Guard until the context ends. The listener should admit controllers only.
func (w *Witness) Serve(ctx context.Context, listener net.Listener) {
	accept(ctx, listener, func(c conn) { w.serve(ctx, c) })
}

func (w *Witness) serve(ctx context.Context, c conn) { serve(ctx, c, w.id, false, w.answer) }

func (w *Witness) answer(ctx context.Context, call *api.GuardCall) (*api.GuardReply, error) {
	if err := w.turn.take(ctx); err != nil {
		return nil, err
	}
	defer w.turn.give()
	if call.Mark != nil {
		if err := w.keep(call.Mark, call.Nonce); err != nil {
			return nil, err
		}
	}
	t := &api.Testimony{Mark: w.kept.Mark, Fence: w.kept.Fence}
	if t.Mark == nil {
		t.Nonce = w.says.nonce
	}
	return &api.GuardReply{Testimony: t}, nil
}

func (w *Witness) keep(signed *api.Signed, nonce []byte) error {
	mark := new(api.Mark)
	if err := w.id.Open(signed, mark); err != nil {
		return err
	}
	kept, says := &api.Testimony{Mark: w.kept.Mark, Fence: w.kept.Fence}, w.says
	if mark.Term > says.fence {
		kept.Fence, says.fence = signed, mark.Term
	}
	believed := says.mark != nil || bytes.Equal(nonce, says.nonce)
	if believed && mark.Index > 0 && mark.Term == says.fence && !markOf(mark).below(markOf(says.mark)) {
		kept.Mark, says.mark = signed, mark
	}
	if proto.Equal(kept, w.kept) {
		return nil
	}
	if err := w.save(kept); err != nil {
		return fmt.Errorf("writing the witness's mark: %w", err)
	}
	if w.says.mark == nil && says.mark != nil {
		w.log.Info("a leader has marked this store, which can now vouch for controllers", "mark", markOf(mark).String())
	}
	w.kept, w.says = kept, says
	return nil
}

// writeSlots overwrites two copies in turn, so that one is always whole. In place, a write needs no free space, and its
// sync does not wait for the file system's journal while the store is busy with builds.
func writeSlots(path string, t *api.Testimony) error {
	body, err := proto.Marshal(t)
	if err != nil {
		return err
	}
	body = withChecksum(body)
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
			if body, err := checked(slots[4 : 4+size]); err == nil && proto.Unmarshal(body, t) == nil && len(body) > 0 {
				return t
			}
		}
	}
	return nil
}
