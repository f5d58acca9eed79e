package fleet

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

const (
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

// IsOperator reports whether a role is a person's or a script's, and not a machine's.
func IsOperator(r api.Role) bool {
	return r == api.Role_ROLE_VIEW || r == api.Role_ROLE_DEPLOY || r == api.Role_ROLE_ADMIN
}

// CheckNode reports what is wrong with the parts of a node that its operator chooses.
func CheckNode(n *api.Node) error {
	problems := []error{CheckName("name", n.GetName())}
	if n.GetRegion() != "" {
		problems = append(problems, CheckName("region", n.Region))
	}
	if n.GetRack() != "" {
		problems = append(problems, CheckName("rack", n.Rack))
	}
	if n.GetAddress() != "" {
		problems = append(problems, CheckAddress(n.Address))
	}
	if len(n.GetLabels()) > maxLabels {
		return fmt.Errorf("a node may have %d labels at most", maxLabels)
	}
	// The labels are checked in order because this error is stored in the replicated state, and so must be the same on
	// every controller.
	for _, key := range slices.Sorted(maps.Keys(n.GetLabels())) {
		problems = append(problems, CheckName("label", key), CheckName("label value", n.Labels[key]))
	}
	return errors.Join(problems...)
}

// CheckAddress accepts an address at which one node could call another.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || len(address) > maxAddressBytes || net.ParseIP(host).IsUnspecified() ||
		net.ParseIP(host) == nil && CheckName("", host) != nil {
		return fmt.Errorf("address %q must be HOST:PORT, where other nodes can reach this one", address)
	}
	return nil
}
