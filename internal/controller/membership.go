package controller

import (
	"bytes"
	"context"
	"crypto/sha256"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/consensus"
	"github.com/fleetwave/fleetwave/internal/ledger"
)

const (
	defaultTokenLife = time.Hour
	// maxEnrolmentsPerEntry lets a whole fleet enrol in a few hundred entries.
	maxEnrolmentsPerEntry = 1000
)

// membership is the Membership service.
type membership struct{}

// An enrolment waits for the next entry.
type enrolment struct {
	*api.Enrolment
	done chan ledger.Enrolled
}

func tokenHash(secret []byte) []byte {
	sum := sha256.Sum256(secret)
	return sum[:]
}

func (membership) Enrol(ctx context.Context, req *api.EnrolRequest) (*api.Credentials, error) {
	t := termOf(ctx)
	e := &enrolment{&api.Enrolment{TokenHash: tokenHash(req.TokenSecret), Node: req.Node}, make(chan ledger.Enrolled, 1)}

	// Anybody can call this, so nothing gets as far as the log that the log would not take.
	_, err := read(ctx, func(t *term) (*api.Node, uint64, error) {
		n, err := t.state.CheckEnrolment(e.Enrolment)
		e.Node = n
		return n, 0, err
	})
	if err != nil {
		return nil, err
	}
	select {
	case t.enrolments <- e:
	case <-t.ctx.Done():
		return nil, refusal(consensus.ErrDeposed)
	}
	enrolled := <-e.done
	if enrolled.Err != nil {
		return nil, enrolled.Err
	}
	return t.credentials(enrolled.Node)
}

// keepEnrolling puts all the enrolments that are waiting into one entry.
func (t *term) keepEnrolling() {
	for {
		var batch []*enrolment
		select {
		case <-t.ctx.Done():
			return
		case e := <-t.enrolments:
			batch = append(batch, e)
		}
		for more := true; more && len(batch) < maxEnrolmentsPerEntry; {
			select {
			case e := <-t.enrolments:
				batch = append(batch, e)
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
				e.done <- ledger.Enrolled{Err: err}
			case result.Enrolled[i].Err != nil:
				e.done <- ledger.Enrolled{Err: refusal(result.Enrolled[i].Err)}
			default:
				e.done <- result.Enrolled[i]
			}
		}
	}
}

// Renew certifies what the log says of the caller, and only for the key that the log has.
func (membership) Renew(ctx context.Context, req *api.RenewRequest) (*api.Credentials, error) {
	t, who := termOf(ctx), caller(ctx)
	if who == nil {
		return nil, refusal(&ledger.Rejection{Kind: ledger.Denied, Message: "only a node that has enrolled can renew"})
	}
	if req.Address != "" && req.Address != who.Address && who.Role != api.Role_ROLE_UNSPECIFIED {
		moved := &api.Node{Name: who.Name, Address: req.Address}
		if _, err := t.order(ctx, &api.Command{Kind: &api.Command_MoveNode{MoveNode: moved}}); err != nil {
			return nil, err
		}
	}
	n, err := read(ctx, func(t *term) (*api.Node, uint64, error) {
		switch n := t.state.Node(who.Name); {
		case n == nil && who.Role == api.Role_ROLE_ADMIN && t.state.Roster().Keys == nil:
			return who, 0, nil
		case n == nil || !bytes.Equal(n.PublicKey, who.PublicKey) || t.state.Revoked(n.PublicKey):
			return nil, 0, &ledger.Rejection{Kind: ledger.Denied, Message: "the fleet does not know this key as " + who.Name + "'s: enrol again"}
		default:
			return n, t.state.DecidedIndex(), nil
		}
	})
	if err != nil {
		return nil, err
	}
	return t.credentials(n)
}

func (t *term) credentials(n *api.Node) (*api.Credentials, error) {
	credentials, err := t.Identity.Authority().Credentials(n, t.Identity.SignedRoster())
	if err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	return credentials, nil
}

func (membership) GetRoster(ctx context.Context, _ *api.GetRosterRequest) (*api.Signed, error) {
	return termOf(ctx).Identity.SignedRoster(), nil
}
