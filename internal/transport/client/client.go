// Package client calls the controllers. It finds one that answers, retries what is safe to retry, and never says that
// an order was refused unless it is certain that the order will not run.
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// DefaultPatience is how long a call is retried: longer than an election takes, but short enough for a prompt
	// refusal.
	DefaultPatience = fleet.ClientPatience
	// longWaitFactor multiplies Patience for an order whose fate is unknown, because a definite answer is then worth a
	// longer wait. It does so too while a fleet may be being founded, since the controllers wait for each other and for greetings first.
	longWaitFactor = 4

	// connectTimeout is for the first round of attempts. It grows with each round, for slow links and busy machines.
	connectTimeout = 1500 * time.Millisecond
	// answerTimeout catches a controller that answers HTTP/2 pings but not calls. The pings catch a frozen one much
	// sooner.
	answerTimeout = 15 * time.Second

	firstPause = 50 * time.Millisecond
	maxPause   = time.Second
)

var readLimit = connect.WithReadMaxBytes(fleet.MaxLeaderLinkBytes)

// ordersWithoutKey are the orders that need no key, because repeating one changes nothing.
var ordersWithoutKey = []string{apiconnect.MembershipLeaveProcedure, apiconnect.ControlRegisterBuildProcedure}

// A Client has every call of the API, and is safe for concurrent use. It fills in an order's key if that is empty, so
// sending the same message again is a retry and not a new order. Its errors are *connect.Error.
type Client struct {
	apiconnect.ControlClient
	apiconnect.StatusClient
	apiconnect.MembershipClient
	apiconnect.BuildingClient

	// Patience is for how long a failing call starts new rounds of attempts. If it is zero, each controller is asked
	// once. Set it before the first call.
	Patience time.Duration
	// ConnectPatience, if set, is the least time that an attempt gets to connect. Set it before the first call.
	ConnectPatience time.Duration
	// Observe, if set, is told of each attempt as it begins, and returns a function that hears how it ended. The error is
	// for that attempt alone. Set it before the first call.
	Observe func(to *api.Node, procedure string, request proto.Message) func(response proto.Message, err error)

	id         *identity.Identity // nil while enrolling
	http       *http.Client
	nodes      func() []*api.Node
	region     string
	pinned     bool
	preferred  atomic.Pointer[api.Node]
	carriedOut atomic.Int64
}

// New returns a client of the controllers in the identity's member list, as it is at each call.
func New(id *identity.Identity) *Client {
	c := newClient(wire.HTTPClient(id, api.Role_ROLE_CONTROLLER),
		func() []*api.Node { return id.Servers(api.Role_ROLE_CONTROLLER) })
	c.id, c.region, c.Patience = id, id.Node().Region, DefaultPatience
	return c
}

// Pinned returns a client that asks one controller, or one relay for status, once for each call.
func Pinned(id *identity.Identity, to *api.Node) *Client {
	c := newClient(wire.HTTPClientOf(id, to), func() []*api.Node { return []*api.Node{to} })
	c.id, c.pinned = id, true
	return c
}

func newClient(httpClient *http.Client, nodes func() []*api.Node) *Client {
	c := &Client{http: httpClient, nodes: nodes}
	const base = "https://controller" // The router puts an address here.
	options := connect.WithClientOptions(connect.WithInterceptors(connect.UnaryInterceptorFunc(c.retry)), readLimit)
	c.ControlClient = apiconnect.NewControlClient(router{c}, base, options)
	c.StatusClient = apiconnect.NewStatusClient(router{c}, base, options)
	c.MembershipClient = apiconnect.NewMembershipClient(router{c}, base, options)
	c.BuildingClient = apiconnect.NewBuildingClient(router{c}, base, options)
	return c
}

// Close hangs up idle connections. The client can still be used.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// CarriedOut is how many of this client's orders with a key are known to have been carried out.
func (c *Client) CarriedOut() int64 { return c.carriedOut.Load() }

// NewKey returns a key for a new order.
func NewKey() string { return rand.Text() }

// Refused reports whether an error means that the order was not, and never will be, carried out. After any other
// error its fate is unknown, and it is safe to repeat with the same key.
func Refused(err error) bool {
	e, ok := errors.AsType[*connect.Error](err)
	return ok && e.Meta().Get(wire.FateHeader) == wire.FateRefused
}

// Message is an error's text, without the code that Connect puts in front.
func Message(err error) string {
	if e, ok := errors.AsType[*connect.Error](err); ok && e.Message() != "" {
		return strings.Replace(err.Error(), e.Error(), e.Message(), 1)
	}
	return err.Error()
}

// A failure is the outcome of one failed attempt.
type failure struct {
	err      error
	code     connect.Code
	refused  bool // this attempt will certainly not be carried out
	recorded bool // nor will any other attempt with its key
	answered bool // the error came from a controller, not from the network
	founding bool // that controller has not had a leader yet
	lapsed   bool // by that controller's clock, which may be fast, the certificate has expired
}

// transient reports whether a retry, on another controller or later, may succeed.
func (f *failure) transient() bool {
	if f.answered {
		return f.lapsed || f.code == connect.CodeUnavailable || f.code == connect.CodeDeadlineExceeded || f.code == connect.CodeCanceled
	}
	return f.code == connect.CodeUnavailable
}

// callError returns the error for the whole call. It is a refusal only if every attempt was refused, because an earlier
// attempt of unknown fate may still be carried out.
func (f *failure) callError(fateUnknown bool) error {
	if fateUnknown {
		return connect.NewError(f.code, f.err)
	}
	return wire.Refusal(f.code, f.err)
}

func (c *Client) retry(send connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		hasKey := ensureKey(request.Any().(proto.Message))
		isOrder := hasKey || slices.Contains(ordersWithoutKey, request.Spec().Procedure)
		began, fateUnknown, lapsed := time.Now(), false, false
		best := &failure{code: connect.CodeUnavailable, err: errors.New("the member list names no controller")}
		for round := 0; ; round++ {
			var tooOld *failure // During an upgrade, another controller may know the call.
			leaderless := false
			for _, to := range c.candidates() {
				response, f := c.observedAttempt(ctx, send, request, to, round)
				if f == nil {
					c.preferred.Store(to)
					if hasKey {
						c.carriedOut.Add(1)
					}
					return response, nil
				}
				fateUnknown = (fateUnknown || !f.refused) && !f.recorded
				if f.code == connect.CodeUnimplemented {
					tooOld = f
					continue
				}
				if !f.transient() {
					return nil, f.callError(fateUnknown)
				}
				leaderless = leaderless || f.answered
				c.skip(to)
				lapsed = lapsed || f.lapsed
				// "No majority", from a controller, tells more than "connection refused".
				if f.answered || !best.answered {
					best = f
				}
				if ctx.Err() != nil {
					return nil, best.callError(fateUnknown)
				}
			}
			if tooOld != nil && !leaderless {
				return nil, tooOld.callError(fateUnknown)
			}
			if round == 0 && c.id != nil && !c.pinned && (lapsed || c.id.Superseded()) &&
				request.Spec().Procedure != apiconnect.MembershipRenewProcedure {
				_ = c.RenewNow(ctx, "") // The next round shows whether the certificate was what failed.
				c.Close()
			}
			patience := c.Patience
			if fateUnknown && isOrder || best.founding && c.knowsOnlyFounders() {
				patience *= longWaitFactor
			}
			if time.Since(began) >= patience || !pause(ctx, backoff.Doubled(firstPause, round, maxPause)) {
				if !best.answered && !c.pinned {
					best.err = fmt.Errorf("no controller answers, so check that they run and that their ports are open (%w)",
						best.err)
				}
				return nil, best.callError(fateUnknown)
			}
		}
	}
}

// knowsOnlyFounders reports whether the client has yet to see a member list that a leader has issued.
func (c *Client) knowsOnlyFounders() bool {
	return c.id != nil && c.id.MemberList().GetVersion() == 0
}

func (c *Client) observedAttempt(ctx context.Context, send connect.UnaryFunc, request connect.AnyRequest, to *api.Node,
	round int) (connect.AnyResponse, *failure) {
	connectWithin := max(c.ConnectPatience, connectTimeout*time.Duration(round+1))
	if c.Observe == nil {
		return attempt(ctx, send, request, to, connectWithin)
	}
	ended := c.Observe(to, request.Spec().Procedure, request.Any().(proto.Message))
	response, f := attempt(ctx, send, request, to, connectWithin)
	if f != nil {
		ended(nil, f.callError(!f.refused))
	} else {
		ended(response.Any().(proto.Message), nil)
	}
	return response, f
}

func attempt(ctx context.Context, send connect.UnaryFunc, request connect.AnyRequest, to *api.Node,
	connectWithin time.Duration) (connect.AnyResponse, *failure) {
	limit := answerTimeout
	if r, ok := request.Any().(*api.GetRolloutRequest); ok {
		limit += fleet.Millis(r.WaitMs)
	}
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, addressKey{}, to.Address), limit)
	defer cancel()

	// Not a byte of the request leaves before it has a connection, so a failure until then is a refusal.
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx,
		&httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	giveUp := time.AfterFunc(connectWithin, func() {
		if !connected.Load() {
			cancel()
		}
	})
	defer giveUp.Stop()

	response, err := send(ctx, request)
	if err == nil {
		return response, nil
	}
	f := &failure{code: connect.CodeOf(err), refused: Refused(err) || !connected.Load(), answered: connect.IsWireError(err)}
	if e, ok := errors.AsType[*connect.Error](err); ok {
		f.founding = e.Meta().Get(wire.FoundingHeader) != ""
		f.lapsed = e.Meta().Get(wire.OutOfDateHeader) != ""
		f.recorded = e.Meta().Get(wire.RecordedHeader) != ""
	}
	switch {
	case f.answered, f.code == connect.CodeUnimplemented, f.code == connect.CodeResourceExhausted:
		f.err = errors.New(Message(err))
	case f.code == connect.CodeInternal && !encodes(request):
		f.code, f.refused, f.err = connect.CodeInvalidArgument, true, errors.New("some of the text is not UTF-8, so nothing was sent")
	case ctx.Err() != nil:
		f.code, f.err = connect.CodeUnavailable, fmt.Errorf("controller %s did not answer in time: %w",
			to.Address, ctx.Err())
	default:
		f.code, f.err = connect.CodeUnavailable, fmt.Errorf("cannot reach controller %s: %w",
			to.Address, errors.Unwrap(err))
	}
	return nil, f
}

// encodes reports whether a request can be sent. Only text that is not UTF-8 prevents that.
func encodes(request connect.AnyRequest) bool {
	_, err := proto.Marshal(request.Any().(proto.Message))
	return err == nil
}

// ensureKey gives an order an idempotency key if it has none, and reports whether the message has a key.
func ensureKey(message proto.Message) bool {
	m := message.ProtoReflect()
	key := m.Descriptor().Fields().ByName("key")
	if key != nil && !m.Has(key) {
		m.Set(key, protoreflect.ValueOfString(NewKey()))
	}
	return key != nil
}

// pause sleeps for about d, so that clients that failed together do not return together.
func pause(ctx context.Context, d time.Duration) (completed bool) {
	return wait.Sleep(ctx, d/2+mathrand.N(d))
}

// candidates lists the controllers in the order in which to ask them.
func (c *Client) candidates() []*api.Node {
	nodes := nearestFirst(c.nodes(), c.region)
	if len(nodes) > 0 {
		// Calls that are made before any has succeeded then share a connection, instead of each dialling another controller.
		c.preferred.CompareAndSwap(nil, nodes[0])
	}
	preferred := c.preferred.Load().GetAddress()
	if i := slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Address == preferred }); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	return nodes
}

// skip makes the next call start at another controller. Otherwise a caller with a short deadline would never get past a
// frozen one.
func (c *Client) skip(failed *api.Node) {
	nodes := c.nodes()
	if i := slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Address == failed.Address }); i >= 0 {
		c.preferred.Store(nodes[(i+1)%len(nodes)])
	}
}

// nearestFirst shuffles the nodes, to spread the load, and then puts those of the region first.
func nearestFirst(nodes []*api.Node, region string) []*api.Node {
	var near, far []*api.Node
	for _, i := range mathrand.Perm(len(nodes)) {
		if nodes[i].Region == region {
			near = append(near, nodes[i])
		} else {
			far = append(far, nodes[i])
		}
	}
	return append(near, far...)
}
