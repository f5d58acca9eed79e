package agent

import (
	"fmt"
	"net/netip"
)

// checkRemoteClients refuses to run where a program could not tell remote clients from its own host, unless the operator has accepted that.
// It then returns the lack, for `doctor` to show.
func checkRemoteClients(config Config, lack error) (lacks []string, err error) {
	if bind, _ := netip.ParseAddr(config.Bind); lack == nil || bind.IsLoopback() {
		return nil, nil
	}
	if !config.TrustPrograms {
		return nil, fmt.Errorf("%w. If no program here trusts its host's own address, pass --trust-programs instead", lack)
	}
	return []string{lack.Error()}, nil
}
