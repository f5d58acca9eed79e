package controller

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

type responseHeaderKey struct{}

// controlHandler serves the Control service, and refuses an order that it cannot read in full. Connect answers a request that is too
// large or malformed by itself, so every answer is marked as a refusal until its request has been read.
func controlHandler(service apiconnect.ControlHandler, options connect.HandlerOption) (string, http.Handler) {
	path, handler := apiconnect.NewControlHandler(service, connect.WithInterceptors(connect.UnaryInterceptorFunc(onceRead)), options)
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(wire.FateHeader, wire.FateRefused)
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), responseHeaderKey{}, w.Header())))
	})
}

func onceRead(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		ctx.Value(responseHeaderKey{}).(http.Header).Del(wire.FateHeader)
		if _, isOrder := request.Any().(interface{ GetKey() string }); isOrder {
			if err := orders.CheckKnown(request.Any().(proto.Message)); err != nil {
				return nil, wire.Refusal(connect.CodeInvalidArgument, fmt.Errorf("%w: upgrade the controllers first", err))
			}
		}
		return next(ctx, request)
	}
}
