// Package rights keeps an operator whose role is limited to some services from reading about any other.
//
// The rule is the same for every API, so a new call needs no code here: a message is about the service that its field
// "service" names. A request or an answer about a service that the caller may not view is refused, and an entry about
// such a service is left out of a list. Orders are checked by the controller, which knows each one's service.
package rights

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Enforce is an option for a Connect handler. The function returns who made a call.
func Enforce(caller func(context.Context) *api.Node) connect.HandlerOption {
	return connect.WithInterceptors(interceptor{caller})
}

// Require returns a refusal unless the operator has at least this role for the service, or for every service if the name
// is empty.
func Require(who *api.Node, role api.Role, service string) error {
	if who.GetScope() == nil || fleet.RoleFor(who, service) >= role {
		return nil
	}
	if service == "" {
		service = "every service"
	}
	return wire.Refusal(connect.CodePermissionDenied, fmt.Errorf("%s has %s, and this needs %s for %s: ask an admin",
		who.Name, fleet.DescribeRights(who), fleet.RoleName(role), service))
}

type interceptor struct {
	caller func(context.Context) *api.Node
}

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		who := i.caller(ctx)
		if who.GetScope() == nil {
			return next(ctx, request)
		}
		if err := check(who, request.Any().(proto.Message).ProtoReflect()); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		visible, err := visiblePart(who, response.Any().(proto.Message))
		if err != nil {
			return nil, err
		}
		return filteredResponse{response, visible}, nil
	}
}

type filteredResponse struct {
	connect.AnyResponse
	visible proto.Message
}

func (r filteredResponse) Any() any { return r.visible }

func (i interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		if who := i.caller(ctx); who.GetScope() != nil {
			stream = filteredStream{stream, who}
		}
		return next(ctx, stream)
	}
}

type filteredStream struct {
	connect.StreamingHandlerConn
	who *api.Node
}

func (s filteredStream) Receive(request any) error {
	if err := s.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return check(s.who, request.(proto.Message).ProtoReflect())
}

func (s filteredStream) Send(answer any) error {
	visible, err := visiblePart(s.who, answer.(proto.Message))
	if err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(visible)
}

// check refuses a message that is about a service which the caller may not view.
func check(who *api.Node, m protoreflect.Message) error {
	field := m.Descriptor().Fields().ByName("service")
	if field == nil || !m.Has(field) {
		return nil
	}
	if field.Message() == nil {
		return Require(who, api.Role_ROLE_VIEW, m.Get(field).String())
	}
	return Require(who, api.Role_ROLE_VIEW, m.Get(field).Message().Interface().(*api.Service).Name)
}

// visiblePart returns an answer without the list entries that the caller may not see. It never changes the answer, whose
// parts other callers may share.
func visiblePart(who *api.Node, answer proto.Message) (proto.Message, error) {
	if err := check(who, answer.ProtoReflect()); err != nil {
		return nil, err
	}
	return withoutHiddenEntries(who, answer.ProtoReflect()).Interface(), nil
}

func withoutHiddenEntries(who *api.Node, m protoreflect.Message) protoreflect.Message {
	visible := m.New()
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
			visible.Set(field, value)
		case field.IsList():
			for i := range value.List().Len() {
				if entry := value.List().Get(i).Message(); check(who, entry) == nil {
					visible.Mutable(field).List().Append(protoreflect.ValueOfMessage(withoutHiddenEntries(who, entry)))
				}
			}
		case check(who, value.Message()) == nil:
			visible.Set(field, protoreflect.ValueOfMessage(withoutHiddenEntries(who, value.Message())))
		}
		return true
	})
	return visible
}
