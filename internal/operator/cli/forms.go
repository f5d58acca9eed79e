package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// Every command that is about a service takes it as its first argument. Those that are about a commit or a program also take it as
// --service, which is how they are written: this file gives them the other form.

// commonForms is in the help of the command as a whole.
const commonForms = `A command takes its service first, and a reason with -m. A SELECTOR is the name of a host, or a label
such as rack=r7 or region=eu-west,us-east. A host must have all the labels that are given.
"fleetwave help stop" says which order stops what.`

// takeServicesFirst goes through a tree of commands.
func takeServicesFirst(c *cobra.Command) {
	for _, sub := range c.Commands() {
		takeServicesFirst(sub)
	}
	name, arguments, _ := strings.Cut(c.Use, " ")
	switch {
	case c.Flags().Lookup("service") == nil:
	case arguments == "COMMIT":
		c.Use = name + " [SERVICE] COMMIT"
		takeServiceFirst(c, func(args []string) bool { return len(args) > 1 })
	case arguments == "[PATH]":
		c.Use = name + " SERVICE [PATH]"
		takeServiceFirst(c, func(args []string) bool { return len(args) > 1 || len(args) == 1 && namesNoPath(c) })
	}
}

// namesNoPath reports whether a command that takes a program has been given something in its place.
func namesNoPath(c *cobra.Command) bool {
	has := c.Flags().Changed
	return has("image") || has("build") || has("failed") || has("commit") && c.Name() == "ship"
}

// takeServiceFirst moves a command's first argument to --service, if that has not been given and the arguments begin with a service.
func takeServiceFirst(c *cobra.Command, beginWithService func(args []string) bool) {
	check, run, moved := c.Args, c.RunE, 0
	c.Args = func(c *cobra.Command, args []string) error {
		switch _, required := c.Flags().Lookup("service").Annotations[cobra.BashCompOneRequiredFlag]; {
		case c.Flags().Changed("service"):
			moved = min(max(len(args)-1, 0), 1)
		case beginWithService(args):
			moved = 1
			if err := c.Flags().Set("service", args[0]); err != nil {
				return err
			}
		case required:
			return fmt.Errorf("name both the service and the program, as in `%s SERVICE PATH`", c.CommandPath())
		}
		return check(c, args[moved:])
	}
	c.RunE = func(c *cobra.Command, args []string) error {
		if service := c.Flags().Lookup("service").Value.String(); moved > 0 && args[0] != service {
			return fmt.Errorf("did not expect %q, since --service names the service", args[0])
		}
		return run(c, args[moved:])
	}
}

// waysToStop is what `fleetwave stop` answers, since there is more than one thing that it could mean.
const waysToStop = `There is no command "stop", because there are several things to stop:

  To stop                                run                               and to go on
  a bad build that is live               rollback SERVICE                  merge a fix, and thaw SERVICE
  the running rollout, for now           pause SERVICE                     resume SERVICE
  the running rollout, and go back       abort SERVICE                     thaw SERVICE, or ship again
  further rollouts                       freeze SERVICE                    thaw SERVICE
  one commit that has yet to ship        hold SERVICE COMMIT               free SERVICE COMMIT
  rollouts from reaching some hosts      pin SERVICE SELECTOR              unpin SERVICE SELECTOR
  rollouts from waiting for some hosts   hosts exclude SELECTOR            hosts include SELECTOR
  the programs of some hosts             hosts drain SELECTOR              hosts undrain SELECTOR
  a service, everywhere and for good     delete SERVICE                    apply FILE

To stop programs only to start them again, run restart SERVICE [SELECTOR].`

func stopCommand() *cobra.Command {
	c := command("stop [WORD]...", "Say which order stops what", func(context.Context, []string) error { return usageError("%s", waysToStop) })
	c.Long, c.Hidden, c.FParseErrWhitelist.UnknownFlags = waysToStop, true, true
	return c
}
