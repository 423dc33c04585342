// Package traffic is the clients of a chaos run. They call a cluster through
// both its APIs and write down what happens. They know nothing of the faults, and
// do not judge the answers.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

// nativeClients each have their own idea of where tablets are.
const nativeClients = 3

// Crowd says how many clients there are, and how busy.
type Crowd struct {
	Slots             int           // Rows that are fought over at one time.
	Writers, Scanners int           // Of the ledger. A third of the scanners are slow.
	BatchRows         int           // The most in one write to the ledger.
	Rest              time.Duration // Of a client between calls, on average.
	Tablets           int           // Of each table, at first. No more than Slots.
}

// FullCrowd keeps a cluster of real processes busy.
var FullCrowd = Crowd{Slots: 32, Writers: 6, Scanners: 6, BatchRows: 1000, Rest: 25 * time.Millisecond, Tablets: 8}

// Options say where the traffic goes, and how much.
type Options struct {
	Crowd
	Connect     func(context.Context) (*tern.Client, error)
	Bigtable    []string          // The servers' Bigtable addresses, if any,
	Credentials tern.Credentials  // and what they ask for.
	DialOptions []grpc.DialOption // For those addresses.
	Seed        uint64
	Rate        int // Ledger rows a second, at most.
}

// Traffic is the clients, and the two tables that they use.
type Traffic struct {
	// Contested and Ledger are the names of the tables, which no other run has.
	Contested, Ledger string

	options  Options
	record   *history.History
	natives  []native
	gateways []gateway

	slots  []slot
	tokens atomic.Uint64 // The last one given out.
	serial atomic.Uint32 // Of the last ledger row given out.

	longestProbe time.Duration // Only the one prober writes it.
}

// Open connects, and creates the tables.
func Open(ctx context.Context, o Options, record *history.History) (*Traffic, error) {
	name := fmt.Sprintf("chaos-%08x", rand.Uint32())
	t := &Traffic{Contested: name + "-contested", Ledger: name + "-ledger", options: o, record: record, slots: make([]slot, o.Slots)}
	for i := range t.slots {
		t.slots[i].number = i
	}
	if err := t.open(ctx); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

func (t *Traffic) open(ctx context.Context) error {
	for range nativeClients {
		client, err := t.options.Connect(ctx)
		if err != nil {
			return err
		}
		t.natives = append(t.natives, native{client})
	}
	for _, addr := range t.options.Bigtable {
		g, err := dialGateway(addr, t.options.Credentials, t.options.DialOptions)
		if err != nil {
			return err
		}
		t.gateways = append(t.gateways, g)
	}
	var slotCuts, ledgerCuts [][]byte
	for i := 1; i < t.options.Tablets; i++ {
		slotCuts = append(slotCuts, []byte(slotRow(i*len(t.slots)/t.options.Tablets, 0)))
		ledgerCuts = append(ledgerCuts, []byte((history.Key(i) * history.KeysEnd / history.Key(t.options.Tablets)).String()))
	}
	one := tern.Rule{MaxVersions: 1}
	families := []tern.Family{{Name: history.Fixed.Family, Rule: one}, {Name: history.FixedOther.Family, Rule: one}}
	return errors.Join(
		t.Admin().CreateTable(ctx, tern.Schema{Name: t.Contested, Families: families}, slotCuts...),
		t.Admin().CreateTable(ctx, tern.Schema{Name: t.Ledger, Families: families}, ledgerCuts...))
}

// Admin returns a client for calls that are not recorded.
func (t *Traffic) Admin() *tern.Client { return t.natives[0].client }

// Close lets go of the connections. The tables stay.
func (t *Traffic) Close() {
	for _, n := range t.natives {
		n.client.Close()
	}
	for _, g := range t.gateways {
		_ = g.conn.Close()
	}
}

// SomePlace picks a table and a key in it, which is often that of a row.
func (t *Traffic) SomePlace(r *rand.Rand) (table string, key []byte) {
	if r.IntN(2) == 0 {
		return t.Contested, []byte(slotRow(r.IntN(len(t.slots)), r.IntN(2)))
	}
	return t.Ledger, []byte(history.KeyOf(uint32(r.IntN(10 * t.options.Rate))).String())
}

// Run sends traffic until ctx ends, and returns when every call is in the record.
func (t *Traffic) Run(ctx context.Context) {
	var clients sync.WaitGroup
	var stream uint64
	repeat := func(turn func(*rand.Rand) (rest time.Duration)) {
		stream++
		r := rand.New(rand.NewPCG(t.options.Seed, stream))
		clients.Go(func() {
			for ctx.Err() == nil {
				sleep(ctx, turn(r))
			}
		})
	}
	for i := range t.slots {
		for c := range clientsPerSlot {
			repeat(func(r *rand.Rand) time.Duration { return t.contend(ctx, r, t.pick(r, c == 0), &t.slots[i]) })
		}
	}
	for i := range t.options.Writers {
		repeat(func(r *rand.Rand) time.Duration { return t.writeBatch(ctx, r, t.pick(r, i%2 == 0)) })
	}
	for i := range t.options.Scanners {
		repeat(func(r *rand.Rand) time.Duration {
			return t.scanSome(ctx, r, t.pick(r, i%2 == 0), i < t.options.Scanners/3)
		})
	}
	repeat(func(r *rand.Rand) time.Duration { return t.probe(ctx, r) })
	// These reads wait for nobody, so a paused server finds some on waking that were
	// sent after its successor took writes. Only such a read can prove itself stale.
	for _, g := range t.gateways {
		repeat(func(r *rand.Rand) time.Duration {
			if row := t.slots[r.IntN(len(t.slots))].row(); g.connected() {
				clients.Go(func() { t.readRows(ctx, g, longWait, query{keys: []string{row}}) })
			}
			return 25 * time.Millisecond
		})
	}
	clients.Wait()
}

// pick returns a native client, or if asked a gateway, so long as one is connected.
// A write to a closed port would count as unknown, and prove nothing.
func (t *Traffic) pick(r *rand.Rand, bigtable bool) api {
	n, first := t.natives[r.IntN(len(t.natives))], r.IntN(max(len(t.gateways), 1))
	for i := range t.gateways {
		if g := t.gateways[(first+i)%len(t.gateways)]; bigtable && g.connected() {
			return g
		}
	}
	return n
}

// longWait outlasts any one fault.
const longWait = 15 * time.Second

// someWait picks a deadline. The short ones end calls at awkward moments.
func someWait(r *rand.Rand) time.Duration {
	return []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second, longWait}[r.IntN(4)]
}

// timed runs a call under a deadline, between two readings of the clock.
func (t *Traffic) timed(ctx context.Context, via api, wait time.Duration, call func(context.Context)) history.Call {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	c := history.Call{Via: via.name(), Start: t.record.Now()}
	call(ctx)
	c.End = t.record.Now()
	return c
}

// wrote completes the record of a write.
func wrote(c history.Call, via api, err error) history.Call {
	if err == nil {
		c.Outcome = history.OK
		return c
	}
	c.Outcome, c.Error = via.outcome(err), err.Error()
	if garbled, ok := errors.AsType[garbledError](err); ok {
		c.Outcome, c.Garbled = history.Unknown, string(garbled)
	} else if via.permanent(err) {
		c.Outcome = history.Rejected
	}
	return c
}

// didRead completes the record of a read.
func didRead(c history.Call, via api, err error) history.Call {
	if c = wrote(c, via, err); err != nil && !via.permanent(err) {
		c.Outcome = history.Failed
	}
	return c
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
