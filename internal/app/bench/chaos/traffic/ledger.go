package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

const (
	// Every row scanned is kept in the record, so these bound its growth.
	maxScanRows  = 100_000
	restPerRow   = 15 * time.Microsecond
	slowScanNaps = 4 // About how often a slow scan stops reading, for up to a second.

	probesPerRest = 5 // The prober is this much busier than the others.
)

// writeBatch writes new ledger rows, all over the table.
func (t *Traffic) writeBatch(ctx context.Context, r *rand.Rand, via api) (rest time.Duration) {
	n := 1 + r.IntN(t.options.BatchRows)
	if client, ok := via.(native); r.IntN(3) == 0 && ok {
		via = bulk{client}
	}
	last := t.serial.Add(uint32(n))
	keys, writes := make([]history.Key, n), make([]write, n)
	for i := range keys {
		keys[i] = history.KeyOf(last - uint32(i))
		writes[i] = write{row: keys[i].String(), cells: keys[i].Cells()}
	}
	var errs []error
	call := t.timed(ctx, via, someWait(r), func(ctx context.Context) { errs = via.applyAll(ctx, t.Ledger, writes) })
	alike := map[history.Call][]history.Key{}
	for i, err := range errs {
		c := wrote(call, via, err)
		alike[c] = append(alike[c], keys[i])
	}
	for c, keys := range alike {
		t.record.AddBatch(history.Batch{Call: c, Keys: keys})
	}
	return time.Duration(n*t.options.Writers)*time.Second/time.Duration(t.options.Rate) - (call.End - call.Start)
}

// scanSome scans a range whose ends are often the keys of rows. A slow scan is
// wide, and stays open while tablets change under it.
func (t *Traffic) scanSome(ctx context.Context, r *rand.Rand, via api, slow bool) (rest time.Duration) {
	written := uint64(t.serial.Load()) + 1
	a, b := history.KeyOf(uint32(r.Uint64()%written)), history.KeyOf(uint32(r.Uint64()%written))
	s := history.Scan{From: min(a, b), Until: max(a, b) + 1, Reverse: r.IntN(2) == 0, Limit: maxScanRows}
	wait, napEvery := longWait, 0
	switch dice := r.IntN(3); {
	case slow:
		napEvery = 1 + min(maxScanRows, int(written*uint64((s.Until-s.From)/history.DeviceSpan)/history.Devices))/slowScanNaps
	case dice == 0:
		wait, s.Limit = someWait(r), 1+r.IntN(5000)
	case dice == 1:
		wait, s.Limit, s.From, s.Until = someWait(r), 0, a, a+history.Key(1+r.IntN(4))*history.DeviceSpan
	default:
		s.Until, s.Limit = min(s.Until-1, s.From+history.DeviceSpan)+1, 0
	}
	naps := rand.New(rand.NewPCG(r.Uint64(), 0))
	s = t.scan(ctx, via, wait, s, func(rows int) {
		if slow && rows%napEvery == 1 && rows/napEvery < 2*slowScanNaps {
			sleep(ctx, time.Duration(naps.Int64N(int64(time.Second))))
		}
	})
	return t.options.Rest + time.Duration(len(s.Keys))*restPerRow
}

// probe reads one ledger row by its key, and waits for as long as its tablet is away.
func (t *Traffic) probe(ctx context.Context, r *rand.Rand) (rest time.Duration) {
	key := history.KeyOf(uint32(r.Uint64() % (uint64(t.serial.Load()) + 1)))
	s := t.scan(ctx, t.pick(r, false), time.Hour, history.Scan{From: key, Until: key + 1}, func(int) {})
	t.longestProbe = max(t.longestProbe, s.End-s.Start)
	return t.options.Rest / probesPerRest
}

// scan makes and records a scan. It calls progress after each row.
func (t *Traffic) scan(ctx context.Context, via api, wait time.Duration, s history.Scan, progress func(rows int)) history.Scan {
	q := query{from: s.From.String(), until: s.Until.String(), reverse: s.Reverse, limit: s.Limit}
	if s.Until == s.From+1 {
		q.keys = []string{q.from}
	}
	var garbled string
	var err error
	call := t.timed(ctx, via, wait, func(ctx context.Context) {
		err = via.read(ctx, t.Ledger, q, func(row string, cells []history.Cell) {
			key, err := history.LedgerKey(row, cells)
			if err != nil {
				garbled = err.Error()
			}
			s.Keys = append(s.Keys, key)
			progress(len(s.Keys))
		})
	})
	call.Garbled = garbled
	s.Call = didRead(call, via, err)
	t.record.AddScan(s)
	return s
}
