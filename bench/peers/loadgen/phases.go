package main

import (
	"log"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

type bench struct {
	driver
	all, ordinary []*device
	writers       []*writer
	readers       []conn
	pick          func() *device
	simulated     float64 // Milliseconds sent so far.
}

func (b *bench) readings() (sum float64) {
	for _, w := range b.writers {
		sum += float64(w.sent)
	}
	return
}

// verify fails the run unless got is the n readings from first on.
func verify(d *device, first, n uint64, got []row) {
	if uint64(len(got)) != n {
		log.Fatalf("device %d: %d rows, wanted %d", d.id, len(got), n)
	}
	var want row
	for i := range got {
		if d.reading(first+uint64(i), &want); got[i] != want {
			log.Fatalf("device %d: got %v, wanted %v", d.id, got[i], want)
		}
	}
}

// dashboards scans on a fixed schedule. A scan that cannot start within a second after the end is missed.
func (b *bench) dashboards(start time.Time, perSecond, seconds float64) (ws *waits, missed int64) {
	type job struct {
		d   *device
		due time.Time
	}
	total, end := int(perSecond*seconds), start.Add(time.Duration((seconds+1)*1e9))
	jobs := make(chan job, total)
	ws = new(waits)
	var wg sync.WaitGroup
	for _, c := range b.readers {
		wg.Go(func() {
			var rows []row
			for j := range jobs {
				if time.Now().After(end) {
					atomic.AddInt64(&missed, 1)
					continue
				}
				n := j.d.acked()
				rows = c.scan(j.d.id, j.d.time(n-dayRows), j.d.time(n-1), rows[:0])
				ws.since(j.due)
				verify(j.d, n-dayRows, dayRows, rows)
			}
		})
	}
	sleep := newAlarm()
	for i := range total {
		due := start.Add(time.Duration(float64(i) / perSecond * 1e9))
		sleep(due)
		jobs <- job{b.pick(), due}
	}
	close(jobs)
	wg.Wait()
	return
}

// settle waits until the store has done no merging for 1.5 s, and returns when that began.
func (b *bench) settle() mark {
	quiet, began := now(), time.Now()
	for time.Since(quiet.at) < 1500*time.Millisecond {
		if time.Since(began) > 10*time.Minute {
			log.Fatal("merging does not end")
		}
		busy := b.readers[0].busy()
		if time.Sleep(250 * time.Millisecond); busy {
			quiet = now()
		}
	}
	return quiet
}

func (b *bench) fill() object {
	began := now()
	var wg sync.WaitGroup
	for _, w := range b.writers {
		end := int64(*days * dayRows * len(w.cycle))
		wg.Go(func() {
			w.run(b.sorted, new(waits), func() (int64, time.Time) { return min(end, w.sent+*fillBatch), time.Now() })
		})
	}
	wg.Wait()
	b.simulated = float64(*days * dayRows * cycleMs)
	acked, settled, millions := now(), b.settle(), b.readings()/1e6
	return object{"readings": b.readings(), "readings_per_s": int(millions * 1e6 / acked.at.Sub(began.at).Seconds()),
		"settle_s":                 round(settled.at.Sub(acked.at).Seconds()),
		"cpu_s_per_million":        round((settled.server - began.server) / millions),
		"client_cpu_s_per_million": round((settled.client - began.client) / millions)}
}

func (b *bench) steady(rate, seconds float64, settle bool) object {
	perSecond := *scans
	if perSecond < 0 {
		perSecond = rate / 400
	}
	speed := rate * cycleMs / float64(len(b.all)+19*(len(b.all)-len(b.ordinary))) // Simulated ms a second.
	began, before, batches := now(), b.readings(), new(waits)
	var wg sync.WaitGroup
	for i, w := range b.writers {
		sleep := newAlarm()
		size := max(1, *batch*int64(i+1)/int64(len(b.writers))) // A short first batch spreads the writers in time.
		wg.Go(func() {
			w.run(b.sorted, batches, func() (int64, time.Time) {
				to := w.sent + size
				size = *batch
				after := max(0, (w.offset(to-1)-b.simulated)/speed)
				if after > seconds || time.Since(began.at).Seconds() > seconds+1 {
					return 0, time.Time{}
				}
				due := began.at.Add(time.Duration(after * 1e9))
				sleep(due)
				return to, due
			})
		})
	}
	scanWaits, missed := b.dashboards(began.at, perSecond, seconds)
	wg.Wait()
	b.simulated = math.Inf(1)
	for _, w := range b.writers {
		b.simulated = min(b.simulated, w.offset(w.sent))
	}
	if !settle {
		return nil
	}
	ended, settled, millions := now(), b.settle(), (b.readings()-before)/1e6
	took := ended.at.Sub(began.at).Seconds()
	keptUp := missed == 0 && took <= 1.02*seconds+0.2
	return object{"asked_per_s": rate, "readings_per_s": int(millions * 1e6 / took), "kept_up": keptUp,
		"limits_held": keptUp && scanWaits.at(.99) <= 10 && batches.at(.99) <= 50,
		"batch_ms":    batches.report(), "scan_ms": scanWaits.report(), "scans_missed": missed,
		"server_cores":             round((ended.server - began.server) / took),
		"settle_s":                 round(settled.at.Sub(ended.at).Seconds()),
		"cpu_s_per_million":        round((settled.server - began.server) / millions),
		"client_cpu_s_per_million": round((ended.client - began.client) / millions)}
}
