//go:build unix

// Handover measures how long reads and writes wait while their tablets move, in a cluster of real processes.
// It prints a line of JSON for each scenario. See journal/440-a-pause-that-can-be-abandoned.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/rpc/wire"
)

var (
	binary = flag.String("tern", "tern", "the program to measure")
	label  = flag.String("label", "", "what to call it in the results")
	dir    = flag.String("dir", "", "where to make the cluster's temporary folder")
)

const (
	table     = "moving"
	tablets   = 600
	batchRows = 500
	batchGap  = 10 * time.Millisecond
	freeze    = 1500 * time.Millisecond
)

type bench struct {
	ctx     context.Context
	cluster *local.Cluster
	client  *tern.Client
	servers []string // Those that have no part of the catalog.
}

// waits has the longest read and the longest write of each trial, or every one of a drain.
type waits struct{ reads, writes []time.Duration }

func main() {
	flag.Parse()
	folder, err := os.MkdirTemp(*dir, "tern-handover-")
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(folder) }()
	b := &bench{ctx: context.Background()}
	b.cluster, err = local.Start(b.ctx, local.Options{Binary: *binary, Dir: folder, Masters: 1, Servers: 3, Stores: 3})
	must(err)
	defer b.cluster.Stop()
	b.open()
	defer b.client.Close()
	from, to := b.servers[0], b.servers[1]

	var calm, frozen waits
	for range 40 {
		b.move(from)
		calm.addLongest(b.watch(1, func() { b.move(to) }))
	}
	calm.print("calm moves", 0)
	for range 8 {
		b.move(from)
		frozen.addLongest(b.watch(1, func() {
			must(b.cluster.Signal(to, syscall.SIGSTOP))
			time.AfterFunc(freeze, func() { _ = b.cluster.Signal(to, syscall.SIGCONT) })
			b.move(to)
		}))
	}
	frozen.print("moves to a server that is frozen for 1.5 s", 0)

	var took time.Duration
	drain := b.watch(tablets, func() {
		began := time.Now()
		must(b.cluster.Signal(from, syscall.SIGTERM))
		b.awaitEmpty(from)
		took = time.Since(began)
	})
	drain.print("a server with 200 tablets is told to stop", took)
}

func must(err error) {
	if err != nil {
		log.Panic(err) // The deferred calls stop the cluster.
	}
}

func key(tablet int) []byte { return fmt.Appendf(nil, "%04d/%08x", tablet, rand.Uint32()) }

func (b *bench) open() {
	var err error
	b.client, err = tern.Connect(b.ctx, b.cluster.Seeds()...)
	must(err)
	settings := wire.DefaultSettings()
	settings.Automatic = false
	must(b.client.SetSettings(b.ctx, &settings))
	var cuts [][]byte
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, fmt.Appendf(nil, "%04d", i))
	}
	must(b.client.CreateTable(b.ctx, tern.Schema{Name: table, Families: []tern.Family{{Name: "f"}}}, cuts...))
	status, err := b.client.Status(b.ctx)
	must(err)
	for _, s := range status.Servers {
		if s.CatalogTablets == 0 {
			b.servers = append(b.servers, s.Name)
		}
	}
}

// move repeats itself while the master will give the server no tablet.
func (b *bench) move(to string) {
	for b.client.Move(b.ctx, table, key(0), to) != nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (b *bench) awaitEmpty(server string) {
	for {
		time.Sleep(100 * time.Millisecond)
		list, err := b.client.Tablets(b.ctx, table)
		must(err)
		if !slices.ContainsFunc(list, func(t tern.Tablet) bool { return t.Server == server || t.Server == "" }) {
			return
		}
	}
}

// watch writes batches to the first so many tablets, and reads single rows of them, from before f until after it.
func (b *bench) watch(spread int, f func()) (w waits) {
	ctx, stop := context.WithCancel(b.ctx)
	var running sync.WaitGroup
	repeat := func(times *[]time.Duration, gap time.Duration, request func() error) {
		for ctx.Err() == nil {
			began := time.Now()
			if err := request(); err != nil {
				log.Print(err)
			}
			*times = append(*times, time.Since(began))
			time.Sleep(gap - time.Since(began))
		}
	}
	t, value := b.client.Table(table), make([]byte, 64)
	write := func() error {
		var batch tern.Batch
		for range batchRows {
			batch.Put(key(rand.IntN(spread)), "f", nil, tern.ServerTime, value)
		}
		return t.Write(b.ctx, &batch)
	}
	must(write()) // It finds the tablets.
	running.Go(func() { repeat(&w.writes, batchGap, write) })
	running.Go(func() {
		repeat(&w.reads, time.Millisecond, func() error {
			_, err := t.Get(b.ctx, key(rand.IntN(spread)))
			return err
		})
	})
	time.Sleep(100 * time.Millisecond)
	f()
	time.Sleep(50 * time.Millisecond)
	stop()
	running.Wait()
	return w
}

func (w *waits) addLongest(trial waits) {
	w.reads = append(w.reads, slices.Max(trial.reads))
	w.writes = append(w.writes, slices.Max(trial.writes))
}

func (w *waits) print(scenario string, took time.Duration) {
	line := map[string]any{"version": *label, "scenario": scenario}
	for name, times := range map[string][]time.Duration{"read": w.reads, "write": w.writes} {
		slices.Sort(times)
		line[name+"_median_ms"] = times[len(times)/2].Milliseconds()
		line[name+"_max_ms"] = times[len(times)-1].Milliseconds()
	}
	if took > 0 {
		line["took_ms"] = took.Milliseconds()
	}
	must(json.NewEncoder(os.Stdout).Encode(line))
}
