// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package fleet

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"

	"github.com/fleetwave/fleetwave/api"
)

const maxNamedPorts = 16

var portName = regexp.MustCompile(`^[a-z][a-z_]{0,31}$`)

// checkPorts reports what is wrong with run.port and run.ports.
func checkPorts(run *api.Run) error {
	var problems []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	usedBy := map[string]string{}
	claim := func(key, number string) {
		need(usedBy[number] == "", "%s has the port %s, which %s has too", key, number, usedBy[number])
		usedBy[number] = key
	}
	fixed := func(key string, number uint32) {
		if number == 0 {
			return
		}
		need(number <= math.MaxUint16, "%s must be between 1 and %d", key, math.MaxUint16)
		need(run.GetReplace() == api.Run_REPLACE_STOP_FIRST,
			"%s is fixed, so the old program and the new cannot run side by side: set run.replace to stop-first", key)
		claim(key, strconv.Itoa(int(number)))
	}

	if _, number, err := net.SplitHostPort(run.GetListen()); err == nil {
		claim("run.listen", number)
	}
	fixed("run.port", run.GetPort())
	need(run.GetPort() == 0 || run.GetFront() != api.Run_FRONT_INHERIT, "run.port has no use for a program that inherits its socket")
	need(len(run.GetPorts()) <= maxNamedPorts, "run.ports may have %d entries at most", maxNamedPorts)
	for _, name := range slices.Sorted(maps.Keys(run.GetPorts())) {
		port, key := run.Ports[name], "run.ports."+name
		need(portName.MatchString(name), "run.ports has the name %q, and names must be small letters and underscores", name)
		fixed(key+".port", port.GetPort())
		if port.GetListen() == "" {
			need(!port.GetHttp(), "%s.front has no use without a listen", key)
			continue
		}
		need(run.GetListen() != "", "%s.listen needs run.listen, which is the service's main address", key)
		_, number, err := net.SplitHostPort(port.Listen)
		need(err == nil, "%s.listen %q must be an address such as \":9121\"", key, port.Listen)
		if err == nil {
			claim(key+".listen", number)
		}
	}
	return errors.Join(problems...)
}
