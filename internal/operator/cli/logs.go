package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	maxLogBytes = 16 << 20
	logTimeout  = time.Minute
)

func (a *app) logsCommand() *cobra.Command {
	return parent("logs", "Print what a build or a program wrote", a.buildLogCommand(), a.programLogCommand())
}

func (a *app) buildLogCommand() *cobra.Command {
	var (
		request api.GetCommitRequest
		follow  bool
	)
	c := command("build COMMIT", "Print the output of a commit's build",
		a.connected(func(ctx context.Context, args []string) error {
			request.Commit = args[0]
			found, err := a.client.GetCommit(ctx, &request)
			if err == nil {
				err = a.client.RefreshMemberList(ctx)
			}
			if err != nil {
				return err
			}
			return publish.ReadLog(ctx, a.id, found.Service, found.Commit.GetId(), follow, logWriter{a})
		}))
	a.serviceFlag(c, &request.Service, "look in this `service` only")
	c.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the build ends")
	return c
}

func (a *app) programLogCommand() *cobra.Command {
	var request api.ProgramLogRequest
	c := command("program SERVICE HOST", "Print the end of a program's output on one host",
		a.connected(func(ctx context.Context, args []string) error {
			request.Service = args[0]
			host, err := a.findHost(ctx, args[1])
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, logTimeout)
			defer cancel()
			agent := apiconnect.NewHostClient(wire.HTTPClient(a.id, api.Role_ROLE_HOST),
				"https://"+host.Node.Address, connect.WithReadMaxBytes(maxLogBytes))
			log, err := agent.GetProgramLog(ctx, &request)
			if err != nil {
				return fmt.Errorf("asking %s: %s", args[1], client.Message(err))
			}
			_, err = logWriter{a}.Write(log.Text)
			return err
		}))
	c.Flags().Int64Var(&request.MaxBytes, "bytes", 64<<10, "how many bytes to print, counted from the end")
	c.ValidArgsFunction = func(c *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if len(args) == 0 {
			return a.completeServices(c, args, typed)
		}
		return a.completeHosts(c, args, typed)
	}
	return c
}

// A logWriter prints the output of a build or a program, which is untrusted, with control characters replaced.
type logWriter struct{ *app }

func (w logWriter) Write(p []byte) (int, error) {
	if w.json {
		return len(p), w.printJSON(map[string]string{"text": string(p)})
	}
	_, err := io.WriteString(w.stdout, printable(strings.ReplaceAll(string(p), "\r", "")))
	return len(p), err
}
