package main

import (
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

func cost(began mark, ws *waits) object {
	o, ended, n := ws.report(), now(), float64(len(ws.all))
	o["cpu_ms"], o["client_cpu_ms"] = round((ended.server-began.server)*1000/n), round((ended.client-began.client)*1000/n)
	return o
}

// repeat times one query after another for 1.5 s, after 0.5 s that do not count.
func repeat(query func(*waits)) object {
	for began := time.Now(); time.Since(began) < 500*time.Millisecond; {
		query(new(waits))
	}
	began, ws := now(), new(waits)
	for time.Since(began.at) < 1500*time.Millisecond {
		query(ws)
	}
	return cost(began, ws)
}

func (b *bench) month(ws *waits) {
	const n, width = 30 * dayRows, 30 * dayRows * cycleMs / 1000
	d := b.ordinary[rand.IntN(len(b.ordinary))]
	from, began := d.time(d.acked()-n)/width*width, time.Now() // Buckets count from 1970.
	got := b.readers[0].buckets(d.id, from, width)
	ws.since(began)
	var want tally
	var r row
	for i := range d.acked() {
		if d.reading(i, &r); r.t >= from && r.t < from+1000*width {
			want.add((r.t-from)/width, r.f[speedField])
		}
	}
	if !slices.EqualFunc(got, want.buckets(), func(a, b bucket) bool {
		return a.min == b.min && a.max == b.max && math.Abs(a.mean-b.mean) < 1e-6
	}) {
		log.Fatalf("device %d: wrong buckets", d.id)
	}
}

type tally [1000]struct{ min, max, sum, n uint64 }

func (t *tally) add(i, v uint64) {
	b := &t[i]
	if b.n == 0 || v < b.min {
		b.min = v
	}
	b.max, b.sum, b.n = max(b.max, v), b.sum+v, b.n+1
}

func (t *tally) buckets() (out []bucket) {
	for _, b := range t {
		out = append(out, bucket{b.min, b.max, float64(b.sum) / float64(b.n)})
	}
	return
}

// newest asks for 500 devices' latest readings. A store may look back just five minutes.
func (b *bench) newest(ws *waits) {
	var ids []uint64
	for _, i := range rand.Perm(len(b.ordinary))[:500] {
		ids = append(ids, b.ordinary[i].id)
	}
	slices.Sort(ids)
	began := time.Now()
	got := b.readers[0].latest(ids, epoch+uint64(b.simulated)-300_000)
	ws.since(began)
	if slices.SortFunc(got, byKey); len(got) != len(ids) {
		log.Fatalf("%d latest readings, wanted %d", len(got), len(ids))
	}
	for i, id := range ids {
		verify(b.all[id], b.all[id].acked()-1, 1, got[i:i+1])
	}
}

func byKey(a, b row) int {
	if a.device != b.device {
		return int(a.device) - int(b.device)
	}
	return int(a.t) - int(b.t)
}

// readBack checks the whole history of every chatty device, and of one in fifty others.
func (b *bench) readBack() (sum uint64) {
	var rows []row
	for _, d := range b.all {
		if d.period == 1000 || d.id%50 == 0 {
			for first, n := uint64(0), d.acked(); first < n; first += 100_000 {
				size := min(100_000, n-first)
				rows = b.readers[0].scan(d.id, d.time(first), d.time(first+size-1), rows[:0])
				verify(d, first, size, rows)
				sum += size
			}
		}
	}
	return
}
