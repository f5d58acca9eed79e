package fleet

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

const maxNamedPorts = 16

var portName = regexp.MustCompile(`^[a-z][a-z_]{0,31}$`)

// PortVariable returns the variable in which a program finds a named port.
func PortVariable(name string) string { return "PORT_" + strings.ToUpper(name) }

// hostName matches a name that could be looked up. Its last part is never a number, as the 80 of "80:8080" is.
var hostName = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// checkListen reports why no host could listen on an address.
func checkListen(key, address string) error {
	refuse := func(why string) error {
		return fmt.Errorf("%s %q must be an address such as \":8080\"%s", key, address, why)
	}
	host, port, err := net.SplitHostPort(address)
	_, notAnIP := netip.ParseAddr(host)
	number, notAPort := strconv.ParseUint(port, 10, 16)
	switch {
	case strings.ContainsAny(address, "“”‘’„«»"):
		return refuse(": replace the curly quotation marks with straight ones")
	case strings.Contains(address, "$"):
		return refuse(", where clients connect: no variable is replaced here, and $PORT is for the program to listen on")
	case err != nil:
		return refuse("")
	case host != "" && notAnIP != nil && !hostName.MatchString(host):
		return refuse(", with nothing but an IP address or a host's name before the colon: the program's own port is $PORT")
	case notAPort != nil || number == 0:
		return refuse(", with a port from 1 to 65535")
	}
	return nil
}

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
		const firstUnprivileged = 1024
		hasOwnUsers := run.GetRuntime() == api.Run_RUNTIME_CONTAINER && run.GetUser() == ""
		need(number == 0 || number >= firstUnprivileged || !hasOwnUsers,
			"%s is below 1024, where a container's own root may not listen: give the program a higher port and put this one in listen, or set run.user to root", key)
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
		problems = append(problems, checkListen(key+".listen", port.Listen))
		if _, number, err := net.SplitHostPort(port.Listen); err == nil {
			claim(key+".listen", number)
		}
	}
	return errors.Join(problems...)
}
