package agent

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/fleetwave/fleetwave/api"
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

// checkListens is for an agent that binds to loopback, and so runs without the flag. A service may still name another address for a proxy.
func checkListens(config Config, lack error, run *api.Run) error {
	var proxied []string
	if run.GetFront() == api.Run_FRONT_TCP || run.GetFront() == api.Run_FRONT_HTTP {
		proxied = append(proxied, run.Listen)
	}
	for _, port := range run.GetPorts() {
		proxied = append(proxied, port.GetListen())
	}
	for _, listen := range proxied {
		if host, _, _ := net.SplitHostPort(listen); host != "" && host != "localhost" {
			if _, err := checkRemoteClients(Config{Bind: host, TrustPrograms: config.TrustPrograms}, lack); err != nil {
				return fmt.Errorf("cannot listen on %s: %w", listen, err)
			}
		}
	}
	return nil
}
