package quota

import (
	"slices"
	"sync"

	"github.com/terntables/tern/internal/model/block"
)

// maxBatches is how many of a token's batches a server remembers. None is added while the token is in debt.
const maxBatches = 64

// AdmitPart is Admit for a write that may be a part of a batch. Once one part has been admitted, the others are counted but do not wait.
func (a Account) AdmitPart(batch uint64, rows, bytes int) (Payment, error) {
	if batch == 0 || !a.Limited() {
		return a.Admit(rows, bytes)
	}
	if a.bucket.batches.follow(batch, bytes) {
		a.Spend(int64(rows), int64(bytes))
		return Payment{a, a.cost(int64(rows), int64(bytes))}, nil
	}
	paid, err := a.Admit(rows, bytes)
	if err == nil {
		a.bucket.batches.begin(batch)
	}
	return paid, err
}

// batches are the latest of one token's that have had a part admitted.
type batches struct {
	mu  sync.Mutex // Guards the fields below.
	ids []uint64
	// followed is the bytes that have not waited since one began. It is held to what one batch can have, since a caller can name any.
	followed int64
}

func (b *batches) begin(id uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ids, b.followed = append(b.ids[max(len(b.ids)+1-maxBatches, 0):], id), 0
}

func (b *batches) follow(id uint64, bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(b.ids, id) || b.followed+int64(bytes) > block.MaxHeldBytes {
		return false
	}
	b.followed += int64(bytes)
	return true
}
