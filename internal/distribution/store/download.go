package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/rights"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// maxDownloadBytes has room to list every chunk of the largest build.
const maxDownloadBytes = 4 << 20

// serveDownload gives a publisher a build to make its deltas against.
func (s *store) serveDownload(ctx context.Context, conn *wire.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request := new(api.Download)
	conn.SetDeadline(time.Now().Add(publisherTimeout))
	if conn.Receive(request, maxDownloadBytes) != nil {
		return
	}
	c, err := s.copyFor(conn.Peer(), request.Build)
	if err == nil {
		request.Base = s.baseFor(conn.Peer(), request.Base)
		err = sendDownload(conn, c, request)
	}
	if err != nil {
		_ = conn.Send(&api.Delivery{Failure: err.Error()})
	}
}

// mayRead reports whether a build belongs to a service that the caller may publish to.
func (s *store) mayRead(caller *api.Node, build string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.retention.catalogue.GetBuilds(), func(entry *api.CatalogueEntry) bool {
		return entry.GetStage().GetBuild() == build && rights.Require(caller, api.Role_ROLE_DEPLOY, entry.Service) == nil
	})
}

// baseFor returns the base that a caller has named, or "" if it may not read that build. Whether a delta decodes, and how long
// one is, would give the base's bytes away.
func (s *store) baseFor(caller *api.Node, base string) string {
	if caller.GetScope() != nil && !s.mayRead(caller, base) {
		return ""
	}
	return base
}

// copyFor returns a stored build, if the caller may read it.
func (s *store) copyFor(caller *api.Node, build string) (*cache.Copy, error) {
	if s.mayRead(caller, build) && s.holds(build) {
		if c, ok := s.cache.Get(build); ok {
			return c, nil
		}
	}
	return nil, fmt.Errorf("it has no build %s of a service that %s may publish to", fleet.Short(build), caller.Name)
}

func sendDownload(conn *wire.Conn, c *cache.Copy, request *api.Download) error {
	if len(request.Chunks) == 0 {
		return conn.Send(&api.Delivery{Offer: &api.Offer{Signature: c.Signature(), Manifest: c.Manifest().Bytes()}})
	}
	buf := make([]byte, c.Manifest().ChunkBytes())
	for _, i := range request.Chunks {
		piece, err := c.Piece(int(i), request.Base, buf)
		header, frameErr := wire.Frame(&api.Delivery{Chunk: i, PieceBytes: uint32(len(piece))})
		conn.SetWriteDeadline(time.Now().Add(publisherTimeout))
		if err = errors.Join(err, frameErr); err == nil {
			err = conn.WriteAll(header, piece)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
