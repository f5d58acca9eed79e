package testbed

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"path"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/client"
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

// API returns the node's description in the product's API.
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

// describeLeader asks all the running controllers at once. One that has just been cut off may still think that it leads,
// so the highest term wins.
func (b *Bed) describeLeader(ctx context.Context) (leader *Node, description *api.DescribeResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var mu sync.Mutex
	Each(b.Nodes(scenario.Controller), func(n *Node) error {
		if !n.Running() {
			return nil
		}
		answer, _ := n.Local.Describe(ctx, &api.DescribeRequest{})
		mu.Lock()
		defer mu.Unlock()
		if answer.GetIsLeader() && answer.Term > description.GetTerm() {
			leader, description = n, answer
		}
		return nil
	})
	if leader == nil {
		return nil, nil, errors.New("no controller says that it leads")
	}
	return leader, description, nil
}

// forwardLocalPort forwards a loopback port of the lab to a controller, from inside that controller's own network namespace.
// Calls through it are not affected by distance or by network faults.
func (n *Node) forwardLocalPort() error {
	l, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	ctx := n.bed.life
	context.AfterFunc(ctx, func() { l.Close() })
	go accept(l, func(near net.Conn) {
		if far, err := n.Dial(ctx, n.Address); err == nil {
			defer far.Close()
			splice(near, far, near, far)
		}
	})
	n.localAPI = n.API()
	n.localAPI.Address = l.Addr().String()
	n.Local = n.bed.LocalClient("lab", n)
	return nil
}

// accept serves each connection, and then closes it, until the listener is closed.
func accept(l net.Listener, serve func(net.Conn)) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			serve(conn)
		}()
	}
}
