package main

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type writer struct {
	cycle []slot
	sent  int64 // Positions count the writer's readings from 0.
	acked atomic.Int64
	conns []conn
	mu    sync.Mutex
	done  map[int64]int64
}

func (w *writer) offset(position int64) float64 {
	size := int64(len(w.cycle))
	return float64(uint64(position/size)*cycleMs + w.cycle[position%size].offset)
}

func (w *writer) rows(from, to int64, sorted bool, into []row) []row {
	into, size := slices.Grow(into[:0], int(to-from))[:to-from], int64(len(w.cycle))
	var starts []int32
	if sorted { // A counting sort by device.
		starts = make([]int32, *count+1)
		for p := from; p < to; p++ {
			starts[w.cycle[p%size].device.id+1]++
		}
		for i := range *count {
			starts[i+1] += starts[i]
		}
	}
	for p := from; p < to; p++ {
		s, i := w.cycle[p%size], p-from
		if sorted {
			i = int64(starts[s.device.id])
			starts[s.device.id]++
		}
		s.device.reading(uint64(p/size)*(cycleMs/s.device.period)+s.k, &into[i])
	}
	return into
}

// run sends batches for as long as next, which also waits for their time, gives an end and a due time.
func (w *writer) run(sorted bool, ws *waits, next func() (int64, time.Time)) {
	type job struct {
		from, to int64
		due      time.Time
	}
	jobs := make(chan job)
	var wg sync.WaitGroup
	for _, c := range w.conns {
		wg.Go(func() {
			var rows []row
			for j := range jobs {
				rows = w.rows(j.from, j.to, sorted, rows)
				c.write(rows)
				ws.since(j.due)
				w.mu.Lock()
				w.done[j.from] = j.to
				for from := w.acked.Load(); w.done[from] != 0; from = w.acked.Load() {
					w.acked.Store(w.done[from])
					delete(w.done, from)
				}
				w.mu.Unlock()
			}
		})
	}
	for to, due := next(); to > w.sent; to, due = next() {
		jobs <- job{w.sent, to, due}
		w.sent = to
	}
	close(jobs)
	wg.Wait()
}
