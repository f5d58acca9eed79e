package testbed

import (
	"context"
	"encoding/json"
	"errors"
	"path"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/client"
	"github.com/fleetwave/fleetwave/internal/clock"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	describeTimeout = 2 * time.Second
	electionTimeout = 30 * time.Second
)

// Client returns a client that finds a controller by itself. Each of its attempts is recorded under this name.
func (b *Bed) Client(name string) *client.Client {
	return recorded(client.New(b.Admin), name, b.Recorder.Record)
}

// Pinned returns a recorded client that asks one controller or relay, once for each call.
func (b *Bed) Pinned(name string, n *Node) *client.Client {
	return recorded(client.Pinned(b.Admin, n.API()), name, b.Recorder.Record)
}

// API is the node as the product knows it.
func (n *Node) API() *api.Node {
	return &api.Node{Name: n.Name, Role: apiRoles[n.Role], Region: n.Region, Address: n.Address.String()}
}

func recorded(c *client.Client, name string, record func(history.Event)) *client.Client {
	c.Observe = func(to *api.Node, procedure string, request proto.Message) func(proto.Message, error) {
		call := &history.Call{Client: name, Server: to.Name, Method: path.Base(procedure), Request: toJSON(request)}
		call.Invoked = clock.Boot()
		return func(response proto.Message, err error) {
			returned := clock.Boot()
			switch {
			case err == nil:
				call.Fate, call.Response = history.OK, toJSON(response)
			case client.Refused(err):
				call.Fate, call.Error = history.Refused, err.Error()
			default:
				call.Fate, call.Error = history.Unknown, err.Error()
			}
			record(history.Event{At: returned, Call: call})
		}
	}
	return c
}

func toJSON(m proto.Message) json.RawMessage {
	if _, secret := m.(*api.CreateTokenResponse); secret {
		return json.RawMessage("{}")
	}
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	if err != nil {
		panic("testbed: a parsed message does not marshal: " + err.Error())
	}
	return text
}

// Leader returns the controller that leads, waiting for an election if need be.
func (b *Bed) Leader(ctx context.Context) (leader *Node, err error) {
	err = Retry(ctx, electionTimeout, "a leader", func() error {
		leader, _, err = b.describeLeader(ctx)
		return err
	})
	return leader, err
}

// describeLeader asks all the controllers at once, and takes the first to say that it leads.
func (b *Bed) describeLeader(ctx context.Context) (*Node, *api.DescribeResponse, error) {
	type answer struct {
		from *Node
		*api.DescribeResponse
	}
	controllers := b.Nodes(scenario.Controller)
	answers := make(chan answer, len(controllers))
	for _, n := range controllers {
		b.workers.Go(func() {
			ctx, cancel := context.WithTimeout(b.life, describeTimeout)
			defer cancel()
			response, _ := n.direct().Describe(ctx, &api.DescribeRequest{})
			answers <- answer{n, response}
		})
	}
	for range controllers {
		select {
		case a := <-answers:
			if a.GetIsLeader() {
				return a.from, a.DescribeResponse, nil
			}
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
	return nil, nil, errors.New("no controller that the shipper can reach says that it leads")
}

// direct is the lab's own client of one controller. It keeps its connection, so that asking takes one round trip.
func (n *Node) direct() *client.Client {
	n.connect.Do(func() { n.client = n.bed.Pinned("lab", n) })
	return n.client
}
