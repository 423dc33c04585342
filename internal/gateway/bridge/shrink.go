package bridge

import (
	"bytes"
	"errors"
	"time"

	"github.com/terntables/tern/internal/gateway/mapping"
)

// A flight whose offsets must wait is mostly written. It then shrinks to copies of the messages that are
// not, or are bad, and gives its room back. So what a bridge holds beyond a dead server counts that server's rows alone.

const (
	// shrinkEvery is longer than most writes take, and shorter than a bridge takes to fill heldBytes.
	shrinkEvery = 50 * time.Millisecond
	// maxKeptBytes bounds the flights that have shrunk, each of which counts for flightOverheadBytes besides its messages.
	maxKeptBytes        = heldBytes
	flightOverheadBytes = 2 << 10
)

// shrinkAll shrinks as many as there is room for, and again those that have since been half written.
// They shrink in order, since a batch's last flight has the room of the others. It needs w.mu.
func (w *writer) shrinkAll(r round) {
	room := true
	for _, f := range r {
		room = room && (f.kept > 0 || w.keptBytes < maxKeptBytes)
		if f.kept == 0 && room || 2*int(f.unwritten.Load()) < f.keptUnwritten {
			w.shrink(f)
		}
	}
}

func (w *writer) shrink(f *flight) {
	for i := range w.lanes {
		w.lanes[i].mu.Lock()
		defer w.lanes[i].mu.Unlock()
	}
	var messages []Message
	small, kept, inGoodRun := &rows{newest: f.newest}, flightOverheadBytes, false
	for i := range f.Messages {
		s, why := slot{f, i}, f.why[i]
		good := why == nil && f.written[i]
		if errors.Is(why, errLeft) {
			continue
		} else if good && inGoodRun {
			f.gone++
			continue
		}
		m, row := Message{}, mapping.Row{} // One stands for a run of good messages, which ends any run of bad ones.
		if inGoodRun = good; !good {
			m = f.Messages[i]
			m.Key, m.Value = bytes.Clone(m.Key), bytes.Clone(m.Value)
		}
		if s.isDue() {
			var size int
			row, size = cloneRow(s.row())
			lane := laneOf(row.Key)
			small.byLane[lane] = append(small.byLane[lane], int32(len(messages)))
			w.lanes[lane].pending[f.numbers[i]], kept = slot{f, len(messages)}, kept+size
		}
		messages, kept = append(messages, m), kept+m.size()
		small.rows, small.why = append(small.rows, row), append(small.why, why)
		small.written, small.numbers = append(small.written, f.written[i]), append(small.numbers, f.numbers[i])
	}
	small.done = make([]bool, len(messages))
	w.free(f)
	f.Messages, f.rows, f.kept, f.keptUnwritten = messages, small, kept, int(f.unwritten.Load())
	w.keptBytes += kept
}

// free gives back a flight's room and rows. It needs w.mu.
func (w *writer) free(f *flight) {
	if w.keptBytes -= f.kept; f.kept == 0 {
		f.release()
		f.recycle()
	}
}

func cloneRow(row *mapping.Row) (clone mapping.Row, size int) {
	clone = mapping.Row{Key: bytes.Clone(row.Key), Timestamp: row.Timestamp, Columns: make([]mapping.Field, len(row.Columns))}
	size = len(row.Key)
	for i, c := range row.Columns {
		clone.Columns[i] = mapping.Field{Name: bytes.Clone(c.Name), Value: bytes.Clone(c.Value)}
		size += fieldBytes + len(c.Name) + len(c.Value)
	}
	return clone, size
}
