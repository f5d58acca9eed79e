package builder

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// A larger webhook is refused. The next poll finds its commits anyway.
	maxWebhookBytes       = 4 << 20
	maxWebhookConnections = 32
)

func (b *builder) serveWebhooks(ctx context.Context, address, secretFile string) error {
	secret, err := os.ReadFile(secretFile)
	if secret = bytes.TrimSpace(secret); err == nil && len(secret) == 0 {
		err = fmt.Errorf("%s is empty", secretFile)
	}
	if err != nil {
		return fmt.Errorf("builder: webhooks need a secret, in the file that --webhook-secret-file names: %w", err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("builder: webhooks: %w", err)
	}
	b.log.Info("taking webhooks", "address", listener.Addr())
	server := wire.Public{Handler: webhook{secret, b.nudge}, Connections: maxWebhookConnections}
	if err := server.Serve(ctx, listener); err != nil {
		return fmt.Errorf("builder: webhooks: %w", err)
	}
	return nil
}

// A webhook handles GitHub's and GitLab's push events. It only brings the next poll forward. Commits are always learnt
// from the repository, so a lost, repeated or forged call cannot change what is built.
type webhook struct {
	secret []byte
	pushed func(branch string)
}

func (h webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost {
		http.Error(w, "webhooks are POSTed", http.StatusMethodNotAllowed)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxWebhookBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
		return
	}
	if !h.authentic(r.Header, body) {
		http.Error(w, "X-Hub-Signature-256 or X-Gitlab-Token does not match the builder's secret", http.StatusUnauthorized)
		return
	}
	var event struct{ Ref string }
	if err := json.Unmarshal(body, &event); err != nil {
		http.Error(w, "set the webhook's content type to application/json: "+err.Error(), http.StatusBadRequest)
		return
	}
	if branch, ok := strings.CutPrefix(event.Ref, "refs/heads/"); ok {
		h.pushed(branch)
	}
	w.WriteHeader(http.StatusNoContent)
}

func (h webhook) authentic(header http.Header, body []byte) bool {
	mac := hmac.New(sha256.New, h.secret)
	mac.Write(body)
	signature := "sha256=" + hex.EncodeToString(mac.Sum(nil))
	return hmac.Equal([]byte(header.Get("X-Hub-Signature-256")), []byte(signature)) ||
		hmac.Equal([]byte(header.Get("X-Gitlab-Token")), h.secret)
}
