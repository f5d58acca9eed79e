package network

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// An address is 10.region.segment.node.
const maxPerByte = 250

var everywhere = netip.MustParsePrefix("10.0.0.0/8")

// firstOwnPort is for a node that has an address to itself.
const firstOwnPort = 7400

type shaped struct {
	fleet *scenario.Fleet
	// all holds every node's address.
	all netip.Prefix

	mu         sync.Mutex
	speed      float64
	namespaces []*namespace
	regions    map[string]*region
	ports      map[string]*port
}

type region struct {
	// prefix is the first half of its nodes' addresses.
	prefix   [2]byte
	router   *namespace
	segments map[string]*segment
	tunnels  map[string]*tunnel // by the region at the other end
}

// A segment is a bridge and its link to the router: a rack, a store's site, or the region's other servers.
type segment struct {
	bridge  end
	uplink  link
	gateway netip.Addr
	last    netip.Addr
	isRack  bool
	isStore bool
}

// A link has one end on a bridge. With no rate it has no limit.
type link struct {
	onBridge, far end
	mbit          float64
}

type port struct {
	link
	segment    *segment
	slowedTo   []float64
	isolations int
	// bridge is what the port is attached to unless it is isolated: its delay line's bridge if it has one, or else its
	// segment's.
	bridge end
	line   *delayLine
}

// Shaped builds the network, with every link at speed times its rate. The calling process must be root, in an empty
// network namespace of its own. That is plugged in where whoever ships sits: beside the first store.
func Shaped(s *scenario.Scenario, speed float64) (Network, error) {
	n := newShaped(&s.Fleet, everywhere, speed)
	if err := n.build(s); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func newShaped(fleet *scenario.Fleet, all netip.Prefix, speed float64) *shaped {
	return &shaped{fleet: fleet, all: all, speed: speed, regions: map[string]*region{}, ports: map[string]*port{}}
}

func (n *shaped) addRegion(name string, prefix [2]byte) error {
	router, err := n.newNamespace(false)
	if err != nil {
		return err
	}
	n.regions[name] = &region{prefix, router, map[string]*segment{}, map[string]*tunnel{}}
	return router.do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) })
}

func (n *shaped) build(s *scenario.Scenario) error {
	for i, spec := range s.Fleet.Regions {
		if err := n.addRegion(spec.Name, [2]byte{10, byte(i + 1)}); err != nil {
			return err
		}
		for _, other := range s.Fleet.Regions[:i] {
			if err := n.join(s, spec.Name, other.Name); err != nil {
				return err
			}
		}
	}
	own, err := n.newNamespace(true)
	if err != nil {
		return err
	}
	_, err = n.plug(scenario.Node{Name: "shipper", Role: scenario.Builder, Region: s.Fleet.Stores[0]}, own, "eth0")
	return err
}

func (n *shaped) newNamespace(own bool) (*namespace, error) {
	ns, err := openNamespace(own)
	if err == nil {
		n.namespaces = append(n.namespaces, ns)
	}
	return ns, err
}

// join lays the link between two regions.
func (n *shaped) join(s *scenario.Scenario, a, b string) error {
	spec := s.Fleet.Link(a, b)
	for from, to := range map[string]string{a: b, b: a} {
		far := n.regions[to].prefix[1]
		t, err := n.regions[from].router.tunnel(fmt.Sprintf("wan%d", far), spec.Mbit)
		if err != nil {
			return err
		}
		n.regions[from].tunnels[to] = t
		subnet := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, far}), 16)
		if err := errors.Join(t.route(subnet, netip.Addr{}), t.limit(spec.Mbit*n.speed)); err != nil {
			return err
		}
	}
	delay := time.Duration(spec.RTTMs / 2 * float64(time.Millisecond))
	for from, to := range map[string]string{a: b, b: a} {
		go n.regions[from].tunnels[to].carry(n.regions[to].tunnels[from], delay, spec.LossPercent, s.Rand("loss", from, to))
	}
	return nil
}

func (n *shaped) Attach(node scenario.Node) (Endpoint, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	ns, err := n.newNamespace(false)
	if err != nil {
		return Endpoint{}, err
	}
	ip, err := n.plug(node, ns, "eth0")
	if err != nil {
		return Endpoint{}, fmt.Errorf("plugging in %s: %w", node.Name, err)
	}
	return Endpoint{IP: ip, Loopback: netip.AddrFrom4([4]byte{127, 0, 0, 1}), ns: ns}, nil
}

// segmentOf names the segment of its region that a node is on.
func segmentOf(node scenario.Node) string {
	switch node.Role {
	case scenario.Host:
		return node.RackName()
	case scenario.Store:
		return node.Name
	case scenario.Builder:
		return scenario.FirstStore
	}
	return ""
}

func (n *shaped) plug(node scenario.Node, ns *namespace, device string) (ip netip.Addr, err error) {
	r, spec := n.regions[node.Region], n.fleet.Region(node.Region)
	p, model := &port{link: link{mbit: spec.HostMbit}}, segment{}
	switch node.Role {
	case scenario.Host:
		model = segment{isRack: true, uplink: link{mbit: spec.RackUplinkMbit}}
	case scenario.Store, scenario.Builder:
		p.mbit, model = 0, segment{isStore: true, uplink: link{mbit: n.fleet.StoreMbit}}
	default:
		p.mbit = cmp.Or(n.fleet.ControlMbit, p.mbit)
	}
	if p.segment, err = n.segment(r, segmentOf(node), model); err != nil {
		return ip, err
	}
	ip = p.segment.last.Next()
	if ip.As4()[3] > maxPerByte+1 {
		return ip, fmt.Errorf("a real run has room for %d nodes in a rack", maxPerByte)
	}
	p.segment.last, p.bridge = ip, p.segment.bridge
	name := fmt.Sprintf("port%d-%d", ip.As4()[2], ip.As4()[3])
	if p.onBridge, p.far, err = r.router.cable(p.bridge, name, ns, device); err != nil {
		return ip, err
	}
	n.ports[node.Name] = p
	return ip, errors.Join(p.far.address(ip), p.far.route(n.all, p.segment.gateway), p.shape(n.speed))
}

// segment returns the region's segment of that name, made from the model if it is new.
func (n *shaped) segment(r *region, name string, model segment) (s *segment, err error) {
	if s := r.segments[name]; s != nil {
		return s, nil
	}
	number := len(r.segments)
	if number > maxPerByte {
		return nil, fmt.Errorf("a real run has room for %d racks in a region", maxPerByte)
	}
	s = &model
	s.gateway = netip.AddrFrom4([4]byte{r.prefix[0], r.prefix[1], byte(number), 1})
	s.last = s.gateway
	if s.bridge, err = r.router.bridge(fmt.Sprintf("bridge%d", number)); err != nil {
		return nil, err
	}
	up, down := fmt.Sprintf("up%d", number), fmt.Sprintf("down%d", number)
	if s.uplink.onBridge, s.uplink.far, err = r.router.cable(s.bridge, up, r.router, down); err != nil {
		return nil, err
	}
	r.segments[name] = s
	return s, errors.Join(s.uplink.far.address(s.gateway), s.uplink.limit(s.uplink.mbit*n.speed))
}

func (l link) limit(mbit float64) error {
	return errors.Join(l.onBridge.limit(mbit), l.far.limit(mbit))
}

func (p *port) shape(speed float64) error {
	mbit := p.mbit * speed
	for _, slow := range p.slowedTo {
		if mbit == 0 || slow < mbit {
			mbit = slow
		}
	}
	return p.limit(mbit)
}

func (n *shaped) Port(i int) uint16 { return firstOwnPort + uint16(i) }
func (n *shaped) Shaped() bool      { return true }

func (n *shaped) SetSpeed(factor float64) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.speed = factor
	var errs []error
	for _, p := range n.ports {
		errs = append(errs, p.shape(factor))
	}
	for _, r := range n.regions {
		for _, s := range r.segments {
			errs = append(errs, s.uplink.limit(s.uplink.mbit*factor))
		}
		for _, t := range r.tunnels {
			errs = append(errs, t.limit(t.mbit*factor))
		}
	}
	return errors.Join(errs...)
}

// change applies do to a node's port, and returns a function that applies undo.
func (n *shaped) change(node string, do, undo func(*port) error) (func() error, error) {
	apply := func(f func(*port) error) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		return f(n.ports[node])
	}
	return func() error { return apply(undo) }, apply(do)
}

func (n *shaped) Slow(node string, mbit float64) (func() error, error) {
	return n.change(node, func(p *port) error {
		p.slowedTo = append(p.slowedTo, mbit)
		return p.shape(n.speed)
	}, func(p *port) error {
		i := slices.Index(p.slowedTo, mbit)
		p.slowedTo = slices.Delete(p.slowedTo, i, i+1)
		return p.shape(n.speed)
	})
}

// Isolate takes the port off its bridge, so that the node's own link stays up and nobody is told.
func (n *shaped) Isolate(node string) (func() error, error) {
	return n.change(node, func(p *port) error {
		p.isolations++
		return p.connect()
	}, func(p *port) error {
		p.isolations--
		return p.connect()
	})
}

// connect puts the port on its bridge, or takes it off while it is isolated.
func (p *port) connect() error {
	if p.isolations > 0 {
		return p.onBridge.ns.LinkSetNoMaster(p.onBridge)
	}
	return p.onBridge.ns.LinkSetMaster(p.onBridge, p.bridge)
}

func (n *shaped) Partition(sides [][]string, oneWay bool) (func() error, error) {
	add := func(delta int32) {
		for i, side := range sides {
			for _, a := range side {
				for _, b := range slices.Concat(sides[i+1:]...) {
					n.regions[a].tunnels[b].cuts.Add(delta)
					if !oneWay {
						n.regions[b].tunnels[a].cuts.Add(delta)
					}
				}
			}
		}
	}
	add(1)
	return func() error { add(-1); return nil }, nil
}

func (n *shaped) Traffic() (Traffic, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	t := Traffic{}.Since(Traffic{})
	type key struct {
		ns    *namespace
		index int
	}
	counters := map[key]*netlink.LinkStatistics{}
	of := func(e end) *netlink.LinkStatistics { return counters[key{e.ns, e.Attrs().Index}] }
	for _, r := range n.regions {
		links, err := r.router.LinkList()
		if err != nil {
			return t, fmt.Errorf("reading the kernel's counters: %w", err)
		}
		for _, l := range links {
			counters[key{r.router, l.Attrs().Index}] = l.Attrs().Statistics
		}
		for name, s := range r.segments {
			if s.isRack {
				t.IntoRack[name] = int64(of(s.uplink.far).TxBytes)
			} else if s.isStore {
				t.OutOfStore[name] = int64(of(s.uplink.far).RxBytes)
			}
		}
		for to, tunnel := range r.tunnels {
			t.IntoRegion[to] += int64(of(tunnel.end).TxBytes)
		}
	}
	for name, p := range n.ports {
		t.Into[name], t.OutOf[name] = int64(of(p.onBridge).TxBytes), int64(of(p.onBridge).RxBytes)
	}
	return t, nil
}

func (n *shaped) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.regions {
		for _, t := range r.tunnels {
			t.file.Close()
		}
	}
	for _, p := range n.ports {
		if p.line != nil {
			p.line.close()
		}
	}
	for _, ns := range n.namespaces {
		ns.close()
	}
	n.namespaces = nil
}
