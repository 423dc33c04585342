package tabletgroup

import (
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
)

// The model keeps a ticket for each row, for ever.
func TestNoDropTakesARowThatALaterOneHasTakenOrCancelled(t *testing.T) {
	const rows, steps, delay = 250, 20_000, 2000
	random := rand.New(rand.NewPCG(1, 2))
	var history dropHistory
	var dropped, cancelled [rows + 3]ids.Ticket
	epoch, highest, refused := uint64(1), ids.Ticket(0), 0
	for step := range steps {
		if step%5000 == 0 { // As by a split.
			epoch++
		}
		from, late := byte(random.IntN(rows)), []int{10, 10, delay}[step%3]
		to := from + 1 + byte(random.IntN(3))
		d := &waitingDrop{
			byRange: true, cancels: random.IntN(10) == 0, ordered: epoch,
			rows: keys.Set{{Start: []byte{from}, End: []byte{to}}}, ticket: ids.Ticket(delay + step - random.IntN(late)),
		}
		if history.follow(epoch, highest); history.judge(d) != nil {
			refused++
			continue
		}
		for row := from; row < to; row++ {
			if d.cancels {
				cancelled[row] = max(cancelled[row], d.ticket)
				continue
			}
			if takes := d.left.Contains([]byte{row}); takes != (d.ticket >= dropped[row]) || d.ticket < cancelled[row] {
				t.Fatalf("drop %d takes row %d: %v, after drop %d and cancellation %d", d.ticket, row, takes, dropped[row], cancelled[row])
			}
			dropped[row] = max(dropped[row], d.ticket)
		}
		epoch, highest = epoch+1, max(highest, d.ticket)
		if history.add([]*waitingDrop{d}, epoch); history.judge(d) == nil && len(d.left) > 0 {
			t.Fatalf("a copy of drop %d takes %v again", d.ticket, d.left)
		}
	}
	if refused > steps/3 || history.bytes > maxDropHistoryBytes {
		t.Errorf("%d drops of %d were refused, and the history has %d bytes", refused, steps, history.bytes)
	}
}
