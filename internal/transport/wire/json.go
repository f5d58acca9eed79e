package wire

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// StrictJSON makes a handler refuse JSON with a field or an enum value that it does not know. Connect's own codec leaves those
// out, and the rest of the request would be carried out without them.
var StrictJSON = connect.WithHandlerOptions(connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")))

// strictJSON is a codec, under the name that a request's content type gives it.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSON) Unmarshal(text []byte, message any) error {
	if err := protojson.Unmarshal(text, message.(proto.Message)); err != nil {
		return err
	}
	switch request := message.(type) {
	case *api.ApplyServiceRequest:
		return cmp.Or(refuseIn(text, isNull), noteBake(text, request))
	case *api.SetAccessRequest:
		return refuseIn(text, widensGrant)
	case *api.RollbackRequest, *api.ApproveRequest, *api.FindTargetRequest, *api.CreateTokenRequest, *api.SetLimitsRequest: // These do more for each field that is left out.
		return refuseIn(text, isEmpty)
	}
	return nil
}

// noteBake keeps the meaning of a bake of zero. Once it is decoded, that cannot be told from none.
func noteBake(text []byte, request *api.ApplyServiceRequest) error {
	var written struct {
		Service struct{ Policy map[string]any }
	}
	err := json.Unmarshal(text, &written)
	if stated := written.Service.Policy; fleet.LacksBake(request.GetService().GetPolicy()) && (stated["bakeMs"] != nil || stated["bake_ms"] != nil) {
		request.NoBake = true
	}
	return err
}

func isNull(_ string, value any) bool { return value == nil }

// isEmpty is true of empty text, an empty list, null and a life of zero.
func isEmpty(name string, value any) bool {
	list, isList := value.([]any)
	number, notNumber := strconv.ParseFloat(fmt.Sprint(value), 64) // A 64-bit number may be in quotes.
	noLife := (name == "ttlMs" || name == "ttl_ms") && notNumber == nil && number == 0
	return (value == "" || value == nil || isList && len(list) == 0 || noLife) && name != "reason"
}

func widensGrant(name string, value any) bool {
	claims, isObject := value.(map[string]any)
	return slices.Contains([]string{"services", "users", "groups", "claims"}, name) && (isEmpty(name, value) || isObject && len(claims) == 0)
}

// refuseIn refuses some values, at any depth, that protobuf would take for a field that was left out.
func refuseIn(text []byte, refused func(name string, value any) bool) error {
	var walk func(value any) error
	walk = func(value any) error {
		items, _ := value.([]any)
		for _, item := range items {
			if err := walk(item); err != nil {
				return err
			}
		}
		fields, _ := value.(map[string]any)
		for name, field := range fields {
			if refused(name, field) {
				return fmt.Errorf("%s is empty: give it a value, or leave it out", name)
			} else if err := walk(field); err != nil {
				return fmt.Errorf("%s.%w", name, err)
			}
		}
		return nil
	}
	var request any
	if err := json.Unmarshal(text, &request); err != nil {
		return err
	}
	return walk(request)
}
