// Package goalcall lets an admin fetch a service's signed goal from relays and hosts, which have it after the controllers have lost it.
package goalcall

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const timeout = 5 * time.Second

// Handler serves the goals that a function finds. That returns nil for a service that it does not know.
func Handler(find func(service string) *api.Signed) (string, http.Handler) {
	return apiconnect.NewGoalsHandler(handler(find), connect.WithReadMaxBytes(fleet.MaxSmallRequestBytes))
}

type handler func(service string) *api.Signed

func (find handler) GetGoal(ctx context.Context, req *api.GoalRequest) (*api.Signed, error) {
	if wire.Caller(ctx).GetRole() != api.Role_ROLE_ADMIN {
		return nil, wire.Refusal(connect.CodePermissionDenied, errors.New("only an admin may fetch a goal"))
	}
	if err := fleet.CheckName("service", req.Service); err != nil {
		return nil, wire.Refusal(connect.CodeInvalidArgument, err)
	}
	if goal := find(req.Service); goal != nil {
		return goal, nil
	}
	return nil, wire.Refusal(connect.CodeNotFound, fmt.Errorf("this node has no goal of %s", req.Service))
}

// A Client asks relays and hosts. It does not ask one again that has failed to answer. It is not safe for concurrent use.
type Client struct {
	id     *identity.Identity
	http   map[api.Role]*http.Client
	silent map[string]bool
}

// NewClient returns a client, which must be closed.
func NewClient(id *identity.Identity) *Client {
	c := &Client{id: id, http: map[api.Role]*http.Client{}, silent: map[string]bool{}}
	for _, role := range []api.Role{api.Role_ROLE_RELAY, api.Role_ROLE_HOST} {
		c.http[role] = wire.HTTPClient(id, role)
	}
	return c
}

// Close hangs up.
func (c *Client) Close() {
	for _, client := range c.http {
		client.CloseIdleConnections()
	}
}

// Answers is what some nodes have said about a service's goal.
type Answers struct {
	// Newest is the goal with the highest epoch, or nil. So a node that lies can only fail to help.
	Newest *api.Signed
	Epoch  uint64
	// Silent are the nodes that did not answer, and Empty those that said that they have no goal.
	Silent, Empty []*api.Node
}

// Ask asks all the nodes at once.
func (c *Client) Ask(ctx context.Context, service string, nodes []*api.Node) (said Answers) {
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers, errs := make([]*api.Signed, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		if !c.silent[n.Name] {
			client := apiconnect.NewGoalsClient(wire.AnsweredBy(n, c.http[n.Role]), "https://"+n.Address, connect.WithReadMaxBytes(fleet.MaxRequestBytes))
			calls.Go(func() { answers[i], errs[i] = client.GetGoal(asking, &api.GoalRequest{Service: service}) })
		}
	}
	calls.Wait()
	for i, signed := range answers {
		if connect.CodeOf(errs[i]) == connect.CodeDeadlineExceeded {
			c.silent[nodes[i].Name] = true
		}
		switch goal := new(api.Goal); {
		case connect.CodeOf(errs[i]) == connect.CodeNotFound:
			said.Empty = append(said.Empty, nodes[i])
		case signed == nil || c.id.Open(signed, goal) != nil || goal.Service != service:
			said.Silent = append(said.Silent, nodes[i])
		case goal.Epoch > said.Epoch:
			said.Newest, said.Epoch = signed, goal.Epoch
		}
	}
	return said
}
