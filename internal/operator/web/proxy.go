package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	maxCallBytes       = 16 << 10
	maxProgramLogBytes = 1 << 20
	readTimeout        = time.Minute
)

var encode = protojson.MarshalOptions{EmitDefaultValues: true}

// mountCalls lists all that a page may ask of the fleet.
func mountCalls(mux *http.ServeMux) {
	mux.Handle("POST /api/GetBuild", read((*client.Client).GetBuild))
	mux.Handle("POST /api/GetCommit", read((*client.Client).GetCommit))
	mux.Handle("POST /api/GetRollout", read((*client.Client).GetRollout))
	mux.Handle("POST /api/GetService", read((*client.Client).GetService))
	mux.Handle("POST /api/ListCommits", read((*client.Client).ListCommits))
	mux.Handle("POST /api/ListEvents", read((*client.Client).ListEvents))
	mux.Handle("POST /api/ListHosts", read((*client.Client).ListHosts))
	mux.Handle("POST /api/ListRollouts", read((*client.Client).ListRollouts))
	mux.Handle("POST /api/ListShipped", read(listShipped))

	mux.Handle("POST /api/Approve", order((*client.Client).Approve))
	mux.Handle("POST /api/ChangeNode", order(changeCount))
	mux.Handle("POST /api/Freeze", order((*client.Client).Freeze))
	mux.Handle("POST /api/HandOver", order((*client.Client).HandOver))
	mux.Handle("POST /api/LiftBar", order((*client.Client).LiftBar))
	mux.Handle("POST /api/PreviewRollback", preview((*client.Client).PreviewRollback))
	mux.Handle("POST /api/PreviewSteer", preview((*client.Client).PreviewSteer))
	mux.Handle("POST /api/Restart", order((*client.Client).Restart))
	mux.Handle("POST /api/Rollback", order((*client.Client).Rollback))
	mux.Handle("POST /api/Steer", order((*client.Client).Steer))
	mux.Handle("POST /api/Thaw", order((*client.Client).Thaw))
	mux.Handle("POST /api/GetDeliveryReport", read((*client.Client).GetDeliveryReport))
	mux.Handle("POST /api/Hotfix", order((*client.Client).Hotfix))
	mux.Handle("POST /api/Resolve", order((*client.Client).Resolve))
	mux.Handle("POST /api/Unpin", order((*client.Client).Unpin))
	mux.Handle("POST /api/Try", order((*client.Client).Try))

	mux.HandleFunc("POST /api/WhoAmI", whoAmI)
	mux.HandleFunc("GET /api/status", streamStatus)
	mux.HandleFunc("GET /api/log", showLog)
}

type message[T any] interface {
	*T
	proto.Message
}

// An answer is the outcome of a call, as the page gets it.
type answer struct {
	body []byte
	// signedOut means that the fleet no longer accepts the certificate with which the call was made.
	signedOut bool
}

func newAnswer(response proto.Message, err error) answer {
	var body []byte
	if err == nil {
		body, err = encode.Marshal(response)
	}
	if err != nil {
		// Errors such as "not found" are normal here. They are sent with status 200, or the browser would log each one.
		body, _ = json.Marshal(map[string]any{"error": map[string]any{
			"code": connect.CodeOf(err), "message": client.Message(err), "refused": client.Refused(err),
		}})
	}
	return answer{body: body, signedOut: connect.CodeOf(err) == connect.CodeUnauthenticated}
}

func (a answer) send(w http.ResponseWriter, to *session) {
	w.Header().Set("Content-Type", "application/json")
	w.Write(a.body)
	if a.signedOut && to.id.Node().Session != nil {
		to.end()
	}
}

// decode reads a call's request. If it cannot, it answers the call and returns false.
func decode(w http.ResponseWriter, r *http.Request, request proto.Message) (body []byte, ok bool) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxCallBytes))
	if err == nil {
		err = protojson.Unmarshal(body, request)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return body, err == nil
}

// read serves a call whose answer the caller's audience shares.
func read[T any, Request message[T], Response proto.Message](
	method func(*client.Client, context.Context, Request) (Response, error),
) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, request := sessionOf(r.Context()), Request(new(T))
		body, ok := decode(w, r, request)
		if !ok {
			return
		}
		ask := func(as *session) answer {
			// Others may be waiting for the answer, so the call goes on if this browser leaves.
			ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
			defer cancel()
			response, err := method(as.reads, ctx, request)
			if connect.CodeOf(err) == connect.CodePermissionDenied {
				// The fleet's own words would name whoever's certificate was used.
				err = connect.NewError(connect.CodePermissionDenied, errNotYours)
			}
			return newAnswer(response, err)
		}
		caller.audience.share(r.URL.Path+string(body), ask).send(w, caller)
	}
}

var errNotYours = errors.New("you have no role for that service: ask an admin")

// order serves a call that changes the fleet. It is made with the caller's own identity.
func order[T any, Request interface {
	message[T]
	GetReason() string
}, Response proto.Message](method func(*client.Client, context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, request := sessionOf(r.Context()), Request(new(T))
		if _, ok := decode(w, r, request); !ok {
			return
		}
		if strings.TrimSpace(request.GetReason()) == "" {
			newAnswer(nil, wire.Refusal(connect.CodeInvalidArgument, errors.New("an order needs a reason"))).send(w, caller)
			return
		}
		result := newAnswer(method(caller.client, r.Context(), request))
		caller.audience.forgetAnswers()
		result.send(w, caller)
	}
}

// preview serves a call that says what an order would do. That depends on who gives it, so it is made with the caller's own identity.
func preview[T any, Request message[T]](method func(*client.Client, context.Context, Request) (*api.RollbackPreview, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, request := sessionOf(r.Context()), Request(new(T))
		if _, ok := decode(w, r, request); ok {
			newAnswer(method(caller.client, r.Context(), request)).send(w, caller)
		}
	}
}

// changeCount is ChangeNode with only the actions that exclude and include a host.
func changeCount(c *client.Client, ctx context.Context, request *api.ChangeNodeRequest) (*api.Node, error) {
	if request.Action != api.ChangeNodeRequest_ACTION_EXCLUDE && request.Action != api.ChangeNodeRequest_ACTION_INCLUDE {
		return nil, wire.Refusal(connect.CodeInvalidArgument, errors.New("the dashboard can only exclude and include hosts"))
	}
	return c.ChangeNode(ctx, request)
}

func whoAmI(w http.ResponseWriter, r *http.Request) {
	caller := sessionOf(r.Context())
	newAnswer(caller.id.Node(), nil).send(w, caller)
}

// listShipped is ListCommits with only the commits that have shipped, and only the fields that a plot of them needs.
func listShipped(c *client.Client, ctx context.Context, request *api.ListCommitsRequest) (*api.ListCommitsResponse, error) {
	all, err := c.ListCommits(ctx, request)
	shipped := &api.ListCommitsResponse{}
	for _, commit := range all.GetCommits() {
		if commit.Shipped != nil && !commit.Ignored && commit.RevertedBy == "" {
			shipped.Commits = append(shipped.Commits, &api.Commit{Id: commit.Id, Seen: commit.Seen, Shipped: commit.Shipped})
		}
	}
	return shipped, err
}

// showLog sends what a service's program has printed on one host, or else what a commit's build has printed.
func showLog(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	caller, query := sessionOf(ctx), r.URL.Query()
	var err error
	if query.Has("host") {
		err = copyProgramLog(ctx, w, caller, query.Get("service"), query.Get("host"))
	} else {
		err = publish.ReadLog(ctx, caller.id, query.Get("service"), query.Get("commit"), false, w)
	}
	if err != nil {
		fmt.Fprintf(w, "[The log cannot be read: %s]\n", client.Message(err))
	}
}

func copyProgramLog(ctx context.Context, w io.Writer, caller *session, service, host string) error {
	named := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{host}}}}
	found, err := caller.client.ListHosts(ctx, &api.ListHostsRequest{Service: service, Selector: named})
	if err != nil {
		return err
	}
	if len(found.Hosts) == 0 {
		return fmt.Errorf("%s has no host called %s", service, host)
	}
	httpClient := wire.HTTPClientOf(caller.id, found.Hosts[0].Node)
	defer httpClient.CloseIdleConnections()
	agent := apiconnect.NewHostClient(httpClient, "https://"+found.Hosts[0].Node.Address, connect.WithReadMaxBytes(maxProgramLogBytes))
	if data, _ := caller.client.GetService(ctx, &api.GetServiceRequest{Service: service}); len(data.GetService().GetRun().GetReaders()) > 0 {
		service = data.Service.Run.Readers[0] // Data has no output of its own.
	}
	log, err := agent.GetProgramLog(ctx, &api.ProgramLogRequest{Service: service})
	if err == nil {
		_, err = w.Write(log.Text)
	}
	return err
}
