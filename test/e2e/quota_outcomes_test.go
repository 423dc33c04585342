package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
)

// waysToWrite returns a write of one row for each API. An error is api.ErrRefused if that API says that nothing was applied.
func (r *rig) waysToWrite(c api.Credentials) map[string]func(ctx context.Context, row []byte) error {
	relaying, err := c.Connect(r.ctx, r.Seeds()...)
	r.must(err)
	client.Public.Inner(relaying).SetRelayWidth(1)
	r.Cleanup(relaying.Close)
	table, gateway := r.connectAs(c).Table(rigTable), bigtablepb.NewBigtableClient(r.gatewayOf(r.node("server-1"), c))
	put := api.Put("f", nil, 1000, nil)
	return map[string]func(context.Context, []byte) error{
		"put":         func(ctx context.Context, row []byte) error { return table.Apply(ctx, row, put) },
		"relayed put": func(ctx context.Context, row []byte) error { return relaying.Table(rigTable).Apply(ctx, row, put) },
		"increment": func(ctx context.Context, row []byte) error {
			_, err := table.Increment(ctx, row, "f", nil, 1)
			return err
		},
		"HTTP": func(_ context.Context, row []byte) error {
			err := r.askWithToken(c, rowsPath+"/rows", rowLine(string(row), "v"))
			if strings.HasPrefix(fmt.Sprint(err), "status 4") {
				return errors.Join(api.ErrRefused, err)
			}
			return err
		},
		"Bigtable": func(ctx context.Context, row []byte) error {
			set := &bigtablepb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000}
			_, err := gateway.MutateRow(ctx, &bigtablepb.MutateRowRequest{
				TableName: "projects/p/instances/i/tables/" + rigTable, RowKey: row,
				Mutations: []*bigtablepb.Mutation{{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: set}}},
			})
			if code := grpcstatus.Code(err); code == codes.FailedPrecondition || code == codes.ResourceExhausted {
				return errors.Join(api.ErrRefused, err)
			}
			return err
		},
	}
}

func TestLimitsThatComeAndGoApplyNoRefusedWriteAndLoseNoOther(t *testing.T) {
	const acknowledged, overSize = "acknowledged", "size limit"
	r := newRig(t, local.Options{Secure: true, Servers: 2})
	ways := r.waysToWrite(r.token("ample", api.Grants{Admin: []string{rigTable}, RowsPerSecond: 1000}))
	ample := slices.Collect(maps.Keys(ways))
	for way, write := range r.waysToWrite(r.token("scant", api.Grants{Admin: []string{rigTable}, RowsPerSecond: 4})) {
		for i := range 12 { // A server holds a few calls for a while, whose outcomes are then mostly unknown. It refuses the rest at once.
			if i == 0 || way != "HTTP" { // Which waits for seconds.
				ways[fmt.Sprint("scant ", way, " ", i)] = write
			}
		}
	}

	var applied, heard sync.Map // By row, if that is known. By way and what it was told.
	var overRate atomic.Int64
	writing, stop := context.WithCancel(r.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for way, write := range ways {
		writers.Go(func() {
			for n := 0; backoff.Sleep(writing, testkit.N(60*time.Millisecond)) == nil; n++ {
				row := fmt.Sprint(n%10, " ", way, " ", n)
				ctx, cancel := context.WithTimeout(r.ctx, testkit.N(time.Second))
				err := write(ctx, []byte(row))
				if cancel(); err != nil && !errors.Is(err, api.ErrRefused) {
					continue
				}
				if applied.Store(row, err == nil); strings.Contains(fmt.Sprint(err), "over its limit") {
					overRate.Add(1)
				}
				for _, told := range []string{acknowledged, overSize} {
					if strings.Contains(cmp.Or(err, errors.New(acknowledged)).Error(), told) {
						heard.Store([2]string{way, told}, true)
					}
				}
			}
		})
	}
	await := func(told string, ways ...string) {
		t.Helper()
		heard.Clear()
		for _, way := range ways {
			eventually(t, way+": "+told, func() bool { _, found := heard.Load([2]string{way, told}); return found })
		}
	}
	await(acknowledged, ample...)
	for range 3 {
		r.must(r.client.AlterTable(r.ctx, rigTable, api.SetMaxBytes(1)))
		await(overSize, ample...)
		r.must(r.client.AlterTable(r.ctx, rigTable, api.SetMaxBytes(0)))
		await(acknowledged, ample...)
	}
	eventually(t, "the rate has refused some writes", func() bool { return overRate.Load() >= 20 })
	stop()
	writers.Wait()

	found := map[any]bool{}
	for row, err := range r.client.Table(rigTable).Scan(r.ctx, api.All()) {
		r.must(err)
		found[string(row.Key)] = true
	}
	counts := map[any]int{}
	for row, want := range applied.Range {
		if counts[want]++; found[row] != want {
			t.Fatalf("row %q is there: %v, but its write was acknowledged: %v", row, found[row], want)
		}
	}
	t.Logf("%d writes were acknowledged, and %d refused", counts[true], counts[false])
}
