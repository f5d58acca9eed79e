package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/operator/web"
)

func (a *app) dashboardCommand() *cobra.Command {
	var listen string
	c := command("dashboard", "Show the fleet in a browser, with your own role",
		a.connected(func(ctx context.Context, _ []string) error {
			invitation := "Open this link. It works once, and Ctrl-C stops the dashboard."
			return web.Run(ctx, web.Config{Identity: a.id, Listen: listen, Invite: func(link string) {
				a.showf(map[string]string{"link": link}, "%s\n  %s", invitation, link)
				invitation = "That link has been used. For another browser:"
			}})
		}))
	c.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the loopback `ADDRESS` to serve on; port 0 takes any that is free")
	return c
}
