package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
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

	maxLabels       = 32
	maxAddressBytes = 260
)

// RoleName is a role as people write it: "host", "admin".
func RoleName(r api.Role) string { return strings.ToLower(strings.TrimPrefix(r.String(), "ROLE_")) }

// ParseRole is the inverse of RoleName.
func ParseRole(name string) (api.Role, error) {
	if r := api.Role_value["ROLE_"+strings.ToUpper(name)]; r != 0 {
		return api.Role(r), nil
	}
	return 0, fmt.Errorf("%q is not a role: use host, relay, store, builder, controller, view, deploy or admin", name)
}

// CheckNode reports what is wrong with the parts of a node that its operator chooses.
func CheckNode(n *api.Node) error {
	problems := []error{fleet.CheckName("name", n.GetName())}
	if n.GetRegion() != "" {
		problems = append(problems, fleet.CheckName("region", n.Region))
	}
	if n.GetRack() != "" {
		problems = append(problems, fleet.CheckName("rack", n.Rack))
	}
	if n.GetAddress() != "" {
		problems = append(problems, checkAddress(n.Address))
	}
	if len(n.GetLabels()) > maxLabels {
		return fmt.Errorf("a node may have %d labels at most", maxLabels)
	}
	for key, value := range n.GetLabels() {
		problems = append(problems, fleet.CheckName("label", key), fleet.CheckName("label value", value))
	}
	return errors.Join(problems...)
}

func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || len(address) > maxAddressBytes || net.ParseIP(host).IsUnspecified() ||
		net.ParseIP(host) == nil && fleet.CheckName("", host) != nil {
		return fmt.Errorf("address %q must be HOST:PORT, where other nodes can reach this one", address)
	}
	return nil
}

func describe(n *api.Node) *url.URL {
	query := url.Values{}
	for key, value := range map[string]string{"name": n.Name, "region": n.Region, "rack": n.Rack, "address": n.Address} {
		if value != "" {
			query.Set(key, value)
		}
	}
	if n.Number != 0 {
		query.Set("number", strconv.FormatUint(uint64(n.Number), 10))
	}
	for key, value := range n.Labels {
		query.Set(labelPrefix+key, value)
	}
	return &url.URL{Scheme: uriScheme, Opaque: RoleName(n.Role), RawQuery: query.Encode()}
}

// PeerOf reads who a certificate says its holder is. It verifies nothing: Identity.Verify does.
func PeerOf(cert *x509.Certificate) (*api.Node, error) {
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || len(cert.URIs) != 1 || cert.URIs[0].Scheme != uriScheme {
		return nil, errors.New("the certificate is not one of Fleetwave's")
	}
	role, err := ParseRole(cert.URIs[0].Opaque)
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
		PublicKey: key,
	}
	if query.Has("number") {
		number, err := strconv.ParseUint(query.Get("number"), 10, 32)
		if err != nil {
			return nil, fmt.Errorf("in the certificate: %w", err)
		}
		n.Number = uint32(number)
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
