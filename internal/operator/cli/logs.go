package cli

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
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
			request.Commit, request.OrHotfix = args[0], true
			found, err := a.client.GetCommit(ctx, &request)
			if err == nil {
				err = a.client.RefreshMemberList(ctx)
			}
			if err != nil {
				return err
			}
			out := inWholeCharacters(logWriter{a})
			return cmp.Or(publish.ReadLog(ctx, a.id, found.Service, found.Commit.GetId(), follow, out), out.Close())
		}))
	a.serviceFlag(c, &request.Service, "look in this `service` only")
	c.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the build ends")
	return c
}

// inWholeCharacters holds back the beginning of a character until its end has come.
func inWholeCharacters(w io.Writer) io.WriteCloser {
	return transform.NewWriter(w, unicode.UTF8.NewDecoder())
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
