package controller

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	defaultTokenLife = time.Hour
	// maxEnrolmentBytes lets a whole fleet enrol in a few hundred entries, each far below maxCommandBytes.
	maxEnrolmentBytes = 128 << 10

	// A node may change its address moveBurst times, and then once every moveEvery. Each move is an entry in the log
	// and, for a server, a new member list that every host saves.
	moveBurst, moveEvery = 5, time.Minute
)

// membership implements the Membership service, which issues and renews certificates.
type membership struct{ *controller }

// An enrolment is a request that waits to be batched into the next log entry.
type enrolment struct {
	*api.Enrolment
	done chan members.Enrolled
}

func tokenHash(secret []byte) []byte {
	sum := sha256.Sum256(secret)
	return sum[:]
}

func (membership) Enrol(ctx context.Context, req *api.EnrolRequest) (*api.Credentials, error) {
	if !identity.HoldsKey(req) {
		return nil, wire.Refusal(connect.CodePermissionDenied,
			errors.New("the request is not signed by the key that it names"))
	}
	if err := fleet.CheckNode(req.Node); err != nil {
		return nil, wire.Refusal(connect.CodeInvalidArgument, err)
	}
	t := termOf(ctx)
	e := &enrolment{&api.Enrolment{TokenHash: tokenHash(req.TokenSecret), Node: req.Node}, make(chan members.Enrolled, 1)}

	// Anybody can call this, so check the request first: a stranger must not be able to fill the log with bad ones.
	_, err := read(ctx, func(t *term) (*api.Node, uint64, error) {
		n, err := t.state.CheckEnrolment(e.Enrolment)
		e.Node = n
		return n, 0, err
	})
	if err != nil {
		return nil, err
	}
	if !wait.Send(t.ctx, t.enrolments, e) {
		return nil, refusal(consensus.ErrDeposed)
	}
	enrolled := <-e.done
	if enrolled.Err != nil {
		return nil, enrolled.Err
	}
	return t.credentials(t.Identity.Authority(), enrolled.Node)
}

// keepEnrolling proposes the waiting enrolments in batches, one log entry for each batch, until the term ends.
func (t *term) keepEnrolling() {
	for {
		first, ok := wait.Receive(t.ctx, t.enrolments)
		if !ok {
			return
		}
		batch := []*enrolment{first}
		for size, more := 0, true; more && size < maxEnrolmentBytes; {
			select {
			case e := <-t.enrolments:
				batch = append(batch, e)
				size += proto.Size(e)
			default:
				more = false
			}
		}

		entry := &api.Enrolments{}
		for _, e := range batch {
			entry.Enrolments = append(entry.Enrolments, e.Enrolment)
		}
		result, err := t.order(t.ctx, &api.Command{Kind: &api.Command_Enrol{Enrol: entry}})
		for i, e := range batch {
			switch {
			case err != nil:
				e.done <- members.Enrolled{Err: err}
			case result.Enrolled[i].Err != nil:
				e.done <- members.Enrolled{Err: refusal(result.Enrolled[i].Err)}
			default:
				e.done <- result.Enrolled[i]
			}
		}
	}
}

// Renew issues a new certificate. Its contents come from the replicated state, not from the old certificate, and the
// caller's key must be the one on record.
func (m membership) Renew(ctx context.Context, req *api.RenewRequest) (*api.Credentials, error) {
	if ctx.Value(termKey{}) == nil {
		return m.renewWithoutLeader(caller(ctx))
	}
	t, who := termOf(ctx), caller(ctx)
	if who == nil || who.Session != nil {
		return nil, refusal(&rejection.Error{Kind: rejection.Denied, Message: "only a node that has enrolled can renew"})
	}
	// Take the authority before the check below. Otherwise the first rotation could come between the two, and an admin
	// who is not on record would get a certificate under the new keys.
	authority := t.Identity.Authority()
	if err := cmp.Or(t.recoverHost(who), t.keepLabels(who)); err != nil {
		return nil, err
	}
	n, err := read(ctx, func(t *term) (*api.Node, uint64, error) {
		switch n := t.state.Node(who.Name); {
		case n == nil && who.Role == api.Role_ROLE_ADMIN && t.state.MemberList().Keys == nil:
			return who, 0, nil
		case n == nil || !bytes.Equal(n.PublicKey, who.PublicKey) || t.state.Revoked(n.PublicKey):
			return nil, 0, &rejection.Error{
				Kind: rejection.Denied, Message: "the fleet does not know this key as " + who.Name + "'s: enrol again",
			}
		default:
			return n, t.state.DecidedIndex(), nil
		}
	})
	if err == nil && who.Role != api.Role_ROLE_UNSPECIFIED {
		moved := proto.CloneOf(n)
		if moved.Address = cmp.Or(req.Address, n.Address); req.Bind != nil && n.Role == api.Role_ROLE_HOST {
			moved.Bind = *req.Bind
		}
		if moved.Address != n.Address || moved.Bind != n.Bind {
			n, err = moved, t.move(ctx, moved)
		}
	}
	if err != nil {
		return nil, err
	}
	return t.credentials(authority, n)
}

// Introduce is for hosts that do not renew after a restore, such as those of 0.3.0, or a thief's. A relay cannot make a certificate up.
func (m membership) Introduce(ctx context.Context, req *api.IntroduceRequest) (*api.IntroduceResponse, error) {
	if len(req.Certificate) == 0 {
		return read(ctx, func(t *term) (*api.IntroduceResponse, uint64, error) {
			return &api.IntroduceResponse{OffRecord: fleet.EncodeHosts(t.state.ForgottenNumbers())}, 0, nil
		})
	}
	var host *api.Node
	cert, err := x509.ParseCertificate(req.Certificate)
	if err == nil {
		host, err = m.Identity.Verify(cert)
	}
	if err != nil {
		return nil, wire.Refusal(connect.CodeInvalidArgument, err)
	}
	if err := termOf(ctx).recoverHost(host); err != nil {
		return nil, err
	}
	return read(ctx, func(t *term) (*api.IntroduceResponse, uint64, error) {
		if !bytes.Equal(t.state.Node(host.Name).GetPublicKey(), host.PublicKey) {
			return nil, 0, &rejection.Error{Kind: rejection.Conflict, Message: "the fleet does not know this key as " + host.Name + "'s"}
		}
		return &api.IntroduceResponse{}, t.state.DecidedIndex(), nil
	})
}

// recoverHost puts a host on record again, if a restore has forgotten it. Otherwise it could be neither counted nor revoked.
func (t *term) recoverHost(who *api.Node) error {
	var forgotten bool
	if t.locked(func() { forgotten = t.state.ForgottenHost(who) != nil }); !forgotten {
		return nil
	}
	if out := t.submit(&api.Command{Kind: &api.Command_Introduce{Introduce: who}}); out.Err != nil {
		return connect.NewError(connect.CodeUnavailable, out.Err)
	}
	return nil
}

// renewWithoutLeader serves an admin whose certificate has lapsed, and who may be the only one who can bring a leader back.
func (c *controller) renewWithoutLeader(who *api.Node) (*api.Credentials, error) {
	admin := c.lapsedAdmin(who)
	if admin == nil {
		return nil, refusal(errors.New("it knows of no leader"))
	}
	c.Log.Warn("renewing an admin's certificate while there is no leader", "admin", admin.Name)
	return c.credentials(c.Identity.Authority(), admin)
}

// lapsedAdmin returns the admin that a caller is, if its certificate has lapsed and the member list has its key as an admin's.
func (c *controller) lapsedAdmin(who *api.Node) *api.Node {
	if who == nil || who.Role != api.Role_ROLE_UNSPECIFIED {
		return nil
	}
	for _, n := range c.Identity.MemberList().Admins {
		if bytes.Equal(n.PublicKey, who.PublicKey) {
			return &api.Node{Name: who.Name, Role: api.Role_ROLE_ADMIN, PublicKey: n.PublicKey, KeySerial: n.KeySerial}
		}
	}
	return nil
}

// move records a node's new addresses.
func (t *term) move(ctx context.Context, n *api.Node) error {
	if err := fleet.CheckNode(n); err != nil {
		return wire.Refusal(connect.CodeInvalidArgument, err)
	}
	t.machine.Lock()
	if t.moves[n.Name] == nil {
		t.moves[n.Name] = rate.NewLimiter(rate.Every(moveEvery), moveBurst)
	}
	allowed := t.moves[n.Name].Allow()
	t.machine.Unlock()
	if !allowed {
		return wire.Refusal(connect.CodeResourceExhausted,
			fmt.Errorf("%s has changed its address too often: wait %v", n.Name, moveEvery))
	}
	_, err := t.order(ctx, &api.Command{Kind: &api.Command_MoveNode{MoveNode: &api.Node{Name: n.Name, Address: n.Address, Bind: n.Bind}}})
	return err
}

func (c *controller) credentials(authority *identity.Authority, n *api.Node) (*api.Credentials, error) {
	credentials, err := authority.Credentials(n, c.Identity.SignedMemberList())
	if err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	return credentials, nil
}

func (membership) GetRoster(ctx context.Context, _ *api.GetRosterRequest) (*api.Signed, error) {
	return termOf(ctx).Identity.SignedMemberList(), nil
}

// Leave retires the host that calls it. The request is checked first, so that a host cannot fill the log with refusals.
func (membership) Leave(ctx context.Context, _ *api.LeaveRequest) (*api.Done, error) {
	who := caller(ctx)
	_, err := read(ctx, func(t *term) (*api.Done, uint64, error) { return nil, 0, t.state.CheckLeave(who) })
	if err == nil {
		_, err = done(ctx, &api.Command{Kind: &api.Command_Leave{Leave: &api.Node{Name: who.Name, PublicKey: who.PublicKey}}})
	}
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		return &api.Done{}, err
	}
	// The order has no key, so an attempt that an earlier leader took makes this one look like a stranger's.
	return read(ctx, func(t *term) (*api.Done, uint64, error) {
		if !t.state.HasLeft(who) {
			return nil, 0, err
		}
		return &api.Done{}, t.state.DecidedIndex(), nil
	})
}
