package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/operator/web"
	"github.com/fleetwave/fleetwave/internal/support/logpipe"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// behindProxy is where the shared dashboard listens by default, for a proxy that provides HTTPS.
const behindProxy = "127.0.0.1:7480"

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
	c.AddCommand(a.sharedDashboardCommand())
	return c
}

func (a *app) sharedDashboardCommand() *cobra.Command {
	var (
		config                                  web.SharedConfig
		address, url, listen, certFile, keyFile string
	)
	c := command("serve", "Serve the dashboard to everybody who signs in", func(ctx context.Context, _ []string) (err error) {
		if config.Fleet, err = identity.ParseToken(cmp.Or(address, os.Getenv(fleetEnv))); err != nil {
			return usageError("--fleet needs the whole of the fleet's address, which `fleetwave access` prints")
		}
		if config.URL, err = web.ParseURL(url); err != nil {
			return usageError("--url: %w", err)
		}
		if certFile != "" || keyFile != "" {
			certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
			if err != nil {
				return fmt.Errorf("reading --tls-cert and --tls-key: %w", err)
			}
			config.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		}
		// Only a loopback URL may use http, and no proxy stands in front of that.
		if listen == "" && config.URL.Scheme == "http" && config.URL.Port() != "" {
			listen = config.URL.Host
		}
		listener, err := net.Listen("tcp", cmp.Or(listen, behindProxy))
		if err != nil {
			return err
		}
		config.Log = slog.New(slog.NewTextHandler(logpipe.New(a.stderr), nil))
		config.Log.Info("serving the dashboard", "listen", listener.Addr(), "url", config.URL, "redirect_uri", config.URL.String()+"/callback")
		return web.Serve(ctx, listener, config)
	})
	c.Flags().StringVar(&address, "fleet", "", "the fleet's `address`, from \"fleetwave access\" (or $"+fleetEnv+")")
	c.Flags().StringVar(&url, "url", "", "the `URL` that browsers use, such as https://fleetwave.example.com")
	c.Flags().StringVar(&listen, "listen", "", "the `ADDRESS` to serve on (default: that of an http --url, or "+behindProxy+")")
	c.Flags().StringVar(&certFile, "tls-cert", "", "the `file` with the HTTPS certificate; without one, put a proxy in front")
	c.Flags().StringVar(&keyFile, "tls-key", "", "the `file` with that certificate's key")
	c.Flags().StringVar(&config.Provider, "provider", "", "the `name` of the identity provider, if the fleet has several for people")
	return c
}
