package controller

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// The controller has no term, so a request that got as far as being an order would panic.
func TestARequestThatWouldBeMisreadIsRefused(t *testing.T) {
	routes := new(controller).routes(fleet.MaxSmallRequestBytes)
	for _, c := range []struct{ call, codec, body, want string }{
		{"CreateToken", "json", `{"role": "ROLE_DEPLOY", "service": "web"}`, "unknown field"},
		{"CreateToken", "json; charset=utf-8", `{"role": "ROLE_DEPLOY", "service": "web"}`, "unknown field"},
		{"CreateToken", "proto", "\xf8\x07\x01", "does not know"},
		{"CreateToken", "json", `{"role": "ROLE_HOST", "labels": {"labels": {"tier": {"anyOf": ["region=eu"]}}}}`, "region=eu"},
		{"ApplyService", "json", `{"service": {"run": {"replace": "stop-first"}}}`, "stop-first"},
		{"ApplyService", "json", `{"service": {"hosts": {"region": "eu-west"}}}`, "unknown field"},
		{"ApplyService", "json", `{"service": {"stages": [{}, {"window": {"zone": "America/New York"}}]}}`, "time zone"},
		{"ApplyService", "json", `{"service": {"run": {"stopSignal": "TERM"}}}`, "stop_signal"},
		{"Rollback", "json", `{"service": "web", "secret": ""}`, "secret is empty"},
		{"Approve", "json", `{"service": "web", "build": ""}`, "build is empty"},
		{"CreateToken", "json", `{"role": "ROLE_ADMIN", "name": ""}`, "name is empty"},
		{"CreateToken", "json", `{"role": "ROLE_DEPLOY", "services": null}`, "services is empty"},
		{"Publish", "json", `{"failure": "` + strings.Repeat("x", fleet.MaxSmallRequestBytes) + `"}`, "larger"},
	} {
		request := httptest.NewRequest(http.MethodPost, "/fleetwave.v1.Control/"+c.call, strings.NewReader(c.body))
		request.Header.Set("Content-Type", "application/"+c.codec)
		answer := httptest.NewRecorder()
		routes.ServeHTTP(answer, request)
		if !slices.Equal(answer.Header().Values(wire.FateHeader), []string{wire.FateRefused}) || !strings.Contains(answer.Body.String(), c.want) {
			t.Errorf("%s %.80s gets %v %s, want a refusal with %q", c.call, c.body, answer.Header(), answer.Body, c.want)
		}
	}
}
