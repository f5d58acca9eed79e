package supervisor

import (
	"strconv"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/health"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
)

// reserveNamedPorts chooses the program's named ports, and routes the clients of their fronts to them.
func (p *program) reserveNamedPorts(c *claims) error {
	return p.setNamedPorts(func(name string) (*port, error) { return c.reservePort(p.run.Ports[name].GetPort()) })
}

func (p *program) setNamedPorts(choose func(name string) (*port, error)) error {
	p.namedPorts = map[string]*port{}
	if p.front != nil {
		p.backend.Route(p.order.GetListen(), p.backend)
	}
	for name, settings := range p.run.GetPorts() {
		port, err := choose(name)
		if err != nil {
			return err
		}
		p.namedPorts[name] = port
		p.template.filledIn[fleet.PortVariable(name)] = strconv.Itoa(port.number)
		if p.namedFronts[name] != nil {
			// The http front tells the program its client's address in X-Forwarded-For instead.
			passing := new(api.Run)
			if settings.GetHttp() {
				passing.Front = api.Run_FRONT_HTTP
			} else {
				passing.ProxyProtocol = p.run.GetProxyProtocol()
			}
			p.backend.RouteNamed(name, p.order.PortListens[name], p.backendOn(port, passing))
		}
	}
	return nil
}

// namedPortChecks requires the program to accept connections on every named port to which clients are passed.
func (p *program) namedPortChecks() (checks []health.Check) {
	for name := range p.namedFronts {
		checks = append(checks, health.TCP(p.backend.Routed(p.order.PortListens[name]).Dial))
	}
	return checks
}

// setFrontKinds has each of the program's fronts treat new clients as its settings say.
func (p *program) setFrontKinds() {
	if p.front != nil {
		p.front.SetPortName("")
		p.front.SetKind(p.frontKind())
	}
	for name, front := range p.namedFronts {
		front.SetPortName(name)
		if p.run.Ports[name].GetHttp() {
			front.SetKind(api.Run_FRONT_HTTP)
		} else {
			front.SetKind(api.Run_FRONT_TCP)
		}
	}
}

func (p *program) uses(front *proxy.Front) bool {
	for _, named := range p.namedFronts {
		if named == front {
			return true
		}
	}
	return p.front == front
}

func (p *program) hasFixedPort(number int) bool {
	for _, port := range p.run.GetPorts() {
		if int(port.GetPort()) == number {
			return true
		}
	}
	return int(p.run.GetPort()) == number
}

func (p *program) hasOnlyHTTPFronts() bool {
	for _, port := range p.run.GetPorts() {
		if hasClients := port.GetListen() != "" || port.GetPort() != 0; hasClients && !port.GetHttp() {
			return false
		}
	}
	return p.run.GetFront() == api.Run_FRONT_HTTP
}
