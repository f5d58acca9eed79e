package analysis

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"

	prometheus "github.com/prometheus/client_golang/api"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxAnswerBytes is far more than one number takes. A query that matches millions of series must not fill the leader's memory.
const maxAnswerBytes = 1 << 20

// A server is a comparison's Prometheus, with what has to be sent to it.
type server struct {
	address *url.URL
	header  http.Header
	secrets []string
}

func newServer(c *api.Comparison, secrets map[string]string) (s server, err error) {
	if s.address, err = url.Parse(c.Prometheus); err != nil {
		return s, fleet.WithoutURL(err)
	}
	value := func(secret string) string { return strings.TrimSpace(secrets[secret]) } // A file's last newline is no part of it.
	for _, use := range fleet.ComparisonSecrets(c) {
		if value(use.Name) == "" {
			return s, fmt.Errorf("secret %s is empty or gone, so nothing was asked", use.Name)
		}
		s.secrets = append(s.secrets, value(use.Name))
	}
	s.header = http.Header{}
	for name, text := range c.Headers {
		s.header.Set(name, text)
	}
	for name, secret := range c.HeaderSecrets {
		s.header.Set(name, value(secret))
	}
	if c.TokenSecret != "" {
		s.header.Set("Authorization", "Bearer "+value(c.TokenSecret))
	}
	return s, nil
}

// RoundTrip adds the headers, and bounds the answer. A query with headers follows no redirect to another site: those must not go
// there, and without them it could get another tenant's figures.
func (s server) RoundTrip(request *http.Request) (*http.Response, error) {
	if elsewhere := request.URL.Scheme != s.address.Scheme || request.URL.Host != s.address.Host; elsewhere && len(s.header) > 0 {
		return nil, fmt.Errorf("it redirects to %s://%s, which is not sent the token or the headers", request.URL.Scheme, request.URL.Host)
	}
	request = request.Clone(request.Context())
	maps.Copy(request.Header, s.header)
	response, err := prometheus.DefaultRoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxAnswerBytes)
	}
	return response, err
}

// redact makes what the server has said fit for any viewer to read.
func (s server) redact(text string) string {
	for _, secret := range s.secrets {
		text = strings.ReplaceAll(text, secret, "***")
	}
	return text
}
