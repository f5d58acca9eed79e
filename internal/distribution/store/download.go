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
		err = sendDownload(conn, c, request)
	}
	if err != nil {
		_ = conn.Send(&api.Delivery{Failure: err.Error()})
	}
}

// copyFor returns a stored build, if it belongs to a service that the caller may publish to.
func (s *store) copyFor(caller *api.Node, build string) (*cache.Copy, error) {
	s.mu.Lock()
	allowed := slices.ContainsFunc(s.retention.catalogue.GetBuilds(), func(entry *api.CatalogueEntry) bool {
		return entry.GetStage().GetBuild() == build && rights.Require(caller, api.Role_ROLE_DEPLOY, entry.Service) == nil
	})
	s.mu.Unlock()
	if allowed && s.holds(build) {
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
