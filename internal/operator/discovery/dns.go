package discovery

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	zone = "fleetwave."
	// addressZone has a name for each IP address, in hex, for SRV records to point to.
	addressZone = "addr"
	ttlSeconds  = uint32(fleet.ListingTTL / time.Second)
	// maxAnswers hosts fit in one message. Of a larger service, each server keeps to a random part.
	maxAnswers = 500

	lookUpEvery   = time.Minute
	lookUpsAtOnce = 32
)

// A Server answers for the names [VALUE.KEY.]...SERVICE.fleetwave, with A, AAAA and SRV records. Parts such as _http._tcp may come first.
type Server struct {
	udp   net.PacketConn
	tcp   net.Listener
	lists *lists
	seed  maphash.Seed
	// lookedUp has a hostAddress for each host that advertises a name.
	lookedUp sync.Map
}

type hostAddress struct {
	ip netip.Addr
	at time.Time
}

// Listen opens a server's sockets. DNS has no authentication, so the address must be a loopback one.
func Listen(address string, source Source, log *slog.Logger) (*Server, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || !parsed.Addr().IsLoopback() {
		return nil, fmt.Errorf("%q must be a loopback address with a port, such as 127.0.0.1:8600: run one beside each balancer", address)
	}
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	udp, err := net.ListenPacket("udp", tcp.Addr().String())
	if err != nil {
		if tcp.Close(); parsed.Port() == 0 && errors.Is(err, syscall.EADDRINUSE) {
			return Listen(address, source, log) // The port that was free for TCP is not for UDP.
		}
		return nil, err
	}
	return &Server{udp: udp, tcp: tcp, lists: &lists{source: source, log: log, byService: map[string]list{}}, seed: maphash.MakeSeed()}, nil
}

// Address is where the server listens, for both UDP and TCP.
func (s *Server) Address() string { return s.tcp.Addr().String() }

// Serve answers queries until the context ends.
func (s *Server) Serve(ctx context.Context) error {
	handler := dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		reply, size := s.answer(ctx, query), dns.MinMsgSize
		if options := query.IsEdns0(); options != nil {
			size = int(options.UDPSize())
			reply.SetEdns0(options.UDPSize(), false)
		}
		if w.LocalAddr().Network() == "tcp" {
			size = dns.MaxMsgSize
		}
		reply.Truncate(size)
		_ = w.WriteMsg(reply) // The client asks again.
	})
	group, serving := errgroup.WithContext(ctx)
	group.Go((&dns.Server{PacketConn: s.udp, Handler: handler}).ActivateAndServe)
	group.Go((&dns.Server{Listener: s.tcp, Handler: handler, MaxTCPQueries: -1}).ActivateAndServe)
	<-serving.Done()
	s.udp.Close()
	s.tcp.Close()
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) answer(ctx context.Context, query *dns.Msg) *dns.Msg {
	reply := new(dns.Msg)
	if len(query.Question) != 1 || !dns.IsSubDomain(zone, query.Question[0].Name) {
		return reply.SetRcode(query, dns.RcodeRefused)
	}
	question := query.Question[0]
	reply.SetReply(query).Authoritative = true
	parts := dns.SplitDomainName(question.Name)
	parts = slices.DeleteFunc(parts[:len(parts)-1], func(part string) bool { return strings.HasPrefix(part, "_") })

	addresses, err := s.addressesOf(ctx, parts)
	if connect.CodeOf(err) == connect.CodeNotFound {
		reply.Rcode = dns.RcodeNameError
	} else if err != nil {
		s.lists.log.Warn("cannot answer", "name", question.Name, "err", err)
		reply.Rcode = dns.RcodeServerFailure
	}
	for _, address := range addresses {
		if question.Qtype == dns.TypeSRV {
			target := hex.EncodeToString(address.Addr().AsSlice()) + "." + addressZone + "." + zone
			reply.Answer = append(reply.Answer, &dns.SRV{Hdr: header(question.Name, dns.TypeSRV), Weight: 1, Port: address.Port(), Target: target})
			reply.Extra = append(reply.Extra, addressRecord(target, address.Addr()))
		} else if record := addressRecord(question.Name, address.Addr()); record.Header().Rrtype == question.Qtype {
			reply.Answer = append(reply.Answer, record)
		}
	}
	return reply
}

func header(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: ttlSeconds}
}

func addressRecord(name string, ip netip.Addr) dns.RR {
	if ip.Is4() {
		return &dns.A{Hdr: header(name, dns.TypeA), A: ip.AsSlice()}
	}
	return &dns.AAAA{Hdr: header(name, dns.TypeAAAA), AAAA: ip.AsSlice()}
}

// addressesOf returns what a name stands for, given its parts before the zone.
func (s *Server) addressesOf(ctx context.Context, parts []string) ([]netip.AddrPort, error) {
	if len(parts) == 2 && strings.EqualFold(parts[1], addressZone) {
		digits, err := hex.DecodeString(parts[0])
		if ip, ok := netip.AddrFromSlice(digits); ok && err == nil {
			return []netip.AddrPort{netip.AddrPortFrom(ip, 0)}, nil
		}
	}
	if len(parts) == 0 {
		return nil, nil // Other names lie below it.
	}
	endpoints, err := s.lists.named(ctx, parts)
	endpoints = Usable(endpoints)
	if len(endpoints) > maxAnswers {
		slices.SortFunc(endpoints, func(a, b *api.Endpoint) int {
			return cmp.Compare(maphash.String(s.seed, a.Host), maphash.String(s.seed, b.Host))
		})
		endpoints = endpoints[:maxAnswers]
	}
	return s.resolve(ctx, endpoints), err
}

// resolve leaves out the hosts whose names have never been found.
func (s *Server) resolve(ctx context.Context, endpoints []*api.Endpoint) []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(endpoints))
	var lookUps errgroup.Group
	lookUps.SetLimit(lookUpsAtOnce)
	for i, e := range endpoints {
		var err error
		if addresses[i], err = netip.ParseAddrPort(e.Address); err == nil {
			continue
		}
		lookUps.Go(func() error {
			name, digits, _ := net.SplitHostPort(e.Address)
			port, _ := strconv.ParseUint(digits, 10, 16)
			addresses[i] = netip.AddrPortFrom(s.lookUp(ctx, name), uint16(port))
			return nil
		})
	}
	_ = lookUps.Wait()
	return slices.DeleteFunc(addresses, func(a netip.AddrPort) bool { return !a.IsValid() })
}

func (s *Server) lookUp(ctx context.Context, name string) netip.Addr {
	entry, _ := s.lookedUp.Load(name)
	known, _ := entry.(hostAddress)
	if known.ip.IsValid() && time.Since(known.at) < lookUpEvery {
		return known.ip
	}
	ctx, cancel := context.WithTimeout(ctx, fleet.ListingStaleAfter)
	defer cancel()
	if found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name); err == nil {
		known.ip = slices.MinFunc(found, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) }).Unmap() // IPv4 sorts first.
	}
	s.lookedUp.Store(name, hostAddress{known.ip, time.Now()})
	return known.ip
}
