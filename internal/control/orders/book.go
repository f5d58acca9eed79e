// Package orders remembers what operators have ordered: the audit record, and the receipts by which a repeated order gets its first answer.
//
// Every order that is carried out is recorded, an order with a key is carried out at most once, and nobody's orders can push
// another's recent ones out of the record.
package orders

import "github.com/fleetwave/fleetwave/api"

// A Book reads and changes a snapshot's audit records and receipts.
type Book struct {
	data     *api.Snapshot
	receipts map[receiptKey]*api.OrderReceipt
	// recorded says that the order that is being carried out has added to the audit record.
	recorded bool
}

// An Answer is what a repeated order is told again.
type Answer struct {
	// Err is a *rejection.Error if the order changed nothing.
	Err           error
	Rollout       string
	SecretVersion uint32
}

// Open must be called again after anything else has changed the snapshot's receipts.
func Open(data *api.Snapshot) *Book { return &Book{data: data} }

// indexed makes the index on first use, since followers never need it.
func (b *Book) indexed() map[receiptKey]*api.OrderReceipt {
	if b.receipts == nil {
		b.receipts = make(map[receiptKey]*api.OrderReceipt, len(b.data.Receipts))
		for _, r := range b.data.Receipts {
			b.receipts[receiptKey{r.By, r.Key}] = r
		}
	}
	return b.receipts
}

// CarryOut runs an order that has not been Answered, and keeps its receipt. An operator's order is recorded even if it has no
// sentence of its own.
func (b *Book) CarryOut(cmd *api.Command, author api.Role, run func() Answer) {
	receipt := newReceipt(cmd)
	b.recorded = false
	answer := run()
	if answer.Err == nil && !b.recorded && isOperator(cmd.By, author) {
		b.RecordRoutine(cmd.By, "ordered %s", describeOrder(cmd))
	}
	b.keepReceipt(receipt, answer)
}

func isOperator(name string, role api.Role) bool {
	switch role {
	case api.Role_ROLE_CONTROLLER, api.Role_ROLE_BUILDER, api.Role_ROLE_HOST:
		return false
	}
	return name != ""
}
