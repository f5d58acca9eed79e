package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// watchdogGap is the least time between two messages to systemd.
const watchdogGap = time.Second

// feedWatchdog returns a function for a role to call whenever it has made progress. If systemd started this process, it is
// told that the role is ready and alive after such a call, and at no other time. The function never blocks.
func feedWatchdog(ctx context.Context, log *slog.Logger) (progress func()) {
	state := daemon.SdNotifyReady
	return feed(ctx, func() {
		if _, err := daemon.SdNotify(false, state); err != nil {
			log.Warn("cannot reach systemd, whose watchdog will restart this process", "error", err)
		} else {
			state = daemon.SdNotifyWatchdog
		}
	})
}

// feed returns a function that never blocks, and has tell called soon after it, but not more often than every watchdogGap.
func feed(ctx context.Context, tell func()) (progress func()) {
	progressed := make(chan struct{}, 1)
	go func() {
		for ; wait.For(ctx, progressed); wait.Sleep(ctx, watchdogGap) {
			tell()
		}
	}()
	return func() { wait.Nudge(progressed) }
}
