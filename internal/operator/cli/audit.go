package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
)

func (a *app) auditCommand() *cobra.Command {
	var limit uint32
	c := command("audit", "List who ordered what, newest first", a.connected(func(ctx context.Context, _ []string) error {
		list, err := a.newestAudit(ctx, limit)
		if err != nil {
			return err
		}
		t := newTable("WHEN", "WHO", "WHAT")
		for _, record := range list.Records {
			t.add(when(record.At), record.By, record.What)
		}
		return a.show(list, func() {
			a.printf("%s", t)
			if all := len(list.Records) + int(list.Older); list.Older > 0 {
				a.notef("These are the newest %d of %d. Give --limit %[2]d for all.", len(list.Records), all)
			}
		})
	}))
	limitFlag(c, &limit, 50)
	return c
}

// newestAudit pages through up to limit records.
func (a *app) newestAudit(ctx context.Context, limit uint32) (*api.ListAuditResponse, error) {
	all := &api.ListAuditResponse{}
	for {
		page, err := a.client.ListAudit(ctx, &api.ListAuditRequest{Limit: limit - uint32(len(all.Records)), PageToken: all.NextPageToken})
		if err != nil {
			return nil, err
		}
		all.Records, all.Older, all.NextPageToken = append(all.Records, page.Records...), page.Older, page.NextPageToken
		if all.NextPageToken == "" || len(all.Records) >= int(limit) {
			return all, nil
		}
	}
}
