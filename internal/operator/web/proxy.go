package web

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	maxCallBytes = 64 << 10
	// frameEvery is the shortest gap between two events of the same name. Statuses that arrive in between are skipped.
	frameEvery = 200 * time.Millisecond
)

var encode = protojson.MarshalOptions{EmitDefaultValues: true}

// proxy forwards the page's JSON calls to the fleet, with the operator's credentials.
type proxy struct {
	id     *identity.Identity
	client *client.Client
}

func (p *proxy) mount(mux *http.ServeMux) {
	mux.Handle("POST /api/GetBuild", call(p.client.GetBuild))
	mux.Handle("POST /api/GetCommit", call(p.client.GetCommit))
	mux.Handle("POST /api/GetRollout", call(p.client.GetRollout))
	mux.Handle("POST /api/ListCommits", call(p.client.ListCommits))
	mux.Handle("POST /api/ListHosts", call(p.client.ListHosts))
	mux.Handle("POST /api/ListRollouts", call(p.client.ListRollouts))
	mux.Handle("POST /api/Rollback", call(p.client.Rollback))
	mux.Handle("POST /api/WhoAmI", call(func(context.Context, *api.Done) (*api.Node, error) { return p.id.Node(), nil }))
	mux.HandleFunc("GET /api/status", p.status)
	mux.HandleFunc("GET /api/log", p.log)
}

type message[T any] interface {
	*T
	proto.Message
}

func call[T any, Request message[T], Response proto.Message](
	method func(context.Context, Request) (Response, error),
) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request := Request(new(T))
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxCallBytes))
		if err == nil {
			err = protojson.Unmarshal(body, request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		response, err := method(r.Context(), request)
		if err == nil {
			body, err = encode.Marshal(response)
		}
		if err != nil {
			// Errors such as "not found" are normal here. Send them with status 200, or the browser would log each one.
			body, _ = json.Marshal(map[string]any{"error": map[string]any{
				"code": connect.CodeOf(err), "message": client.Message(err), "refused": client.Refused(err),
			}})
		}
		w.Header().Set("Content-Type", "application/json")
		w.Write(body)
	}
}

// status streams server-sent events: "all" has every service in brief, and "one" the chosen service with its racks.
// They share a connection because a browser opens at most six to one server.
func (p *proxy) status(w http.ResponseWriter, r *http.Request) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()

	type event struct {
		name     string
		status   *api.StatusResponse
		received time.Time
	}
	events := make(chan event)
	watch := func(name string, request *api.StatusRequest) {
		latest := make(chan event, 1)
		watching.Go(func() {
			p.client.Watch(ctx, request, func(status *api.StatusResponse) {
				wait.SendLatest(latest, event{name, status, time.Now()})
			})
			close(latest)
		})
		watching.Go(func() {
			for e := range latest {
				if wait.Send(ctx, events, e) {
					time.Sleep(frameEvery)
				}
			}
		})
	}
	watch("all", &api.StatusRequest{})
	if service := r.URL.Query().Get("service"); service != "" {
		watch("one", &api.StatusRequest{Service: service, WithRacks: true})
	}

	w.Header().Set("Content-Type", "text/event-stream")
	for http.NewResponseController(w).Flush() == nil {
		select {
		case <-ctx.Done():
			return
		case e := <-events:
			held := time.Since(e.received).Milliseconds()
			now := &api.StatusResponse{
				Services: e.status.Services, AgeMs: e.status.AgeMs + held, FleetMs: e.status.FleetMs + held,
			}
			if data, err := encode.Marshal(now); err == nil {
				fmt.Fprintf(w, "event: %s\ndata: %s\n\n", e.name, data)
			}
		}
	}
}

// log shows what a commit's build command has printed.
func (p *proxy) log(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	query := r.URL.Query()
	fmt.Fprintf(w, "The build of %s at %s printed:\n\n", query.Get("service"), query.Get("commit"))
	if err := publish.ReadLog(r.Context(), p.id, query.Get("service"), query.Get("commit"), false, w); err != nil {
		fmt.Fprintf(w, "\n[%v]\n", err)
	}
}
