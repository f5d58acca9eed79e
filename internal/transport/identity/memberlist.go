package identity

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ErrRevoked means that a peer's key is among the member list's revoked keys.
var ErrRevoked = errors.New("revoked")

// resavePause is the least time between two tries to save a member list.
const resavePause = time.Second

// A memberList is a verified member list. It is immutable, and replaced is closed when a newer one is adopted.
type memberList struct {
	*api.MemberList
	signed   *api.Signed
	revoked  map[string]bool
	serials  *roaring64.Bitmap // of revoked keys
	replaced chan struct{}
}

type revocationWatch struct {
	peer    *api.Node
	revoked func()
}

// MemberList returns the newest member list that this node has seen.
func (id *Identity) MemberList() *api.MemberList { return id.memberList.Load().MemberList }

// SignedMemberList returns the member list with its signature, for passing on to other nodes.
func (id *Identity) SignedMemberList() *api.Signed { return id.memberList.Load().signed }

// MemberListChanged is closed when the present member list is replaced. Call it before reading the member list.
func (id *Identity) MemberListChanged() <-chan struct{} { return id.memberList.Load().replaced }

// Servers returns the member list's nodes of one role, in a new slice.
func (id *Identity) Servers(role api.Role) []*api.Node {
	var nodes []*api.Node
	for _, n := range id.MemberList().Servers {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Revokes reports whether the member list revokes the key of a certificate's holder.
func (id *Identity) Revokes(holder *api.Node) bool { return id.memberList.Load().revokes(holder) }

// OpenMemberList verifies that a member list is signed by the keys that it names, and parses it.
func (id *Identity) OpenMemberList(signed *api.Signed) (*api.MemberList, error) {
	list := &api.MemberList{}
	generation, err := id.open(signed, list, id.oldestTrusted())
	if err != nil {
		return nil, err
	}
	if generation != list.Keys.GetGeneration() {
		return nil, fmt.Errorf("the member list claims key generation %d, but is %w with those keys", list.Keys.GetGeneration(), ErrForged)
	}
	return list, nil
}

// AdoptMemberList verifies a member list and, if it is the newest so far, keeps it and hangs up on the peers that it revokes.
// It takes effect even if it cannot be saved, because a full disk must not keep a stolen key alive.
func (id *Identity) AdoptMemberList(signed *api.Signed) error {
	if signed != nil && proto.Equal(signed, id.SignedMemberList()) { // Every new connection repeats the list, so skip verifying it again.
		return nil
	}
	list, err := id.OpenMemberList(signed)
	if err != nil {
		return err
	}
	next := &memberList{MemberList: list, signed: signed, revoked: map[string]bool{}, replaced: make(chan struct{})}
	for _, key := range next.RevokedKeys {
		next.revoked[string(key)] = true
	}
	if next.serials, err = fleet.RevokedSerials(next.MemberList); err != nil {
		return fmt.Errorf("reading the member list's revocations: %w", err)
	}
	if adopted, err := id.putInForce(next); !adopted {
		return err
	}
	return id.write(id.saveNewestList)
}

// putInForce replaces the member list in memory, unless that is as new.
func (id *Identity) putInForce(next *memberList) (adopted bool, err error) {
	id.adopting.Lock()
	defer id.adopting.Unlock()
	last := id.memberList.Load()
	if last.signed != nil && !fleet.Outranks(next.MemberList, last.MemberList) {
		return false, nil
	}
	authority, err := id.authorityUnder(next.Keys)
	if err != nil {
		return false, err
	}
	id.memberList.Store(next)
	id.authority.Store(authority) // Do this second: relays need the new list before anything that the new key signs.
	close(last.replaced)

	id.mu.Lock()
	for w := range id.watches {
		if next.shutsOut(w.peer) {
			delete(id.watches, w)
			go w.revoked()
		}
	}
	id.mu.Unlock()
	return true, nil
}

// saveNewestList brings the folder up to date with the member list in force. The caller holds id.saving.
func (id *Identity) saveNewestList() (err error) {
	newest, saved := id.memberList.Load(), id.savedList.Load()
	if newest.Keys.GetOldestTrusted() != saved.Keys.GetOldestTrusted() {
		err = id.saveRoots()
	}
	if err = errors.Join(err, id.saveMemberList(newest.signed)); err == nil {
		id.savedList.Store(newest)
	}
	return err
}

// SavedMemberListVersion returns the version of the member list that this node would have after a power cut. It does not
// wait for the disk. If a newer list is in force, it tries again to save that, in the background.
func (id *Identity) SavedMemberListVersion() uint64 {
	saved := id.savedList.Load()
	if saved != id.memberList.Load() && id.resaving.CompareAndSwap(false, true) {
		go id.resave()
	}
	return saved.GetVersion()
}

func (id *Identity) resave() {
	id.saving.Lock()
	defer id.saving.Unlock()
	defer time.AfterFunc(resavePause, func() { id.resaving.Store(false) })
	if id.savedList.Load() == id.memberList.Load() {
		return
	}
	if err := id.saveNewestList(); err != nil {
		slog.Warn("cannot save the member list", "folder", id.dir, "error", err)
	}
}

func (r *memberList) revokes(holder *api.Node) bool {
	bySerial := r.serials != nil && r.serials.Contains(fleet.KeySerial(holder))
	return bySerial || r.revoked[string(holder.PublicKey)] || fleet.IsForgotten(r.MemberList, holder)
}

func (r *memberList) shutsOut(peer *api.Node) bool {
	return r.revokes(peer) || peer.Generation < r.Keys.GetOldestTrusted()
}

// AfterRevoked calls f in a goroutine of its own once the peer's key is revoked or its root retired, or at once if it
// already is, unless stop is called first.
func (id *Identity) AfterRevoked(peer *api.Node, f func()) (stop func()) {
	id.mu.Lock()
	defer id.mu.Unlock()
	if id.memberList.Load().shutsOut(peer) {
		go f()
		return func() {}
	}
	if id.watches == nil {
		id.watches = map[*revocationWatch]struct{}{}
	}
	w := &revocationWatch{peer: peer, revoked: f}
	id.watches[w] = struct{}{}
	return func() {
		id.mu.Lock()
		defer id.mu.Unlock()
		delete(id.watches, w)
	}
}
