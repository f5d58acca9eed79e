package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/servicefile"
)

func (a *app) configCommand() *cobra.Command {
	return a.onService(command("config SERVICE", "Print the service file that is in force, as apply takes it",
		a.connected(func(ctx context.Context, args []string) error {
			now, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: args[0]})
			if err != nil {
				return err
			} else if args[0] == fleet.AgentService {
				return fmt.Errorf("%s has no file: `fleetwave upgrade` changes it", args[0])
			} else if a.json {
				return a.show(now.Service, nil)
			}
			text, err := servicefile.Write(now.Service)
			if err != nil {
				return err
			}
			if err := servicefile.CheckReadsBack(text, now.Service); err != nil {
				a.notef("Warning: `fleetwave apply` would not take this back unchanged: %v", err)
			}
			if now.PendingSettings != nil {
				a.notef("Hosts do not run all of this: %s has %s.", args[0], describePending(now.PendingSettings))
			}
			heading := fmt.Sprintf("# Version %d of the file of %s.\n", now.FileVersion, args[0])
			if a.id.Node().GetRole() != api.Role_ROLE_ADMIN && mayHaveHiddenParts(now.Service) {
				heading += "# Only admins see the logins in addresses, and the paths of webhooks. Do not apply this copy.\n"
			}
			_, err = fmt.Fprint(a.stdout, heading, strings.TrimSpace(string(text)), "\n")
			return err
		})))
}

// mayHaveHiddenParts takes a service as it is shown to others than admins.
func mayHaveHiddenParts(shown *api.Service) bool {
	encoded, _ := proto.Marshal(shown) // It was parsed, so it is valid.
	return len(shown.Notify) > 0 || strings.Contains(string(encoded), "***@")
}
