package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
)

// An election stands for controllers whose leader is deposed with the first call in hand. They have none until it ends.
type election struct {
	ends    time.Time
	deposed bool
}

func (e *election) RoundTrip(r *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
	w := httptest.NewRecorder()
	var err error
	switch {
	case !e.deposed:
		e.deposed, err = true, connect.NewErrorWriter().Write(w, r, deposed)
	case time.Now().Before(e.ends):
		err = connect.NewErrorWriter().Write(w, r, noMajority)
	default:
		w.Header().Set("Content-Type", "application/proto")
	}
	return w.Result(), err
}

func giving[Request, Answer any](call func(*Client, context.Context, *Request) (Answer, error)) func(context.Context, *Client) error {
	return func(ctx context.Context, c *Client) error {
		_, err := call(c, ctx, new(Request))
		return err
	}
}

func TestAnOrderInDoubtOutlastsASlowElectionWithOrWithoutAKey(t *testing.T) {
	for name, give := range map[string]func(context.Context, *Client) error{
		"freeze": giving((*Client).Freeze), "leave": giving((*Client).Leave), "register": giving((*Client).RegisterBuild),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				controllers := &election{ends: time.Now().Add(2 * DefaultPatience)}
				c := newClient(&http.Client{Transport: controllers}, func() []*api.Node { return []*api.Node{{Address: "127.0.0.1:1"}} })
				c.Patience = DefaultPatience
				if err := give(t.Context(), c); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
