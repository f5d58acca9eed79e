package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
)

const repeatedPinOrder = "This order was carried out before, so nothing is changed now. Any pins that %s has at present are below."

func (a *app) pinCommand() *cobra.Command {
	var labels []string
	order := &api.PinRequest{}
	c := a.order("pin SERVICE [SELECTOR]...", "Keep some hosts on their release, while rollouts go on without them",
		func(ctx context.Context, key string, args []string) (err error) {
			order.Key, order.Service = key, args[0]
			if order.Hosts, err = selectHosts(args[1:], labels); err != nil {
				return err
			}
			repeated, err := a.keyIsUsed(ctx, key, "")
			if err != nil {
				return err
			}
			var done *api.Done
			if err := a.sendOrConfirm(&order.Key, &order.Confirmed, func() (err error) {
				done, err = a.client.Pin(ctx, order)
				return err
			}); err != nil {
				return err
			}
			outcome := "Pinned the hosts below until `fleetwave unpin %s`. A rollback of their release would still move them."
			if repeated {
				outcome = repeatedPinOrder
			} else if a.fetchService(ctx, order.Service).GetService().GetPolicy().GetCanary() != nil {
				outcome += " Any canary that you have selected is not pinned, since it must try every commit."
			}
			return a.showPins(ctx, done, order.Service, outcome)
		})
	c.Flags().BoolVarP(&order.Confirmed, "yes", "y", false, "do not ask, even if most hosts of a stage would be out of the count")
	hostLabelsFlag(c, &labels)
	reasonFlag(c, &order.Reason)
	return required(a.onService(c), "reason")
}

func (a *app) unpinCommand() *cobra.Command {
	var labels []string
	order := &api.UnpinRequest{}
	c := a.order("unpin SERVICE [SELECTOR]...", "Let pinned hosts go to the stable release, and follow rollouts again",
		func(ctx context.Context, key string, args []string) (err error) {
			if order.Key, order.Service = key, args[0]; len(args)+len(labels) > 1 {
				if order.Hosts, err = selectHosts(args[1:], labels); err != nil {
					return err
				}
			}
			repeated, err := a.keyIsUsed(ctx, key, "")
			if err != nil {
				return err
			}
			done, err := a.client.Unpin(ctx, order)
			if err != nil {
				return orderError(err, key)
			} else if repeated {
				return a.showPins(ctx, done, order.Service, repeatedPinOrder)
			}
			return a.showPins(ctx, done, order.Service, "Unpinned. These hosts go to the stable release of %s as soon as no rollout is running, "+
				"unless a colleague has pinned them too.")
		})
	hostLabelsFlag(c, &labels)
	c.Flags().BoolVar(&order.All, "all", false, "end the pins of other operators too")
	reasonFlag(c, &order.Reason)
	return a.onService(c)
}

func hostLabelsFlag(c *cobra.Command, into *[]string) {
	c.Flags().StringArrayVarP(into, "label", "l", nil, "the hosts with `KEY=VALUE[,VALUE]`; name, region and rack count as labels")
}

// selectHosts is parseHosts for an order that always takes a selector.
func selectHosts(args, labels []string) (*api.Selector, error) {
	name, selector, err := parseHosts(args, labels)
	if name != "" {
		return parseSelector([]string{"name=" + name})
	}
	return selector, err
}

// showPins says what an order has done, and lists the pins that the service has now.
func (a *app) showPins(ctx context.Context, done *api.Done, service, outcome string) error {
	t := newTable()
	bestEffort(ctx, func(ctx context.Context) error {
		answer, err := a.client.GetStatus(ctx, &api.StatusRequest{Service: service})
		for _, status := range answer.GetServices() {
			addPins(t, status.Pins)
		}
		return err
	})
	return a.show(done, func() { a.printf("%s", strings.TrimSpace(fmt.Sprintf(outcome+"\n%s", service, t))) })
}

func addPins(t *table, pins []*api.PinStatus) {
	for _, pin := range pins {
		state := "from the end of the rollout or canary run that has reached them"
		if pin.Build != "" {
			state = fmt.Sprintf("on %s, %d of %d healthy", describeRelease(&api.Release{Build: pin.Build, Commit: pin.Commit}), pin.Healthy, pin.Hosts)
		}
		hosts := diagnosis.Names(&api.SomeHosts{Count: pin.Hosts, Names: pin.Names})
		if pin.Hosts == 0 {
			hosts = "hosts that have left the service"
		}
		t.addf("Pinned", "%s, %s; by %s at %s%s", hosts, state, pin.By, when(pin.Since), fleet.Suffix(": ", pin.Reason))
		if pin.Leaving > 0 {
			t.addf("", "%d of them unpinned, to go to the stable release once no other hosts are switching", pin.Leaving)
		}
	}
}
