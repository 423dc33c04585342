package tern

import (
	"hash/maphash"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/client/locate"
)

// unplaced holds a bulk writer's writes whose servers are not known yet, and the later writes to their rows. In a
// batch they would wait for the slowest of those servers. BulkWriter.mu guards it.
type unplaced struct {
	writes *Batch // In the order of Add, after those that place is looking up. Nil unless place is running.
	// numbers has BulkWriter.taken for each write, those being looked up included.
	numbers []int
	rows    map[uint64]int // How many writes each row has, by the hash of its key.
	bytes   int
}

// hold needs w.mu.
func (w *BulkWriter) hold(hash uint64, row []byte, mutations []Mutation) {
	u := &w.unplaced
	if u.writes == nil {
		u.writes, u.rows = new(Batch), map[uint64]int{}
		go w.place()
	}
	before := u.writes.Size()
	u.writes.Add(row, mutations...)
	u.numbers = append(u.numbers, w.taken)
	u.rows[hash]++
	bytes := u.writes.Size() - before + rowOverheadBytes
	u.bytes, w.bytes = u.bytes+bytes, w.bytes+bytes
}

// place moves the unplaced writes into batches as their servers are found, until none is left.
func (w *BulkWriter) place() {
	u := &w.unplaced
	var pacer client.Pacer
	var waitedFor int // The last of the writes for which pacer has waited from its start.
	var gaveUp error
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(u.numbers) > 0 {
		if u.numbers[0] > waitedFor {
			pacer, waitedFor, gaveUp = client.Pacer{}, u.numbers[len(u.numbers)-1], nil
		}
		sought := u.writes
		u.writes = new(Batch)
		w.mu.Unlock()
		spans := sought.spans()
		servers := make([]*locate.Server, len(spans))
		var missing error
		if gaveUp == nil {
			missing = w.table.inner.FindServers(w.ctx, servers, func(i int) []byte { return sought.cells.Row(spans[i].From) })
		}
		w.mu.Lock()
		w.placeFound(sought, servers, gaveUp, waitedFor)
		if missing != nil {
			w.mu.Unlock()
			gaveUp = w.table.inner.Wait(w.ctx, &pacer, missing)
			w.mu.Lock()
		}
	}
	*u = unplaced{}
}

// placeFound moves the first of the unplaced writes, which are given, to the batches of their servers. Those that have none stay,
// unless there is a failure for them: it is for the writes up to a number. It needs w.mu.
func (w *BulkWriter) placeFound(sought *Batch, servers []*locate.Server, failure error, upTo int) {
	u := &w.unplaced
	left, numbers := new(Batch), u.numbers[:0]
	for i, span := range sought.spans() {
		if servers[i] == nil && (failure == nil || u.numbers[i] > upTo) {
			left.addSpan(span, sought.made, i)
			numbers = append(numbers, u.numbers[i])
			continue
		}
		hash := maphash.Bytes(w.seed, sought.cells.Row(span.From))
		if u.rows[hash]--; u.rows[hash] == 0 {
			delete(u.rows, hash)
		}
		key := batchKey{server: servers[i], failure: failure}
		if failure != nil {
			w.addTo(w.openBatch(key), u.numbers[i], func(b *buffer) { b.addSpan(span, sought.made, i) })
		} else {
			w.addTo(w.batchFor(hash, key), u.numbers[i], func(b *buffer) { b.addSpan(span, sought.made, i) })
		}
	}
	for i, span := range u.writes.spans() {
		left.addSpan(span, u.writes.made, i)
	}
	u.writes, u.numbers = left, append(numbers, u.numbers[len(servers):]...)
	bytes := left.Size() + left.Len()*rowOverheadBytes
	u.bytes, w.bytes = bytes, w.bytes+bytes-u.bytes
	w.room.Broadcast()
}
