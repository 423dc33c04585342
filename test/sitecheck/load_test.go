package sitecheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/terntables/tern"
)

const devices, rowsOfDevice = 100, 10

func prefixOf(device int) string { return fmt.Sprintf("%03d#", device) }
func keyOf(row int) string       { return fmt.Sprint(prefixOf(row/rowsOfDevice), row%rowsOfDevice) }

// limits are the versions that the judged families keep. Three more are altered all the time, so only the two sites' last states are compared in them.
var limits = map[string]int{"one": 1, "two": 2, "count": 1, "sum": 100}

var definition = tern.Schema{Name: table, Families: []tern.Family{
	{Name: "one", Rule: tern.Rule{MaxVersions: 1}}, {Name: "two", Rule: tern.Rule{MaxVersions: 2}}, {Name: "count", Rule: tern.Rule{MaxVersions: 1}},
	{Name: "sum", Aggregate: tern.Sum}, {Name: "dropped"}, {Name: "limited"}, {Name: "aged"},
}}

// A write is known in the stream by its mark. That is the value of a put, which no other has, or else one of these.
const markDelete, markDeleteVersions, markIncrement, markAdd, markDrop = "delete", "delete-versions", "count", "sum", "drop"

var lastValue atomic.Int64

// send begins calls at a steady rate, whatever the answers, until ctx ends. It returns when all have been answered.
func (h *history) send(ctx context.Context, to *site, seed uint64) {
	var calls sync.WaitGroup
	defer calls.Wait()
	random := rand.New(rand.NewPCG(seed, 0))
	for due := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(due)) {
		due = due.Add(time.Second / time.Duration(*rate))
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
			defer cancel()
			began := time.Now()
			marks, err := call(ctx, to.Client, own)
			h.wrote(marks, began, err)
		})
	}
}

// call returns the mark that it leaves in each row.
func call(ctx context.Context, c *tern.Client, random *rand.Rand) (map[string]string, error) {
	rows, key := c.Table(table), keyOf(min(random.IntN(devices*rowsOfDevice), random.IntN(devices*rowsOfDevice)))
	value, q, when := fmt.Sprint("#", lastValue.Add(1)), []byte{"ab"[random.IntN(2)]}, tern.Timestamp(1000*(1+random.IntN(5)))
	apply := func(mark string, mutations ...tern.Mutation) (map[string]string, error) {
		return map[string]string{key: mark}, rows.Apply(ctx, []byte(key), mutations...)
	}
	put, marks := tern.Put("one", q, 1000, []byte(value)), map[string]string{}
	switch n := random.IntN(1000); {
	case n < 4:
		var sets []tern.RowSet
		for range 1 + n/3*20 {
			device := random.IntN(devices)
			sets = append(sets, tern.Prefix([]byte(prefixOf(device))))
			for i := range rowsOfDevice {
				marks[keyOf(device*rowsOfDevice+i)] = markDrop
			}
		}
		return marks, c.DropRows(ctx, table, tern.Union(sets...))
	case n < 30:
		var batch tern.Batch
		for _, row := range random.Perm(devices * rowsOfDevice)[:40] {
			batch.Add([]byte(keyOf(row)), put)
			marks[keyOf(row)] = value
		}
		return marks, rows.Write(ctx, &batch)
	case n < 60:
		return apply(markDelete, tern.DeleteRow())
	case n < 90:
		return apply(value, tern.DeleteRow(), put)
	case n < 120:
		return apply(value, put, tern.DeleteFamily([]string{"two", "sum", "count"}[n%3]))
	case n < 250:
		return apply(markDeleteVersions, tern.DeleteVersions("two", q, when, when+1000))
	case n < 350:
		_, err := rows.Increment(ctx, []byte(key), "count", q, 1)
		return map[string]string{key: markIncrement}, err
	case n < 450:
		return apply(markAdd, tern.Add("sum", q, when, int64(n)))
	case n < 500:
		return apply(value, put, tern.Put("dropped", q, when, nil))
	case n < 600:
		return apply(value, put, tern.Put("limited", q, when, nil))
	case n < 630:
		return apply(value, put, tern.DeleteVersions("limited", q, when, when+1000))
	case n < 730:
		return apply(value, put, tern.Put("aged", q, tern.At(time.Now()), nil))
	}
	return apply(value, put, tern.Put("two", q, when, []byte(value)))
}

func (h *history) wrote(marks map[string]string, began time.Time, err error) {
	w := write{Began: began, Ended: time.Now(), Outcome: acknowledged}
	if _, inPart := errors.AsType[*tern.BatchError](err); inPart || errors.Is(err, tern.ErrUnknown) {
		w.Outcome = unknown
	} else if err != nil {
		w.Outcome = refused
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Counts["calls "+w.Outcome]++
	for key, mark := range marks {
		w.Mark = mark
		h.Rows[key].Writes = append(h.Rows[key].Writes, w)
	}
}

// scan returns all the cells of a site.
func scan(ctx context.Context, s *site) (map[string][]tern.Cell, error) {
	rows := map[string][]tern.Cell{}
	for row, err := range s.Table(table).Scan(ctx, tern.All()) {
		if err != nil {
			return nil, err
		}
		rows[string(row.Key)] = row.Clone().Cells
	}
	return rows, nil
}

// watch keeps reading the replica. It also keeps making consistency tokens at either site, and checking them at either.
func (h *history) watch(ctx context.Context, source, replica *site) {
	const name = "projects/p/instances/i/tables/" + table
	admins := map[*site][]adminpb.BigtableTableAdminClient{}
	for _, s := range []*site{source, replica} {
		for _, n := range s.WithRole("server") {
			conn := must(grpc.NewClient(n.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials())))
			defer func() { _ = conn.Close() }()
			admins[s] = append(admins[s], adminpb.NewBigtableTableAdminClient(conn))
		}
	}
	var arrived atomic.Pointer[time.Time]
	arrived.Store(new(time.Time))
	await := func(maker, checker *site) {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		began := time.Now()
		made, err := admins[maker][rand.IntN(3)].GenerateConsistencyToken(ctx, &adminpb.GenerateConsistencyTokenRequest{Name: name})
		for ; err == nil && ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
			reply, _ := admins[checker][rand.IntN(3)].CheckConsistency(ctx, &adminpb.CheckConsistencyRequest{Name: name, ConsistencyToken: made.ConsistencyToken})
			if reply.GetConsistent() {
				arrived.Store(&began)
				h.count("tokens")
				return
			}
		}
	}
	var tokens sync.WaitGroup
	defer tokens.Wait()
	for begun := false; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
		floor := *arrived.Load()
		rows, err := scan(ctx, replica)
		if err != nil {
			continue
		}
		if h.read(rows, floor); begun {
			continue
		}
		begun = true
		for _, sites := range [][2]*site{{source, source}, {source, replica}, {replica, replica}} {
			tokens.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					await(sites[0], sites[1])
				}
			})
		}
	}
}
