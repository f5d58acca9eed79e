package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A certificate describes its holder in one URI, which openssl prints legibly:
//
//	fleetwave:host?name=web7&region=eu&rack=r1&number=7&address=web7%3A7400&label.tier=web
const (
	uriScheme   = "fleetwave"
	labelPrefix = "label."
	// An operator whose role is limited has "scope.search=deploy" for each service, and "scope.=view" for all others.
	scopePrefix = "scope."
	// sessionField marks a certificate that comes from a sign-in, and holds Session.SignOuts.
	sessionField   = "session"
	vouchedField   = "vouched"
	keySerialField = "key"
	labelsField    = "labelled"
)

func describe(n *api.Node) *url.URL {
	query := url.Values{}
	for key, value := range map[string]string{"name": n.Name, "region": n.Region, "rack": n.Rack, "address": n.Address, "bind": n.Bind} {
		if value != "" {
			query.Set(key, value)
		}
	}
	if n.Number != 0 {
		query.Set("number", strconv.FormatUint(uint64(n.Number), 10))
	}
	if n.KeySerial != 0 {
		query.Set(keySerialField, strconv.FormatUint(n.KeySerial, 10))
	}
	if n.LabelsVersion != 0 {
		query.Set(labelsField, strconv.FormatUint(n.LabelsVersion, 10))
	}
	for key, value := range n.Labels {
		query.Set(labelPrefix+key, value)
	}
	if n.Scope != nil {
		query.Set(scopePrefix, fleet.RoleName(n.Scope.Everywhere))
		for service, role := range n.Scope.Services {
			query.Set(scopePrefix+service, fleet.RoleName(role))
		}
	}
	if n.Session != nil {
		query.Set(sessionField, strconv.FormatUint(uint64(n.Session.SignOuts), 10))
	}
	if until := n.Session.GetVouchedUntilUnixS(); until != 0 {
		query.Set(vouchedField, strconv.FormatInt(until, 10))
	}
	return &url.URL{Scheme: uriScheme, Opaque: fleet.RoleName(n.Role), RawQuery: query.Encode()}
}

// PeerOf reads who a certificate says its holder is. It verifies nothing: Identity.Verify does.
func PeerOf(cert *x509.Certificate) (*api.Node, error) {
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || len(cert.URIs) != 1 || cert.URIs[0].Scheme != uriScheme {
		return nil, errors.New("the certificate is not one of Fleetwave's")
	}
	role, err := fleet.ParseRole(cert.URIs[0].Opaque)
	if err != nil {
		return nil, fmt.Errorf("in the certificate: %w", err)
	}
	query := cert.URIs[0].Query()
	n := &api.Node{
		Name:      query.Get("name"),
		Role:      role,
		Region:    query.Get("region"),
		Rack:      query.Get("rack"),
		Address:   query.Get("address"),
		Bind:      query.Get("bind"),
		PublicKey: key,
		Scope:     scopeOf(query),
		Session:   sessionOf(cert),
	}
	if query.Has("number") {
		number, err := strconv.ParseUint(query.Get("number"), 10, 32)
		if err != nil {
			return nil, fmt.Errorf("in the certificate: %w", err)
		}
		n.Number = uint32(number)
	}
	if query.Has(keySerialField) {
		if n.KeySerial, err = strconv.ParseUint(query.Get(keySerialField), 10, 64); err != nil {
			return nil, fmt.Errorf("in the certificate: %w", err)
		}
	}
	if query.Has(labelsField) {
		if n.LabelsVersion, err = strconv.ParseUint(query.Get(labelsField), 10, 64); err != nil {
			return nil, fmt.Errorf("in the certificate: %w", err)
		}
	}
	for field := range query {
		if label, ok := strings.CutPrefix(field, labelPrefix); ok {
			if n.Labels == nil {
				n.Labels = map[string]string{}
			}
			n.Labels[label] = query.Get(field)
		}
	}
	return n, nil
}

func scopeOf(query url.Values) *api.Scope {
	if !query.Has(scopePrefix) {
		return nil
	}
	scope := &api.Scope{Services: map[string]api.Role{}}
	for field := range query {
		role, _ := fleet.ParseRole(query.Get(field)) // "unspecified" gives no role, as it should.
		if service, ok := strings.CutPrefix(field, scopePrefix); ok && service == "" {
			scope.Everywhere = role
		} else if ok {
			scope.Services[service] = role
		}
	}
	return scope
}

// sessionOf returns nil unless the certificate comes from a sign-in.
func sessionOf(cert *x509.Certificate) *api.Session {
	if len(cert.URIs) != 1 {
		return nil
	}
	signOuts, err := strconv.ParseUint(cert.URIs[0].Query().Get(sessionField), 10, 32)
	if err != nil {
		return nil
	}
	vouchedUntil, _ := strconv.ParseInt(cert.URIs[0].Query().Get(vouchedField), 10, 64) // It is zero if it is absent.
	return &api.Session{SignOuts: uint32(signOuts), VouchedUntilUnixS: vouchedUntil}
}
