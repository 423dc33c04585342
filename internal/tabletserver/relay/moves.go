package relay

import (
	"math/rand/v2"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxMoveBytes bounds a MoveLog, and so what it adds to an answer. That is about 500 moves, at moveBytes each besides their keys.
// Of a larger recovery writers learn more cheaply from the catalog.
const maxMoveBytes, moveBytes = 48 << 10, 64

// MoveLog numbers the latest arrivals of tablets: an owner's at itself, and a relay's at its group. The zero value is ready.
//
// Without it, each writer would learn of each move by a refusal, and then ask the old owner on a new connection.
type MoveLog struct {
	mu    sync.Mutex
	moves []wire.Arrival
	bytes int
	// The numbers run from origin to next. The first is random, so that no log takes another's number for its own.
	origin, next uint64
}

func sizeOf(m *wire.Arrival) int { return moveBytes + len(m.Range.Start) + len(m.Range.End) }

// Add notes some moves.
func (l *MoveLog) Add(moves ...wire.Arrival) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.start()
	l.moves, l.next = append(l.moves, moves...), l.next+uint64(len(moves))
	for i := range moves {
		l.bytes += sizeOf(&moves[i])
	}
	for ; l.bytes > maxMoveBytes; l.moves = l.moves[1:] {
		l.bytes -= sizeOf(&l.moves[0])
	}
}

func (l *MoveLog) start() {
	if l.origin == 0 {
		l.origin = rand.Uint64()>>1 | 1
		l.next = l.origin
	}
}

// since returns a table's moves from some number on, as far as they are kept, and the number to ask from next time.
// Table zero stands for all. A caller that has no number of this log's gets no moves.
func (l *MoveLog) since(number uint64, table ids.Table) (moves []wire.Arrival, next uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.start()
	if number < l.origin || number > l.next {
		return nil, l.next
	}
	missed := int(min(l.next-number, uint64(len(l.moves))))
	for _, m := range l.moves[len(l.moves)-missed:] {
		if table == 0 || m.Table == table {
			moves = append(moves, m)
		}
	}
	return moves, l.next
}
