package examples

import (
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestACommitReachesOnlyTheServicesThatItChanges(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "git", "python3")
	fleet, repository := devtest.Start(t), newRepository(t, "monorepo")
	shop, billing := deployed{fleet, "shop", "8810"}, deployed{fleet, "billing", "8811"}
	fleet.Do(t, "apply", filepath.Join(repository.dir, "services.yaml"))
	fleet.Do(t, "where", repository.commit(), "--wait", "10m")

	repository.replace("shop/main.py", "the shop", "the new shop")
	mustMatch(t, fleet.Do(t, "where", repository.commit(), "--wait", "10m"), `(?i)billing.*ignore|ignore.*billing`)
	mustMatch(t, shop.get("/")+billing.get("/"), "Hello from the new shop\nHello from billing")
	mustMatch(t, fleet.Do(t, "history", "billing"), `\A.*\n.*succeeded.*\n\z`)

	repository.replace("lib/greeter.py", "Hello", "Goodbye")
	fleet.Do(t, "where", repository.commit(), "--wait", "10m")
	mustMatch(t, shop.get("/")+billing.get("/"), "Goodbye from the new shop\nGoodbye from billing")
}
