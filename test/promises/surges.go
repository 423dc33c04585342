package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"golang.org/x/sys/unix"
)

// loadFaults offer more than the servers can take, and break connections. They are part 7.
var loadFaults = []*fault{
	{"a surge", blackout, nil, 0, func(b *blow) { surge(b, nil) }},
	{"a surge, in which a server is killed", blackout, p(1, 10), 0, func(b *blow) { surge(b, kill) }},
	{"a surge, in which a server freezes", blackout, p(6, 10), 0, func(b *blow) { surge(b, pause) }},
	{"connections to the servers keep breaking", recovery, nil, 0, func(*blow) { breakConnections() }},
}

const (
	surgeRows  = 500 // In a batch.
	surgeTimes = 4   // The capacity.
	surgeLasts = 12 * time.Second
	surgeLimit = 2 * time.Second // Of each call.
)

// A flood writes each of its rows once, with a put or an addition of 1.
type flood struct {
	table  string
	next   atomic.Int64
	mu     sync.Mutex
	fates  map[int64][]fate // By batch.
	counts map[fate]int
}

func newFlood() *flood {
	f := &flood{table: fmt.Sprint("flood-", serial.Add(1)), fates: map[int64][]fate{}, counts: map[fate]int{}}
	var splits [][]byte
	for i := 1; i < 64; i++ {
		splits = append(splits, fmt.Appendf(nil, "%02x", 4*i))
	}
	administer("creating "+f.table, tern.ErrExists, func(_ context.Context, c *tern.Client) error {
		ctx, cancel := limited(patience)
		defer cancel()
		return c.CreateTable(ctx, tern.Schema{Name: f.table, Families: []tern.Family{{Name: "all"}, {Name: "sum", Aggregate: tern.Sum}}}, splits...)
	})
	return f
}

// floodKey ends with the row's numbers, in 8 and 4 hexadecimal digits.
func floodKey(batch int64, i int) []byte {
	return fmt.Appendf(nil, "%02x/%08x%04x", (batch*7+int64(i)*37)%256, batch, i)
}

// write sends one batch, by a way that its number picks.
func (f *flood) write(rows int, limit time.Duration, ways ...string) (errs []error) {
	batch := f.next.Add(1)
	via, began := ways[int(batch)%len(ways)], now()
	_ = call(via, limit, func(ctx context.Context) error {
		if via == "HTTP" || via == "MutateRows" {
			ops, m := make([]*op, rows), mutation{Verb: "add", cell: cell{"sum", "a", 1, "1"}}
			if via == "HTTP" {
				m = mutation{Verb: "put", cell: cell{"all", "a", 1, "1"}}
			}
			for i := range ops {
				ops[i] = &op{Row: string(floodKey(batch, i)), Mutations: []mutation{m}}
			}
			if errs = make([]error, rows); via == "HTTP" {
				errs = anyServer().postPuts(ctx, f.table, ops...)
			} else {
				mutateRows(ctx, "projects/p/instances/i/tables/"+f.table, ops, errs)
			}
			return nil
		}
		var writes tern.Batch
		m := map[string]tern.Mutation{"puts": tern.Put("all", nil, 1000, nil), "additions": tern.Add("sum", nil, 1000, 1)}[via]
		for i := range rows {
			writes.Add(floodKey(batch, i), m)
		}
		errs = slotsOf(anyClient().Table(f.table).Write(ctx, &writes), rows)
		return nil
	})
	fates, told := make([]fate, rows), map[fate]int{}
	for i, err := range errs {
		fates[i] = fateOf(via, err)
		told[fates[i]]++
	}
	record("flood", []any{f.table, batch, via, clock(began), told, text(firstOf(errs))})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.fates[batch] = fates
	for fate, n := range told {
		f.counts[fate] += n
	}
	return errs
}

func firstOf(errs []error) error {
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return errs[i]
	}
	return nil
}

// told returns how many rows have had each fate since it was last called.
func (f *flood) told() map[fate]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := f.counts
	f.counts = map[fate]int{}
	return counts
}

// judgeFlooded returns the promise that is broken if a write with this fate was applied so many times, or 0.
func judgeFlooded(told fate, applied int64) int {
	switch {
	case applied > 1:
		return 13
	case told == acked && applied != 1:
		return 1
	case told == refused && applied != 0:
		return 12
	}
	return 0
}

// audit reads the whole table once all calls have returned, and drops it. A wrong row also breaks the given promise.
func (f *flood) audit(promise int) {
	var applied map[int64][]int64
	insist("scanning "+f.table, func() error {
		applied = map[int64][]int64{}
		for batch, fates := range f.fates {
			applied[batch] = make([]int64, len(fates))
		}
		ctx, cancel := limited(patience)
		defer cancel()
		for row, err := range anyClient().Table(f.table).Scan(ctx, tern.All()) {
			if blameless("a scan of "+f.table, err); err != nil {
				return err
			}
			numbers, err := strconv.ParseInt(string(row.Key[min(3, len(row.Key)):]), 16, 64)
			batch, i := numbers>>16, int(uint16(numbers))
			if err != nil || i >= len(applied[batch]) || len(row.Cells) != 1 {
				broken(5, "%s has a row that nobody wrote: %q %v", f.table, row.Key, row.Cells)
			} else if c := row.Cells[0]; c.Family == "sum" {
				applied[batch][i] += int64(binary.BigEndian.Uint64(c.Value))
			} else {
				applied[batch][i]++
			}
		}
		return nil
	})
	for batch, fates := range f.fates {
		for i, told := range fates {
			if breach := judgeFlooded(told, applied[batch][i]); breach != 0 {
				report(violation{p(breach, promise), now(), fmt.Sprintf("%s %s was %s, and applied %d times", f.table, floodKey(batch, i), told, applied[batch][i])})
				break
			}
		}
		count("batches of floods judged")
	}
	administer("dropping "+f.table, tern.ErrNotFound, func(ctx context.Context, c *tern.Client) error { return c.DropTable(ctx, f.table) })
}

// confine gives every four servers one core, so that they are overloaded long before their clients.
func confine() (free func()) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		giveUp("%v", err)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	pin := func(n *node, to ...string) { // A thread may end meanwhile, or the process may have.
		sh("for try in 1 2; do taskset -apc %s %d || true; done", strings.Join(to, ","), n.process.Pid)
	}
	for i, n := range members("server") {
		pin(n, cores[i/4%len(cores)])
	}
	return func() {
		for _, n := range members("server") {
			pin(n, cores...)
		}
	}
}

// surge finds the capacity, and then offers several times as much, at a rate that does not depend on the answers.
func surge(b *blow, lose func(...*node)) {
	f, fenced := newFlood(), fences.Load()
	ways := slices.Concat(slices.Repeat([]string{"puts", "additions"}, 15), []string{"MutateRows", "HTTP"})
	refusals := func() (sum float64) {
		for _, n := range members("server") {
			sum += n.metric("tern_admission_refused_total")
		}
		return sum
	}
	before, free := refusals(), confine()
	var callers sync.WaitGroup
	began := now()
	for range 64 {
		callers.Go(func() {
			for now() < began+5*time.Second {
				f.write(surgeRows, surgeLimit, "puts", "additions")
			}
		})
	}
	sleep(2) // Windows open, and Go's runtime looks at its cores once a second.
	f.told()
	sleep(3)
	capacity := float64(f.told()[acked]) / 3
	callers.Wait()
	f.told()
	gap := time.Duration(float64(time.Second) * surgeRows / (surgeTimes * max(capacity, 10*surgeRows)))
	began = now()
	for due, struck := began, lose == nil; due < began+surgeLasts; due += gap {
		if time.Sleep(due - now()); !struck && due > began+surgeLasts/3 {
			lose(b.any("server"))
			struck = true
		}
		callers.Go(func() { f.write(surgeRows, surgeLimit, ways...) })
	}
	late := now() - began - surgeLasts
	callers.Wait()
	told, ended := f.told(), now()
	if lose != nil {
		b.outlast()
	} else if !within(10*time.Second, func() bool { return firstOf(f.write(surgeRows, time.Second, ways...)) == nil }) {
		broken(277, "10 s after a surge, no batch has been written within a second")
	}
	log.Printf("    the capacity was %.0f rows a second; %v, which is %.0f%% of it; the last batch was sent %.1f s late; served again after %.1f s",
		capacity, told, 100*float64(told[acked])/surgeLasts.Seconds()/capacity, max(0, late).Seconds(), (now() - ended).Seconds())
	if free(); told[refused] > 0 || refusals() > before {
		count("surges in which rows were refused", 277)
	}
	b.after = func() {
		if lose == nil && fences.Load() > fenced {
			broken(277, "a server was fenced in a surge")
		}
		f.audit(277)
	}
}

// breakConnections resets a connection at one packet in 200, while every server runs and can be reached.
func breakConnections() {
	f, fenced := newFlood(), fences.Load()
	for _, n := range members("server") {
		n.firewall("input", "ip saddr "+clientsIP+" tcp dport 7101 tcp flags & syn == 0 numgen random mod 200 < 1 reject with tcp reset")
	}
	failures, began := make([]error, 16), now()
	together(len(failures), func(i int) {
		for ; now() < began+8*time.Second; sleep(0.01) {
			errs := f.write(pick(1, 50), patience, "puts", "additions")
			failures[i] = cmp.Or(failures[i], firstOf(errs))
		}
	})
	revive(members("server")...)
	log.Print("    ", f.told())
	if sleep(1); fences.Load() == fenced {
		if count("spells of broken connections", 273); firstOf(failures) != nil {
			broken(273, "%v", errors.Join(failures...))
		}
	}
	f.audit(273)
}
